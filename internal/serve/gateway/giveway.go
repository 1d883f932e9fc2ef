package gateway

import (
	"sync"
	"time"
)

// One person can be any number of visitors, and so fill their share of the output however much each must leave free.
// So the slow visitor who holds most gives way to anybody who asks for much less. Those who hold alike never end each other.
const (
	heldPerAsked = 2
	// slowAfter spares a visitor who is just reading a large result at an ordinary pace.
	slowAfter = 2 * time.Second
)

// largeHolders has the visitors' accounts that hold more than smallBacklogBytes.
type largeHolders struct {
	mu       sync.Mutex
	holdings map[*Account]holding
}

type holding struct {
	bytes int
	since time.Time
	// leaving is set once it has been told to give way.
	leaving bool
}

func (l *largeHolders) note(a *Account, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes <= smallBacklogBytes {
		delete(l.holdings, a)
		return
	}
	if l.holdings == nil {
		l.holdings = map[*Account]holding{}
	}
	h, found := l.holdings[a]
	h.bytes = bytes
	if !found {
		h.since = time.Now()
	}
	l.holdings[a] = h
}

// pick gives the account that must give way to one who would hold so many bytes, or nil.
func (l *largeHolders) pick(bytes int) (largest *Account) {
	l.mu.Lock()
	defer l.mu.Unlock()
	most, slowSince := holding{bytes: heldPerAsked * bytes}, time.Now().Add(-slowAfter)
	for a, h := range l.holdings {
		if !h.leaving && h.bytes > most.bytes && h.since.Before(slowSince) {
			largest, most = a, h
		}
	}
	most.leaving = true
	if largest != nil {
		l.holdings[largest] = most
	}
	return largest
}

// makeRoom is delivery.Options.MakeRoom.
func (a *Account) makeRoom(bytes int) bool {
	held := int(a.budget.node.UsedBy(a.budget.use, a.paidBy().id))
	largest := a.budget.large.pick(held + bytes)
	if largest != nil {
		largest.giveWay()
	}
	return largest != nil
}
