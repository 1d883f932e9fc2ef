package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAnUpgradeDisturbsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	r.findings()
	stored := r.account.catalog.Clone()
	stored.Stamp.Edition, stored.CType, stored.Searches = 0, "", nil
	r.start(stored)
	testkit.KnownBug(t, "ops-upgrade-resets-everyone", r.nothingFound())
}
