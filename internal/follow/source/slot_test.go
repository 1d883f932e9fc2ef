package source

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestARenameLeavesNoSlotBehind(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ next, then string }{
		"the database under its new name": {"store", "SELECT"},
		"another database under the name": {"shop", "CREATE DATABASE shop"},
	} {
		t.Run(name, func(t *testing.T) {
			admin := pgtest.Start(t).URL()
			urlOf := func(database string) string {
				at := strings.LastIndex(admin, "/postgres")
				return admin[:at] + strings.Replace(admin[at:], "postgres", database, 1)
			}
			pgtest.Exec(t, admin, "CREATE DATABASE shop")
			m := prepare(t, urlOf("shop"), notes)
			m.copy()
			m.exec("SELECT pg_create_logical_replication_slot('warehouse_1', 'pgoutput')")
			m.source.Close()
			pgtest.Exec(t, admin, "ALTER DATABASE shop RENAME TO store")
			pgtest.Exec(t, admin, c.then)

			next := prepare(t, urlOf(c.next), "DROP SCHEMA IF EXISTS fanlight CASCADE")
			next.generation, next.tables = m.generation, m.tables
			wantError(t, next.connect(), ErrHistory)
			next.copy()
			wantEqual(t, "the slots", next.ask("ARRAY(SELECT slot_name FROM pg_replication_slots ORDER BY 1)"), "{fanlight_"+c.next+"_2,warehouse_1}")
		})
	}
}
