package tree

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// twin applies edits both to a tree and to a list of every entry that there ever was.
type twin struct {
	*rand.Rand
	tree *Tree
	all  []Entry
	live map[string]int
	keys int
}

func (w *twin) key(n int) string {
	if n == 7 || n == 1500 {
		return fmt.Sprintf("%06d%s.", n, strings.Repeat("x", 70_000))
	}
	return fmt.Sprintf("%06d/%s.", n, strings.Repeat("y", n%12))
}

// toggle ends each key that is live, and if add is set adds each that is not.
func (w *twin) toggle(keys []int, add bool, at, horizon lsn.Position) {
	var edits []Entry
	for _, n := range keys {
		key := w.key(n)
		if i, found := w.live[key]; found {
			w.all[i].End, edits = at, append(edits, Ending(key, at))
			delete(w.live, key)
		} else if add {
			w.live[key] = len(w.all)
			w.all = append(w.all, Entry{Key: key, Slot: uint32(len(w.all)), Begin: at, End: Live})
			edits = append(edits, w.all[len(w.all)-1])
		}
	}
	Sort(edits)
	w.tree.Apply(edits, horizon)
}

func (w *twin) check(t *testing.T, low, high string, at lsn.Position) {
	t.Helper()
	var want []Entry
	for _, e := range w.all {
		if e.Begin <= at && at < e.End && low <= e.Key && e.Key < high {
			want = append(want, e)
		}
	}
	slices.SortFunc(want, compare)
	for _, backward := range []bool{false, true} {
		var c Cursor
		c.Seek(w.tree, low, high, at, backward)
		for _, e := range want {
			walked, _ := c.Next()
			if found, _ := w.tree.Find(e.Key, at); walked != e.Slot || found != e.Slot {
				t.Fatalf("at %d, backward %v: walked to %d and found %d, want %d", at, backward, walked, found, e.Slot)
			}
		}
		if slot, found := c.Next(); found {
			t.Fatalf("at %d, backward %v: an extra slot, %d", at, backward, slot)
		}
		c.Close()
		slices.Reverse(want)
	}
	if _, found := w.tree.Find(low, at); found != (len(want) > 0 && want[0].Key == low) && low < high {
		t.Fatalf("at %d, Find reports %v", at, found)
	}
}

func TestAgainstList(t *testing.T) {
	// With 3 keys, runs of one key span many leaves. With 40,000, nodes split and vanish.
	for _, size := range []struct{ keys, batch, commits, kept int }{{3, 3, 800, 300}, {3000, 200, 80, 10}, {200, 4, 4000, 150}, {40_000, 40_000, 4, 2}} {
		t.Run(fmt.Sprint(size.keys), func(t *testing.T) {
			t.Parallel()
			w := &twin{Rand: rand.New(rand.NewPCG(1, 2)), tree: New(), live: map[string]int{}, keys: size.keys}
			var at, horizon lsn.Position
			for range size.commits {
				at++
				w.toggle(w.Perm(w.keys)[:size.batch/2+w.IntN(size.batch/2+1)], true, at, horizon)
				horizon = lsn.Position(max(0, int(at)-size.kept))
				w.tree.Sweep(horizon, w.IntN(size.batch))
				w.check(t, w.key(w.IntN(w.keys)), w.key(w.IntN(w.keys+1)), horizon+lsn.Position(w.IntN(int(at-horizon)+1)))
			}
			if got := w.tree.Estimate("", "~"); got < len(w.live)/8 || size.keys > 3 && got > 8*len(w.live) {
				t.Errorf("estimated %d of %d entries", got, len(w.live))
			}
			w.toggle(w.Perm(w.keys)[2:], false, at+1, horizon)
			for w.tree.Sweep(at+1, 50) > 0 {
				w.check(t, w.key(0), w.key(2), at+1)
			}
			w.check(t, "", "~", at+1)
			if leaves := w.tree.root.Load().countLeaves(); leaves > 2 {
				t.Errorf("%d entries are left in %d leaves", len(w.live), leaves)
			}
		})
	}
}

func (n *node) countLeaves() int {
	if n.height == 0 {
		return n.count
	}
	count := 0
	for i := range n.nodes {
		count += n.nodes[i].Load().countLeaves()
	}
	return count
}

// The writer uses old leaves again, but none that an open cursor could still reach.
func TestLeavesAreReusedOnlyBehindEveryReader(t *testing.T) {
	w := &twin{Rand: rand.New(rand.NewPCG(3, 4)), tree: New(), live: map[string]int{}, keys: 1400}
	w.toggle(w.Perm(w.keys), true, 1, 0)
	at := lsn.Position(1)
	churn := func(horizon func() lsn.Position) {
		for range 2000 {
			at++
			w.toggle([]int{8 + w.IntN(w.keys-8)}, true, at, horizon())
			w.tree.Sweep(horizon(), 4)
		}
	}
	first := slices.SortedFunc(slices.Values(w.all), compare)
	var c Cursor
	c.Seek(w.tree, "", "~", 1, false)
	churn(func() lsn.Position { return 1 })
	for _, e := range first {
		if slot, _ := c.Next(); slot != e.Slot {
			t.Fatalf("a cursor that stood still found slot %d, want %d", slot, e.Slot)
		}
	}
	if epoch := w.tree.arena.epoch.Load(); epoch > 1 {
		t.Errorf("%d epochs passed an open cursor", epoch)
	}
	c.Close()
	churn(func() lsn.Position { return at })
	before := w.tree.arena.chunkBytes
	churn(func() lsn.Position { return at })
	if w.check(t, "", "~", at); w.tree.arena.chunkBytes > before {
		t.Errorf("without readers, the arena grew from %d to %d bytes", before, w.tree.arena.chunkBytes)
	}
}

func (n *node) appendLeaves(leaves []weak.Pointer[byte]) []weak.Pointer[byte] {
	for i := range n.count {
		if n.height == 0 {
			leaves = append(leaves, weak.Make(n.leaves[i].load()))
		} else {
			leaves = n.nodes[i].Load().appendLeaves(leaves)
		}
	}
	return leaves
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
		w.tree.Sweep(at, w.keys)
		leaves := w.tree.root.Load().appendLeaves(nil)
		runtime.GC()
		if slices.ContainsFunc(leaves, func(l weak.Pointer[byte]) bool { return l.Value() == nil }) {
			t.Fatalf("a leaf was freed at %d", at)
		}
	}
	w.check(t, "", "~", commits+1)
	if a := &w.tree.arena; len(a.waiting[0])+len(a.waiting[1]) < maxWaiting {
		t.Error("the reader has not stopped the arena's growth")
	}
}
