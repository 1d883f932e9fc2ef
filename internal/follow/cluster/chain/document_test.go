package chain

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestTheDocumentFollowsBatchesThatOverlap(t *testing.T) {
	const commits = 4
	for whole := range commits + 1 { // The commit that has a whole catalog, if any.
		last := &catalog.Catalog{Version: catalog.Version, Stamp: &catalog.Stamp{}}
		first, _ := last.Encode()
		var entries []*entry.Entry
		for i := range commits {
			next := &catalog.Catalog{Version: catalog.Version, Stamp: &catalog.Stamp{Edition: uint64(i + 1)}}
			op := entry.NewEdit(last, next)
			if i == whole {
				op.New = ""
			}
			entries, last = append(entries, &entry.Entry{Position: lsn.Position(10 + i), CommitMicros: 1, Ops: []entry.Op{op}}), next
		}
		for held := 1; held < commits; held++ {
			document, head := Document{Whole: first}, Origin(1, 1)
			for _, count := range []int{held, commits} {
				run, _, err := NewRun(entries[:count], nil)
				if err != nil {
					t.Fatal(err)
				}
				header, body := run.Link(head).Encode(nil)
				batch, err := Decode(slices.Concat(header, body))
				if err != nil {
					t.Fatal(err)
				}
				document, head = document.After(batch), batch.Last
			}
			saved, _ := entries[held-1].Ops[0].Catalog.Encode()
			for _, d := range []Document{document, document.Folded(entries[held-1].Position, saved)} {
				if got, err := d.Decode(); err != nil || got.Stamp.Edition != commits {
					t.Errorf("with commit %d whole and %d held, it gives %+v and %v", whole, held, got, err)
				}
			}
		}
	}
}
