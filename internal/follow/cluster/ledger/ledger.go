// Package ledger remembers the receipts of a history's latest commits.
//
// It is filled from the node's log, so a node that restarts or takes a peer's checkpoint gets back as much of it as of
// the tables' past. It knows from where on it has them all, and says that one is absent only if its commit would lie after that.
package ledger

import (
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// BytesPerReceipt is about the most memory that one takes.
const BytesPerReceipt = 56

// pagesPerBound is how many pages make up either bound. Receipts are forgotten a page at a time, which costs nothing for
// each, and no map grows so large that its growth would hold up a commit.
const pagesPerBound = 32

// Limits say how much a Ledger keeps.
type Limits struct {
	// Retain is by the primary's clock.
	Retain      time.Duration
	MaxReceipts int
}

// Ledger is safe for concurrent use.
type Ledger struct {
	limits Limits

	mu sync.RWMutex
	// Every receipt that was committed after floor, and up to head, is in a page.
	floor, head lsn.Position
	// firstMicros and nowMicros are the times of the first and the last of the primary's own commits that it saw.
	firstMicros, nowMicros int64
	// replicatedMicros is the latest time of a commit from another server, by that one's clock. Its receipts do not come with it.
	replicatedMicros int64
	pages            []*page
	count            int
}

// page has the receipts of consecutive entries.
type page struct {
	positions               map[receipt.ID]lsn.Position
	last                    lsn.Position
	firstMicros, lastMicros int64
}

// New makes a ledger for the entries after a position.
func New(head lsn.Position, limits Limits) *Ledger {
	return &Ledger{limits: limits, floor: head, head: head}
}

// Add takes the next entries.
func (l *Ledger) Add(entries []*entry.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		if e.Replicated {
			l.replicatedMicros = max(l.replicatedMicros, e.CommitMicros)
		} else {
			l.nowMicros = e.CommitMicros
			if l.firstMicros == 0 {
				l.firstMicros = e.CommitMicros
			}
		}
		l.head = e.Position
		if e.ReceiptsMissing {
			l.floor = e.Position
		}
		for _, id := range e.Receipts {
			l.note(id)
		}
	}
	for len(l.pages) > 0 && l.nowMicros-l.pages[0].lastMicros > l.limits.Retain.Microseconds() {
		l.dropPage()
	}
}

func (l *Ledger) note(id receipt.ID) {
	if len(l.pages) == 0 || l.isFull(l.pages[len(l.pages)-1]) {
		l.pages = append(l.pages, &page{positions: map[receipt.ID]lsn.Position{}, firstMicros: l.nowMicros})
	}
	p := l.pages[len(l.pages)-1]
	l.count -= len(p.positions)
	p.positions[id], p.last, p.lastMicros = l.head, l.head, l.nowMicros
	if l.count += len(p.positions); l.count > l.limits.MaxReceipts {
		l.dropPage()
	}
}

func (l *Ledger) isFull(p *page) bool {
	return len(p.positions) > l.limits.MaxReceipts/pagesPerBound || l.nowMicros-p.firstMicros > l.limits.Retain.Microseconds()/pagesPerBound
}

func (l *Ledger) dropPage() {
	l.floor, l.count = max(l.floor, l.pages[0].last), l.count-len(l.pages[0].positions)
	l.pages = slices.Delete(l.pages, 0, 1)
}

// Find says what has become of a receipt, in the entries so far. Absent also holds for all up to a position.
func (l *Ledger) Find(r receipt.Receipt, through lsn.Position) receipt.Finding {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, p := range slices.Backward(l.pages) {
		if position, found := p.positions[r.ID]; found {
			return receipt.Finding{Outcome: receipt.Committed, Position: position}
		}
	}
	// A receipt from before the first commit may be of a server whose rows were moved here, with any position.
	// So may one from before a commit that was replicated.
	if through <= l.head && r.After >= l.floor && l.firstMicros != 0 && r.UnixMillis > max(l.firstMicros, l.replicatedMicros)/1000 {
		return receipt.Finding{Outcome: receipt.Absent}
	}
	return receipt.Finding{Outcome: receipt.Unknown}
}

// Len counts the receipts that it has.
func (l *Ledger) Len() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.count
}
