package engine

import (
	"runtime"
	"sync"
	"testing"
	"weak"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A merging client that reads slowly holds an old snapshot, while a quick one of its scope moves on.
func TestAnOldSnapshotKeepsNoLaterOneAlive(t *testing.T) {
	old, later := new(snapshot), new(snapshot)
	old.diff(later)
	gone := weak.Make(later)
	if runtime.GC(); gone.Value() != nil {
		t.Error("the later snapshot is kept")
	}
	runtime.KeepAlive(old)
}

func TestScopesAtDifferentPositionsUseOneSnapshotAtOnce(t *testing.T) {
	withRows := func(count int) *snapshot {
		s := &snapshot{Result: delivery.Result{Output: []int{0}}}
		for n := range count {
			s.Rows = append(s.Rows, value.NewRow(value.Int(int64(n))))
		}
		return s
	}
	common := withRows(1)
	var scopes sync.WaitGroup
	for added := range 4 {
		scopes.Go(func() {
			own := withRows(1 + added)
			for range 2000 {
				if _, edits := common.diff(own); len(edits) != added || common.looksLike(own) != (added == 0) {
					t.Errorf("a scope with %d more rows got the answer for another", added)
					return
				}
				runtime.Gosched()
			}
		})
	}
	scopes.Wait()
}
