package tree

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// watched is leaves whose memory the collector may take.
type watched []weak.Pointer[byte]

func (w watched) with(n *node) watched {
	for i := range n.count {
		if n.height == 0 {
			w = append(w, weak.Make(n.leaves[i].load()))
		} else {
			w = w.with(n.nodes[i].Load())
		}
	}
	return w
}

func (w watched) anyFreed() bool {
	runtime.GC()
	return slices.ContainsFunc(w, func(l weak.Pointer[byte]) bool { return l.Value() == nil })
}

// Long keys and a slow reader make leaves that are not the arena's, and splits and joins move them to other nodes.
func TestNoCollectionFreesALeafOfTheTree(t *testing.T) {
	w := &twin{Rand: rand.New(rand.NewPCG(5, 6)), tree: New(), live: map[string]int{}, keys: 6000}
	var slow Cursor
	slow.Seek(w.tree, "", "~", 0, false)
	defer slow.Close()
	const commits = 40
	for at := lsn.Position(1); at <= commits+1; at++ {
		if at < commits {
			w.toggle(w.Perm(w.keys)[:1000], true, at, at-1)
		} else {
			w.toggle(w.Perm(w.keys)[600:], false, at, at-1)
		}
		if w.tree.Sweep(at, w.keys); (watched{}).with(w.tree.root.Load()).anyFreed() {
			t.Fatalf("a leaf was freed at %d", at)
		}
	}
	w.check(t, "", "~", commits+1)
	if a := &w.tree.arena; len(a.waiting[0])+len(a.waiting[1]) < maxWaiting {
		t.Error("the reader has not stopped the arena's growth")
	}
}

func TestEmptiedChunksGoWithTheirLastReader(t *testing.T) {
	const keys, keptShare = 60_000, 50
	key := func(n int) string { return fmt.Sprintf("%08d%032x", n, n*0x9e3779b9) }
	var entries, endings []Entry
	for n := range keys {
		entries = append(entries, Entry{Key: key(n), Slot: uint32(n), Begin: 1, End: Live})
		if n%keptShare > 0 {
			endings = append(endings, Ending(key(n), 2))
		}
	}
	index := New()
	index.Apply(entries, 1)
	index.Apply(endings, 1)
	index.Sweep(2, keys)
	for range 2 {
		index.arena.collect()
	}

	var reader Cursor
	reader.Seek(index, "", "~", 2, false)
	full, leaves := index.arena.chunkBytes, watched{}.with(index.root.Load())
	for range 4 {
		index.Sweep(2, keys)
	}
	if index.arena.chunkBytes >= full {
		t.Fatal("the leaves were not moved")
	}
	if leaves.anyFreed() {
		t.Error("a leaf was freed under a reader")
	}
	reader.Close()
	for range 2 {
		index.Sweep(2, keys)
	}
	if !leaves.anyFreed() {
		t.Error("the old chunks have outlasted their readers")
	}
	runtime.KeepAlive(index)
}

// BenchmarkMarking times a collection with a tree of 200,000 leaves, which edits have left in no order.
func BenchmarkMarking(b *testing.B) {
	const keys, perCommit = 5_000_000, 50_000
	index, at := New(), lsn.Position(0)
	for some := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(keys), perCommit) {
		at++
		edits := make([]Entry, len(some))
		for i, n := range some {
			edits[i] = Entry{Key: fmt.Sprintf("%012d", n), Slot: uint32(n), Begin: at, End: Live}
		}
		Sort(edits)
		index.Apply(edits, at)
	}
	runtime.GC()
	for b.Loop() {
		runtime.GC()
	}
	runtime.KeepAlive(index)
}
