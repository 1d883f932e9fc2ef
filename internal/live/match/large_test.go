package match

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestOldCommitsShareALargeValue(t *testing.T) {
	const commits = 1000
	body := value.Text(strings.Repeat("x", 256<<10))
	version := func(n lsn.Position) value.Row { return value.NewRow(value.Int(int64(n)), body) }
	liveMiB := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc >> 20)
	}
	log, before := NewLog(Mark{}, time.Hour), liveMiB()
	log.Slabs = func(_ catalog.TableID, row value.Row) (string, int) { return string(row), 0 }
	for n, old := lsn.Position(1), version(0); n <= commits; n++ {
		change := entry.Change{Old: old, New: version(n)}
		log.Append([]entry.Commit{{Position: n, Changes: []entry.TableChange{{Change: change}}}})
		old = change.New
	}
	if grown := liveMiB() - before; grown > 128 {
		t.Errorf("the log takes %d MiB", grown)
	}
	for n := lsn.Position(0); n < commits; {
		run, _ := log.After(n)
		for _, c := range run.Commits() {
			if n++; c.Position != n || c.Changes[0].Old != version(n-1) || c.Changes[0].New != version(n) {
				t.Fatalf("commit %d is wrong", n)
			}
		}
	}
	if oldest := log.Append([]entry.Commit{{Position: commits + 1, Floor: 500}}); oldest > 500 || oldest < 400 {
		t.Errorf("with a floor at 500, the log starts at %d", oldest)
	}
}
