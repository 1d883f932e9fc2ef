package summary

import (
	"runtime"
	"testing"
	"weak"

	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestAQueueKeepsEqualChangesButNoRepeatAndNoNeighbour(t *testing.T) {
	q, changes := queue{reads: entry.Columns(0)}, make([]entry.TableChange, 1024)
	for i := range changes {
		changes[i].New = "the same row"
	}
	q.Offer(1, &changes[0])
	q.Offer(1, &changes[0])
	q.Offer(1, &changes[1])
	q.Offer(2, &changes[1]) // Its memory has been used again.
	all := weak.Make(&changes[0])
	runtime.GC()
	if all.Value() != nil {
		t.Error("it keeps all of the changes alive")
	}
	if first, second := q.takeCommit(2), q.takeCommit(2); len(first) != 2 || len(second) != 1 || second[0].change.New != "the same row" {
		t.Errorf("the commits have %v and %v", first, second)
	}
}
