// Package tree is an ordered index whose entries each exist for an interval of log positions.
//
// It is a B+tree for one writer and any number of readers, none of which waits. Leaves are
// immutable: the writer copies one and swaps the pointer to it. A reader at a position that was
// fully written before it started sees the same entries in the old copy as in the new, so it needs
// no lock and never restarts.
package tree

import (
	"math"
	"math/bits"
	"runtime"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Live is the End of an entry that has not ended.
const Live = lsn.Position(math.MaxUint64)

// Entry maps a key to a slot from Begin until just before End. No key may be a prefix of another.
// Entries with one key have disjoint intervals, and are kept oldest first.
type Entry struct {
	Key        string
	Begin, End lsn.Position
	Slot       uint32

	word uint64 // Sort's cache of 8 bytes of Key
}

// Ending is the edit that ends the live entry with a key.
func Ending(key string, at lsn.Position) Entry { return Entry{Key: key, Begin: at, End: at} }

// Tree is the index. Apply and Sweep belong to the writer. Both take a horizon, the oldest position
// that is still read, and forget what only older positions could tell.
type Tree struct {
	root     atomic.Pointer[node]
	arena    arena
	keyBytes int
}

// KeyBytes adds up the keys of the live entries. It belongs to the writer.
func (t *Tree) KeyBytes() int { return t.keyBytes }

// New makes an empty tree.
func New() *Tree {
	t := &Tree{}
	empty, _ := t.startPass(0).pack(nil)
	t.root.Store(t.arena.newNode([]child{{leaf: &empty[0], expiry: Live}}))
	return t
}

// Find gives the slot that a key has at a position.
func (t *Tree) Find(key string, at lsn.Position) (slot uint32, found bool) {
	defer t.arena.enter().Add(-1)
	l, newest := t.newest(key)
	if newest < 0 {
		return 0, false
	}
	if l.visible(at)&(1<<newest) != 0 {
		return l.slot(newest), true
	}
	var older Cursor
	defer older.Close()
	var scratch [64]byte
	older.Seek(t, key, Borrow(append(append(scratch[:0], key...), 0)), at, true)
	return older.Next()
}

// FindLive gives the slot of a key's live entry. It must not run beside Apply or Sweep, and so many
// goroutines can call it without sharing a counter.
func (t *Tree) FindLive(key string) (slot uint32, found bool) {
	l, newest := t.newest(key)
	if runtime.KeepAlive(t); newest < 0 || l.live()&(1<<newest) == 0 {
		return 0, false
	}
	return l.slot(newest), true
}

// Newest gives the slot and the End of the last entry with a key. One that ended at or before the horizon may be missed.
func (t *Tree) Newest(key string) (slot uint32, end lsn.Position, found bool) {
	defer t.arena.enter().Add(-1)
	l, newest := t.newest(key)
	if newest < 0 {
		return 0, 0, false
	}
	end = Live
	if l.live()&(1<<newest) == 0 {
		_, end = readStamp(l[l.stampAt(newest):])
	}
	return l.slot(newest), end, true
}

// newest finds the last entry with a key. Its number in the leaf is -1 if there is none.
func (t *Tree) newest(key string) (leaf, int) {
	n := t.root.Load()
	for n.height > 0 {
		n = n.nodes[n.route(key, true)].Load()
	}
	l := n.leaf(n.route(key, true))
	k := l.keys()
	if i := k.rank(key, true) - 1; i >= 0 && k.equal(i, key) {
		return l, i
	}
	return l, -1
}

// Entries calls yield with every entry that ends after horizon, in order. The key is valid during
// the call, and a Begin at or before the writer's horizon may read as 0.
func (t *Tree) Entries(horizon lsn.Position, yield func(Entry)) {
	defer t.arena.enter().Add(-1)
	t.root.Load().entries(&unpacker{}, horizon, yield)
}

func (n *node) entries(u *unpacker, horizon lsn.Position, yield func(Entry)) {
	for i := range n.count {
		if n.height > 0 {
			n.nodes[i].Load().entries(u, horizon, yield)
			continue
		}
		u.reset()
		u.add(n.leaf(i), horizon)
		for _, e := range u.entries {
			yield(e)
		}
	}
}

// Estimate guesses the number of entries from low until just before high, by the shape of the tree
// along those two keys. It is exact for live entries in up to two leaves.
func (t *Tree) Estimate(low, high string) int {
	if low >= high {
		return 0
	}
	defer t.arena.enter().Add(-1)
	return t.root.Load().estimate(low, high)
}

func (n *node) estimate(low, high string) int {
	part := func(i int) int {
		if n.height > 0 {
			return n.nodes[i].Load().estimate(low, high)
		}
		l := n.leaf(i)
		k := l.keys()
		return bits.OnesCount32(l.live() & below(k.rank(high, false)) &^ below(k.rank(low, false)))
	}
	first, last := n.route(low, false), n.route(high, false)
	if first == last {
		return part(first)
	}
	typical := leafEntries * 3 / 4
	for range n.height {
		typical *= nodeChildren * 3 / 4
	}
	return part(first) + (last-first-1)*typical + part(last)
}
