package store

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// documents has the columns id, views and body.
func documents(tables int) *catalog.Catalog {
	c := &catalog.Catalog{Version: catalog.Version}
	for i := range tables {
		c.Tables = append(c.Tables, &catalog.Table{
			Object: catalog.Object{Name: fmt.Sprint("documents", i)}, ID: jobs + catalog.TableID(i), Key: []int{0},
			Columns: []*catalog.Column{{Name: "id"}, {Name: "views"}, {Name: "body"}},
		})
	}
	return c
}

func document(id, views int, body value.Value) value.Row {
	return value.NewRow(value.Int(int64(id)), value.Int(int64(views)), body)
}

func insert(row value.Row) entry.Op { return entry.Op{Kind: entry.Insert, Table: jobs, New: row} }

// commitOps commits a tenth of a second after the last commit.
func commitOps(t *testing.T, s *Store, ops ...entry.Op) entry.Commit {
	t.Helper()
	c, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: s.NowMicros() + 100_000, Ops: ops})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func documentStore(t *testing.T, tables int, options Options) *Store {
	t.Helper()
	s := New(options)
	commitOps(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: documents(tables)})
	return s
}

func TestVersionsShareALargeValue(t *testing.T) {
	s := documentStore(t, 1, Options{Retain: time.Hour})
	bodies := []value.Value{value.Text(strings.Repeat("a", 256<<10)), value.Text(strings.Repeat("b", 256<<10))}
	first, before := commitOps(t, s, insert(document(1, 0, bodies[0]))).Position, testkit.LiveMiB()
	for views := 1; views < 400; views++ {
		body := value.Unchanged
		if views%100 < 2 { // Some updates repeat the value, and some change it.
			body = bodies[views/100%2]
		}
		commitOps(t, s, update(document(1, views, body)))
	}
	if grown := testkit.LiveMiB() - before; grown > 20 {
		t.Errorf("the versions take %d MiB", grown)
	}
	pin, err := s.Pin(first)
	if err != nil {
		t.Fatal(err)
	}
	for views := range 400 {
		if row, _ := pin.At(first+lsn.Position(views)).Get(jobs, value.Int(1)); row != document(1, views, bodies[views/100%2]) {
			t.Fatalf("version %d is wrong", views)
		}
	}
}

func TestTheHistoryIsShortenedOnlyWhenItOutgrowsItsBound(t *testing.T) {
	s := documentStore(t, 1, Options{Retain: time.Hour, MaxPastBytes: 1 << 20})
	rewrite := func(n, bytes int) entry.Commit {
		return commitOps(t, s, update(document(1, n, value.Text(strings.Repeat(fmt.Sprint(n%10), bytes)))))
	}
	commitOps(t, s, insert(document(1, 0, value.Null)))
	rewrite(0, 4<<20)
	if c := rewrite(1, 10<<10); c.Floor != 0 || s.Oldest() != 0 {
		t.Fatalf("one large commit moved the history to %s", s.Oldest())
	}
	var last entry.Commit
	for n := range 500 {
		last = rewrite(n, 10<<10)
	}
	if kept := s.Head() - s.Oldest(); kept < 90 || kept > 110 || last.Floor != s.Oldest() {
		t.Errorf("%d commits of 10 KiB are kept, and the floor is %s", kept, last.Floor)
	}
}

func TestBulkUpdatesCountForWhatTheyLeave(t *testing.T) {
	const rows = 10_000 // An update of all leaves over a MiB, most of it beside the rows themselves.
	s := documentStore(t, 1, Options{Retain: time.Hour, MaxPastBytes: 2 << 20})
	write := func(op func(value.Row) entry.Op, n int) {
		ops := make([]entry.Op, rows)
		for i := range ops {
			ops[i] = op(document(i, n, value.Null))
		}
		commitOps(t, s, ops...)
	}
	write(insert, 0)
	for n := range 6 {
		write(update, 1+n)
	}
	if kept := s.Head() - s.Oldest(); kept != 2 {
		t.Errorf("%d bulk updates are kept", kept)
	}
}

func TestAShortHistoryIsTimedFromItsFirstCommit(t *testing.T) {
	h, start := history{retainMicros: time.Hour.Microseconds(), maxBytes: 400}, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for n := range 5 {
		h.record(&entry.Entry{CommitMicros: start.Add(time.Duration(n) * time.Second).UnixMicro()}, 0, 1, 100)
	}
	if kept := h.since(h.base); kept != 4*time.Second {
		t.Errorf("five commits a second apart span %v", kept)
	}
}

func TestAMigrationKeepsNoCopyOfWhatItLeftAlone(t *testing.T) {
	const tables = 500
	s := documentStore(t, tables, Options{Retain: time.Hour, ShareCatalogs: true})
	before := testkit.LiveMiB()
	for n := range 100 {
		c := documents(tables)
		c.Tables[n].RowSecurity = true
		want, _ := c.Encode()
		got, _ := commitOps(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: c}).Catalog.Encode()
		if !slices.Equal(got, want) {
			t.Fatalf("catalog %d has changed", n)
		}
	}
	if grown := testkit.LiveMiB() - before; grown > 10 {
		t.Errorf("the catalogs take %d MiB", grown)
	}
	runtime.KeepAlive(s)
}

func TestAutomaticIndexesAreWeighedByAllTheirKeys(t *testing.T) {
	byBody := &access.Request{Table: jobs, Ranges: []access.Range{{}}, Order: []value.Order{{Column: 2}}}
	for _, longFirst := range []bool{true, false} {
		s := documentStore(t, 1, Options{})
		s.indexBytes = 1 << 20
		add := func(from int, body value.Value) {
			var ops []entry.Op
			for id := range 500 {
				ops = append(ops, insert(document(from+id, 0, body)))
			}
			commitOps(t, s, ops...)
		}
		long := value.Text(strings.Repeat("x", 8000))
		if add(0, value.Null); longFirst {
			add(500, long)
		}
		<-s.demandIndex(s.schema.Load().views[jobs], &byBody.Ranges[0], byBody)
		if built := s.Stats().AutomaticIndexes == 1; built == longFirst {
			t.Errorf("with long values %v, the index was built: %v", longFirst, built)
		}
		add(1000, long)
		rows := readAll(t, s.PinHead().Snapshot(), byBody)
		if stats := s.Stats(); stats.AutomaticIndexes != 0 || len(rows) != int(stats.Rows) || rows[0].Value(2) != long {
			t.Errorf("read %d rows from %+v", len(rows), stats)
		}
	}
}

func TestTheTimeFollowsAClockThatIsSetBack(t *testing.T) {
	s := documentStore(t, 2, Options{Retain: time.Hour})
	for _, step := range []struct {
		clock, now time.Duration
		reshaped   int
	}{
		{time.Minute, time.Minute, 0}, {time.Minute - time.Millisecond, time.Minute, 0},
		{24 * time.Hour, 24 * time.Hour, 0}, {2 * time.Minute, 2 * time.Minute, 2}, {3 * time.Minute, 3 * time.Minute, 0},
	} {
		c, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: step.clock.Microseconds()})
		if err != nil || c.NowMicros != step.now.Microseconds() || len(c.Reshaped) != step.reshaped {
			t.Errorf("at %v: %+v, %v", step.clock, c, err)
		}
	}
}
