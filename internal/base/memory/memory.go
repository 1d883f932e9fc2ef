// Package memory is a node's one account of what it holds, its queues for work that takes much, and the owner of Go's collector.
//
// All uses draw on one limit: see Node.Bound. Within its bound, each use has a shortage fall on the payers who hold most.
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
	Other    // the rest of the live heap, such as replaced rows, the log and connections
	uses
)

var useNames = [uses]string{
	DiskCache: "disk_cache", Tables: "tables", Summaries: "summaries", Windows: "windows", Plans: "plans",
	Requests: "requests", Output: "output", Streams: "streams", Working: "working", Other: "other",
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

// Node counts all that one node holds. Any goroutine may use it. The zero Node has no limit.
type Node struct {
	ledgers [uses]ledger
	lines   [4]line
	limit   atomic.Pointer[Limit]
}

// ledger is the count of one use.
type ledger struct {
	used atomic.Int64

	mu      sync.Mutex
	byPayer map[Payer]int64
	_       [40]byte // fills a cache line
}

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
