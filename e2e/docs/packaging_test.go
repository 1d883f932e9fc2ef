package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The steps run one after another, so that each build uses the packages of the one before.
func TestRunningPageAndPackages(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "git")
	testkit.Need(t, "curl")
	page, sh := doctest.Open(t, "docs/operations/running.md"), newClone(t)
	sh.Set("ELSEWHERE", t.TempDir())

	// The repository's URL leads to this copy, and other modules come from those that are downloaded.
	sh.Run(`git init -q && git add -A && git -c user.name=test -c user.email=test@example.invalid -c commit.gpgsign=false commit -qm source
		go mod download
		from_url=(
			GIT_CONFIG_COUNT=1 "GIT_CONFIG_KEY_0=url.file://$PWD.insteadOf" GIT_CONFIG_VALUE_0=https://github.com/fanlight/fanlight
			GOPRIVATE=github.com/fanlight/fanlight GONOPROXY=github.com/fanlight/fanlight GOSUMDB=off "GOPROXY=file://$(go env GOMODCACHE)/cache/download"
			"GOMODCACHE=$ELSEWHERE/modules" "GOFLAGS=-trimpath -modcacherw")`)
	sh.Run(`(cd "$ELSEWHERE"; export "${from_url[@]}"` + "\n" + page.Take("go install") + `rm -rf modules)`)
	wantPrinted(t, sh.Run(`go version -m "$GOBIN/fanlight"`), "mod\tgithub.com/fanlight/fanlight\tv0.0.0-")

	sample := strings.SplitAfterN(page.Take("package.sh"), "\n", 2)
	sh.Run(sample[0])
	buildAsDockerWould(t, sh)
	sh.Run(`mv dist deploy "$ELSEWHERE" && cd "$ELSEWHERE" && rm -rf "$OLDPWD"`)
	wantPrinted(t, sh.Run(sample[1]), "p99")

	cluster := startDemo(t, sh) // This is the one from the URL, which is first on the PATH.
	sh.Replace("http://127.0.0.1:7401", cluster.Nodes[0].Admin)
	wantPrinted(t, sh.Run(page.Take("/readyz")), "ready")
	sh.Set("FANLIGHT_TOKEN", dispatcherToken(t, &cluster))
	sh.Start("fanlight watch --json --url ws://127.0.0.1:7400 'SELECT count(*) FROM jobs'")
	sh.WaitOutput(`"event":"update"`)

	if _, err := exec.LookPath("dpkg-deb"); err == nil {
		runAsSystemdWould(t, sh)
	}
}

// buildAsDockerWould builds from only the files that the Dockerfile copies.
func buildAsDockerWould(t *testing.T, sh *doctest.Shell) {
	dockerfile := readFile(t, "deploy/Dockerfile")
	script := `mkdir "$ELSEWHERE/image"` + "\n"
	for _, paths := range matches(dockerfile, `(?m)^COPY ([^-].*) \S+$`) {
		script += "cp -R " + paths + ` "$ELSEWHERE/image"` + "\n"
	}
	build := strings.Replace(matches(dockerfile, `RUN (go run .*)`)[0], "/usr/bin/", "", 1)
	sh.Run(script + `(cd "$ELSEWHERE/image" && ` + build + ` && ./fanlight --version)`)
}

// runAsSystemdWould runs the unit's command with the package's settings, once they are filled in.
func runAsSystemdWould(t *testing.T, sh *doctest.Shell) {
	testkit.Need(t, "systemd-analyze")
	cluster, err := local.Start(t.Context(), local.Config{Binary: program.Path(t), Nodes: 1})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Close()) })
	check(t, cluster.PrepareNodes(t.Context(), nil))
	node := cluster.Nodes[0]
	var settings string
	for name, value := range node.Env {
		settings += name + "='" + value + "'\n"
	}
	for i := 4; i < len(node.Command); i += 2 { // These are its addresses.
		settings += "FANLIGHT_" + strings.ToUpper(node.Command[i][2:]) + "=" + node.Command[i+1] + "\n"
	}
	sh.Set("SETTINGS", settings)
	if complaints := sh.Run(`dpkg-deb --extract dist/*.deb root
		[ "$(stat -c %a root/etc/fanlight/env)" = 600 ]
		echo "$SETTINGS" >>root/etc/fanlight/env
		sed -E "s#([= ])(/usr/bin|/etc|/var/lib)/#\1$PWD/root\2/#g" root/lib/systemd/system/fanlight.service >fanlight.service
		systemd-analyze verify ./fanlight.service 2>&1 | { grep fanlight.service || true; }`); strings.Contains(complaints, "fanlight.service") {
		t.Errorf("systemd-analyze says:\n%s", complaints)
	}
	sh.Run(`(set -a; . "$(sed -n s/^EnvironmentFile=//p fanlight.service)"; exec $(sed -n s/^ExecStart=//p fanlight.service)) &
		curl --fail --silent --retry 120 --retry-delay 1 --retry-all-errors ` + node.Admin + `/readyz
		kill -TERM $! && wait $!`)
}

func TestTheDeployFilesNameOnlySettingsThatExist(t *testing.T) {
	t.Parallel()
	help := newShell(t).Run("fanlight node --help; fanlight setup --help")
	check(t, fs.WalkDir(os.DirFS(doctest.Root()), "deploy", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		for _, variable := range matches(readFile(t, file), `(FANLIGHT_\w+)`) {
			if !strings.Contains(help, "$"+variable+")") {
				t.Errorf("%s names %s", file, variable)
			}
		}
		return nil
	}))
}
