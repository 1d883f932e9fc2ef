package store

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
)

// Each case records commits that are 100 ms apart, for five minutes.
func TestHistoryAgesByRealTimeUnlessItIsDense(t *testing.T) {
	const commits, apart = 3000, 100 * time.Millisecond
	for name, c := range map[string]struct {
		// every is how many commits arrive together, and ops is for each.
		every, ops int
		want       lsn.Position
	}{
		"as they are made":       {1, 0, commits - 600},
		"a second at a time":     {10, 0, commits - 600},
		"all at once":            {commits, 0, 0},
		"all at once, and dense": {commits, 2000, commits - 600},
	} {
		var now time.Duration
		h := history{retainMicros: time.Minute.Microseconds(), clock: func() time.Duration { return now }}
		for i := range commits {
			if i%c.every == 0 {
				now += time.Duration(c.every) * apart
			}
			h.record(&entry.Entry{Position: lsn.Position(i + 1), CommitMicros: int64(i+1) * apart.Microseconds()}, 0, c.ops)
		}
		if got := h.retained(); got != c.want {
			t.Errorf("%s: the history starts at commit %d, want %d", name, got, c.want)
		}
	}
}
