package store

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// A patch is a rewrite that costs only the commit's own rows. The new table's numbers are forks of the old one's, so they
// start with all that the image has. They first get the changes that wait in memory, and then the ops.
//
// Saves go on to write those same changes to the old numbers, which the forks read through. That is harmless, since
// the forks have their own entry at every key that any version in memory has. See journal/patching-tables.md.

const (
	// A table is patched unless it has over one op for each patchShare rows. A scan then reads them sooner, and leaves nothing to fold.
	patchShare = 6
	// maxLayers bounds what a read of a patched table costs. The bound on the history keeps a node well below it.
	maxLayers = 8
	// maxPatchKeys is how many rows are looked up together.
	maxPatchKeys = 1 << 16
)

// errUnpatchable means that the table must be written whole.
var errUnpatchable = errors.New("the table cannot be patched")

// patch is file for a table that keeps its key, and most of its rows.
// It gives the number of dropped columns of which the rows hold nothing.
func (tx *transaction) patch(old, next *view, pending pendingOps) (scrubbed int, err error) {
	if old.partial.Load() == nil || !old.primary.isUnique() || next.exact || !slices.Equal(old.definition.Key, next.definition.Key) ||
		!old.primary.disk.complete.Load() || int64(pending.count)*int64(tx.store.patchShare) > old.rows.Load() {
		return 0, errUnpatchable
	}
	p := &patcher{rewriter: rewriter{tx: tx, image: *tx.store.disk.image.Load(), old: old, next: next, pending: pending}, meanBytes: old.meanRowBytes()}
	if len(p.image.Layers()[old.partial.Load().number.section()]) >= maxLayers {
		return 0, errUnpatchable
	}
	if scrubbed, err = old.scrubbedColumns(p.image); err == nil {
		err = p.fork()
	}
	if err == nil {
		err = p.addUnsaved()
	}
	if err == nil {
		err = p.addOps()
	}
	for i := 0; i < len(p.forked) && err == nil; i++ {
		p.forked[i].disk.bytes.Store(0)
		err = unavailable(p.forked[i].disk.loadSample(p.image))
	}
	if err != nil {
		next.withoutRows()
	}
	return scrubbed, err
}

type patcher struct {
	rewriter
	// forked has the new table's indexes that the image had for the old one. Tend files any others.
	forked []*index
	// changes wait to be written, and take about so many bytes.
	changes []rowChange
	bytes   int
	// meanBytes is that of the old rows that were last looked up.
	meanBytes int
}

func (p *patcher) fork() error {
	old, next := p.old, p.next
	next.rows.Store(old.rows.Load())
	next.rowBytes.Store(old.rowBytes.Load())
	next.filing.number, next.tally = p.tx.takeNumber(), old.tally
	origins := map[string]string{next.filing.number.section(): old.partial.Load().number.section()}
	for _, origin := range old.indexList() {
		if !origin.disk.complete.Load() || !next.canKeep(origin) {
			continue
		}
		if !next.hasIndex(origin.columns) {
			ix := newIndex(next, origin.columns)
			ix.budgeted, ix.rowBytes, ix.formulas, ix.reads = origin.budgeted, origin.rowBytes, origin.formulas, origin.reads
			next.addIndex(ix)
		}
		ix := next.indexOn(origin.columns)
		ix.disk.begin(p.tx.takeNumber())
		p.forked, origins[ix.disk.number.section()] = append(p.forked, ix), origin.disk.number.section()
	}
	return unavailable(p.image.Fork(origins))
}

// addUnsaved makes the forks what the old table is at the head, whichever of its versions the image has or will have.
func (p *patcher) addUnsaved() error {
	v, horizon, at := p.old, p.tx.store.horizon, p.tx.position
	var keys batch
	for _, l := range v.lives(horizon, at) {
		version := v.version(l.slot, at)
		if deleted := l.end <= at && v.partial.Load().marks.at(l.slot).Load() != evicted; !deleted && version.begin() <= horizon {
			continue
		}
		keys.renew(longKeyBytes)
		key := v.primary.keyOf(&keys, v.stored(version))
		last := v.storedAt(key, at)
		for ; version.begin() > horizon && version.older != none; version = v.versions.at(version.older) {
			p.add(rowChange{key, v.stored(version), last})
		}
		if p.add(rowChange{key, v.stored(version), last}); version.begin() > horizon || l.end <= at { // At some time there was no row.
			p.add(rowChange{key, "", last})
		}
		if err := p.write(p.tx.store.runBytes); err != nil {
			return err
		}
	}
	return p.write(0)
}

