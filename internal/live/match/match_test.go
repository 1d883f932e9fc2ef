package match

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// watcher records what one route is offered.
type watcher struct {
	table   catalog.TableID
	rng     access.Range
	route   *Route
	offered []*entry.TableChange
}

func (w *watcher) Offer(_ lsn.Position, c *entry.TableChange) {
	if !slices.Contains(w.offered, c) {
		w.offered = append(w.offered, c)
	}
}

func (w *watcher) OfferMany(position lsn.Position, s Stretch) {
	for i := range s.Len() {
		w.Offer(position, &s.Changes()[s.Number(i)])
	}
}

func (w *watcher) wants(c *entry.TableChange) bool {
	return c.Table == w.table && (c.Old != "" && w.rng.Contains(c.Old) || c.New != "" && w.rng.Contains(c.New))
}

const columns, domain = 3, 40

func randomValue(r *rand.Rand) value.Value { return value.Int(int64(r.IntN(domain) - domain/2)) }

func randomWatcher(r *rand.Rand) *watcher {
	w := &watcher{table: catalog.TableID(r.IntN(2))}
	for column := range columns - 1 {
		if r.IntN(3) > 0 {
			w.rng.Equal = append(w.rng.Equal, access.Equal{Column: column, Value: randomValue(r)})
		}
	}
	if r.IntN(2) == 0 {
		w.rng.Span = &access.Span{Column: columns - 1, Low: randomValue(r), High: randomValue(r)}
		if r.IntN(3) == 0 {
			w.rng.Span.Low = value.Null
		}
	}
	w.route = new(NewRoute(w.table, w.rng, w))
	return w
}

func randomChange(r *rand.Rand) entry.TableChange {
	row := func() value.Row { return value.NewRow(randomValue(r), randomValue(r), randomValue(r)) }
	c := entry.TableChange{Table: catalog.TableID(r.IntN(2))}
	switch r.IntN(4) {
	case 0:
		c.Old = row()
	case 1:
		c.New = row()
	case 2:
		c.Old, c.New = row(), row()
	default:
		c.Old = row()
		c.New = value.NewRow(c.Old.Value(0), c.Old.Value(1), randomValue(r))
		c.Same = entry.SameColumns(c.Old, c.New)
	}
	return c
}

func TestIndexOffersExactlyTheRoutesThatAChangeLiesIn(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var index Index
	var watchers []*watcher
	hits := 0
	for range 3000 {
		if len(watchers) > 400 || len(watchers) > 0 && r.IntN(3) == 0 {
			i := r.IntN(len(watchers))
			index.Remove(watchers[i].route)
			watchers = slices.Delete(watchers, i, i+1)
		} else {
			watchers = append(watchers, randomWatcher(r))
			index.Add(watchers[len(watchers)-1].route)
		}
		changes := []entry.TableChange{randomChange(r)}
		index.Probe(1, changes)
		for _, w := range watchers {
			if got, want := len(w.offered) > 0, w.wants(&changes[0]); got != want {
				t.Fatalf("route %+v, span %+v: offered %v, want %v", w.rng.Equal, w.rng.Span, got, want)
			}
			hits += len(w.offered)
			w.offered = nil
		}
	}
	for _, w := range watchers {
		index.Remove(w.route)
	}
	if hits == 0 || index.keys() != 0 {
		t.Errorf("%d hits, and %d keys left in an empty index", hits, index.keys())
	}
}

func TestAWideCommitReachesCrowdedRoutesExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	var index Index
	watchers := make([]*watcher, 1500)
	for i := range watchers {
		watchers[i] = randomWatcher(r)
		index.Add(watchers[i].route)
	}
	c := entry.Commit{Position: 1}
	for range 300 {
		c.Changes = append(c.Changes, randomChange(r))
	}
	index.Probe(c.Position, c.Changes)
	for _, w := range watchers {
		w.check(t, []entry.Commit{c}, &c)
	}
}

// counter counts the calls that it gets.
type counter int

func (c *counter) Offer(lsn.Position, *entry.TableChange) { *c++ }
func (c *counter) OfferMany(lsn.Position, Stretch)        { *c++ }

func TestACrowdIsOfferedAWideCommitOnceARoute(t *testing.T) {
	const routes = 200
	var index Index
	var calls counter
	for i := range routes {
		index.Add(new(NewRoute(0, access.Range{Span: &access.Span{Low: value.Int(int64(i))}}, &calls)))
	}
	log := NewLog(Mark{}, time.Hour)
	wide := entry.Commit{Position: 9}
	for i := range 4 * segmentChanges {
		wide.Changes = append(wide.Changes, entry.TableChange{Change: entry.Change{New: value.NewRow(value.Int(int64(i)))}})
	}
	log.Append([]entry.Commit{{Position: 1}, {Position: 2}, wide})
	if index.Probe(wide.Position, wide.Changes); calls != routes {
		t.Errorf("a probe made %d offers", calls)
	}
	run, _ := log.After(0)
	if calls = 0; len(slices.Collect(run.Replay(&index))) != 1 || calls != routes {
		t.Errorf("a replay by key made %d offers", calls)
	}
}

