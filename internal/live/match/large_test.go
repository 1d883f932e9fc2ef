package match

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestOldCommitsShareALargeValue(t *testing.T) {
	const commits = 1000
	body := value.Text(strings.Repeat("x", 256<<10))
	version := func(n lsn.Position) value.Row { return value.NewRow(value.Int(int64(n)), body) }
	log, before := NewLog(Mark{}, time.Hour), testkit.LiveMiB()
	log.Slabs = func(_ catalog.TableID, row value.Row) (string, int) { return string(row), 0 }
	for n, old := lsn.Position(1), version(0); n <= commits; n++ {
		change := entry.Change{Old: old, New: version(n)}
		log.Append([]entry.Commit{{Position: n, Changes: []entry.TableChange{{Change: change}}}})
		old = change.New
	}
	if grown := testkit.LiveMiB() - before; grown > 128 {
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

func TestLargeValuesAreSharedInCommitsOfAnyKind(t *testing.T) {
	body := value.Text(strings.Repeat("x", 256<<10))
	version := func(n int) value.Row { return value.NewRow(value.Int(int64(n)), body) }
	for name, test := range map[string]struct {
		commits, largeRows, smallRows int
		reshaped                      []catalog.TableID
	}{
		"wide":       {commits: 32, largeRows: 30, smallRows: maxPackedChanges},
		"migrations": {commits: 32, largeRows: 30, reshaped: []catalog.TableID{9}},
		"few":        {commits: 12, largeRows: 80},
	} {
		t.Run(name, func(t *testing.T) {
			log, before := NewLog(Mark{}, time.Hour), testkit.LiveMiB()
			log.Slabs = func(_ catalog.TableID, row value.Row) (string, int) { return string(row), 0 }
			current, catalogs := slices.Repeat([]value.Row{version(0)}, test.largeRows), make([]*catalog.Catalog, 1+test.commits)
			for n := 1; n <= test.commits; n++ {
				changes := make([]entry.TableChange, test.largeRows+test.smallRows)
				for i := range current {
					changes[i].Old, current[i] = current[i], version(n)
					changes[i].New = current[i]
				}
				if test.reshaped != nil {
					catalogs[n] = new(catalog.Catalog)
				}
				log.Append([]entry.Commit{{Position: lsn.Position(n), Catalog: catalogs[n], Changes: changes, Reshaped: test.reshaped}})
			}
			if grown := testkit.LiveMiB() - before; grown > 128 {
				t.Errorf("the log takes %d MiB", grown)
			}
			for n := 0; n < test.commits; {
				run, _ := log.After(lsn.Position(n))
				for _, c := range run.Commits() {
					if n++; c.Changes[0].Old != version(n-1) || c.Changes[0].New != version(n) || c.Catalog != catalogs[n] || !slices.Equal(c.Reshaped, test.reshaped) {
						t.Fatalf("commit %d is wrong", n)
					}
				}
			}
		})
	}
}

func TestALogThatIsCutShortLetsGoOfItsRows(t *testing.T) {
	for _, listed := range []bool{true, false} {
		log, before := NewLog(Mark{}, time.Hour), testkit.LiveMiB()
		log.Slabs = func(_ catalog.TableID, row value.Row) (string, int) { return string(row), 0 }
		const commits, kept = 200, 2 * freshSegments
		var oldest lsn.Position
		for n := lsn.Position(1); n <= commits; n++ {
			c := entry.Commit{Position: n, ElapsedMicros: int64(n) * 1000, Floor: max(n, kept) - kept, UnlistedBytes: segmentBytes}
			if listed {
				c.UnlistedBytes, c.Changes = 0, make([]entry.TableChange, segmentChanges)
				c.Changes[0].New = value.NewRow(value.Text(strings.Repeat("x", 512<<10)))
			}
			oldest = log.Append([]entry.Commit{c})
		}
		if grown := testkit.LiveMiB() - before; grown > 30 || oldest != commits-kept {
			t.Errorf("with changes that are listed (%v), the log takes %d MiB and starts at %d", listed, grown, oldest)
		}
		runtime.KeepAlive(log)
	}
}
