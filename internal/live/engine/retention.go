package engine

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// The log keeps Retain of the primary's time. That is not enough: a node that was held up applies minutes
// within a second, and an overloaded one has clients that are minutes behind. So the log also keeps what
// arrived within Retain on the node's own clock, and what a connected client lacks. Nobody waits for a
// reader, and past a bound in bytes the slowest are reset, so they pin neither memory nor the primary's log.

const (
	// spareShare is the part of the windows' bound that the log may take for that, and leastSpareBytes its least.
	spareShare, leastSpareBytes = 4, 64 << 20
	// lookups is how often within Retain the time is noted, and the readers that hold the log up are looked at.
	lookups = 256
	// warnEvery is the least time between two warnings that the bound has been reached.
	warnEvery = time.Minute
)

type retention struct {
	// These belong to the log's writer. needed is the least position that a connected client had at a
	// look since notedAt, or never.
	needed  lsn.Position
	notedAt time.Duration

	mu sync.Mutex
	// heads has the log's head at some recent times, the oldest first.
	heads   []headAt
	quietTo time.Duration
	// stoppedAt is set while the history's clock stands still, which it does for at most stopsFor.
	stoppedAt, stopsFor time.Duration
}

// StopHistory stops or starts the clock by which clients' positions expire. It is for while the node keeps clients
// waiting that have yet to name theirs. They gain at most Retain.
func (e *Engine) StopHistory(stop bool) {
	ep := e.current.Load()
	if ep == nil {
		return
	}
	r := &ep.retention
	r.mu.Lock()
	defer r.mu.Unlock()
	if !stop {
		r.stoppedAt = 0
	} else if r.stoppedAt == 0 {
		r.stoppedAt, r.stopsFor = clock(), e.config.Retain
	}
}

type headAt struct {
	position lsn.Position
	// until is when the commits that followed it, up to the next such note, have been here for Retain.
	until time.Duration
}

// noteArrival is called before commits are added to the log.
func (ep *epoch) noteArrival() {
	r, now, every := &ep.retention, clock(), ep.config.Retain/lookups
	// A node that starts goes through old commits, which nobody is waiting for.
	if !ep.hadClient.Load() || r.notedAt != 0 && now-r.notedAt < every {
		return
	}
	r.notedAt, r.needed = now, never
	head := headAt{ep.log.Head().Position, now + every + ep.config.Retain}
	r.recent() // That drops the old notes.
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heads = append(r.heads, head)
}

// wanted is the log's Wanted. An earlier look at the readers is enough to keep a commit, but never to
// drop one: a resume may have begun since.
func (ep *epoch) wanted(commit lsn.Position) bool {
	r := &ep.retention
	if r.needed < commit || r.recent() < commit {
		return true
	}
	r.needed = ep.resumes.needs() // First, since a resume passes its position on to its shard.
	for _, s := range ep.shards {
		r.needed = min(r.needed, s.needs())
	}
	return r.needed < commit
}

// recent is the position after which all commits have arrived within Retain.
func (r *retention) recent() lsn.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := clock()
	if r.stoppedAt != 0 {
		now = max(r.stoppedAt, now-r.stopsFor)
	}
	i := slices.IndexFunc(r.heads, func(h headAt) bool { return h.until > now })
	if i < 0 {
		r.heads = nil
		return never
	}
	r.heads = r.heads[i:]
	return r.heads[0].position
}

// outrun is called for each scope that has fallen out of the log.
func (ep *epoch) outrun() {
	r := &ep.retention
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := clock(); now >= r.quietTo {
		r.quietTo = now + warnEvery
		slog.Warn("connected clients have fallen further behind than the node has memory for, and will be reset", "spare_mib", ep.log.SpareBytes>>20)
	}
}