func TestIndexIgnoresRowsFromBeforeAColumn(t *testing.T) {
	var index Index
	equal := &watcher{rng: access.Range{Equal: []access.Equal{{Column: 1, Value: value.Int(1)}}}}
	span := &watcher{rng: access.Range{Span: &access.Span{Column: 1}}}
	index.Add(new(NewRoute(0, equal.rng, equal)))
	index.Add(new(NewRoute(0, span.rng, span)))
	index.Probe(1, []entry.TableChange{{Change: entry.Change{Old: value.NewRow(value.Int(1)), New: value.NewRow(value.Int(2))}}})
	if len(equal.offered)+len(span.offered) > 0 {
		t.Error("a row without the routes' column was offered")
	}
}

// randomLog has commits at positions 10, 20 and so on, one a millisecond.
func randomLog(r *rand.Rand, commits int, retain time.Duration) (*Log, []entry.Commit) {
	log := NewLog(Mark{}, retain)
	log.Slabs = func(_ catalog.TableID, row value.Row) (string, int) { return "slab" + string(row), len("slab") }
	all := make([]entry.Commit, commits)
	for i := range all {
		all[i] = entry.Commit{Position: lsn.Position(10 * (i + 1)), ElapsedMicros: int64(1000 * (i + 1))}
		n := r.IntN(3)
		if r.IntN(1000) == 0 {
			n = 3 * segmentChanges
		}
		for range n {
			all[i].Changes = append(all[i].Changes, randomChange(r))
		}
		log.Append(all[i : i+1])
	}
	return log, all
}

// check compares what was offered with the commits up to one that was visited, and counts them.
func (w *watcher) check(t *testing.T, commits []entry.Commit, visited *entry.Commit) (n int) {
	for ; commits[n].Position < visited.Position; n++ {
		if slices.ContainsFunc(commits[n].Changes, func(c entry.TableChange) bool { return w.wants(&c) }) {
			t.Fatalf("the commit at %v was skipped", commits[n].Position)
		}
	}
	for i := range visited.Changes {
		if w.wants(&visited.Changes[i]) != slices.Contains(w.offered, &visited.Changes[i]) {
			t.Fatalf("change %d at %v was offered wrongly", i, visited.Position)
		}
	}
	w.offered = nil
	return n + 1
}

func TestReplayFindsEveryChangeWhileRoutesComeAndGo(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	log, all := randomLog(r, 6000, time.Hour)
	narrow := func() *watcher {
		for {
			if w := randomWatcher(r); len(w.rng.Equal) > 0 {
				return w
			}
		}
	}
	visited := 0
	for range 10 {
		var index Index
		w := narrow()
		index.Add(w.route)
		next := r.IntN(len(all) / 2)
		for position := all[next].Position - 5; position < log.Head().Position; {
			run, _ := log.After(position)
			position = run.Last().Position
			for c := range run.Replay(&index) {
				next += w.check(t, all[next:], c)
				visited++
				if r.IntN(4) == 0 {
					index.Remove(w.route)
					w = narrow()
					index.Add(w.route)
				}
			}
		}
	}
	if visited == 0 || visited > 10*len(all)/4 {
		t.Errorf("ten replays visited %d commits of a log of %d, so they did not search by key", visited, len(all))
	}
}

func TestReplayVisitsAMigrationWhateverTheRoutes(t *testing.T) {
	log := NewLog(Mark{}, time.Hour)
	changed := &catalog.Catalog{}
	for i := range 2 * segmentCommits {
		c := entry.Commit{Position: lsn.Position(i + 1)}
		if i >= 7 {
			c.Catalog = changed
		}
		log.Append([]entry.Commit{c})
	}
	run, _ := log.After(0)
	for c := range run.Replay(&Index{}) {
		if c.Position == 8 {
			return
		}
	}
	t.Error("the commit that changed the catalog was skipped")
}

func TestLogKeepsItsRetentionAndNoMore(t *testing.T) {
	log, all := randomLog(rand.New(rand.NewPCG(3, 3)), 6000, 2*time.Second)
	kept := all[len(all)-2001]
	if mark, ok := log.At(kept.Position + 5); !ok || mark.Position != kept.Position {
		t.Errorf("At two seconds ago = %v, %v", mark.Position, ok)
	}
	if run, ok := log.After(kept.Position); !ok || run.First().Position != kept.Position+10 {
		t.Error("After two seconds ago does not start at the next commit")
	}
	gone := all[len(all)-2001-2*segmentCommits].Position
	_, at := log.At(gone)
	if _, after := log.After(gone); at || after {
		t.Error("the log still reaches well past its retention")
	}
}

func TestBeyondWaitsForTheLogToGrow(t *testing.T) {
	log := NewLog(Mark{Position: 5}, time.Hour)
	<-log.Beyond(4)
	grown := log.Beyond(5)
	select {
	case <-grown:
		t.Fatal("Beyond the head did not wait")
	default:
	}
	log.Append([]entry.Commit{{Position: 6}})
	<-grown
}
