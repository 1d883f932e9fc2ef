package store

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// collectRows is the size from which a load ends with a collection. Otherwise its working memory
// counts as live, and the heap may grow to twice that before the next one.
const collectRows = 1 << 20

// Loader makes a store from a copy of all tables at one position.
type Loader struct {
	schema    *schema
	nowMicros int64
	options   Options

	mu      sync.Mutex
	changes []change
	err     error // the first
}

// NewLoader starts a copy.
func NewLoader(c *catalog.Catalog, position lsn.Position, options Options) *Loader {
	l := &Loader{schema: &schema{since: position, catalog: c, views: map[catalog.TableID]*view{}}, options: options}
	for _, definition := range c.Tables {
		v, err := newView(definition, nil)
		l.schema.views[definition.ID], l.err = v, cmp.Or(l.err, err)
	}
	return l
}

// Amend takes a catalog that differs from the first only in marking more tables as being copied. It
// drops their rows. No Add may run beside it or after it.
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
			return fmt.Errorf("loading table %s: %w", v.definition.Name, errWideRow)
		}
		row = v.fit(row)
		l.changes = append(l.changes, change{new: row, unreadable: hasUnreadable(row)})
	}
	v.tally = v.tally.countUnreadable(l.changes)
	v.writeVersions(l.changes, l.schema.since, l.schema.since)
	return nil
}

// Finish indexes the rows, and ends the loader. It fails if they do not fit the catalog.
func (l *Loader) Finish() (*Store, error) {
	if l.err != nil {
		return nil, l.err
	}
	var rows int64
	for _, definition := range l.schema.catalog.Tables {
		v := l.schema.views[definition.ID]
		if err := v.indexLoaded(l.schema.since); err != nil {
			return nil, fmt.Errorf("loading table %s: %w", definition.Name, err)
		}
		v.faults = v.tally.faults(v)
		rows += v.rows.Load()
	}
	if rows >= collectRows {
		runtime.GC()
	}
	return newStore(l.schema, l.nowMicros, l.options), nil
}

// indexLoaded indexes rows that were only ever added, and so fill the first slots. It takes one index
// at a time, which bounds its working memory.
func (v *view) indexLoaded(at lsn.Position) error {
	var scratch batch
	for _, ix := range v.indexList() {
		entries := gather(int(v.rows.Load()), ix, &scratch, func(ix *index, b *batch, i int) {
			slot := uint32(i)
			b.entries = append(b.entries, tree.Entry{Key: ix.key(b, v, v.row(slot, at), slot), Slot: slot, Begin: at, End: tree.Live})
		})
		tree.Sort(entries)
		if ix == v.primary {
			switch clashes := repeats(entries); {
			case clashes > 0 && v.exact:
				return errDuplicateKey
			case clashes > 0:
				v.exact, v.tally.clashes = true, clashes
				v.startIndexes(v)
				return v.indexLoaded(at)
			}
		}
		ix.tree.Apply(entries, at)
	}
	return nil
}

func repeats(sorted []tree.Entry) (count int) {
	for i := 1; i < len(sorted); i++ {
		if sorted[i-1].Key == sorted[i].Key {
			count++
		}
	}
	return count
}
