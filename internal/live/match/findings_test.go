package match

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// shelvedLog has several full shelves, and one commit for each millisecond.
func shelvedLog(r *rand.Rand) (*Log, []entry.Commit) {
	log := NewLog(Mark{}, time.Hour)
	log.Slabs = func(_ catalog.TableID, row value.Row) (string, int) { return string(row), 0 }
	all := make([]entry.Commit, 3*shelfSegments*segmentChanges/4)
	for i := range all {
		all[i] = entry.Commit{Position: lsn.Position(10 * (i + 1)), NowMicros: int64(i), ElapsedMicros: int64(1000 * i)}
		for range r.IntN(9) {
			all[i].Changes = append(all[i].Changes, randomChange(r))
		}
	}
	log.Append(all)
	return log, all
}

func TestALateInboxHasExactlyItsChangesWhileItsRoutesMove(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 7))
			log, all := shelvedLog(r)
			if log.segments[shelfSegments].place.shelf.segments == nil {
				t.Fatal("no segments share a shelf")
			}
			for _, f := range newFollowers(t, r, 4) {
				for f.next < len(all) {
					f.follow(r, log, all, all[min(f.next+r.IntN(700), len(all)-1)].Position)
					for range []int{0, 0, 1, 2 * maxUnsought}[r.IntN(4)] {
						f.move(r, r.IntN(len(f.routes)))
					}
					if r.IntN(10) == 0 { // The findings must not be trusted for what they have passed.
						f.next = max(f.next-r.IntN(300), 0)
					}
				}
			}
		})
	}
}

func TestALateReaderLooksUpEachKeyOnceForAShelf(t *testing.T) {
	log, _ := shelvedLog(rand.New(rand.NewPCG(1, 7)))
	var index Index
	var calls counter
	for v := range int64(domain / 2) {
		index.Add(new(NewRoute(0, access.Range{Equal: []access.Equal{{Column: 0, Value: value.Int(v)}}}, &calls)))
	}
	moving := new(NewRoute(1, access.Range{}, &calls))
	index.Add(moving)
	for position, end := lsn.Position(0), log.lasts[shelfSegments-1]; position < end; {
		run, _ := log.After(position)
		run = run.UpTo(position + 100)
		for range run.Replay(&index) {
			index.Remove(moving)
			index.Add(moving)
		}
		position = run.Last().Position
	}
	if index.found.lookups != index.keys() {
		t.Errorf("%d keys took %d lookups", index.keys(), index.found.lookups)
	}
}

func TestAShelfKeepsNoSegmentThatTheLogHasDropped(t *testing.T) {
	log, all := shelvedLog(rand.New(rand.NewPCG(1, 7)))
	first, last := weak.Make(log.segments[0]), all[len(all)-1]
	log.Append([]entry.Commit{{Position: last.Position + 1, NowMicros: last.NowMicros, Floor: log.lasts[0]}})
	if runtime.GC(); first.Value() != nil {
		t.Error("it is still alive")
	}
	runtime.KeepAlive(log)
}

func TestARouteIsFoundHoweverManyCameBeforeIt(t *testing.T) {
	log, all := shelvedLog(rand.New(rand.NewPCG(1, 7)))
	replay := func(x *Index, after lsn.Position) (visited int) {
		run, _ := log.After(after)
		for range run.Replay(x) {
			visited++
		}
		return visited
	}
	var calls counter
	routeOn := func(v int) *Route {
		return new(NewRoute(0, access.Range{Equal: []access.Equal{{Column: 0, Value: value.Int(int64(v))}}}, &calls))
	}
	var fresh, used, ahead Index
	fresh.Add(routeOn(0))
	want := replay(&fresh, 0)

	replay(&used, 0)
	for v := range maxUnsought {
		used.Add(routeOn(domain + v))
	}
	used.Add(routeOn(0))
	ahead.Add(routeOn(0))
	replay(&ahead, all[100].Position)
	if many, back := replay(&used, 0), replay(&ahead, 0); want == 0 || many != want || back != want {
		t.Errorf("%d commits were visited after many routes and %d after going back, in place of %d", many, back, want)
	}
}
