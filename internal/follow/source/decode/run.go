package decode

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// run is consecutive changes of a transaction as they were sent, and what they gave under one catalog.
// The messages are kept until the commit is released, because that catalog may have been the wrong one.
type run struct {
	content
	// count is how many of the changes hold, and bytes is the size of the messages.
	count, bytes int
	// offer is set if the run is to be packed.
	offer func(*entry.Part)
	// shelf is set if it is to leave memory too, and shelved then takes the place of content.
	shelf   *spool.Spool
	shelved *shelved

	outcome
}

type content struct {
	messages string
	changes  []change
}

// change is an Insert, Update or Delete message, or the truncation of its table if that is empty.
type change struct {
	relation *relation
	end      int // in messages
}

type outcome struct {
	// before is the catalog that the run was decoded under. It is after too, unless the run sets another.
	before, after *catalog.Catalog
	ops           []entry.Op
	part          *entry.Part
	beat          entry.Beat
	tally         Tally
	misfits       []Misfit
	filled        []Filled
	err           error
}

var rowDecoders = sync.Pool{New: func() any { return new(rowDecoder) }}

func (r *run) setsCatalog() bool {
	return r.mayHave(func(rel *relation) bool { return rel.own == catalogTable })
}

func (r *run) decode(cat *catalog.Catalog) {
	d := rowDecoders.Get().(*rowDecoder)
	defer rowDecoders.Put(d)
	r.outcome = outcome{before: cat, after: cat}
	var all content
	all, r.err = r.load()
	for i, start := 0, 0; i < len(all.changes) && r.err == nil; i++ {
		c := all.changes[i]
		switch message := all.messages[start:c.end]; {
		case c.relation.own == "":
			r.addChange(d, c.relation, message)
		case message == "":
		case c.relation.own == controlTable:
			r.err = r.setBeat(c.relation, message)
		case c.relation.own == catalogTable && !cat.OnPostgreSQL():
			r.err = r.setCatalog(c.relation, message)
		}
		start = c.end
	}
	if r.offer != nil && r.err == nil {
		r.err = errors.Join(r.pack(), r.shelve())
	}
}

func (r *run) pack() (err error) {
	if len(r.ops) == 0 {
		return nil
	}
	r.part = entry.NewPart(r.ops)
	if r.shelf == nil {
		r.offer(r.part)
		return nil
	}
	r.ops = nil
	r.part, err = r.part.Shelve(r.shelf)
	return err
}

func (r *run) addChange(d *rowDecoder, rel *relation, message string) {
	l := rel.layoutIn(r.after)
	if l.ignored {
		if rel.standsFor != 0 && rel.standsFor != rel.table && r.after.Stamp.Rows[rel.standsFor] != nil {
			r.addMisfit(rel.standsFor, errViaRoot)
		}
		return
	}
	op, err := entry.Op{Kind: entry.Truncate, Table: rel.table}, l.err
	if err == nil && message != "" {
		op, err = d.change(l, message, &r.filled)
	}
	switch {
	case err == nil:
		if r.ops == nil {
			r.ops = make([]entry.Op, 0, r.count)
		}
		r.ops = append(r.ops, op)
	case !errors.Is(err, ErrDiverged) || !r.after.OnPostgreSQL():
		r.err = err
	default:
		r.addMisfit(rel.table, err)
	}
}

var errViaRoot = fmt.Errorf("%w: a publication sent a partition's changes as its parent's", ErrDiverged)

func (r *run) addMisfit(table catalog.TableID, err error) {
	if !slices.ContainsFunc(r.misfits, func(m Misfit) bool { return m.Table == table }) {
		r.misfits = append(r.misfits, Misfit{table, err})
	}
}

func (r *run) setCatalog(rel *relation, message string) error {
	fields, err := rel.newFields(message)
	document, changed := fields["document"]
	if err != nil || !changed {
		return err
	}
	if r.after, err = Catalog(document); err != nil {
		return fmt.Errorf("%w: %w", ErrDiverged, err)
	}
	r.ops = append(r.ops, entry.Op{Kind: entry.SetCatalog, Catalog: r.after})
	return nil
}
