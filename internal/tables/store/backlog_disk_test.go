package store

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheWritesToATableThatIsCopiedAgainWaitOnDisk(t *testing.T) {
	const writes, budget, copied = 2000, 16 << 10, "5:5:"
	s := New(Options{MaxBytes: budget})
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: documents(1).Marking([]catalog.TableID{jobs})}, insert(document(0, 0, value.Null)))
	saved := newImage(t, s, vfs.NewMemory())
	write := func(n int) entry.Op { // Each follows only from the one before.
		op := entry.Op{Kind: entry.Update, Table: jobs, Old: document(n, 0, value.Null), New: document(n+1, 0, value.Null)}
		return entry.Defer(&op, s.Head()+1, 0, 9)
	}
	for n := range writes {
		commit(t, s, write(n))
	}
	settle(t, s, saved)
	settle(t, s, saved)
	if held := s.TableStats()[1]; held.Rows != writes || held.MemoryBytes > budget {
		t.Fatalf("the backlog has %d rows, and takes %d bytes of memory", held.Rows, held.MemoryBytes)
	}
	for n := range 6 {
		if ops := []entry.Op{write(writes + n), entry.NewReplay(jobs, copied, "20:20:", 300)}; n == 4 {
			commitHuge(t, s, ops...)
		} else {
			commit(t, s, ops...)
		}
		if n == 2 {
			saveHead(t, s, saved)
			s = load(t, saved, Options{MaxBytes: budget})
		}
	}
	commit(t, s, entry.NewReplay(jobs, copied, copied, 0), entry.Op{Kind: entry.SetCatalog, Catalog: documents(1)})
	if got := allRows(t, s, jobs); !sameRows(got, []value.Row{document(writes+6, 0, value.Null)}) {
		t.Errorf("got %q", got)
	}
	settle(t, s, saved)
	checkNothingSpare(t, saved)
}
