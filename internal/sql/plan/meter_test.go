package plan

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// calls is a list of calls that each take some time and give a text of some size.
func calls(count int, each time.Duration, bytes int) []Expr {
	result := value.Text(strings.Repeat("x", bytes))
	f := &builtin.Func{Eval: func([]value.Value) (value.Value, error) {
		time.Sleep(each)
		return result, nil
	}}
	return slices.Repeat([]Expr{&Call{Func: f, Args: []Expr{&Const{}}}}, count)
}

// shareOfCore is the clock of a thread that runs for one part in so many of the time.
func shareOfCore(parts time.Duration) func() cpuTime {
	start := time.Now()
	return func() cpuTime {
		return cpuTime{thread: 1, ofThread: time.Since(start) / parts, ofProcess: time.Since(start)}
	}
}

func TestMeterCountsOnlyTimeOnACore(t *testing.T) {
	for gaps, fails := range map[int]bool{100: false, 300: true} {
		synctest.Test(t, func(t *testing.T) {
			env := Env{Meter: Meter{MaxTime: time.Second, readCPU: shareOfCore(20)}}
			env.AppendArgs(nil, calls(gaps, 100*time.Millisecond, workPerCheck))
			if err := env.Meter.Err(); (err != nil) != fails {
				t.Errorf("%d pieces of 5 ms, each in 100 ms, gave %v", gaps, err)
			}
		})
	}
}

func TestMeterLetsAThreadSleep(t *testing.T) {
	runtime.LockOSThread() // On another thread, it would be charged for all that the process did meanwhile.
	defer runtime.UnlockOSThread()
	env := Env{Meter: Meter{MaxTime: 200 * time.Millisecond}}
	env.AppendArgs(nil, calls(40, 10*time.Millisecond, workPerCheck))
	if err := env.Meter.Err(); err != nil {
		t.Error(err)
	}
}

func TestMeterJudgesExcusedValuesByThemselves(t *testing.T) {
	env := Env{Meter: Meter{MaxBytes: 1 << 20}}
	_, _ = env.holdValues(nil, calls(3, 0, 300<<10))
	env.Meter.Excuse(true)
	env.AppendArgs(nil, calls(4, 0, 300<<10))
	if env.Meter.Excuse(false); env.Meter.Err() != nil {
		t.Errorf("work on a hidden row gave %v", env.Meter.Err())
	}
	if env.AppendArgs(nil, calls(1, 0, 300<<10)); env.Meter.Err() == nil {
		t.Error("the user's own work passed the limit")
	}
}

func TestMeter(t *testing.T) {
	for name, c := range map[string]struct {
		exprs   []Expr
		repeats int
		fails   string
	}{
		"short work, though each pause is long": {calls(900, time.Millisecond, 0), 1, ""},
		"long work":                             {calls(100, time.Millisecond, 0), 20, "limit of 1s"},
		"a few stalls of the process":           {calls(10, time.Hour, workPerCheck), 1, ""},
		"large values one list after another":   {calls(3, 0, 300<<10), 100, ""},
		"large values at once":                  {calls(4, 0, 300<<10), 1, "limit of 1 MiB"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				env := Env{Meter: Meter{MaxTime: time.Second, MaxBytes: 1 << 20, Pause: func() { time.Sleep(time.Minute) }}}
				env.Meter.readCPU = shareOfCore(1)
				for range c.repeats {
					env.AppendArgs(nil, c.exprs) // It defers each error, and the meter remembers.
				}
				if err := env.Meter.Err(); (err == nil) != (c.fails == "") || err != nil && !strings.Contains(err.Error(), c.fails) {
					t.Errorf("got %v, want %q", err, c.fails)
				}
			})
		})
	}
}
