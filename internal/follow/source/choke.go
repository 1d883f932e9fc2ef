package source

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	chokeEvery = time.Second
	// chokeLag is how far a stream must have fallen behind its own best before the database is asked why.
	chokeLag = 2 * time.Second

	chokeProbes, chokeMisses = 12, 1
	probeEvery               = 20 * time.Millisecond
)

// Choked reports whether the stream is falling behind because its link is too slow: the node waits for
// bytes, while PostgreSQL's sender waits for room to write them. A slow sender would be no faster for another node.
func (st *Stream) Choked() bool { return st.choked.Load() }

// flow is a sample of a stream. lag includes the difference between the two clocks.
type flow struct{ at, committedAt, lag, waited time.Duration }

func (st *Stream) sampleFlow() flow {
	at, committedAt := time.Since(st.socket.born), time.Duration(st.committedAt.Load())
	return flow{at, committedAt, at - committedAt, time.Duration(st.socket.waited.Load()) + st.socket.silence()}
}

func (st *Stream) watchLink(ctx context.Context) {
	var last flow
	var leastLag time.Duration
	// A commit must have come late. Otherwise nodes whose links are all slow could each give up in one long transaction.
	late := false
	for wait.Sleep(ctx, chokeEvery) == nil {
		now := st.sampleFlow()
		if last.committedAt == 0 || now.lag < leastLag {
			leastLag = now.lag
		}
		late = now.lag > leastLag+chokeLag && (late || now.committedAt > last.committedAt)
		slipping := late && now.lag > last.lag
		starved := 2*(now.waited-last.waited) > now.at-last.at
		st.choked.Store(slipping && starved && st.bothWait(ctx))
		last = now
	}
}

// bothWait reports whether the two ends wait at the same moments, nearly always. On busy cores they take turns.
func (st *Stream) bothWait(ctx context.Context) bool {
	misses := 0
	for range chokeProbes {
		if !st.senderWaits(ctx, "WalSenderWriteData") || st.socket.silence() == 0 {
			misses++
		}
		if misses > chokeMisses || wait.Sleep(ctx, probeEvery) != nil {
			return false
		}
	}
	return true
}
