package docs

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// startDemo runs fanlight dev with its demo, and points the shell's samples at it.
func startDemo(t *testing.T, sh *doctest.Shell) (cluster local.Cluster) {
	sh.Start("fanlight dev --port 0 --nodes 2 --json")
	check(t, json.Unmarshal([]byte(printed(t, sh, `(?m)^\{"db".*\}$`)), &cluster))
	sh.Replace("ws://127.0.0.1:7400", cluster.Nodes[0].URL)
	sh.Replace("ws://127.0.0.1:7410", cluster.Nodes[1].URL)
	sh.Replace("ws://a:7400", cluster.Nodes[0].URL)
	sh.Replace("ws://b:7400", cluster.Nodes[1].URL)
	return cluster
}

// dispatcherToken signs in a user of the demo who sees the jobs of region 1.
func dispatcherToken(t *testing.T, cluster *local.Cluster) string {
	token, err := auth.Sign(cluster.JWTSecret, map[string]any{"sub": "10", "role": "authenticated"})
	check(t, err)
	return token
}

func writeFiles(t *testing.T, dir string, files map[string]string) {
	for name, content := range files {
		path := filepath.Join(dir, name)
		check(t, os.MkdirAll(filepath.Dir(path), 0o755))
		mode := os.FileMode(0o644)
		if strings.HasPrefix(content, "#!") {
			mode = 0o755
		}
		check(t, os.WriteFile(path, []byte(content), mode))
	}
}

// openProgram type-checks a module that exports the React element app, and renders that in a browser.
// The page's pre gets what it logs. Its backend signs in a dispatcher of the demo.
func openProgram(t *testing.T, sh *doctest.Shell, cluster *local.Cluster, code string) *browsertest.Page {
	js, dir := jstest.Build(t), t.TempDir()
	check(t, os.Symlink(filepath.Join(js, "node_modules"), filepath.Join(dir, "node_modules")))
	writeFiles(t, dir, map[string]string{
		"main.tsx": `import { createRoot } from "react-dom/client";
			console.log = (...words) => document.querySelector("pre")?.append(words.join(" "), "\n");` +
			sh.Adapt(code) +
			`createRoot(document.querySelector("main")!).render(app);`,
		"native.ts": `export const AppState = { addEventListener: (_: "change", listener: (state: string) => void) => listener("active") };
			export default { getItem: async () => null, setItem: async () => {}, removeItem: async () => {}, getAllKeys: async () => [] };`,
		"index.html": `<!doctype html><pre></pre><main></main><script type="module" src="main.js"></script>`,
		"tsconfig.json": fmt.Sprintf(`{"files": ["main.tsx"], "compilerOptions": {
			"strict": true, "noEmit": true, "skipLibCheck": true, "module": "preserve", "target": "es2022", "jsx": "react-jsx",
			"paths": {"@fanlight/client": ["%[1]s/index"], "@fanlight/client/react": ["%[1]s/react"], "react-native": ["./native.ts"],
				"@fanlight/client/server": ["%[1]s/server"], "@fanlight/client/preloaded": ["%[1]s/preloaded"], "@fanlight/client/worker": ["%[1]s/worker/index"],
				"@fanlight/client/offline": ["%[1]s/offline/index"], "@fanlight/client/outbox": ["%[1]s/outbox/index"],
				"@react-native-async-storage/async-storage": ["./native.ts"]}}}`,
			filepath.Join(js, "dist", "src")),
	})
	sh.Run(fmt.Sprintf("(cd %q; node_modules/.bin/tsc; node_modules/.bin/esbuild main.tsx --bundle --format=esm --outfile=main.js)", dir))

	token, backend := dispatcherToken(t, cluster), http.NewServeMux()
	backend.Handle("/", http.FileServer(http.Dir(dir)))
	backend.HandleFunc("/api/token", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, token) })
	for path, format := range map[string]string{"/api/jobs": "%s", "/api/finish": `{"receipt": %q}`} {
		backend.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			var receipt string
			err := pgtest.Connect(t, cluster.DB).QueryRow(r.Context(), client.ReceiptSQL).Scan(&receipt)
			if fmt.Fprintf(w, format, receipt); err != nil {
				t.Error(err)
			}
		})
	}
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	return browsertest.Open(t, server.URL)
}

// The page's samples, in order, are one program.
func TestTypeScriptReference(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	cluster, reference := startDemo(t, sh), doctest.Open(t, "docs/reference/typescript.md")
	listTests(t, sh, reference.Take("go test"))
	page := openProgram(t, sh, &cluster, strings.Join(reference.TakeAll(""), "\n")+`
		import { StrictMode } from "react";
		const second = createRoot(document.body.appendChild(document.createElement("aside")));
		second.render(<StrictMode><SignedIn user="10"><Board skill="heating" /></SignedIn></StrictMode>);`)
	for _, line := range []string{"10 live jobs", "Technician 1", "Customer 7", "now includes the write", "10 jobs for the road", "1 in the outbox", "The outbox is empty", "0/"} {
		page.WaitText("pre", line)
	}
	pgtest.Exec(t, cluster.DB, "UPDATE jobs SET title = 'Boiler', price = 99.90 WHERE region_id = 1 AND skill = 'heating'")
	page.WaitText("main ul.live", "Boiler, $99.90")
	page.WaitText("aside ul.live", "Boiler, $99.90")
}
