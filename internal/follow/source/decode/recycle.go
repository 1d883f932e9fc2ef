package decode

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/fanlight/fanlight/internal/format/entry"
)

// A commit lives for a few milliseconds, until its entry is encoded. As garbage, commits would be a quarter of
// all that a reader makes. See journal/less-garbage.md.

// maxSmallBytes bounds the messages of a smallCommit, and so the buffer that it keeps.
const maxSmallBytes = 1 << 10

// smallCommit is all that a commit of a few rows needs, apart from those rows.
type smallCommit struct {
	commit   Commit
	entry    entry.Entry
	run      run
	runs     [1]*run
	changes  [2]change
	ops      [2]entry.Op
	messages []byte
}

var smallCommits = sync.Pool{New: func() any { return new(smallCommit) }}

// isSmall is false for a transaction with a heartbeat or a catalog, since those keep parts of their messages.
func (t *transaction) isSmall() bool {
	return t.workers == nil && t.shelf == nil && len(t.changes) > 0 && len(t.messages) <= maxSmallBytes &&
		!slices.ContainsFunc(t.changes, func(c change) bool { return c.relation.own != "" })
}

// cutSmall moves all the changes into a smallCommit.
func (t *transaction) cutSmall() *Commit {
	s := smallCommits.Get().(*smallCommit)
	s.messages = append(s.messages, t.messages...)
	r := &s.run
	r.content = content{unsafe.String(unsafe.SliceData(s.messages), len(s.messages)), append(s.changes[:0], t.changes...)}
	r.count, r.bytes, r.roomForOps = len(r.changes), len(r.messages), s.ops[:0]
	t.messages, t.changes = t.messages[:0], t.changes[:0]
	c := &s.commit
	c.Entry, c.runs, c.small = &s.entry, append(s.runs[:0], r), s
	return c
}

func isLarge(op entry.Op) bool { return len(op.Old)+len(op.New) > entry.PartBytes/4 }

// Recycle lets a later commit have the memory of this one, of its entry and of the list of its ops. Their rows stay good.
func (c *Commit) Recycle() {
	s := c.small
	// A part keeps its list of ops, and a column's default can make a short message fill one.
	if s == nil || slices.ContainsFunc(s.ops[:], isLarge) {
		return
	}
	clear(s.messages)
	*s = smallCommit{messages: s.messages[:0]}
	smallCommits.Put(s)
}
