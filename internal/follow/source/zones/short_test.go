package zones

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The zone has one week of summer time each year. What is known of it lacks that of one year, as after new files.
func TestAShortNewPeriodIsFoundInAnyYearAndKept(t *testing.T) {
	t.Parallel()
	const name = "aaa8bbb,j100,j107"
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	periodsGiven := func(known []value.ZonePeriod, series grid) []value.ZonePeriod {
		rules, err := observe(t.Context(), conn, []string{name}, value.PatchedZones(name+" "+value.ZonePatch(name, known)+"\n"), series)
		testkit.Check(t, err)
		return rules[name]
	}
	truth := periodsGiven(nil, recent)
	for year, series := range map[int]grid{1971: recent, 2003: recent, 2028: recent, 2040: recent, 1942: fine, 2100: fine} {
		old := slices.DeleteFunc(slices.Clone(truth), func(p value.ZonePeriod) bool { return p.Start > startOf(year) && p.Start < startOf(year+1) })
		if len(old) != len(truth)-2 {
			t.Fatalf("%d changes were seen in %d", len(truth)-len(old), year)
		}
		if got := periodsGiven(old, series); !slices.Equal(got, truth) {
			t.Errorf("the new period in %d was not found", year)
		}
	}
	if got := periodsGiven(truth, recent); !slices.Equal(got, truth) {
		t.Error("a later survey has other rules")
	}
}

// Otherwise each survey would go through them three days at a time.
func TestTheDigestsOfKnownZonesFit(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	names := []string{"europe/amsterdam", "africa/monrovia", "pacific/apia", "america/st_johns", "australia/lord_howe", "utc"}
	rules, err := observe(t.Context(), conn, names, nil, recent)
	testkit.Check(t, err)
	for name, periods := range rules {
		if others, err := unlike(t.Context(), conn, []*zone{{name: name, periods: periods}}, fine); err != nil || len(others) > 0 {
			t.Errorf("%s has another digest: %v", name, err)
		}
	}
}
