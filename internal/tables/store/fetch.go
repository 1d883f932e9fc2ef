package store

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// turnRows is how many rows of an open transaction are installed before the log gets its turn.
const turnRows = 64

// fetching is the rows of one partial table that ops need, and memory lacks.
type fetching struct {
	view  *view
	floor lsn.Position
	rows  []savedRow
	keys  batch
}

func newFetching(v *view, horizon lsn.Position) *fetching {
	return &fetching{view: v, floor: v.partial.Load().floor(horizon)}
}

// add trusts the database that a new key is free, unless keys of its kind can clash.
func (f *fetching) add(op *entry.Op) {
	if op.Kind == entry.Update || op.Kind == entry.Delete {
		f.need(cmp.Or(op.Old, op.New))
	}
	if (op.Kind == entry.Insert || op.Kind == entry.Update && op.Old != "") && f.view.mayClash(op.New) {
		f.need(op.New)
	}
}

func (f *fetching) need(row value.Row) {
	if row == "" {
		return
	}
	f.keys.renew(longKeyBytes)
	key := f.view.primary.keyOf(&f.keys, row)
	if known, _ := f.view.knows(key, f.floor); known {
		f.keys.text = f.keys.text[:len(f.keys.text)-len(key)]
		return
	}
	if len(f.rows) == cap(f.rows) { // A long list would grow by only a quarter.
		f.rows = slices.Grow(f.rows, len(f.rows))
	}
	f.rows = append(f.rows, savedRow{key: key})
}

// mayClash reports whether other bytes can make a key that is equal to a row's.
func (v *view) mayClash(row value.Row) bool {
	return row != "" && slices.ContainsFunc(v.definition.Key, func(column int) bool {
		return !slices.Contains(plainKinds, v.value(row, column).Kind())
	})
}

var plainKinds = []value.Kind{
	value.KindInt, value.KindUUID, value.KindText, value.KindBytes, value.KindBool,
	value.KindDate, value.KindTime, value.KindTimestamp, value.KindTimestampTZ,
}

// dropRepeats also sorts the rows, which have only their keys yet.
func (f *fetching) dropRepeats() {
	if len(f.rows) < pieceItems {
		slices.SortFunc(f.rows, func(a, b savedRow) int { return cmp.Compare(a.key, b.key) })
	} else {
		entries := make([]tree.Entry, len(f.rows))
		for i := range entries {
			entries[i].Key = f.rows[i].key
		}
		tree.Sort(entries)
		for i := range entries {
			f.rows[i].key = entries[i].Key
		}
	}
	f.rows = slices.Compact(f.rows)
}

// bytes is about what the rows will take in memory.
func (f *fetching) bytes() int64 {
	return f.view.memoryFor(len(f.rows), len(f.rows)*f.view.meanRowBytes())
}

// needs has a fetching for each table that some ops name.
type needs struct {
	schema  *schema
	horizon lsn.Position
	tables  []*fetching
}

func (n *needs) add(ops []entry.Op) {
	for i := range ops {
		v := n.schema.views[ops[i].Table]
		if v == nil || v.partial.Load() == nil || v.numbered {
			continue
		}
		at := slices.IndexFunc(n.tables, func(f *fetching) bool { return f.view == v })
		if at < 0 {
			at, n.tables = len(n.tables), append(n.tables, newFetching(v, n.horizon))
		}
		n.tables[at].add(&ops[i])
	}
}

func (n *needs) bytes() (bytes int64) {
	for _, f := range n.tables {
		bytes += f.bytes()
	}
	return bytes
}

func (f *fetching) read(d *disk, helpers chan struct{}) error {
	if len(f.rows) == 0 {
		return nil
	}
	f.dropRepeats()
	return d.read(func(from image.Image) error { return getRows(from, f.view.partial.Load().number, f.rows, helpers) })
}

// Fetch brings the rows that entries will change from the disk into memory. Their reads overlap, and no lock is held meanwhile.
// Apply needs no Fetch: it reads what is still missing by itself, and reports a failure.
func (s *Store) Fetch(entries []*entry.Entry) {
	if !s.disk.inUse.Load() {
		return
	}
	s.fetch(s.bring, len(entries), func(i int) []entry.Op {
		if len(entries[i].Parts) > 0 {
			return nil // They are left to FetchParts.
		}
		return entries[i].Ops
	})
}

// FetchParts is Fetch for the parts of a transaction, apart from those that were staged after their FetchAhead.
func (s *Store) FetchParts(parts []*entry.Part) {
	if !s.disk.inUse.Load() {
		return
	}
	s.writer.Lock()
	fresh := slices.DeleteFunc(slices.Clone(parts), func(part *entry.Part) bool { return s.tx.stage.guesses[part] != nil })
	s.writer.Unlock()
	s.fetch(s.ifRoom(s.bring), len(fresh), func(i int) []entry.Op { return opsOf(fresh[i]) })
}

// FetchAhead is Fetch for a part of a transaction that is still open. It takes short turns, so the caller must not have one.
func (s *Store) FetchAhead(part *entry.Part) {
	s.fetch(s.ifRoom(s.bringInTurns), 1, func(int) []entry.Op { return opsOf(part) })
}

func opsOf(part *entry.Part) []entry.Op {
	ops, _ := part.Ops() // Joining the parts finds the error again.
	return ops
}

func (s *Store) fetch(bring func(*fetching), runs int, run func(i int) []entry.Op) {
	pin := s.pinImage()
	defer pin.Release()
	needs := needs{schema: s.schema.Load(), horizon: pin.Position()}
	for i := range runs {
		needs.add(run(i))
	}
	for _, f := range needs.tables {
		bring(f)
	}
}

// ifRoom leaves rows to their commit if they would take their table past the budget. It may rewrite the table instead.
func (s *Store) ifRoom(bring func(*fetching)) func(*fetching) {
	return func(f *fetching) {
		if f.view.memoryBytes.Load()+f.bytes() <= max(s.residence.maxBytes, s.minCommitBytes) {
			bring(f)
		}
	}
}

func (s *Store) bring(f *fetching) {
	if f.read(&s.disk, s.disk.logHelpers) == nil {
		s.installFetched(f.view, f.rows)
	}
}

func (s *Store) bringInTurns(f *fetching) {
	if f.read(&s.disk, s.disk.aheadHelpers) != nil {
		return
	}
	for rows := range slices.Chunk(f.rows, turnRows) {
		s.TakeTurn()
		s.installFetched(f.view, rows)
		s.EndTurn()
	}
}

func (s *Store) installFetched(v *view, rows []savedRow) {
	s.writer.Lock()
	defer s.writer.Unlock()
	if s.isCurrent(v) {
		s.install(v.table, rows)
		v.memoryBytes.Store(v.memory())
	}
}

// fetchNow gives memory every row of a partial table that ops name. The writer's lock is held.
func (s *Store) fetchNow(v *view, ops []*entry.Op) error {
	f := &s.tx.fetching
	*f = fetching{view: v, floor: s.horizon, keys: batch{text: recycle(f.keys.text)}}
	defer func() { f.view, f.rows = nil, nil }()
	for _, op := range ops {
		f.add(op)
	}
	if err := f.read(&s.disk, s.disk.logHelpers); err != nil {
		return err
	}
	s.install(v.table, f.rows)
	return nil
}
