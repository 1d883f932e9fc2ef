package cores

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestSpareIsWhatTheProcessCouldGet(t *testing.T) {
	for name, test := range map[string]struct {
		second  totals
		allowed float64
		want    Use
	}{
		"alone":                    {totals{own: 1, busy: 1, idle: 3}, 4, Use{true, 0.25, 0.75}},
		"beside another program":   {totals{own: 1, busy: 3, idle: 1}, 4, Use{true, 0.25, 0.25}},
		"under a quota":            {totals{own: 1.5, busy: 2, idle: 30}, 2, Use{true, 0.75, 0.25}},
		"past its quota":           {totals{own: 0.6, busy: 2, idle: 30}, 0.5, Use{true, 1, 0}},
		"on a host that withholds": {totals{own: 1, busy: 1, idle: 2, withheld: 1}, 4, Use{true, 0.25, 0.25}},
		"where nothing is counted": {totals{own: 1}, 4, Use{}},
		"after losing a core":      {totals{own: 1, busy: 500, idle: -400}, 4, Use{}},
	} {
		test.second.at = time.Time{}.Add(time.Second)
		if got := between(totals{}, test.second, test.allowed); got.Known != test.want.Known || math.Abs(got.Own-test.want.Own)+math.Abs(got.Spare-test.want.Spare) > 1e-9 {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

func TestQuotas(t *testing.T) {
	for text, want := range map[string]float64{"50000 100000\n": 0.5, "250000\n 100000\n": 2.5, "max 100000\n": 0, "-1\n 100000\n": 0, " ": 0} {
		if got := parseQuota(text); got != want {
			t.Errorf("%q gives %v", text, got)
		}
	}
}

func TestLinuxTells(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux does")
	}
	var m Meter
	testkit.Eventually(t, "a reading is known", func() bool { return m.Read().Known })
}
