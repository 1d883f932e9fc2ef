package store

import (
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// A walk fetches as many rows ahead as it has given, within these bounds. So one that stops early wastes little.
const minAhead, maxAhead = 6, 32

// walk is a cursor that fetches the rows of its next entries. Those of neighbours in an index lie anywhere,
// each behind three cache misses.
type walk struct {
	tree.Cursor
	// given counts the entries so far, and fetched those whose rows have been asked for.
	given, fetched int
}

func (w *walk) next(t *table) (slot uint32, found bool) {
	if slot, found = w.Next(); found {
		if w.given++; w.given > w.fetched {
			slots := [1 + maxAhead]uint32{slot}
			count := 1 + len(w.Ahead(slots[1:][:min(max(w.given, minAhead), maxAhead)]))
			if w.fetched += count; count > 1 {
				t.prefetchRows(slots[:count])
			}
		}
	}
	return slot, found
}

// prefetchRows fetches the newest rows of some slots that a reader has found, and spoils the list.
func (t *table) prefetchRows(numbers []uint32) {
	var spans [1 + maxAhead]prefetch.Span
	for i, slot := range numbers {
		spans[i] = prefetch.Of(t.slots.at(slot))
	}
	prefetch.All(spans[:len(numbers)])
	for i, slot := range numbers {
		numbers[i] = t.slots.at(slot).Load()
		spans[i] = prefetch.Of(t.versions.at(numbers[i]))
	}
	prefetch.All(spans[:len(numbers)])
	for i, version := range numbers {
		spans[i] = prefetch.Text(t.stored(t.versions.at(version)))
	}
	prefetch.All(spans[:len(numbers)])
}
