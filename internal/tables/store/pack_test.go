package store

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// One job in 83 is open.
const scatteredJobs = 83 * 40

var openJobs = &access.Request{Table: jobs, Ranges: []access.Range{{Equal: []access.Equal{{Column: status, Value: value.Text("open")}}}}}

type countingImage struct {
	image.Image
	keys atomic.Int64
}

func (c *countingImage) Get(keys []string, yield func(i int, value []byte)) error {
	c.keys.Add(int64(len(keys)))
	return c.Image.Get(keys, yield)
}

func rowsAtHead(t *testing.T, s *Store, request *access.Request) []value.Row {
	pin := s.PinHead()
	defer pin.Release()
	return readAll(t, pin.Snapshot(), request)
}

func packAll(t *testing.T, s *Store, saved image.Image) {
	for range packPatience {
		tendAll(t, s, saved)
	}
}

// readAfresh also counts the rows that took a read of their own.
func readAfresh(t *testing.T, saved image.Image) (rows []value.Row, fetched int64) {
	counting := &countingImage{Image: saved}
	return rowsAtHead(t, load(t, counting, Options{MaxBytes: 1}), openJobs), counting.keys.Load()
}

func packedJobs(t *testing.T) (*Store, image.Image) {
	s, saved := coldJobs(t, scatteredJobs, 1)
	rowsAtHead(t, s, openJobs)
	packAll(t, s, saved)
	if rows, fetched := readAfresh(t, saved); len(rows) != scatteredJobs/83 || fetched > 0 {
		t.Fatalf("%d of %d rows were fetched again", fetched, len(rows))
	}
	return load(t, saved, Options{MaxBytes: 1}), saved
}

func TestAChangeReachesAPackedRowAlsoAfterARestart(t *testing.T) {
	s, saved := packedJobs(t)
	changed := job(83, "open", 1)
	commit(t, s, update(changed))
	saveHead(t, s, saved)
	if rows, fetched := readAfresh(t, saved); !slices.Contains(rows, changed) || fetched != 1 {
		t.Errorf("the change was lost, or %d rows were fetched", fetched)
	}
}

func TestARowIsFetchedOnceUntilTheNextSave(t *testing.T) {
	s, saved := coldJobs(t, scatteredJobs, 1)
	counting := &countingImage{Image: saved}
	s.UseImage(counting)
	for range 3 {
		rowsAtHead(t, s, openJobs)
	}
	if fetched := counting.keys.Load(); fetched != scatteredJobs/83 {
		t.Errorf("%d rows were fetched", fetched)
	}
	changed := job(83, "open", 1)
	commit(t, s, update(changed))
	settle(t, s, saved)
	if !slices.Contains(rowsAtHead(t, s, openJobs), changed) || s.TableStats()[0].MemoryBytes > 0 {
		t.Error("an old row came back, or the new one never left memory")
	}
}

func TestARowThatChangesAfterItsReadIsNotPacked(t *testing.T) {
	for _, duringRead := range []bool{false, true} {
		s, saved := coldJobs(t, scatteredJobs, 1)
		change := func() {
			s.UseImage(saved)
			for n := 0; n < scatteredJobs; n += 83 {
				commit(t, s, update(job(n, "open", 1)))
			}
			saveHead(t, s, saved)
		}
		if duringRead {
			s.UseImage(&slowImage{Image: saved, afterGet: change})
		}
		rowsAtHead(t, s, openJobs)
		if !duringRead {
			change()
		}
		packAll(t, s, saved)
		checkFiledIndexes(t, saved)
	}
}

func TestThePackedRowsOfADroppedIndexAreNotTrusted(t *testing.T) {
	s, saved := packedJobs(t)
	s.firstPageRows = 2
	last := rowsAtHead(t, s, openJobs)[scatteredJobs/83-1]
	changed := job(int(last.Value(id).Int()), "open", 1)
	commit(t, s, update(changed))
	unindexed := jobsCatalog()
	unindexed.Tables[0].Indexes = nil
	var rows []value.Row
	err := s.PinHead().Snapshot().Read(openJobs, func(row value.Row) bool {
		if len(rows) == 0 {
			commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: unindexed})
			settle(t, s, saved)
		}
		rows = append(rows, row)
		return true
	})
	if err != nil || len(rows) != scatteredJobs/83 || !slices.Contains(rows, changed) {
		t.Errorf("the change is not among %d rows: %v", len(rows), err)
	}
}

func TestADroppedColumnLeavesPackedRows(t *testing.T) {
	const skill = 7
	s, saved := packedJobs(t)
	dropColumns(t, s, skill)
	settle(t, s, saved)
	if imageHolds(t, saved, "electrical") {
		t.Error("its values are still on disk")
	}
	checkFiledIndexes(t, saved)
}

func dropColumns(t *testing.T, s *Store, columns ...int) {
	narrower := jobsCatalog()
	for _, column := range columns {
		narrower.Tables[0].Columns[column].Dropped = true
	}
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: narrower})
}

// On a quiet database the next save may be months away.
func TestASavedDropOfAColumnNeedsNoOtherSave(t *testing.T) {
	const skill, title = 7, 10
	for _, between := range []string{"nothing", "a step", "a restart"} {
		s, saved := packedJobs(t)
		dropColumns(t, s, title)
		saveHead(t, s, saved)
		if between == "a step" {
			passTime(t, s)
			s.runBytes = 8 << 10
			if worked, err := s.Tend(saved, quiet); !worked || err != nil {
				t.Fatalf("no scrub began: %v", err)
			}
		}
		dropColumns(t, s, title, skill)
		saveHead(t, s, saved)
		if between == "a restart" {
			s = load(t, saved, Options{MaxBytes: 1})
		}
		passTime(t, s)
		tendAll(t, s, saved)
		if imageHolds(t, saved, "electrical") || imageHolds(t, saved, "Service call") {
			t.Errorf("with %s between, values are still on disk", between)
		}
		s.runBytes = minRunBytes
		rowsAtHead(t, s, openJobs)
		packAll(t, s, saved)
		if _, fetched := readAfresh(t, saved); fetched > 0 {
			t.Errorf("with %s between, rows are no longer packed", between)
		}
	}
}
