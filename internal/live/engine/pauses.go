package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

const (
	// leastPause is less than any restore takes, and more than the time between heartbeats.
	leastPause = 500 * time.Millisecond
	maxPauses  = 1024
)

// pauses remembers when the history had no commit, for far longer than the log reaches. A restore leaves such a
// pause, and all the commits that it lost lie within it.
type pauses struct {
	mu sync.Mutex
	// head is the last commit's position, and headMicros the value of now() there.
	head       lsn.Position
	headMicros int64
	all        []pause
}

type pause struct {
	after                lsn.Position
	fromMicros, toMicros int64
}

func (p *pauses) note(commits []entry.Commit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range commits {
		c := &commits[i]
		if p.headMicros != 0 && c.NowMicros-p.headMicros >= leastPause.Microseconds() {
			p.all = append(p.all[max(len(p.all)+1-maxPauses, 0):], pause{p.head, p.headMicros, c.NowMicros})
		}
		p.head, p.headMicros = c.Position, c.NowMicros
	}
}

// exclude reports whether the history is known to have no commit with this position and time.
func (p *pauses) exclude(position lsn.Position, commitMicros int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.all, func(quiet pause) bool {
		return quiet.after < position && quiet.fromMicros < commitMicros && commitMicros < quiet.toMicros
	})
}
