package txn

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// An insert into a table without a key holds no lock, so the delete of an equal row can be recorded ahead of it.
func TestACommitThatIsRecordedLateHidesNoLaterOne(t *testing.T) {
	table, row := &catalog.Table{ID: 1}, value.NewRow(value.Int(1))
	cat := &catalog.Catalog{Tables: []*catalog.Table{table}}
	for _, ages := range []bool{false, true} {
		w := &written{tables: map[catalog.TableID]tableWrites{}}
		w.watch(1)
		w.record(7, cat, []entry.Op{{Kind: entry.Delete, Table: table.ID, Old: row}}, nil)
		if ages {
			w.age()
		}
		w.record(5, cat, []entry.Op{{Kind: entry.Insert, Table: table.ID, New: row}}, nil)
		for at, want := range map[lsn.Position]bool{6: true, 7: false} {
			if got := w.after(at, table, row, false); got != want {
				t.Errorf("written after %d is %v, want %v", at, got, want)
			}
		}
	}
}
