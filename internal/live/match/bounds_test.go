package match

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheIndexesOfASegmentAreBounded(t *testing.T) {
	const width = 12
	r := rand.New(rand.NewPCG(1, 1))
	for _, wide := range []int{300, 4 * maxPackedChanges} {
		commits := make([]entry.Commit, 450)
		for i := range commits {
			commits[i].Position = lsn.Position(i + 1)
			n := 1
			if i == len(commits)-1 {
				n = 100 + wide
			}
			for range n {
				values := make([]value.Value, width)
				for j := range values {
					values[j] = value.Int(r.Int64N(3))
				}
				commits[i].Changes = append(commits[i].Changes, entry.TableChange{Change: entry.Change{New: value.NewRow(values...)}})
			}
		}
		log := NewLog(Mark{}, time.Hour)
		log.Append(commits)
		var index Index
		var calls counter
		for a := range width {
			for b := range a {
				for c := range b {
					equal := []access.Equal{{Column: c, Value: value.Int(7)}, {Column: b, Value: value.Int(7)}, {Column: a, Value: value.Int(7)}}
					index.Add(new(NewRoute(0, access.Range{Equal: equal}, &calls)))
				}
			}
		}
		index.Add(new(NewRoute(0, access.Range{}, &calls)))
		run, _ := log.After(0)
		visited := 0
		for range run.Replay(&index) {
			visited++
		}
		entries := 0
		for _, one := range log.segments[0].place.shelf.indexes {
			entries += len(one)
		}
		if visited != len(commits) || entries > 20*maxPackedChanges || entries > 20*(550+wide) {
			t.Errorf("with a commit of %d: %d commits were visited, and the indexes have %d entries", wide, visited, entries)
		}
	}
}

func TestTheLogKeepsWhatIsWantedWithinItsSpareBytes(t *testing.T) {
	row, wanted, head := value.NewRow(value.Text(strings.Repeat("x", 1<<20))), lsn.Position(0), lsn.Position(0)
	log := NewLog(Mark{}, time.Second)
	log.Wanted, log.SpareBytes = func(p lsn.Position) bool { return p > wanted }, 4*segmentBytes
	add := func(commits, rows int) (oldest lsn.Position) {
		for range commits {
			head++
			c := entry.Commit{Position: head, ElapsedMicros: int64(head) * 1e6}
			for range rows {
				c.Changes = append(c.Changes, entry.TableChange{Change: entry.Change{New: row}})
			}
			oldest = log.Append([]entry.Commit{c})
		}
		return oldest
	}
	if add(1, 1000); add(60, 1) != 0 {
		t.Error("wanted commits were dropped")
	}
	if oldest := add(200, 1); oldest < head-100 || oldest > head-48 {
		t.Errorf("%d commits of a MiB are kept", head-oldest)
	}
	wanted = head
	if add(1, 1) < head-20 {
		t.Error("commits that nobody wants are kept")
	}
}
