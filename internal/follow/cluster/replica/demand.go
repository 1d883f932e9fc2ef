package replica

import (
	"cmp"
	"math"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// demandRounds is for how many calls of Maintain, at least, a demand is remembered. That covers the
// time in which a peer syncs and checks a checkpoint, before it asks for the log.
const demandRounds = 60

// demand is how far back in the log peers have lately been seen to need it. Without it, a purge at
// each history's length would keep a node whose fetch takes longer from ever getting the log that follows.
type demand struct {
	mu sync.Mutex
	// latest and earlier are the least positions of two periods. Zero is none.
	latest, earlier lsn.Position
	rounds          int
}

// note says that the log after a position is needed.
func (d *demand) note(after lsn.Position) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.latest == 0 || after < d.latest {
		d.latest = after
	}
}

// round gives the position up to which nobody needs the log.
func (d *demand) round() lsn.Position {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rounds++; d.rounds%demandRounds == 0 {
		d.latest, d.earlier = 0, d.latest
	}
	return min(cmp.Or(d.latest, math.MaxUint64), cmp.Or(d.earlier, math.MaxUint64))
}
