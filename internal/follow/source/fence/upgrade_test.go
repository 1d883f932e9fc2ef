package fence

import (
	"maps"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Searches were refused under that catalog, so no result is reset for their names.
func TestAnUpgradeDisturbsNobody(t *testing.T) {
	r := parallelRig(t)
	r.findings()
	stored := r.account.catalog.Clone()
	stored.Stamp.Edition, stored.CType, stored.Searches = 0, "", nil
	maps.DeleteFunc(stored.Stamp.Versions, func(key string, _ int64) bool { return strings.HasPrefix(key, kindUnclaimed) })
	r.start(stored)
	if got := r.findings(); got != "english simple" {
		t.Errorf("found %q", got)
	}
	r.wantTruth()
}

func TestAnUpgradeDisturbsNoRoleThatHasASetting(t *testing.T) {
	r := parallelRig(t)
	r.exec("ALTER ROLE clerk SET statement_timeout = '8s'")
	r.settle()
	var released int64
	check(t, r.owner.QueryRow(t.Context(), "SELECT hashint8extended(xmin::text::int8, setdatabase::int8) FROM pg_db_role_setting WHERE setrole = 'clerk'::regrole").Scan(&released))
	stored := r.account.catalog.Clone()
	stored.Stamp.Edition, stored.Stamp.Inventory, stored.Stamp.Versions[kindSettings+" clerk"] = unclaimedEdition, nil, released
	r.start(stored)
	testkit.KnownBug(t, "operator-upgrade-resets-for-roles", r.nothingFound())
}

func TestAHistoryGetsOneOrderSecretAndKeepsIt(t *testing.T) {
	r := parallelRig(t)
	r.findings()
	stored := r.account.catalog.Clone()
	stored.OrderSecret = ""
	r.start(stored)
	if got := r.findings(); got != "order secret" {
		t.Errorf("found %q in an earlier release's catalog", got)
	}
	r.beat(1)
	secret := r.account.logged.OrderSecret
	r.exec("CREATE TABLE later (id int PRIMARY KEY)")
	r.findings()
	r.beat(1)
	r.start(r.account.logged.Clone())
	if r.findings(); secret == "" || r.account.catalog.OrderSecret != secret {
		t.Errorf("the secret %q became %q", secret, r.account.catalog.OrderSecret)
	}
}
