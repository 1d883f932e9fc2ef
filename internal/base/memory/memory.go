// Package memory is a node's one account of what it holds, and its queues for work that takes much.
//
// It counts and queues. Who is refused when memory is short is for each caller to say.
package memory

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
)

// Use is what memory is held for.
type Use uint8

// The uses. Under pressure they give memory back in this order.
const (
	DiskCache Use = iota
	Tables        // rows, versions and indexes
	Summaries
	Log
	Windows
	Plans
	Requests // what clients are sending, and their subscriptions' texts and parameters
	Output   // what clients have yet to read
	Streams  // the results that the node keeps for event streams
	Working  // what unfinished jobs, copies and index builds have made
	uses
)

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

// Node counts all that one node holds. Any goroutine may use it. The zero Node has no limit and no bounds.
type Node struct {
	limit   atomic.Int64
	ledgers [uses]ledger
	lines   [4]line
	// relieving is set while a goroutine asks for memory back.
	relieving atomic.Bool
}

// ledger is the count of one use.
type ledger struct {
	used, bound atomic.Int64
	shrink      atomic.Pointer[func(bytes int64)]

	mu      sync.Mutex
	byPayer map[Payer]int64
	_       [24]byte // fills a cache line
}

// SetLimit bounds all uses together. Zero is no limit.
func (n *Node) SetLimit(bytes int64) { n.limit.Store(bytes) }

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

// Room is what is left of the use's bound or of the node's limit, whichever is less. It may be negative.
func (n *Node) Room(use Use) int64 {
	if bound := n.ledgers[use].bound.Load(); bound > 0 {
		return min(bound-n.Used(use), n.room())
	}
	return n.room()
}

func (n *Node) room() int64 {
	room := n.limit.Load()
	if room == 0 {
		return math.MaxInt64
	}
	for use := range uses {
		room -= n.Used(use)
	}
	return room
}

// Add counts memory that has been taken or, if bytes is negative, freed.
func (n *Node) Add(use Use, payer Payer, bytes int64) {
	l := &n.ledgers[use]
	l.used.Add(bytes)
	if payer != 0 {
		l.addFor(payer, bytes)
	}
	if bytes > 0 && n.room() < 0 && n.relieving.CompareAndSwap(false, true) {
		go n.relieve()
	}
}

// TryAdd is Add, unless there is no Room. Freeing always succeeds.
func (n *Node) TryAdd(use Use, payer Payer, bytes int64) bool {
	n.Add(use, payer, bytes)
	if bytes > 0 && n.Room(use) < 0 {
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

// OnPressure names who can give a use's memory back while the node is past its limit. It takes the place
// of any named before. Shrink is called on a goroutine of the Node's, without locks, and may give less.
func (n *Node) OnPressure(use Use, shrink func(bytes int64)) { n.ledgers[use].shrink.Store(&shrink) }

func (n *Node) relieve() {
	defer n.relieving.Store(false)
	for use := range uses {
		if shrink, room := n.ledgers[use].shrink.Load(), n.room(); shrink != nil && room < 0 {
			(*shrink)(-room)
		}
	}
}
