package zones

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestOnlyAZoneWithOtherClocksIsAstray(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	patches, err := Survey(t.Context(), conn)
	testkit.Check(t, err)
	if got, err := Astray(t.Context(), conn, patches); got != "" || err != nil {
		t.Errorf("after a survey: %q, %v", got, err)
	}
	for _, period := range []value.ZonePeriod{{Offset: 5 * 3600, Abbreviation: "+04"}, {Offset: 4 * 3600, Abbreviation: "GST"}} {
		got, err := Astray(t.Context(), conn, patches+"asia/dubai "+value.ZonePatch("asia/dubai", []value.ZonePeriod{period})+"\n")
		if !strings.HasPrefix(got, "Asia/Dubai ") || strings.Count(got, "\n") != 1 || err != nil {
			t.Errorf("with %v for Dubai: %q, %v", period, got, err)
		}
	}
}
