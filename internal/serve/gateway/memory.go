package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
)

// fullRetry is when to try again what the node had no memory for.
const fullRetry = 2 * time.Second

// Whoever holds memory must leave a part of as much free. So a shortage falls on those who hold most, and there is always
// room for somebody who asks for much less. Alone, a user gets three quarters of a budget.
const (
	heldPerFree = 3
	// Anyone can be many visitors, so each must also leave room for what the others hold. Together they get seven eighths.
	othersHeldPerFree = 7
	// Live work leaves this many times less, so that new work is refused first.
	liveFavour = 4
)

// Work says how readily memory is refused.
type Work bool

// NewWork can be asked for again. LiveWork is already being served.
const (
	NewWork  Work = false
	LiveWork Work = true
)

// Payer is a user, or the connection of a visitor.
type Payer struct {
	id      memory.Payer
	visitor bool
}

// UserPayer is the payer of a user's name, which must not be empty.
func UserPayer(user string) Payer { return Payer{id: memory.PayerOf(user)} }

// payerFor takes "" for a visitor, or for a client whose token is not known yet.
func (c *connection) payerFor(user string) Payer {
	if user == "" {
		return Payer{id: memory.PayerOf(c), visitor: true}
	}
	return UserPayer(user)
}

// payAs moves all that the connection holds to a user. Only the reader calls it.
func (c *connection) payAs(user string) {
	c.payer = c.payerFor(user)
	for _, account := range []*Account{c.socket.memory, c.subscriptions.memory, c.arriving} {
		account.moveTo(c.payer)
	}
}

// Budget is one use of the node's memory by many accounts. Each may have free bytes that do not count.
type Budget struct {
	node          *memory.Node
	use           memory.Use
	ceiling, free int
	byVisitors    atomic.Int64
	large         largeHolders
}

// NewBudget makes one that has what the rest of the node leaves, up to a ceiling.
func NewBudget(node *memory.Node, use memory.Use, ceiling, free int) *Budget {
	return &Budget{node: node, use: use, ceiling: ceiling, free: free}
}

func (b *Budget) bound() int { return b.node.Bound(b.ceiling, b.use) }

func (b *Budget) used() int { return int(b.node.Used(b.use)) }

func (b *Budget) add(payer Payer, bytes int) {
	if bytes == 0 {
		return
	}
	if b.node.Add(b.use, payer.id, int64(bytes)); payer.visitor {
		b.byVisitors.Add(int64(bytes))
	}
}

// spare is what is free beyond the part that a payer must leave. It is negative for one who holds too much.
func (b *Budget) spare(payer Payer, work Work) int {
	held := int(b.node.UsedBy(b.use, payer.id))
	leave := held / heldPerFree
	if payer.visitor {
		leave += (int(b.byVisitors.Load()) - held) / othersHeldPerFree
	}
	if work == LiveWork {
		return b.node.LastBound(b.ceiling, b.use) - b.used() - leave/liveFavour
	}
	return b.bound() - b.used() - leave
}

// Account is one holder's part of a budget. It must end at zero.
type Account struct {
	budget *Budget
	// giveWay, if set, frees all that it holds.
	giveWay func()

	mu    sync.Mutex
	payer Payer
	held  int
}

// Open opens an empty account.
func (b *Budget) Open(payer Payer) *Account { return &Account{budget: b, payer: payer} }

// Resize is for memory that is about to be taken, and reports whether there was room. Shrinking always succeeds.
func (a *Account) Resize(bytes int, work Work) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.held
	if a.set(bytes) > 0 && a.budget.spare(a.payer, work) < 0 {
		a.set(before)
		return false
	}
	return true
}

// add is for memory that is taken already, or freed.
func (a *Account) add(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(a.held + bytes)
}

func (a *Account) spare(work Work) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.budget.spare(a.payer, work)
}

func (a *Account) paidBy() Payer {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.payer
}

func (a *Account) moveTo(payer Payer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	held := a.held
	a.set(0)
	a.payer = payer
	a.set(held)
}

// set needs mu.
func (a *Account) set(bytes int) (growth int) {
	growth = max(bytes-a.budget.free, 0) - max(a.held-a.budget.free, 0)
	if a.giveWay != nil && a.payer.visitor && max(a.held, bytes) > smallBacklogBytes {
		a.budget.large.note(a, bytes)
	}
	a.held = bytes
	a.budget.add(a.payer, growth)
	return growth
}
