package match

import (
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Router probes each commit once for the routes of many owners, and leaves what it finds in their inboxes.
// It reads no target, so the owners may be at work meanwhile, each at a position of its own.
//
// Its methods need its lock. The zero Router is empty.
type Router struct {
	sync.Mutex
	index Index
	// seats has the inboxes by the number that their routes carry. The first is not used.
	seats []occupant
	free  []seat
	// unposted is the letters that are not yet in their inboxes. Posting many at once overlaps the cache misses.
	unposted []letter
	reached  []*Inbox
}

// seat stands for an inbox in a Router. A route in any other index has the zero seat.
type seat uint32

// seatBits is how much of a route's serial is its seat.
const seatBits = 22

func seatOf(serial uint64) seat { return seat(serial & (1<<seatBits - 1)) }

type occupant struct {
	inbox *Inbox
	// reachedAt is the last commit that had a letter for it.
	reachedAt lsn.Position
}

// letter is an offer that has yet to be made.
type letter struct {
	commit *entry.Commit
	route  *Route
	// serial is the route's at the time. It differs once the route has been removed, which voids the letter.
	serial uint64
	// The offer is a stretch of a crowd. Without one, it is the change whose number is from.
	crowd    *crowd
	from, to int32
}

// maxUnposted keeps the letters of a huge commit from being held twice.
const maxUnposted = 1024

// Route makes the letters of a commit, which must stay as it is. It returns the inboxes that they are for, in a
// slice that is valid until the next call. They have them all after Post.
func (r *Router) Route(c *entry.Commit) []*Inbox {
	clear(r.reached)
	r.reached = r.reached[:0]
	if !r.index.Empty() {
		r.index.probeCommit(c, r)
	}
	return r.reached
}

func (r *Router) accept(l letter) {
	if to := &r.seats[seatOf(l.serial)]; to.reachedAt != l.commit.Position {
		to.reachedAt, r.reached = l.commit.Position, append(r.reached, to.inbox)
		prefetch.Of(&to.inbox.mail).Fetch()
	}
	r.unposted = append(r.unposted, l)
	if len(r.unposted) == maxUnposted {
		r.Post()
	}
}

// Post puts the letters of all routed commits in their inboxes.
func (r *Router) Post() {
	for i := range r.unposted {
		l := &r.unposted[i]
		r.seats[seatOf(l.serial)].inbox.mail.add(l)
	}
	clear(r.unposted)
	r.unposted = r.unposted[:0]
}

// CountForms adds the seated routes to a count.
func (r *Router) CountForms(forms Forms) { r.index.CountForms(forms) }

func (r *Router) newSeat(b *Inbox) (s seat) {
	if last := len(r.free) - 1; last >= 0 {
		s, r.free = r.free[last], r.free[:last]
		r.seats[s].inbox = b
		return s
	}
	if r.seats == nil {
		r.seats = make([]occupant, 1)
	}
	if len(r.seats) == 1<<seatBits {
		panic("match: a router has no seat left")
	}
	r.seats = append(r.seats, occupant{inbox: b})
	return seat(len(r.seats) - 1)
}

func (r *Router) freeSeat(s seat) { r.seats[s], r.free = occupant{}, append(r.free, s) }
