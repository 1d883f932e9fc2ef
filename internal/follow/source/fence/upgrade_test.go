package fence

import (
	"maps"
	"strings"
	"testing"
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
