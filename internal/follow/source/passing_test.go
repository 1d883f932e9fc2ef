package source

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

var passingSeeds = flag.Int("passing-seeds", 3, "the number of histories in TestWhatHeldForOneWriteIsDoubtedAmidOtherDeadRows")

// The writes keep the fence from ticking by itself while it has a witness.
func TestWhatHeldForOneWriteIsDoubtedAmidOtherDeadRows(t *testing.T) {
	t.Parallel()
	// Each has what makes a row come and go, and the name or the role that it puts in doubt.
	passing := [][3]string{
		{"ALTER ROLE clerk SET search_path = early", "ALTER ROLE clerk RESET ALL", "clerk"},
		{"CREATE DOMAIN early.label AS varchar(3)", "DROP DOMAIN early.label", "label"},
	}
	for seed := range *passingSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			m := followWith(t, attendances[max(0, seed%4-1)], `CREATE ROLE clerk; CREATE SCHEMA early; CREATE DOMAIN label AS text;
				CREATE TABLE busy (n serial PRIMARY KEY); CREATE TABLE secret (n serial PRIMARY KEY)`, "autovacuum=off")
			other := pgtest.Connect(t, m.ownerURL)
			var story []string
			do := func(sql string) {
				story = append(story, sql)
				must(other.Exec(t.Context(), sql))(t)
				m.exec("INSERT INTO busy DEFAULT VALUES")
				m.catchUp()
			}
			for range 6 {
				row := passing[random.IntN(len(passing))]
				story = nil
				for range 1 + random.IntN(3) {
					switch random.IntN(5) {
					case 0:
						do("CREATE TEMP TABLE staging (id int) ON COMMIT DROP")
					case 1:
						do("CHECKPOINT")
						m.confirm()
						do("VACUUM (INDEX_CLEANUP on) pg_type, pg_db_role_setting")
					case 2:
						do("BEGIN; SAVEPOINT s;" + row[0] + "; ROLLBACK TO s; COMMIT")
					default:
						do("BEGIN;" + row[0] + "; ROLLBACK")
					}
					if random.IntN(3) > 0 {
						do("COMMENT ON TABLE busy IS '" + fmt.Sprint(random.Int()) + "'") // That takes a round.
					}
				}
				comes := "BEGIN;" + row[0]
				if random.IntN(3) == 0 {
					do(comes)
					comes = ""
				}
				m.observe = func(e *entry.Entry) {
					if m.trustsSecret(e, row[2]) {
						t.Errorf("a write passes without %q after %q", row[0], story)
					}
				}
				do(comes + "; COMMIT; BEGIN; INSERT INTO secret DEFAULT VALUES; COMMIT;" + row[1])
				m.observe = nil
			}
		})
	}
}

// trustsSecret reports whether an entry writes to secret under a catalog that neither has the passing row, nor doubts its name.
func (m *mirror) trustsSecret(e *entry.Entry, name string) bool {
	cat := m.catalog()
	if d := cat.Doubt; d != nil && (d.Everyone || slices.Contains(slices.Concat(d.Names, d.Roles), name)) {
		return false
	}
	return len(cat.RoleSettings["clerk"]) == 0 && cat.Type("early", "label") == nil &&
		slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return op.Kind == entry.Insert && op.Table == m.table("secret").ID })
}
