package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

func TestOneFolderGivesTypesAndNamedQueriesByRole(t *testing.T) {
	js, dir := jstest.Build(t), t.TempDir()
	for name, text := range map[string]string{
		"q.sql": "-- @name tools(ids)\n-- @roles authenticated\nSELECT id, name, price FROM tools WHERE id = ANY($1)",
		"main.ts": `import type { RowOf } from "@fanlight/client"; import { tools } from "./queries";
			const query = tools({ ids: [1n] });
			export const row: RowOf<typeof query> = { id: 1n, name: "saw", price: null };
			// @ts-expect-error
			export const wrong: RowOf<typeof query> = { id: 1n, name: null, price: "1" };`,
		"tsconfig.json": fmt.Sprintf(`{"files": ["main.ts"], "compilerOptions": {"strict": true, "noEmit": true, "skipLibCheck": true,
			"module": "preserve", "target": "es2022", "paths": {"@fanlight/client": ["%s/dist/src/index"]}}}`, js),
	} {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	cluster := startNodes(t, local.Config{Nodes: 1}, map[string]string{"FANLIGHT_ALLOWED_QUERIES": dir})
	pgtest.Exec(t, cluster.DB, `CREATE TABLE tools (id bigint PRIMARY KEY, name varchar(9) NOT NULL, price numeric(5, 2));
		GRANT SELECT ON tools TO anon, authenticated; INSERT INTO tools VALUES (1, 'saw', NULL)`)
	types := func(flag string) string {
		output, _ := exec.CommandContext(t.Context(), program.Path(t), "types", "--db", cluster.DB, "--out", filepath.Join(dir, "queries.ts"), "--by-name", flag, dir).CombinedOutput()
		return string(output)
	}
	if output := types("--verify=false") + types("--verify"); output != "" {
		t.Fatal(output)
	}
	jstest.Run(t, "node_modules/.bin/tsc", "-p", dir)
	source, err := os.ReadFile(filepath.Join(dir, "queries.ts"))
	testkit.Check(t, err)
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "queries.ts"), append([]byte("\ufeff"), source...), 0o600))
	if output := types("--verify"); output != "" {
		t.Errorf("with a byte order mark it said %q", output)
	}

	token := func(role string) string {
		signed, err := auth.Sign(cluster.JWTSecret, map[string]any{"sub": "ann", "role": role})
		testkit.Check(t, err)
		return signed
	}
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: token("authenticated")})
	testkit.Check(t, err)
	defer c.Close()
	tools := c.Subscribe(client.Query{SQL: "@tools", Params: []client.Cell{client.Text("{1,2}")}})
	if result, err := tools.Wait(t.Context()); len(result.Rows) != 1 {
		t.Fatalf("got %v, %v", result.Rows, err)
	}
	c.SetToken(token("anon"))
	testkit.Eventually(t, "a refusal of the other role", func() bool { return strings.Contains(fmt.Sprint(tools.Result().Err), "allowed queries") })

	pgtest.Exec(t, cluster.DB, "ALTER TABLE tools ALTER name DROP NOT NULL")
	if output := types("--verify"); !strings.Contains(output, "out of date") {
		t.Errorf("after a migration it said %q", output)
	}
}
