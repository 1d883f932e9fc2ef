package source

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

var mixedSeeds = flag.Int("mixed-seeds", 3, "how many random histories mix large transactions, migrations, roles and takeovers")

// Each writer moves between two tables, so that a table can be migrated while its next writer is open.
func TestLargeTransactionsAmidCopiesRolesAndTakeovers(t *testing.T) {
	t.Parallel()
	for seed := range *mixedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mix(t, rand.New(rand.NewPCG(uint64(seed), 0)))
		})
	}
}

func mix(t *testing.T, random *rand.Rand) {
	schema := "CREATE ROLE staff; CREATE ROLE clerk; CREATE TABLE unpublished (n int); ALTER EXTENSION plpgsql ADD TABLE unpublished;"
	for i := range 4 {
		schema += fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, body text, a int DEFAULT 1, b int DEFAULT 2);", i) + fill(fmt.Sprint("t", i), 1, 3000)
	}
	m := follow(t, pgtest.Start(t).URL(), schema+"CREATE TABLE marks (step int PRIMARY KEY); GRANT SELECT ON marks TO staff")
	writers, owner := []*writer{{conn: pgtest.Connect(t, m.ownerURL)}, {conn: pgtest.Connect(t, m.ownerURL)}}, pgtest.Connect(t, m.ownerURL)
	// member has, for each row of marks, whether clerk was in staff at its commit.
	cat, marks, member := m.catalog(), m.table("marks").ID, map[int64]bool{}
	m.observe = func(e *entry.Entry) {
		cat = lastCatalog(cat, e)
		for _, op := range e.Ops {
			recording, reads := cat.Recording()
			if op.Table == marks && recording.Authority("clerk").Has("staff") != member[op.New.Value(0).Int()] && !cat.Doubt.Touches(reads) {
				t.Errorf("step %d is judged under the wrong roles", op.New.Value(0).Int())
			}
		}
	}
	for step, isMember := 1, false; step <= 200; step++ {
		i := random.IntN(2)
		w := writers[i]
		w.table = fmt.Sprint("t", 2*i+random.IntN(2))
		switch random.IntN(16) {
		case 0:
			isMember = !isMember
			m.exec(map[bool]string{true: "GRANT staff TO clerk", false: "REVOKE staff FROM clerk"}[isMember])
		case 1, 2:
			migration := []string{
				"ALTER TABLE %s ALTER a TYPE int USING a + 1",
				"ALTER TABLE %s RENAME a TO x; ALTER TABLE %[1]s RENAME b TO a; ALTER TABLE %[1]s RENAME x TO b",
			}[random.IntN(2)]
			if _, err := owner.Exec(t.Context(), "SET LOCAL lock_timeout = 50;"+fmt.Sprintf(migration, w.table)); sqlstate.Of(err) != sqlstate.LockTimeout {
				check(t, err)
			}
		case 3:
			m.beatAndApply()
			m.confirm()
			m.source.late.Store(false)
			m.takeOver()
		case 4:
			m.beatAndApply()
		default:
			must(w.conn.Exec(t.Context(), w.next(random, step, false)))(t)
		}
		member[int64(step)] = isMember
		must(owner.Exec(t.Context(), "INSERT INTO marks VALUES ($1)", step))(t)
	}
	for _, w := range writers {
		must(w.conn.Exec(t.Context(), "COMMIT"))(t)
	}
	m.verify()
}