func (p *patcher) addOps() error {
	var opsErr, namesErr error
	nextOp, stop := iter.Pull(p.pending.all(p.image, &opsErr))
	defer stop()
	p.nextOp = nextOp
	p.op, p.more = nextOp()
	var names []string
	bytes := 0
	for op := range p.pending.all(p.image, &namesErr) {
		if last := len(names) - 1; last >= 0 && names[last] == op.key {
			continue
		} else if last >= 0 && keyIn(names[last]) == keyIn(op.key) {
			return errUnpatchable // The two may clash.
		}
		if len(names) == maxPatchKeys || bytes > p.tx.store.runBytes/4 {
			if err := p.addAt(names); err != nil {
				return errors.Join(err, unavailable(opsErr))
			}
			names, bytes = names[:0], 0
		}
		names, bytes = append(names, strings.Clone(op.key)), bytes+len(op.key)
	}
	if err := errors.Join(p.addAt(names), unavailable(errors.Join(opsErr, namesErr))); err != nil {
		return err
	}
	return p.write(0)
}

// addAt takes the ops at the next names.
func (p *patcher) addAt(names []string) error {
	s, wanted := p.tx.store, make([]savedRow, len(names))
	for i, name := range names {
		wanted[i].key = keyIn(name)
	}
	for len(wanted) > 0 {
		// Rows that prove not to fit have been read in vain, so it asks for half of those that are likely to.
		room := s.runBytes / 4
		asked := wanted[:min(len(wanted), 1+room/2/(1+p.meanBytes))]
		found, err := getRows(p.image, p.next.filing.number, slices.Clone(asked), room, s.disk.logHelpers)
		if err != nil {
			return unavailable(err)
		}
		bytes := 0
		for i, saved := range found {
			if err := p.addChange(names[i], saved); err != nil {
				return err
			}
			if err := p.write(s.runBytes); err != nil {
				return err
			}
			bytes += len(saved.row)
		}
		if len(found) < len(asked) { // The wide ones may be further on.
			p.meanBytes = max(bytes/len(found), 2*room/len(asked))
		} else {
			p.meanBytes = max(bytes/len(found), p.meanBytes/2)
		}
		names, wanted = names[len(found):], wanted[len(found):]
	}
	return nil
}

func (p *patcher) addChange(name string, saved savedRow) error {
	v, c := p.old, change{}
	p.key.text = p.key.text[:0]
	if saved.row != "" {
		if c.old = v.fit(saved.row); v.name(&p.key, c.old) != name {
			return errUnpatchable
		}
	}
	row, err := p.afterOps(name, c.old)
	if err != nil || row == c.old {
		return err
	}
	c.new, c.unreadable = value.Row(strings.Clone(string(row))), hasUnreadable(row)
	p.next.tally = p.next.tally.countUnreadable([]change{c})
	p.next.rows.Add(int64(min(len(c.new), 1) - min(len(c.old), 1)))
	p.next.rowBytes.Add(int64(len(c.new) - len(saved.row)))
	p.add(rowChange{saved.key, saved.row, c.new})
	return nil
}

// add takes changes in the order of their keys. Those at one key have the same new row.
func (p *patcher) add(c rowChange) {
	p.changes, p.bytes = append(p.changes, c), p.bytes+sortedBytes+len(c.old)+len(c.new)
}

// write puts the changes in the image, if they take over so many bytes.
func (p *patcher) write(overBytes int) error {
	if p.tx.store.abandoned.Load() {
		return errAbandoned
	}
	if p.bytes <= overBytes {
		return nil
	}
	changes := p.changes
	defer func() { clear(changes); p.changes, p.bytes = changes[:0], 0 }()
	return unavailable(p.image.Write(func(to image.Writer) (err error) {
		w := &rowWriter{Writer: to, prefix: p.next.filing.number.rowPrefix(), pace: unpaced()}
		for i := 0; i < len(changes) && err == nil; i++ {
			if i == 0 || changes[i-1].key != changes[i].key {
				err = w.put(changes[i].key, changes[i].new)
			}
		}
		room := new([]indexEdit)
		for i := 0; i < len(p.forked) && err == nil; i++ {
			ix := p.forked[i]
			_, err = w.putIndex(ix, ix.disk.number, ix == p.next.primary, ix.editsFor(changes, room))
		}
		return err
	}))
}

// scrubbedColumns is the Dropped of a partial table's record, or less.
func (v *view) scrubbedColumns(in image.Image) (int, error) {
	record, _, err := findRecord(in)
	saved := record.Tables[v.definition.ID]
	if p := v.partial.Load(); saved.Number != p.number {
		saved = p.first
	}
	return saved.Dropped, unavailable(err)
}
