package tree

import (
	"sort"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// parallelEdits is the number of edits under one node from which its children are worth goroutines.
const parallelEdits = 2048

// maxSplices is the most edits of one leaf that are made one by one. A row that moves a short way makes two.
const maxSplices = 2

// Apply adds entries and ends others, copying each leaf that it changes once. The edits are in the
// order of Sort, and are later than the entries that have their keys. It does not keep them.
func (t *Tree) Apply(edits []Entry, horizon lsn.Position) {
	if len(edits) == 0 {
		return
	}
	for i := range edits {
		if e := &edits[i]; e.End == Live {
			t.keyBytes += len(e.Key)
		} else if e.Begin == e.End {
			t.keyBytes -= len(e.Key)
		}
	}
	roots := t.root.Load().apply(edits, t.startPass(horizon))
	for len(roots) > 1 {
		roots = t.arena.group(roots)
	}
	if roots != nil {
		t.root.Store(roots[0].node)
	}
}

// pass is what one Apply or Sweep makes leaves with.
type pass struct {
	horizon lsn.Position
	arena   *arena
}

func (t *Tree) startPass(horizon lsn.Position) pass {
	t.arena.collect()
	return pass{horizon, &t.arena}
}

// task is the edits for one child, and then what replaces the child if it split.
type task struct {
	child int
	edits []Entry
	split []child
}

// apply gives the nodes that replace n, or nil if n stays.
func (n *node) apply(edits []Entry, p pass) []child {
	var scratch [4]task
	if len(edits) > len(scratch) {
		return n.applyMany(edits, p)
	}
	return n.applyWith(scratch[:0], edits, p)
}

// applyMany is apart so that a small commit need not clear so much stack.
//
//go:noinline
func (n *node) applyMany(edits []Entry, p pass) []child {
	var scratch [nodeChildren]task
	return n.applyWith(scratch[:0], edits, p)
}

func (n *node) applyWith(scratch []task, edits []Entry, p pass) []child {
	tasks := n.divide(scratch, edits)
	if n.height > 0 && len(edits) >= parallelEdits {
		tasks = n.applyInParallel(append([]task(nil), tasks...), p)
	} else {
		for i := range tasks {
			tasks[i].split = n.applyToChild(tasks[i].child, tasks[i].edits, p)
		}
	}
	split := false
	for _, t := range tasks {
		split = split || t.split != nil
		if n.expiries[t.child] < n.expiry {
			n.expiry = n.expiries[t.child]
		}
	}
	if !split {
		return nil
	}
	p.arena.replacedNode(n)
	return n.withSplits(tasks, p.arena)
}

// withSplits gives the nodes that replace n once some of its children have split.
func (n *node) withSplits(tasks []task, a *arena) []child {
	children := make([]child, 0, nodeChildren+4) // Most splits add one, and this stays on the stack.
	for i := range n.count {
		children = append(children, n.child(i))
		if len(tasks) > 0 && tasks[0].child == i {
			if split := tasks[0].split; split != nil {
				split[0].separator = children[len(children)-1].separator
				children = append(children[:len(children)-1], split...)
			}
			tasks = tasks[1:]
		}
	}
	return a.group(children)
}

// divide sends each edit to the last child that may hold its key, where the live entry is.
func (n *node) divide(tasks []task, edits []Entry) []task {
	for len(edits) > 0 {
		i, count := n.route(edits[0].Key, true), len(edits)
		if i < n.count-1 && count > 1 {
			count = 1 + countBefore(edits[1:], n.separator(i))
		}
		tasks, edits = append(tasks, task{child: i, edits: edits[:count]}), edits[count:]
	}
	return tasks
}

func (n *node) applyInParallel(tasks []task, p pass) []task {
	var wg sync.WaitGroup
	for i := range tasks {
		t := &tasks[i]
		wg.Go(func() { t.split = n.applyToChild(t.child, t.edits, p) })
	}
	wg.Wait()
	return tasks
}

// applyToChild changes child i in place, or else gives the several children that replace it.
func (n *node) applyToChild(i int, edits []Entry, p pass) []child {
	for n.height == 0 && len(edits) <= maxSplices {
		old := n.leaf(i)
		l, expiry := p.splice(old, &edits[0])
		if l == nil {
			break
		}
		p.arena.replaced(old)
		n.set(i, child{leaf: &l[0], expiry: expiry})
		if edits = edits[1:]; len(edits) == 0 {
			return nil
		}
	}
	var children []child
	if n.height == 0 {
		r := newRewriter(p)
		defer r.release()
		r.replace(n.leaf(i))
		children = r.merge(r.old.entries, edits)
	} else {
		below := n.nodes[i].Load()
		if children = below.apply(edits, p); children == nil {
			n.expiries[i] = below.expiry
			return nil
		}
	}
	if len(children) > 1 {
		return append([]child(nil), children...)
	}
	n.set(i, children[0])
	return nil
}

// rewriter makes the leaves that replace old ones.
type rewriter struct {
	pass
	old     unpacker
	queued  []Entry
	lastKey string // of the last leaf made
	leaves  []child
}

var rewriters = sync.Pool{New: func() any { return new(rewriter) }}

func newRewriter(p pass) *rewriter {
	r := rewriters.Get().(*rewriter)
	r.old.reset()
	r.pass, r.queued, r.leaves = p, r.queued[:0], r.leaves[:0]
	return r
}

// replace adds to r.old what remains of a leaf that is to leave the tree.
func (r *rewriter) replace(l leaf) {
	r.old.add(l, r.horizon)
	r.arena.replaced(l)
}

// release ends the use of a rewriter. One that served a bulk load would keep much memory alive.
func (r *rewriter) release() {
	clear(r.leaves) // A pooled rewriter must keep no tree's memory alive.
	r.arena = nil
	if cap(r.leaves) <= nodeChildren {
		rewriters.Put(r)
	}
}

// merge gives at least one leaf. The slice is valid until the rewriter is used again.
func (r *rewriter) merge(old, edits []Entry) []child {
	if middle := len(edits) / 2; middle >= parallelEdits {
		key := edits[middle].Key
		if middle = countBefore(edits, key); middle > 0 {
			kept := countBefore(old, key)
			return r.mergeHalves(key, old[:kept], edits[:middle], old[kept:], edits[middle:])
		}
	}
	for i := range edits {
		edit := &edits[i]
		count := sort.Search(len(old), func(j int) bool { return old[j].Key > edit.Key })
		r.queued, old = append(r.queued, old[:count]...), old[count:]
		if edit.Begin != edit.End {
			r.queued = append(r.queued, *edit)
		} else if last := len(r.queued) - 1; last >= 0 && r.queued[last].Key == edit.Key && r.queued[last].End == Live {
			r.queued[last].End = edit.End
		} else {
			panic("tree: an edit ends an entry that is not live")
		}
		if len(r.queued) >= 2*leafEntries {
			r.emit(leafEntries)
		}
	}
	r.queued = append(r.queued, old...)
	for len(r.queued) > 0 || len(r.leaves) == 0 {
		r.emit(share(len(r.queued), leafEntries))
	}
	return r.leaves
}

// mergeHalves shares a bulk load into one leaf's place among the cores. The right half starts at key.
func (r *rewriter) mergeHalves(key string, oldLeft, left, oldRight, right []Entry) []child {
	var wg sync.WaitGroup
	var rest []child
	other := &rewriter{pass: r.pass}
	wg.Go(func() { rest = other.merge(oldRight, right) })
	first := r.merge(oldLeft, left)
	wg.Wait()
	rest[0].separator = key
	return append(first, rest...)
}

func countBefore(entries []Entry, key string) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].Key >= key })
}

// emit makes a leaf of up to count queued entries.
func (r *rewriter) emit(count int) {
	for i, size := 0, 0; i < count; i++ {
		if size += len(r.queued[i].Key); size > leafKeyBytes {
			count = max(i, 1)
			break
		}
	}
	l, expiry := r.pack(r.queued[:count])
	c := child{leaf: &l[0], expiry: expiry}
	if len(r.leaves) > 0 {
		first := r.queued[0].Key
		c.separator = strings.Clone(first[:min(len(first), commonBytes(r.lastKey, first)+1)])
	}
	if count > 0 {
		r.lastKey = r.queued[count-1].Key
	}
	r.leaves = append(r.leaves, c)
	r.queued = r.queued[:copy(r.queued, r.queued[count:])]
}
