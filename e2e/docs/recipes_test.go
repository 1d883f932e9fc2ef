package docs

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
)

// The test of a policy is run. The files for Next.js, which the suite does not install, are only type-checked.
func TestRecipes(t *testing.T) {
	t.Parallel()
	js, sh, page := jstest.Build(t), newShell(t), doctest.Open(t, "docs/guide/recipes.md")
	files := map[string]string{
		"app/package.json":   `{"type": "module"}`,
		"app/policy.test.js": page.Take("// policy.test.js"),
		"app/session.ts":     `export declare function session(): Promise<{ user: string; token: string }>;`,
		"app/tsconfig.json": `{"compilerOptions": {"strict": true, "noEmit": true, "skipLibCheck": true,
			"module": "preserve", "target": "es2022", "jsx": "react-jsx"}}`,
	}
	for _, name := range []string{"app/queries.ts", "app/api/token/route.ts", "app/page.tsx", "app/live.tsx"} {
		files[name] = page.Take("// " + name)
	}
	writeFiles(t, sh.Dir, files)
	// The other packages are those of the lock file, one folder up.
	sh.Run(fmt.Sprintf("ln -s %q .; mkdir -p app/node_modules/@fanlight; ln -s %q app/node_modules/@fanlight/client; cd app", filepath.Join(js, "node_modules"), js))
	sh.Run("../node_modules/.bin/tsc")
	sh.Run("node --test policy.test.js")
}
