package store

import (
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

const (
	// leastPause is less than any restore takes, and more than the time between heartbeats.
	leastPause = 500 * time.Millisecond
	maxPauses  = 1024
)

// pauses remembers when the history had no commit, for far longer than the log reaches. A restore leaves such a
// pause, and all the commits that it lost lie within it. They are in each image, and so reach every node that has these tables.
type pauses struct {
	mu  sync.Mutex
	all []pauseRecord
}

type pauseRecord struct {
	After                lsn.Position
	FromMicros, ToMicros int64
}

// note takes the time from the last commit to the next.
func (p *pauses) note(gap pauseRecord) {
	length := time.Duration(gap.ToMicros-gap.FromMicros) * time.Microsecond
	if gap.FromMicros == 0 || length >= 0 && length < leastPause {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if length < 0 { // The clock was set back, and will give those times again.
		p.all = slices.DeleteFunc(p.all, func(quiet pauseRecord) bool { return quiet.ToMicros > gap.ToMicros })
	} else {
		p.all = append(p.all[max(len(p.all)+1-maxPauses, 0):], gap)
	}
}

// before gives those that had ended at a position.
func (p *pauses) before(position lsn.Position) []pauseRecord {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.all), func(quiet pauseRecord) bool { return quiet.After >= position })
}

// Excludes reports whether the history is known to have no commit with this position and time.
func (s *Store) Excludes(position lsn.Position, commitMicros int64) bool {
	s.pauses.mu.Lock()
	defer s.pauses.mu.Unlock()
	return slices.ContainsFunc(s.pauses.all, func(quiet pauseRecord) bool {
		return quiet.After < position && quiet.FromMicros < commitMicros && commitMicros < quiet.ToMicros
	})
}
