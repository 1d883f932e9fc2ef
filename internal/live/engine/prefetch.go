package engine

import (
	"time"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
)

// A user hears something about once a second, and by then none of its memory is in a cache.

// noteMemory tells the set what a step for the scope's first session goes through.
func (sc *scope) noteMemory() {
	if len(sc.sessions) == 0 {
		return
	}
	s, beside := sc.sessions[0], sc.set.Beside[:]
	beside[0] = prefetch.Bytes(sc, unsafe.Offsetof(sc.router))
	beside[1] = prefetch.Bytes(s, unsafe.Offsetof(s.who))
	beside[2] = prefetch.Items(s.step.Updates[:cap(s.step.Updates)])
	if sink, ok := s.sink.(delivery.Resident); ok {
		copy(beside[3:], sink.Memory())
	}
}

// prefetchNext fetches for the first of the sets that have yet to apply a commit, and for the one after it.
func prefetchNext(sets []*window.Set) {
	for _, set := range sets[:min(len(sets), 2)] {
		set.Prefetch()
	}
}

// maxDue bounds the members that a sweep fetches ahead for.
const maxDue = 128

// prefetchDue fetches for the members that are due a flush. It reads nothing that a crew may be changing.
func (s *shard) prefetchDue(now time.Duration) {
	due := make([]*window.Set, 0, maxDue)
	for i := 0; i < len(s.members) && len(due) < maxDue; i++ {
		if m := &s.members[i]; m.due <= now {
			due = append(due, m.set)
			prefetch.Of(&m.set.Beside).Fetch()
		}
	}
	for _, set := range due {
		prefetch.All(set.Beside[:])
	}
}
