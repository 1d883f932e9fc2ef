package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// wideDocuments opens documents with none of their rows in memory. bodyBytes gives the size of each.
func wideDocuments(t *testing.T, c *catalog.Catalog, rows int, bodyBytes func(id int) int) *Store {
	l := NewLoader(c, 1, Options{})
	stored := slices.DeleteFunc(slices.Clone(c.Tables), func(table *catalog.Table) bool { return table.Partitioned })
	for id := range rows {
		l.Add(stored[id%len(stored)].ID, document(id, id*7%200, value.Text(strings.Repeat("x", bodyBytes(id)))))
	}
	s, err := l.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return load(t, newImage(t, s, vfs.NewMemory()), Options{MaxBytes: 1})
}

// With room for a few rows, nearly every sort takes several passes.
func TestSortsInPassesAndManyRangesAgainstModel(t *testing.T) {
	for seed, maxBytes := range []int64{0, 0, 1, 1, 4 << 10} {
		w, s := newWriter(uint64(seed)+*stressSeed, 200, 40), New(Options{MaxBytes: maxBytes})
		saved := newImage(t, s, vfs.NewMemory())
		s.firstPageRows, s.commitBytes = 2, s.commitBytes*int64(seed%2) // Only a rewrite divides a table without a key.
		for range 16 {
			if _, err := s.Apply(w.entry()); err != nil {
				t.Fatal(err)
			}
			saveHead(t, s, saved)
			tendAll(t, s, saved)
			churn(s, w.Rand)
			for range 12 {
				table := w.catalog.Tables[w.IntN(len(w.catalog.Tables))]
				request := w.request(table)
				for many := w.IntN(4) == 0; many && len(request.Ranges) < 2*fewRanges; {
					request.Ranges = append(request.Ranges, w.request(table).Ranges...)
				}
				s.sortBytes = w.IntN(1500) * len(request.Ranges)
				checkRead(t, s.PinHead().Snapshot(), &w.model, request)
			}
		}
	}
}

func withViews(count int64) (ranges []access.Range) {
	for views := range count {
		ranges = append(ranges, access.Range{Equal: []access.Equal{{Column: 1, Value: value.Int(views)}}})
	}
	return ranges
}

// indexedDocuments has an index on views, and so many partitions or none.
func indexedDocuments(partitions int) *catalog.Catalog {
	c := documents(1 + partitions)
	for i, table := range c.Tables {
		table.Indexes = []*catalog.Index{{Columns: []value.Order{{Column: 1}}}}
		if i > 0 {
			c.Tables[0].Partitioned, c.Tables[0].Children = true, append(c.Tables[0].Children, table.ID)
		}
	}
	return c
}

func TestALongListOfKeysOverManyPartitionsTakesLittleMemory(t *testing.T) {
	const partitions, keys, rows = 60, 1000, 600
	l := NewLoader(indexedDocuments(partitions), 1, Options{})
	for id := range rows {
		l.Add(jobs+1+catalog.TableID(id%partitions), document(id, id*7%keys, value.Null))
	}
	s, err := l.Finish()
	if err != nil {
		t.Fatal(err)
	}
	read, before := int64(0), testkit.LiveMiB()
	err = s.PinHead().Snapshot().Read(&access.Request{Table: jobs, Ranges: withViews(keys), Order: []value.Order{{Column: 0}}}, func(row value.Row) bool {
		if read == 0 && testkit.LiveMiB()-before > 8 {
			t.Errorf("the read takes %d MiB", testkit.LiveMiB()-before)
		}
		read++
		return row.Value(0).Int() == read-1
	})
	if err != nil || read != rows {
		t.Errorf("%d rows came in order: %v", read, err)
	}
}

func TestOneLargeRangeAmongManyIsSortedInFewPassesThatCountOnce(t *testing.T) {
	const rows = 10_000
	l := NewLoader(indexedDocuments(0), 1, Options{})
	for id := range rows {
		l.Add(jobs, document(id, 1, value.Int(int64(id*7919%rows))))
	}
	s, err := l.Finish()
	if err != nil {
		t.Fatal(err)
	}
	again := 0
	request := access.Request{Ranges: withViews(5000), Order: []value.Order{{Column: 2}}, Reexamined: func(n int) error { again += n; return nil }}
	if counted := examined(t, s.PinHead().Snapshot(), request, rows); counted != rows || again == 0 || again > 3*rows {
		t.Errorf("%d rows counted, and %d were looked at again", counted, again)
	}
}
