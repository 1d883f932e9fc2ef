package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// files has a key, six indexed numbers and a body.
func files(tables int) *catalog.Catalog {
	c := documents(tables)
	for _, table := range c.Tables {
		table.Columns = nil
		for column := range 8 {
			table.Columns = append(table.Columns, new(catalog.Column))
			if 0 < column && column < 7 {
				table.Indexes = append(table.Indexes, &catalog.Index{Columns: []value.Order{{Column: column}}})
			}
		}
	}
	return c
}

func file(n, keyBytes, bodyBytes int) value.Row {
	key, number := fmt.Sprintf("%016x", value.Hash(0, value.Int(int64(n)))), value.Int(int64(n%100))
	return value.NewRow(value.Text(strings.Repeat(key, keyBytes/len(key))), number, number, number, number, number, number, value.Text(strings.Repeat("x", bodyBytes)))
}

func emptyImage(t *testing.T) image.Image {
	made, err := image.Pebble{}.Create(vfs.NewMemory(), "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(made.Close)
	return made
}

func TestALoadLeavesATableOnDiskThatProvesLargerThanItsRecord(t *testing.T) {
	const rows, budget = 3000, 64 << 10
	saved := newImage(t, seeded(t, rows, 0), vfs.NewMemory())
	record, err := ReadRecord(saved)
	table := record.Tables[jobs]
	table.Rows, table.RowBytes = 1, 1
	record.Tables[jobs] = table
	if err := errors.Join(err, saved.Write(record.write)); err != nil {
		t.Fatal(err)
	}
	s := load(t, saved, Options{MaxBytes: budget})
	if held := s.TableStats()[0]; held.MemoryBytes > budget || held.Rows != rows || len(allRows(t, s, jobs)) != rows {
		t.Errorf("it holds %+v", held)
	}
}

// saveIfWanted is the part that Maintain has on a node whose log is small.
func saveIfWanted(t *testing.T, s *Store, saved image.Image) {
	t.Helper()
	if !s.WantsSave() {
		return
	}
	pin, err := s.Pin(s.Oldest())
	if err == nil {
		err = pin.Snapshot().Save(saved, nil, quiet)
		pin.Release()
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestRowsThatReadsBringInAreFreedWithoutWrites(t *testing.T) {
	const rows, rowBytes, budget = 2000, 8 << 10, 2 << 20
	s := wideDocuments(t, documents(1), rows, func(int) int { return rowBytes })
	saved := *s.disk.image.Load()
	s = load(t, saved, Options{MaxBytes: budget, Retain: time.Second})
	for n := range rows {
		diskWaits(t, s, jobWithID(n))
		commitOps(t, s)
		saveIfWanted(t, s, saved)
	}
	if slots := s.schema.Load().views[jobs].slots.used; slots == 0 || slots*rowBytes > 3*budget/2 {
		t.Errorf("%d rows were in memory at once", slots)
	}
}

func TestALoadInManyCommitsStaysWithinMemoryIfItHeedsTheStrain(t *testing.T) {
	const commits, rows, rowBytes, budget = 400, 40, 8 << 10, 4 << 20
	saved, s := emptyImage(t), documentStore(t, 1, Options{MaxBytes: budget, MaxPastBytes: budget, Retain: time.Hour})
	saveHead(t, s, saved)
	body := value.Text(strings.Repeat("x", rowBytes))
	for n := range commits {
		var ops []entry.Op
		for i := range rows {
			ops = append(ops, insert(document(n*rows+i, 0, body)))
		}
		if commitOps(t, s, ops...); s.Strain().Unsaved {
			saveIfWanted(t, s, saved)
		}
	}
	if slots := s.schema.Load().views[jobs].slots.used; slots*rowBytes > 2*minOverdueBytes+2*budget {
		t.Errorf("%d of %d rows were in memory at once", slots, commits*rows)
	}
	pin := s.PinHead()
	for n := 0; !s.Strain().Pinned; n++ {
		if commitOps(t, s, update(document(n, 1, body))); n*rowBytes > 2*budget {
			t.Fatal("a reader holds twice the history, and there is no strain")
		}
	}
	if pin.Release(); s.Strain().Pinned {
		t.Error("the strain has outlasted the reader")
	}
}

func TestAReadDoesNotWaitForTheIndexOfATableThatIsGone(t *testing.T) {
	s, _ := coldJobs(t, 2000, 16<<10)
	v := s.schema.Load().views[jobs]
	request := access.Request{Ranges: []access.Range{{Equal: []access.Equal{{Column: 6, Value: value.Int(1500)}}}}}
	b := &build{index: newIndex(v, v.wanted(&request.Ranges[0], nil))}
	_, pin, _ := s.admit(b, v)
	commit(t, s, entry.Op{Kind: entry.Truncate, Table: jobs})
	s.finish(b, v, pin)
	select {
	case <-s.demandIndex(v, &request.Ranges[0], &request):
	default:
		t.Error("it would wait for ever")
	}
}

func TestATableThatHasShrunkGivesItsMemoryBack(t *testing.T) {
	const rows = 120_000
	s := documentStore(t, 1, Options{})
	change := func(kind entry.OpKind) {
		ops := make([]entry.Op, rows)
		for n := range ops {
			ops[n] = insert(document(n, n, value.Null))
			if kind == entry.Delete {
				ops[n] = entry.Op{Kind: kind, Table: jobs, Old: ops[n].New}
			}
		}
		commitOps(t, s, ops...)
		for range 200 {
			commitOps(t, s)
		}
	}
	change(entry.Insert)
	change(entry.Delete)
	if released := len(s.schema.Load().views[jobs].versions.released) * chunkItems; released < rows*3/4 {
		t.Errorf("the memory of %d versions has gone", released)
	}
	change(entry.Insert)
	for n, row := range allRows(t, s, jobs) {
		if row != document(n, n, value.Null) {
			t.Fatalf("row %d is wrong", n)
		}
	}
}

func TestATableWhoseSizeWasUnderestimatedIsStillRead(t *testing.T) {
	const rows = 200
	s, _ := coldJobs(t, rows, 1)
	s.schema.Load().views[jobs].rowBytes.Store(-rows)
	s.ReadAhead([]*entry.Entry{{Ops: []entry.Op{update(job(1, "open", 1))}}})()
	if got := len(allRows(t, s, jobs)); got != rows {
		t.Errorf("it has %d rows", got)
	}
}

// The engine's log would otherwise keep such a commit, and its pin, for hundreds more.
func TestACommitInSlicesTellsTheBytesOfAll(t *testing.T) {
	const rows, rowBytes = 400, 1 << 10
	s := wideDocuments(t, documents(1), 1, func(int) int { return rowBytes })
	s.wholeBytes = rows * rowBytes / 8
	e := &entry.Entry{Position: s.Head() + 1}
	for n := range rows {
		e.Ops = append(e.Ops, insert(document(1+n, 0, value.Text(strings.Repeat("x", rowBytes)))))
	}
	if c, err := s.Apply(packed(e, 10)); err != nil || len(c.Changes) > 0 || c.UnlistedBytes < rows*rowBytes {
		t.Errorf("it lists %d changes, and %d more bytes: %v", len(c.Changes), c.UnlistedBytes, err)
	}
}
