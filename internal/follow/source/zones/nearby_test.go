package zones

import (
	"fmt"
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

func TestAShortPeriodFarFromThePresentIsSeen(t *testing.T) {
	t.Parallel()
	z := &zone{name: "AAA8BBB,J100,J107"}
	year := coarse
	year.first, year.last = startOf(2040), startOf(2041)
	testkit.Check(t, look(t.Context(), pgtest.Connect(t, pgtest.Start(t).URL()), []*zone{z}, year))
	var wrong error
	if len(z.gaps) != 2 {
		wrong = fmt.Errorf("%d changes were seen in a year with two", len(z.gaps))
	}
	testkit.KnownBug(t, "postgres-17", wrong)
}
