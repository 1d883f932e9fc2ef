package docs

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
)

// The scenario is clients/js/test/packed/frameworks.test.ts. It logs times for small and large results.
func TestEachFrameworkFromThePackedPackage(t *testing.T) {
	t.Parallel()
	js, sh, page := jstest.Build(t), newClone(t), doctest.Open(t, "docs/guide/frameworks.md")
	writeFiles(t, filepath.Join(sh.Dir, "app"), map[string]string{
		"package.json": `{"type": "module"}`, "queries.js": page.Take("// queries.js"), "Jobs.vue": page.Take("<template>"),
		"Jobs.svelte": page.Take("$props"), "collection.js": page.Take("// collection.js"), "jobs.test.js": page.Take("// jobs.test.js"),
		"frameworks.test.js": readFile(t, "clients/js/dist/test/packed/frameworks.test.js"),
	})
	// The frameworks are those of the lock file, one folder up.
	sh.Run(fmt.Sprintf(`ln -s %[1]q clients/js/; ln -s %[1]q ..
		(cd clients/js; npm pack --silent --pack-destination ../../../app)
		cd ../app; mkdir -p node_modules/@fanlight/client
		tar -xzf fanlight-client-*.tgz --strip-components 1 -C node_modules/@fanlight/client`, filepath.Join(js, "node_modules")))
	t.Log(sh.Run("node --conditions=browser --experimental-websocket --test --test-timeout=240000 --test-reporter=spec jobs.test.js frameworks.test.js"))
}
