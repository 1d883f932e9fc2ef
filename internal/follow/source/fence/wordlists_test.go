package fence

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// usePrivateWordLists has the test's servers run from a copy of PostgreSQL, and gives the folder of its word lists.
// Most builds find their files beside their programs.
func usePrivateWordLists(t *testing.T) string {
	run := func(program string, args ...string) []string {
		out, err := exec.CommandContext(t.Context(), program, args...).Output()
		check(t, err)
		return strings.Split(string(out), "\n")
	}
	debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	for _, installed := range append([]string{pgtest.Programs(t)}, debian...) {
		root := pgtest.SocketDir(t) // The server's user can read that.
		dirs := run(installed+"/pg_config", "--bindir", "--sharedir", "--pkglibdir")[:3]
		for _, dir := range dirs {
			check(t, os.MkdirAll(root+dir, 0o755))
		}
		run("cp", dirs[0]+"/postgres", dirs[0]+"/initdb", dirs[0]+"/pg_ctl", dirs[0]+"/pg_config", root+dirs[0])
		run("cp", "-R", dirs[1]+"/tsearch_data", root+dirs[1])
		for _, dir := range dirs {
			others, _ := filepath.Glob(dir + "/*")
			for _, other := range others {
				if err := os.Symlink(other, root+other); !errors.Is(err, os.ErrExist) {
					check(t, err)
				}
			}
		}
		if run(root+dirs[0]+"/pg_config", "--sharedir")[0] == root+dirs[1] {
			t.Setenv("FANLIGHT_TEST_POSTGRES_BIN", root+dirs[0])
			return root + dirs[1] + "/tsearch_data/"
		}
	}
	testkit.Lacks(t, "a PostgreSQL that can be copied")
	return ""
}

func TestASearchIsRefusedIfTheServersWordListWasEdited(t *testing.T) {
	const accents, stops = "SELECT id FROM notes WHERE unaccent(a) = 'x'", "SELECT id FROM notes WHERE to_tsvector('english', a) @@ 'x'"
	folder := usePrivateWordLists(t)
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	r.exec("CREATE EXTENSION unaccent")
	edited := func(file, old, with string, meanwhile func()) {
		shipped, err := os.ReadFile(folder + file)
		check(t, err)
		write := func(text string) {
			check(t, os.WriteFile(folder+file, []byte(text), 0o644))
			r.pool.Reset()
			r.audit()
		}
		write(strings.Replace(string(shipped), old, with, 1))
		meanwhile()
		write(string(shipped))
		r.wantServed(true, accents, stops)
	}
	r.wantServed(true, accents, stops)
	edited("english.stop", "", "acme\n", func() { r.wantServed(false, stops); r.wantServed(true, accents) })
	edited("unaccent.rules", "", "ph\tf\n", func() { r.wantServed(false, accents); r.wantServed(true, stops) })

	r.exec("ALTER FUNCTION fanlight.listed_words OWNER TO clerk") // As if no superuser had run the setup.
	r.findings()
	r.audit()
	r.wantServed(false, accents, stops)
	r.wantServed(true, "SELECT id FROM notes WHERE to_tsvector('simple', a) @@ to_tsquery('simple', 'x')")
	r.exec("CREATE ROLE rds_superuser")
	r.findings()
	r.audit()
	r.wantServed(true, accents, stops)
	edited("english.stop", "myself\n", "", func() { r.wantServed(false, stops) })
	var wrong error
	edited("english.stop", "", "acme\n", func() {
		if r.findings(); r.account.catalog.StandardSearch("english") != "" {
			wrong = errors.New("an added stop word goes unseen on a server that has a managed service's role")
		}
	})
	t.Run("a stop word that is added beside such a role", func(t *testing.T) { testkit.KnownBug(t, "known-36", wrong) })
	r.exec(`DROP ROLE rds_superuser; SELECT fanlight.choose('{"accepted": ["word-lists"]}')`)
	r.findings()
	edited("unaccent.rules", "", "й\tи\n", func() { r.wantServed(false, accents); r.wantServed(true, stops) })
	if !r.account.catalog.UnreadSearches["english"] {
		t.Error("the server still counts as a managed service's")
	}
}
