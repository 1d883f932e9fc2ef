//go:build !race

// These tests weigh the heap beside an image. Under the race detector, Pebble decides at random whether
// its cache is on the heap, so they are built without it. The quick suite runs them.

package store

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAReadHoldsLittleOfWhatItPasses(t *testing.T) {
	const rows, bodyBytes, boundMiB = 4000, 16 << 10, 24
	indexed, partitioned := documents(1), documents(5)
	indexed.Tables[0].Indexes = []*catalog.Index{{Columns: []value.Order{{Column: 1}}}}
	partitioned.Tables[0].Partitioned = true
	partitioned.Tables[0].Children = []catalog.TableID{jobs + 1, jobs + 2, jobs + 3, jobs + 4}
	var eachCount []access.Range
	for views := range int64(200) {
		eachCount = append(eachCount, access.Range{Equal: []access.Equal{{Column: 1, Value: value.Int(views)}}})
	}
	all, byID, byViews := []access.Range{{}}, []value.Order{{Column: 0}}, []value.Order{{Column: 1}}
	for name, test := range map[string]struct {
		catalog *catalog.Catalog
		request access.Request
		// Only one row in wideShare has a body, which is as much larger.
		wideShare int
	}{
		"a search of many ranges":          {indexed, access.Request{Ranges: eachCount}, 1},
		"an ordered search of many ranges": {indexed, access.Request{Ranges: eachCount, Order: byID}, 1},
		"a sort":                           {documents(1), access.Request{Ranges: all, Order: byViews}, 1},
		"partitions in order":              {partitioned, access.Request{Ranges: all, Order: byID}, 1},
		"a sort of partitions":             {partitioned, access.Request{Ranges: all, Order: byViews}, 1},
		"wide rows side by side":           {indexed, access.Request{Ranges: all, Order: byViews}, 200},
	} {
		t.Run(name, func(t *testing.T) {
			s := wideDocuments(t, test.catalog, rows, func(id int) int {
				if id%test.wideShare > 0 {
					return 0
				}
				return bodyBytes * test.wideShare
			})
			var read, told, mostTold int
			var grown int64
			test.request.Table = jobs
			test.request.Holding = func(bytes int) error { told += bytes; mostTold = max(mostTold, told); return nil }
			before := testkit.LiveMiB()
			err := s.PinHead().Snapshot().Read(&test.request, func(value.Row) bool {
				if read++; read%(rows/4-1) == 1 {
					grown = max(grown, testkit.LiveMiB()-before)
				}
				return true
			})
			if err != nil || read != rows || grown > boundMiB {
				t.Errorf("it read %d rows, and held %d MiB of their %d: %v", read, grown, rows*bodyBytes>>20, err)
			}
			if told != 0 || int64(2*mostTold>>20) < grown-4 {
				t.Errorf("it held %d MiB, told of %d bytes, and left %d counted", grown, mostTold, told)
			}
		})
	}
}

func TestTheCountIsWithinTheBudgetAndNearTheHeap(t *testing.T) {
	// A table takes up to tableBytes beside its rows, which the budget leaves out.
	const budget, tableBytes = 6 << 20, 32 << 10
	for name, shape := range map[string]struct{ tables, rows, keyBytes, bodyBytes, defaultBytes int }{
		"wide keys":      {tables: 1, rows: 3000, keyBytes: 1000},
		"large values":   {tables: 1, rows: 200, keyBytes: 16, bodyBytes: 100 << 10},
		"a long default": {tables: 1, rows: 3000, keyBytes: 16, defaultBytes: 8000},
		"many tables":    {tables: 270, rows: 270, keyBytes: 16, bodyBytes: 24_000},
	} {
		t.Run(name, func(t *testing.T) {
			c := files(shape.tables)
			for _, table := range c.Tables[1:] {
				table.Indexes = nil
			}
			saved, before := emptyImage(t), testkit.LiveMiB()
			check := func(when string, s *Store) {
				t.Helper()
				stats := s.Stats()
				if heap := testkit.LiveMiB() - before; stats.MemoryBytes > budget || heap > int64(2*budget+shape.tables*tableBytes)>>20 || stats.Rows != int64(shape.rows) {
					t.Errorf("%s the heap has grown by %d MiB, for %+v", when, heap, stats)
				}
				runtime.KeepAlive(s)
			}
			l := NewLoader(c, 1, Options{MaxBytes: budget, Image: saved})
			for n := range shape.rows {
				l.Add(c.Tables[n%shape.tables].ID, file(n, shape.keyBytes, shape.bodyBytes))
			}
			s, err := l.Finish()
			if err != nil {
				t.Fatal(err)
			}
			saveHead(t, s, saved)
			check("after the copy", s)
			if shape.defaultBytes > 0 {
				wider := files(1)
				wider.Tables[0].Columns = append(wider.Tables[0].Columns, &catalog.Column{Type: value.Of(value.BaseText), Missing: new(strings.Repeat("d", shape.defaultBytes))})
				wider.Tables[0].Columns[7].Dropped = true // That has all rows saved again.
				commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: wider})
				if written := saveHead(t, s, saved); written > budget {
					t.Errorf("the save wrote %d bytes", written)
				}
			}
			check("after a restart", load(t, saved, Options{MaxBytes: budget}))
		})
	}
}

func TestAnOpenTransactionBringsLittleIntoMemory(t *testing.T) {
	const rows, rowBytes = 400, 128 << 10
	cold := wideDocuments(t, documents(1), rows, func(int) int { return rowBytes })
	var ops []entry.Op
	for n := range rows {
		ops = append(ops, update(document(n, -1, value.Unchanged)))
	}
	for _, s := range []*Store{cold, load(t, *cold.disk.image.Load(), Options{})} {
		s.commitBytes = 4 << 20
		parts, before := packed(&entry.Entry{Ops: ops}, 10).Parts, testkit.LiveMiB()
		for part := range slices.Chunk(parts, 1) {
			s.FetchParts(part)
			s.Stage(part)
		}
		if grown := testkit.LiveMiB() - before; grown > 24 {
			t.Errorf("it takes %d MiB", grown)
		}
		runtime.KeepAlive(s)
	}
}
