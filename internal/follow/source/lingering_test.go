package source

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Only the physical log shows that a prepared migration has not committed. Without a witness, it is searched.
func TestAnOpenMigrationIsLookedUpInThePhysicalLog(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=1", tooFewSenders).URL(), notes)
	m.verify()
	m.exec("BEGIN; CREATE ROLE visitor; PREPARE TRANSACTION 'open'")
	m.observe = func(e *entry.Entry) {
		if slices.ContainsFunc(e.Ops, func(op entry.Op) bool {
			return op.Kind == entry.SetCatalog && op.Catalog.Doubt != nil && op.Catalog.Doubt.Everyone
		}) {
			t.Errorf("everyone is in doubt at %s", e.Position)
		}
	}
	for range 3 {
		m.beatAndApply()
	}
	m.observe = nil
	m.exec("ROLLBACK PREPARED 'open'")
}
