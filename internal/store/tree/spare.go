package tree

import "sync/atomic"

const (
	// Leaves are allocated in multiples of classBytes, and reused up to classes of those.
	classBytes, classes = 32, 64
	// classSpares bounds the spare leaves of one size.
	classSpares = 64
	// The writer tries to start a new epoch once it has replaced epochLeaves. While a slow reader
	// prevents that, it leaves to the collector whatever it replaces beyond maxWaiting.
	epochLeaves, maxWaiting = 32, 4096
)

// spares lets the writer use again the leaves that it has replaced. They would otherwise be the
// greater part of a node's garbage.
//
// Each reader is counted under the parity of the epoch that it saw on entering. The writer starts an
// epoch only when nobody is counted under its parity. So once two have started since a leaf was
// replaced, both counts have been zero, and every reader that could have reached the leaf has left.
type spares struct {
	epoch   atomic.Uint32
	readers [2]atomic.Int32

	waiting [2][]*byte // by the parity of the epoch in which they were replaced
	free    *[classes][]*byte
}

// enter protects every leaf that the caller finds, until it subtracts one from the count.
func (s *spares) enter() (count *atomic.Int32) {
	count = &s.readers[s.epoch.Load()%2]
	count.Add(1)
	return count
}

// collect frees what it can. Every leaf that was replaced must be out of the tree by now.
func (s *spares) collect() {
	current := s.epoch.Load() % 2
	next := 1 - current
	if len(s.waiting[current]) < epochLeaves || s.readers[next].Load() > 0 {
		return
	}
	if s.free == nil {
		s.free = new([classes][]*byte)
	}
	for _, first := range s.waiting[next] {
		if class := classOf(len(leafAt(first))); class < classes && len(s.free[class]) < classSpares {
			s.free[class] = append(s.free[class], first)
		}
	}
	clear(s.waiting[next])
	s.waiting[next] = s.waiting[next][:0]
	s.epoch.Add(1)
}

func classOf(bytes int) int { return (bytes - 1) / classBytes }

// replaced takes a leaf that is leaving the tree. A nil spares keeps nothing.
func (s *spares) replaced(l leaf) {
	if s == nil {
		return
	}
	if waiting := &s.waiting[s.epoch.Load()%2]; len(*waiting) < maxWaiting {
		*waiting = append(*waiting, &l[0])
	}
}

// allocate gives memory for a leaf, which need not be zero.
func (s *spares) allocate(bytes int) leaf {
	class := classOf(bytes)
	if s == nil || s.free == nil || class >= classes || len(s.free[class]) == 0 {
		return make(leaf, bytes, (class+1)*classBytes)
	}
	free := s.free[class]
	first := free[len(free)-1]
	free[len(free)-1], s.free[class] = nil, free[:len(free)-1]
	return leafOfSize(first, bytes)
}
