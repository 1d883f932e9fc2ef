package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// collectRows is the size from which a load ends with a collection. Otherwise its working memory
// counts as live, and the heap may grow to twice that before the next one.
const collectRows = 1 << 20

// A table of more than minPassRows is indexed in up to indexPasses. Each may rewrite every leaf.
const minPassRows, indexPasses = 2 << 20, 8

// Loader makes a store from a copy of all tables at one position.
type Loader struct {
	schema             *schema
	nowMicros          int64
	pauses             []pauseRecord
	options            Options
	passRows, runBytes int // fields so that tests can have many passes and runs

	mu       sync.Mutex
	changes  []change
	spilling spilling
	err      error // the first
}

// NewLoader starts a copy.
func NewLoader(c *catalog.Catalog, position lsn.Position, options Options) *Loader {
	l := &Loader{schema: &schema{since: position, catalog: c, views: map[catalog.TableID]*view{}}, options: options, passRows: minPassRows, runBytes: runBytesFor(options.MaxBytes)}
	for _, definition := range c.Tables {
		v, err := newView(definition, nil)
		l.schema.views[definition.ID], l.err = v, cmp.Or(l.err, err)
	}
	return l
}

// Amend takes a catalog that differs from the first only in Drifted, and in marking more tables as being copied. It
// drops the rows of those. No Add may run beside it or after it.
func (l *Loader) Amend(c *catalog.Catalog) {
	l.schema.catalog = c
	for _, definition := range c.Tables {
		if !definition.Queried() {
			v, err := newView(definition, nil)
			l.schema.views[definition.ID], l.err = v, cmp.Or(l.err, err)
		}
	}
}

// Add copies rows, which may come in any order and from any goroutine.
func (l *Loader) Add(table catalog.TableID, rows ...value.Row) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = l.add(table, rows)
	}
}

func (l *Loader) add(table catalog.TableID, rows []value.Row) error {
	v := l.schema.views[table]
	if v == nil {
		return fmt.Errorf("loading rows: the catalog has no table %d", table)
	}
	l.changes = recycle(l.changes)
	for _, row := range rows {
		if row.Len() > len(v.missing) {
			return whileLoading(v, errWideRow)
		}
		l.changes = append(l.changes, change{new: v.scrubbed(row)})
		if hasUnreadable(row) || slices.ContainsFunc(v.missing[row.Len():], func(m value.Value) bool { return m.Err() != nil }) {
			v.tally = v.tally.countUnreadable([]change{{new: v.fit(row), unreadable: true}})
		}
	}
	if t := l.spilling.byView[v]; t != nil {
		for i := range l.changes {
			l.spill(t, l.changes[i].new, (*run).add)
		}
		return l.options.Image.Err()
	}
	before := v.memory()
	v.writeVersions(l.changes, l.schema.since, l.schema.since)
	for _, ix := range v.indexList() {
		ix.expect(v, l.changes)
	}
	l.makeRoom(v.memory() - before)
	return nil
}

// expect counts about what the keys of loaded rows will take, once they are indexed.
func (ix *index) expect(v *view, inserts []change) {
	for _, key := range ix.columns {
		missingBytes := len(value.NewRow(v.missing[key.Column]).Cell(0))
		for i := range inserts {
			if row := inserts[i].new; key.Column < row.Len() {
				ix.expectedKeyBytes += len(row.Cell(key.Column))
			} else {
				ix.expectedKeyBytes += missingBytes
			}
		}
	}
}

// Finish indexes the rows, and ends the loader. It fails if they do not fit the catalog.
func (l *Loader) Finish() (*Store, error) {
	if l.err != nil {
		return nil, l.err
	}
	var rows int64
	for _, definition := range l.schema.catalog.Tables {
		v := l.schema.views[definition.ID]
		if err := v.indexLoaded(l.schema.since, l.passRows); err != nil {
			return nil, whileLoading(v, err)
		}
		v.faults = v.tally.faults(v)
		rows += v.rows.Load()
	}
	s := newStore(l.schema, l.nowMicros, l.options)
	s.pauses.all = l.pauses
	if err := l.finishSpilled(s); err != nil {
		return nil, err
	}
	s.weigh(l.schema, 0)
	if rows >= collectRows {
		memory.Collect()
	}
	return s, nil
}

// indexLoaded indexes rows that were only ever added, and so fill the first slots. It takes one index
// and a share of the rows at a time, which bounds its working memory.
func (v *view) indexLoaded(at lsn.Position, passRows int) error {
	var scratch batch
	rows := v.residentRows
	passRows = max(passRows, rows/indexPasses+1)
	for _, ix := range v.indexList() {
		clashes := 0
		ix.expectedKeyBytes = 0
		for first := 0; first < rows; first += passRows {
			entries := gather(min(passRows, rows-first), ix, &scratch, func(ix *index, b *batch, i int) {
				slot := uint32(first + i)
				b.entries = append(b.entries, tree.Entry{Key: ix.key(b, v, v.stored(v.version(slot, at)), slot), Slot: slot, Begin: at, End: tree.Live})
			})
			if tree.Sort(entries); ix == v.primary {
				count := len(entries)
				entries = withNewKeys(ix.tree, entries)
				clashes += count - len(entries)
			}
			ix.tree.Apply(entries, at)
		}
		switch {
		case clashes > 0 && v.exact:
			return errDuplicateKey
		case clashes > 0:
			v.exact, v.tally.clashes = true, clashes
			v.startIndexes(v)
			return v.indexLoaded(at, passRows)
		}
	}
	return nil
}

// withNewKeys drops the entries whose keys repeat, or are in a tree.
func withNewKeys(t *tree.Tree, sorted []tree.Entry) []tree.Entry {
	sorted = slices.CompactFunc(sorted, func(a, b tree.Entry) bool { return a.Key == b.Key })
	inPieces(len(sorted), sorted, func(sorted []tree.Entry, start, end int) {
		for i := start; i < end; i++ {
			if _, found := t.FindLive(sorted[i].Key); found {
				sorted[i].Slot = none
			}
		}
	})
	return slices.DeleteFunc(sorted, func(e tree.Entry) bool { return e.Slot == none })
}
