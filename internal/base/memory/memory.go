// Package memory is a node's one account of what it holds, and its queues for work that takes much.
//
// It counts and queues. Who is refused when memory is short is for each caller to say.
package memory

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// Use is what memory is held for.
type Use uint8

// The uses.
const (
	DiskCache Use = iota // what is set aside for the image's blocks
	Tables               // current rows and their indexes
	Summaries
	Windows
	Plans
	Requests // what clients are sending, and their subscriptions' texts and parameters
	Output   // what clients have yet to read
	Streams  // the results that the node keeps for event streams
	Working  // what unfinished jobs, copies and index builds have made
	uses
)

var useNames = [uses]string{
	DiskCache: "disk_cache", Tables: "tables", Summaries: "summaries", Windows: "windows", Plans: "plans",
	Requests: "requests", Output: "output", Streams: "streams", Working: "working",
}

func (u Use) String() string { return useNames[u] }

// Uses yields them all.
func Uses(yield func(Use) bool) {
	for use := Use(0); use < uses && yield(use); {
		use++
	}
}

// Payer is a hash of a user, or of a visitor's connection. Zero is the node.
type Payer uint64

var payerSeed = maphash.MakeSeed()

// PayerOf gives the node for a zero value.
func PayerOf[T comparable](who T) Payer {
	var nobody T
	if who == nobody {
		return 0
	}
	return Payer(maphash.Comparable(payerSeed, who) | 1<<63)
}

// Node counts all that one node holds. Any goroutine may use it. The zero Node has no bounds.
type Node struct {
	ledgers [uses]ledger
	lines   [4]line
}

// ledger is the count of one use.
type ledger struct {
	used, bound atomic.Int64

	mu      sync.Mutex
	byPayer map[Payer]int64
	_       [32]byte // fills a cache line
}

// SetBound bounds one use. Zero is no bound.
func (n *Node) SetBound(use Use, bytes int64) { n.ledgers[use].bound.Store(bytes) }

// Used is about what is held for a use.
func (n *Node) Used(use Use) int64 { return n.ledgers[use].used.Load() }

// UsedBy is one payer's part of Used. It is zero for the node.
func (n *Node) UsedBy(use Use, payer Payer) int64 {
	l := &n.ledgers[use]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byPayer[payer]
}

// Add counts memory that has been taken or, if bytes is negative, freed.
func (n *Node) Add(use Use, payer Payer, bytes int64) {
	l := &n.ledgers[use]
	l.used.Add(bytes)
	if payer != 0 {
		l.addFor(payer, bytes)
	}
}

// TryAdd is Add, unless the use would pass its bound. Freeing always succeeds.
func (n *Node) TryAdd(use Use, payer Payer, bytes int64) bool {
	n.Add(use, payer, bytes)
	if bound := n.ledgers[use].bound.Load(); bytes > 0 && bound > 0 && n.Used(use) > bound {
		n.Add(use, payer, -bytes)
		return false
	}
	return true
}

func (l *ledger) addFor(payer Payer, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byPayer == nil {
		l.byPayer = map[Payer]int64{}
	}
	l.byPayer[payer] += bytes
	if l.byPayer[payer] == 0 {
		delete(l.byPayer, payer)
	}
}
