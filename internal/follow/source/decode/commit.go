package decode

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Commit is an entry together with the messages that it was made from, so that it can be made again
// under another catalog. The entry does not keep those in memory.
type Commit struct {
	*entry.Entry
	Transaction uint32
	// RecordAt is where the commit's record begins in the log. It ends at Position.
	RecordAt lsn.Position
	Tally    Tally
	// SentFrom is where the transaction's first change is, if it was sent before its commit.
	SentFrom lsn.Position
	// Open lists the transactions that were being sent early, and so commit after this one if at all. Commits share it.
	Open []uint32
	// Misfits lists the tables of PostgreSQL's that had changes which Ops lacks. They must be copied again.
	Misfits []Misfit
	// Filled lists the vacant columns that got values, which Ops lacks.
	Filled []Filled
	// Digest covers the changes to tables, if the decoder has a Rival or makes digests.
	Digest uint64

	runs    []*run
	catalog *catalog.Catalog
	// shelf is set if the entry is packed.
	shelf *spool.Spool
	// home is the allocation that it lies in, if that can be used again.
	home *smallCommit
}

// Misfit says why a table's change could not be read.
type Misfit struct {
	Table catalog.TableID
	Err   error
}

// Filled is a column, by its index.
type Filled struct {
	Table  catalog.TableID
	Column int
}

func withFilled(list []Filled, more ...Filled) []Filled {
	for _, f := range more {
		if !slices.Contains(list, f) {
			list = append(list, f)
		}
	}
	return list
}

// Bytes is the size of the commit's messages.
func (c *Commit) Bytes() (bytes int) {
	for _, r := range c.runs {
		bytes += r.bytes
	}
	return bytes
}

// Resolve makes Ops, Parts and Misfits those under a catalog. It is free if they are so already.
func (c *Commit) Resolve(cat *catalog.Catalog) (err error) {
	if c.catalog != cat {
		_, err = c.resolve(cat)
	}
	return err
}

// Shelve packs ops for an entry that is packed.
func (c *Commit) Shelve(ops []entry.Op) (*entry.Part, error) {
	return entry.NewPart(ops).Shelve(c.shelf)
}

// resolve gives the catalog after the commit.
func (c *Commit) resolve(cat *catalog.Catalog) (*catalog.Catalog, error) {
	c.catalog, c.Ops, c.Parts, c.Misfits, c.Filled = cat, nil, nil, nil, nil
	cat = c.decodeRuns(cat)
	count := 0
	for _, r := range c.runs {
		if r.err != nil {
			return cat, r.err
		}
		count += len(r.ops)
		if r.beat.Number > 0 {
			c.Beat = r.beat
		}
		c.Tally = cmp.Or(r.tally, c.Tally)
		c.Misfits, c.Filled = append(c.Misfits, r.misfits...), withFilled(c.Filled, r.filled...)
		if r.part != nil {
			c.Parts = append(c.Parts, r.part)
		}
	}
	if c.shelf != nil {
		return cat, nil
	}
	if len(c.runs) == 1 {
		c.Ops = slices.Clip(c.runs[0].ops)
		return cat, nil
	}
	c.Ops = slices.Grow(c.Ops, count)
	for _, r := range c.runs {
		c.Ops = append(c.Ops, r.ops...)
	}
	return cat, nil
}

// decodeRuns decodes each run under the catalog that the one before it leaves, unless that has been done.
func (c *Commit) decodeRuns(cat *catalog.Catalog) *catalog.Catalog {
	var others transaction
	defer others.settle()
	for _, r := range c.runs {
		switch under := cat; {
		case r.before == cat:
			cat = r.after
		case len(c.runs) == 1 || r.setsCatalog():
			if r.decode(cat); r.err != nil {
				return under
			}
			cat = r.after
		default:
			if others.workers == nil {
				others.workers = newWorkers()
			}
			others.workers.Go(func() error { r.decode(under); return nil })
		}
	}
	return cat
}

// keepOnlyBeats drops the changes of a commit that the caller holds already.
func (c *Commit) keepOnlyBeats() {
	c.runs = slices.DeleteFunc(c.runs, func(r *run) bool {
		return r.mayHave(func(rel *relation) bool { return rel.own != controlTable })
	})
}
