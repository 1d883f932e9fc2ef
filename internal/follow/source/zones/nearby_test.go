package zones

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The zone has one week of summer time each year, and no other sign of it.
func TestAShortPeriodNearThePresentIsSeen(t *testing.T) {
	t.Parallel()
	year := time.Now().Year()
	z := &zone{name: "AAA8BBB,J100,J107", moments: nearby(year)}
	testkit.Check(t, look(t.Context(), pgtest.Connect(t, pgtest.Start(t).URL()), []*zone{z}, grid{startOf(year), startOf(year), 1}))
	if len(z.gaps) != 2*6 {
		t.Errorf("%d changes were seen in six years", len(z.gaps))
	}
}
