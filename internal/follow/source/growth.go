package source

import (
	"sync/atomic"
	"time"
)

// growingFor is how long a transaction counts as growing after a block of it has come. One that is slower has little to flush.
const growingFor = 100 * time.Millisecond

// growth tells whether a large transaction is being written now. PostgreSQL sends only log that is flushed,
// so on a quiet primary the rest of it would wait for its commit, and delay that.
type growth struct {
	growing atomic.Bool
	// Only the goroutine that reads the socket uses these.
	openBytes int
	grewAt    time.Time
}

// noteCommit takes the size of the transactions that are still open after a commit.
func (g *growth) noteCommit(openBytes int, now time.Time) {
	if openBytes > g.openBytes {
		g.grewAt = now
	}
	g.openBytes = openBytes
	g.growing.Store(openBytes > 0 && now.Sub(g.grewAt) < growingFor)
}

// Growing reports whether a large transaction is being written, which arrives sooner if other commits flush the log.
func (st *Stream) Growing() bool { return st.growth.growing.Load() }
