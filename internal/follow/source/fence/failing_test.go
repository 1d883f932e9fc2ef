package fence

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestAReloadConcernsThoseWhomAnotherSettingFails(t *testing.T) {
	t.Parallel()
	cat := newRig(t, pgtest.Start(t), true).account.catalog
	view, reads := cat.Recording()
	_, err := planner.Live(view, "authenticated", "SELECT id FROM notes")
	check(t, err)
	var wrong error
	if !catalog.DoubtOfServerSettings(cat).Touches(reads) {
		wrong = errors.New("a query that row_security = off would fail is trusted through a reload")
	}
	testkit.KnownBug(t, "known-24", wrong)
}
