package fence

import (
	"fmt"
	"strings"
	"testing"
)

// Each case has the names that the decoder may go by, and then its transactions. A look comes at "look", and at "" its doubt ends too.
func TestTheDecoderGetsOnlyNamesThatOneColumnHasHad(t *testing.T) {
	r := parallelRig(t)
	for i, c := range [][]string{
		{"map[1:a 3:c]", "DROP a", "look", "ADD c int"},
		{"map[]", "DROP a", "look", "ADD a int"},
		{"map[3:a]", "DROP a", "", "ADD a int"},
		{"map[]", "DROP a", "", "ADD a int", "DROP a", "ADD a int"},
		{"map[]", "DROP a", "", "clear", "ADD a int", "DROP a", "ADD a int"},
		{"map[4:c]", "ADD other int", "DROP other", "ADD c int"},
		{"map[]", "ADD other int", "RENAME other TO c"},
		{"map[]", "RENAME a TO other", "look", "DROP other"},
		{"map[]", "DROP a", "look", "RENAME b TO a", "RENAME a TO b"},
		{"map[]", "RENAME b TO c", "look", "RENAME c TO b", "look", "ADD c int"},
	} {
		table := fmt.Sprint("t", i)
		r.execTicking([]string{fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, a int, b int); GRANT SELECT ON %[1]s TO anon; ALTER PUBLICATION fanlight ADD TABLE %[1]s", table), ""})
		for _, step := range c[1:] {
			switch step {
			case "look":
				r.tick()
			case "":
				r.findings()
			case "clear":
				r.letGo()
				r.exec("VACUUM (INDEX_CLEANUP on) pg_attribute")
			default:
				r.exec("ALTER TABLE " + table + " " + step)
			}
		}
		r.tick()
		cat := r.account.catalog
		if got := fmt.Sprint(cat.Stamp.Rows[cat.TableNamed("public", table).ID].OwnNames); got != c[0] {
			t.Errorf("after %s the names are %s, want %s", strings.Join(c[1:], ", "), got, c[0])
		}
	}
}

func TestAColumnThatCameAndWentConcernsWholeRowsAndItsName(t *testing.T) {
	r := parallelRig(t)
	for _, c := range []struct {
		doubted     bool
		name, query string
	}{
		{false, "yr", "SELECT id FROM teams"},
		{true, "other", "SELECT * FROM teams"},
		{true, "yr", "SELECT (SELECT max(id + yr) FROM teams) FROM visits"},
		{true, "größe", "SELECT (SELECT max(id + größe) FROM teams) FROM visits v (größe)"},
	} {
		r.wantDoubted(c.doubted, c.query, "ALTER TABLE teams ADD "+c.name+" int", "ALTER TABLE teams DROP "+c.name)
	}
}

func TestAMigrationDuringALookIsLeftToTheNext(t *testing.T) {
	r, ctx := parallelRig(t), t.Context()
	for i, c := range [][]string{
		{"public.teams+a public.teams+next0", "ALTER TABLE teams ADD a int"},
		{"public.teams public.teams+next1", "REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"},
	} {
		r.exec(c[1:]...)
		seen, err := r.watch.tick(ctx)
		check(t, err)
		found, err := r.find(ctx, &seen.alarm, false)
		check(t, err)
		r.exec(fmt.Sprintf("ALTER TABLE teams ADD next%d int", i))
		check(t, r.learn(ctx, found, false))
		r.inventory = found.inventory
		if got := r.parts(); got != c[0] {
			t.Errorf("after %q found %q, want %q", c[1:], got, c[0])
		}
	}
}
