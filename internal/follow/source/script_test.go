package source

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each script in testdata is a schema, then steps that begin with a line "-- step". After the first
// copy and after each step, the copy must equal the database. A step is one commit, and must not
// send rows again unless it says "-- step resends".
func TestScripts(t *testing.T) { testScripts(t, false) }

// Here every table counts as large, so that its rows are copied after the step.
func TestScriptsWithLargeTables(t *testing.T) { testScripts(t, true) }

func testScripts(t *testing.T, large bool) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, path := range must(filepath.Glob("testdata/*.sql"))(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			parts := strings.Split(string(must(os.ReadFile(path))(t)), "\n-- step")
			m := follow(t, server.NewDatabase(t), parts[0])
			if large {
				m.exec(allTablesAreLarge)
			}
			m.verify()
			for _, step := range parts[1:] {
				mark, sql, _ := strings.Cut(step, "\n")
				t.Log(sql)
				m.exec(sql)
				changed := m.verify()
				if len(changed) > 1 && (mark == "" || !large) {
					t.Errorf("the step became %d entries", len(changed))
				}
				if mark == "" && !strings.Contains(sql, "TRUNCATE") && countOps(changed, entry.Truncate) > 0 {
					t.Error("the step sent rows again")
				}
			}
			m.stream.Close()
			m.copy()
			check(t, m.connect())
			m.verify()
		})
	}
}
