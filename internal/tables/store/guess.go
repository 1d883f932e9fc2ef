package store

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// guesses is what one part would do to one table. A guess is the effect of one update or delete. It holds while the view is
// current, and until the old row's header is disowned, which is when the row is changed, deleted or moved. The guess for an
// insert holds if no row has its key at the commit. So its row is never that of an update or a delete whose guess holds.
//
// Different guesses may be made and mended at once, while nothing writes the table.
type guesses struct {
	table catalog.TableID
	view  *view // nil if the catalog had no such table
	// Op i has change i, which is empty if it has no effect. Its header is nil if there is no guess.
	ops     []*entry.Op
	changes []change
	headers []*header
	// newKeys has the keys of the inserts, whose header is noOldRow.
	newKeys []string
	// mixed is set if some op can get no guess, now or at the commit.
	mixed bool
	// keys has those of the changes that are not empty.
	keys unsaved
	// sum is set by mend.
	sum changeSum
	// renewed lists the guesses that mend has made again. Their rows are not claimed yet.
	renewed []int
	// failed has what those were before, and written is set once the table has the changes.
	failed  []change
	written bool
}

var noOldRow = new(header)

// changeSum says enough of some changes to spare a commit most passes over them. It leaves out the empty ones.
type changeSum struct {
	count, oldBytes int
	// changed has the columns that some change may have touched.
	changed    entry.ColumnSet
	unreadable bool
}

func (s *changeSum) add(other changeSum) {
	s.count, s.oldBytes = s.count+other.count, s.oldBytes+other.oldBytes
	s.changed, s.unreadable = s.changed|other.changed, s.unreadable || other.unreadable
}

func (v *view) canGuess(op *entry.Op) bool {
	return v != nil && !v.primary.keyless && (op.Kind == entry.Delete || op.Kind == entry.Update && op.Old == "") && v.check(op) == nil
}

// guessAll makes one for each insert and delete, and each update that keeps its key.
func (g *guesses) guessAll() {
	var keys batch
	g.changes, g.headers = make([]change, len(g.ops)), make([]*header, len(g.ops))
	for start, end := 0, 0; start < len(g.ops); start = end + 1 {
		for end = start; end < len(g.ops) && g.view.canGuess(g.ops[end]); {
			end++
		}
		if end > start {
			g.guess(start, end)
		}
		if end < len(g.ops) && !g.guessInsert(end, &keys) {
			g.mixed = true
		}
	}
	if !g.mixed {
		g.listKeys()
	}
}

// guessInsert reports whether it could. In a partial table, memory does not say whether a key is free.
func (g *guesses) guessInsert(i int, keys *batch) bool {
	v, op, c := g.view, g.ops[i], change{}
	if v == nil || v.primary.keyless || v.partial.Load() != nil || op.Kind != entry.Insert || v.check(op) != nil ||
		v.replay(op, v.isWhole(op.New), &c.new, &c.new) != nil {
		return false
	}
	c.compare()
	g.changes[i], g.headers[i] = c, noOldRow
	g.newKeys = append(g.newKeys, v.primary.key(keys, v, op.New, none))
	return true
}

// keysAreFree reports whether the inserts' guesses hold.
func (g *guesses) keysAreFree() bool {
	return !slices.ContainsFunc(g.newKeys, func(key string) bool {
		_, found := g.view.primary.tree.FindLive(key)
		return found || g.view.partial.Load() != nil
	})
}

func (c *change) isEmpty() bool { return c.old == "" && c.new == "" }

// guess makes those for some ops, from the rows at the head.
func (g *guesses) guess(start, end int) {
	v, ops, changes := g.view, g.ops[start:end], g.changes[start:end]
	b := batch{entries: make([]tree.Entry, len(ops))}
	for i, op := range ops {
		b.entries[i].Key = v.primary.key(&b, v, cmp.Or(op.Old, op.New), none)
	}
	clear(changes)
	v.find(b.entries, changes)
	for i, op := range ops {
		c := &changes[i]
		if v.replay(op, op.New == "" || v.isWhole(op.New), &c.new, &c.new) != nil {
			*c, g.headers[start+i] = change{}, nil
			continue
		}
		g.headers[start+i] = v.slabs.header(c.oldPlace)
		c.compare()
	}
}

func (g *guesses) listKeys() {
	var scratch batch
	g.keys = unsaved{}
	for i := range g.changes {
		if c := &g.changes[i]; !c.isEmpty() { // An old row was found by the key of the new one.
			scratch.text = scratch.text[:0]
			g.keys.add(0, g.view.primary.key(&scratch, g.view, cmp.Or(c.old, c.new), none))
		}
	}
}

// appendExpected appends the changes that it has guessed, and those of inserts.
func (g *guesses) appendExpected(dst []entry.TableChange) []entry.TableChange {
	for i, op := range g.ops {
		if c := &g.changes[i]; g.headers[i] != nil && c.old != "" {
			dst = append(dst, c.listed(g.table))
		} else if op.Kind == entry.Insert && g.view != nil && g.view.check(op) == nil && g.view.isWhole(op.New) {
			dst = append(dst, entry.TableChange{Table: g.table, Change: entry.Change{New: op.New}})
		}
	}
	return dst
}

// abandon takes back the versions that no commit has used, and gives their bytes. Those stay for as long as replaced rows do.
func (g *guesses) abandon(head lsn.Position) (bytes int) {
	if g.view == nil {
		return 0
	}
	bytes = g.view.unlink(g.failed, head)
	if !g.written {
		bytes += g.view.unlink(g.changes, head)
	}
	return bytes
}

// mend readies the guesses for a commit: it makes again those that no longer hold, and copies all changes to dst. None may be
// mixed, but they may be afterwards.
func (g *guesses) mend(dst []change, at lsn.Position) {
	otherKeys := false
	g.mixed = !g.keysAreFree()
	for i, h := range g.headers {
		if i+2*lookAhead < len(g.headers) {
			prefetch.Of(g.headers[i+2*lookAhead]).Fetch()
		}
		c := &g.changes[i]
		if h == nil || h.version() == none {
			hadEffect := c.old != ""
			g.failed = append(g.failed, *c)
			g.guess(i, i+1)
			g.renewed, otherKeys = append(g.renewed, i), otherKeys || hadEffect != (c.old != "")
		}
		if !c.isEmpty() {
			g.sum.add(changeSum{1, len(c.old), ^c.same, c.unreadable})
		}
	}
	if otherKeys {
		g.listKeys()
	}
	g.keys.stamp(at)
	copy(dst, g.changes)
}
