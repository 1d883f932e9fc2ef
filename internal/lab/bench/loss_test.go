package bench

import (
	"testing"
	"time"
)

func TestOutagesAreGroupedByNodeAndTime(t *testing.T) {
	outage := func(node int32, from, to time.Duration, attempts int) Outage {
		return Outage{Node: node, Period: Period{from.Microseconds(), to.Microseconds()}, Attempts: attempts}
	}
	losses := groupOutages([]Outage{
		outage(1, 50*time.Second, 50*time.Second+time.Millisecond, 1),
		outage(1, 20*time.Second, 21*time.Second, 1),
		outage(0, 30*time.Second, 31*time.Second, 1),
		outage(1, 21*time.Second, 29*time.Second, 4),
		outage(0, time.Second, 2*time.Second, 1), // in warm-up
	}, Period{10e6, 70e6}, []string{"a", "b"})
	if len(losses) != 3 || losses[1].Node != "a" || losses[2].AtS != 40 {
		t.Fatalf("got %+v", losses)
	}
	if l := losses[0]; l.Node != "b" || l.AtS != 10 || l.Users != 2 || l.Attempts != 4 || l.MaxMS < 8000 || l.MaxMS > 8010 || l.period != (Period{20e6, 29e6}) {
		t.Errorf("the first is %+v", l)
	}
}

func TestARunWithMissesDoesNotCount(t *testing.T) {
	for name, spoil := range map[string]func(*Report){
		"refused": func(r *Report) { r.Refused = 1 },
		"reset":   func(r *Report) { r.Resets = 1 },
		"missing": func(r *Report) { r.Missing = 1 },
		"wrong":   func(r *Report) { r.Wrong = 1 },
	} {
		r := Report{TPS: 100, TargetTPS: 100}
		if r.judgeValidity(); !r.Valid {
			t.Fatalf("a clean run: %v", r.Invalid)
		}
		spoil(&r)
		if r.judgeValidity(); r.Valid || len(r.Invalid) != 1 {
			t.Errorf("%s: valid %t, because %v", name, r.Valid, r.Invalid)
		}
	}
}

func TestFaultsAreRead(t *testing.T) {
	var f Fault
	if err := f.UnmarshalText([]byte("pause:node2@1.5s+2m")); err != nil || f.whom != "node2" || f.End() != 121500*time.Millisecond {
		t.Errorf("got %+v, %v", f, err)
	}
	for _, text := range []string{"", "kill:reader", "kill:reader@10", "kill:reader@-1s", "hug:reader@1s", "kill:reader@1s+"} {
		if f.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken for a fault", text)
		}
	}
}
