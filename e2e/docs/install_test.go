package docs

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/jstest"
)

// usesEveryEntry is a test for Jest. It also has Node.js import and require each entry point, which must give one copy.
const usesEveryEntry = `
const { execFileSync } = require("node:child_process");
const { createClient, sql } = require("@fanlight/client");

test.each(Object.keys(require(process.env.MANIFEST).exports))("%s loads", (entry) => {
  const name = JSON.stringify("@fanlight/client" + entry.slice(1));
  const script = "import(" + name + ").then((all) => console.log(Object.keys(all).filter((key) => all[key] === require(" + name + ")[key]).join()))";
  const imported = execFileSync("node", ["--eval", script], { encoding: "utf8" }).trim().split(",");
  expect(Object.keys(require(JSON.parse(name))).sort()).toEqual(imported);
});

test("a client subscribes", () => {
  const client = createClient({ url: "ws://127.0.0.1:1", token: "token" });
  client.disconnect();
  expect(client.subscribe(sql` + "`SELECT 1`" + `).result.state).toBe("loading");
  client.close();
});

test("the fake client gives rows under fake timers", async () => {
  jest.useFakeTimers();
  const client = require("@fanlight/client/testing").fakeClient();
  client.set({ sql: "SELECT 1" }, [{ one: 1 }]);
  const subscription = client.subscribe({ sql: "SELECT 1" });
  await jest.advanceTimersByTimeAsync(10_000);
  expect(subscription.result).toMatchObject({ state: "live", rows: [{ one: 1 }] });
  client.close();
}, 120_000);
`

func TestThePackageInstallsFromAGitURLAndFromItsTarball(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "git")
	js, sh := jstest.Build(t), newClone(t)
	const typed = `import { sql } from "@fanlight/client"; export const text: string = sql` + "`SELECT 1`.sql;"
	writeFiles(t, filepath.Join(sh.Dir, "app"), map[string]string{
		"package.json": "{}", "client.test.js": usesEveryEntry, "required.cts": typed, "imported.mts": typed,
	})
	sh.Set("MANIFEST", filepath.Join(js, "package.json"))
	sh.Set("npm_config_prefer_offline", "true")
	sh.Set("npm_config_audit", "false")
	sh.Run(`git init --quiet . && git add package.json .gitignore LICENSE clients/js
		git -c user.name=test -c user.email=test@example.invalid -c commit.gpgsign=false commit --quiet --message client
		cd ../app`)
	sh.Run(fmt.Sprintf("(cd ../fanlight/clients/js; ln -s %q .; npm pack --silent --pack-destination ../../../app)", filepath.Join(js, "node_modules")))
	for _, source := range []string{"./fanlight-client-*.tgz", `"git+file://$PWD/../fanlight"`} {
		sh.Run("npm install jest@30.5.2 react@19.3.1 vue@3.5.49 " + source)
		sh.Run("npx jest")
		sh.Run(fmt.Sprintf("%q --noEmit --strict --module node16 required.cts imported.mts", filepath.Join(js, "node_modules/.bin/tsc")))
		sh.Run("npm uninstall @fanlight/client")
	}
}

func TestThePackageAtTheRootIsTheClient(t *testing.T) {
	manifest := func(path string) (fields map[string]any) {
		check(t, json.Unmarshal([]byte(strings.ReplaceAll(readFile(t, path), "clients/js/", "")), &fields))
		for _, own := range []string{"description", "scripts", "devDependencies"} {
			delete(fields, own)
		}
		return fields
	}
	if diff := cmp.Diff(manifest("clients/js/package.json"), manifest("package.json")); diff != "" {
		t.Errorf("package.json differs from the client's:\n%s", diff)
	}
}
