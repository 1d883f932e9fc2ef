package store

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestUpdatesThatAreRolledBackStayWithinTheBoundOnReplacedRows(t *testing.T) {
	const rows, rounds = 100, 64
	s := documentStore(t, 1, Options{Retain: time.Hour, MaxPastBytes: 8 << 20})
	var ops []entry.Op
	for n := range rows {
		commitOps(t, s, insert(document(n, 0, value.Null)))
		ops = append(ops, update(document(n, 1, value.Text(strings.Repeat("x", 8000)))))
	}
	before := testkit.LiveMiB()
	for round := range rounds {
		s.Stage([]*entry.Part{entry.NewPart(slices.Clone(ops))})
		s.tx.stage.drop(s.Head())
		commitOps(t, s, update(document(0, round, value.Null)))
	}
	if grown := testkit.LiveMiB() - before; grown > 16 {
		t.Errorf("they take %d MiB", grown)
	}
	runtime.KeepAlive(s)
}

func TestColdRowsCountForTheHistoryOnceWhetherOrNotTheyChange(t *testing.T) {
	const rows, rowBytes = 400, 128 << 10
	saved := *wideDocuments(t, documents(1), rows, func(int) int { return rowBytes }).disk.image.Load()
	counted := func(views value.Value, ahead bool) int64 {
		s := load(t, saved, Options{MaxBytes: 1, MaxPastBytes: 1 << 40})
		for n := range rows {
			op := update(value.NewRow(value.Int(int64(n)), views, value.Unchanged))
			if ahead {
				s.ReadAhead([]*entry.Entry{{Ops: []entry.Op{op}}})()
			}
			commitOps(t, s, op)
		}
		return s.Strain().Bytes / rows / rowBytes
	}
	for _, ahead := range []bool{false, true} {
		if unchanged, changed := counted(value.Unchanged, ahead), counted(value.Int(-1), ahead); unchanged < 1 || changed > bareWeight+1 {
			t.Errorf("a row counts %d times if it stays the same, and %d times if it changes", unchanged, changed)
		}
	}
}

func TestAnOpenDeleteSpellsOutFewDefaults(t *testing.T) {
	const rows = 5000
	s, wider := documentStore(t, 1, Options{}), documents(1)
	var inserts, deletes []entry.Op
	for n := range rows {
		inserts = append(inserts, insert(document(n, 0, value.Null)))
		deletes = append(deletes, entry.Op{Kind: entry.Delete, Table: jobs, Old: document(n, 0, value.Null)})
	}
	commitOps(t, s, inserts...)
	wider.Tables[0].Columns = append(wider.Tables[0].Columns, &catalog.Column{Type: value.Of(value.BaseText), Missing: new(strings.Repeat("d", 8000))})
	commitOps(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: wider})
	s.commitBytes = 4 << 20
	before := testkit.LiveMiB()
	for part := range slices.Chunk(deletes, 100) {
		s.Stage([]*entry.Part{entry.NewPart(part)})
	}
	if grown := testkit.LiveMiB() - before; grown > 8 {
		t.Errorf("it takes %d MiB", grown)
	}
	runtime.KeepAlive(s)
}
