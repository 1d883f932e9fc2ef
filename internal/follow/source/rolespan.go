package source

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/follow/source/wal"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// span is a run of entries with changes that fired no trigger. The roles are known before the first
// change, and from the last entry, which is the answer that fanlight.log_roles gave.
type span struct {
	entries       []*entry.Entry
	before, after *catalog.Catalog
	// changes each have an entry at their position.
	changes []wal.Commit
	// begun is set if the first change lies before the stream's start. Then before has a doubt.
	begun bool
}

func (s *span) ownersChanged() bool {
	return s.before.Trigger.RoleEpoch != s.after.Trigger.RoleEpoch || s.before.Doubt != nil && s.before.Doubt.Everyone
}

// settle gives each entry the catalog that holds there.
//
// The answer holds from the last change on, or from a migration that followed it. The catalogs between
// the first change and there carry a doubt. It is repeated at each change, so that a node may take
// the rest of its log from a reader that knew less.
func (s *span) settle() {
	if len(s.changes) == 0 && !s.begun {
		return
	}
	answer, from := s.entries[len(s.entries)-1], 0
	if !s.begun {
		from = firstFrom(s.entries, s.changes[0].Position)
	}
	var turns []*entry.Entry
	for _, e := range s.entries[from : len(s.entries)-1] {
		if _, changes := slices.BinarySearchFunc(s.changes, e.Position, byPosition); changes || lastCatalog(nil, e) != nil {
			turns = append(turns, e)
		}
	}
	if len(turns) == 0 || len(answer.Ops) > 1 || len(s.changes) > 0 && s.changes[len(s.changes)-1].Position == answer.Position {
		turns = append(turns, answer)
	}
	if len(turns) > 1 {
		doubt, cat := s.doubt(), lastCatalog(s.before, s.entries[:from]...)
		for _, e := range turns[:len(turns)-1] {
			doubted := *lastCatalog(cat, e)
			doubted.Doubt, cat = doubt, &doubted
			setCatalog(e, cat)
		}
	}
	setCatalog(turns[len(turns)-1], s.after)
}

func byPosition(c wal.Commit, position lsn.Position) int { return cmp.Compare(c.Position, position) }

// firstFrom gives the index of the first entry at or after a position.
func firstFrom(entries []*entry.Entry, position lsn.Position) int {
	i, _ := slices.BinarySearchFunc(entries, position, func(e *entry.Entry, p lsn.Position) int { return cmp.Compare(e.Position, p) })
	return i
}

// lastCatalog gives the catalog after some entries, if cat was the one before.
func lastCatalog(cat *catalog.Catalog, entries ...*entry.Entry) *catalog.Catalog {
	for _, e := range entries {
		for i := range e.Ops {
			if op := &e.Ops[i]; op.Kind == entry.SetCatalog {
				cat = op.Catalog
			}
		}
	}
	return cat
}

// setCatalog makes an entry end with a catalog whose tables are those that it had.
func setCatalog(e *entry.Entry, cat *catalog.Catalog) {
	if last := len(e.Ops) - 1; last >= 0 && e.Ops[last].Kind == entry.SetCatalog {
		e.Ops = e.Ops[:last]
	}
	e.Ops, e.Parts = append(e.Ops, entry.Op{Kind: entry.SetCatalog, Catalog: cat}), nil
}
