package audit

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// stretchCommits is how many commits are applied before their steps are judged. More would
	// make reads step over more versions, and fewer would leave cores idle.
	stretchCommits = 4096
	// tickMicros is how often a sweep evaluates a query that reads now() when no row that it read
	// changes. now() moves at every commit, and evaluating at each would take far longer than the run.
	tickMicros     = 100_000
	progressPeriod = 10 * time.Second
)

// stretch is a run of commits at each of which the store can be read.
type stretch struct {
	// base is the position before the first commit, and pin holds it.
	base    lsn.Position
	pin     *store.Pin
	commits []entry.Commit
	// nows[i] is the value of now() once i of the commits have been applied, in Unix microseconds.
	nows []int64
}

func (s *stretch) head() lsn.Position {
	if len(s.commits) == 0 {
		return s.base
	}
	return s.commits[len(s.commits)-1].Position
}

// after gives the index of the first commit past a position.
func (s *stretch) after(position lsn.Position) int {
	return sort.Search(len(s.commits), func(i int) bool { return s.commits[i].Position > position })
}

// ticks reports whether a commit takes now() into another tick.
func (s *stretch) ticks(commit int) bool {
	return s.nows[commit+1]/tickMicros != s.nows[commit]/tickMicros
}

func (s *stretch) at(ctx context.Context, position lsn.Position) moment {
	snapshot := s.pin.At(position)
	reader := snapshot.Patient(func(built <-chan struct{}) error {
		select {
		case <-built:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return moment{catalog: snapshot.Catalog(), reader: reader, now: time.UnixMicro(s.nows[s.after(position)])}
}

// replay applies the log to the copy, and lets each judge see every stretch of it. One stretch is
// judged while the next is applied.
func (a *Auditor) replay(ctx context.Context, log [][]byte, judges []*judge) error {
	group, ctx := errgroup.WithContext(ctx)
	stretches := make(chan *stretch, 1)
	group.Go(func() error {
		defer close(stretches)
		for start := 0; start == 0 || start < len(log); start += a.stretchCommits {
			s, err := apply(a.tables, log[start:min(start+a.stretchCommits, len(log))])
			if err != nil {
				return err
			}
			select {
			case stretches <- s:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	// Most tracks have only their last result, so a judge waits until the replay is at its first step.
	waiting := slices.SortedFunc(slices.Values(judges), func(a, b *judge) int { return cmp.Compare(a.track.Steps[0].Position, b.track.Steps[0].Position) })
	var active []*judge
	var hearings []hearing
	judged, reported := 0, time.Now()
	for s := range stretches {
		for len(waiting) > 0 && waiting[0].track.Steps[0].Position <= s.head() {
			active, waiting = append(active, waiting[0]), waiting[1:]
		}
		hearings = hearings[:0]
		for _, j := range active {
			hearings = j.appendHearings(hearings, s)
		}
		inParallel(len(hearings), func(i int) {
			hearings[i].hold(ctx, s)
			hearings[i].reads = nil
		})
		s.pin.Release()
		active = slices.DeleteFunc(active, (*judge).done)
		judged += len(s.commits)
		if time.Since(reported) > progressPeriod {
			a.logger.Info("replaying the log", "commits", judged, "of", len(log))
			reported = time.Now()
		}
	}
	for _, j := range slices.Concat(active, waiting) {
		j.fail(j.next, j.track.Steps[j.next].Position, "the position is past the end of the primary's log")
	}
	return group.Wait()
}

func apply(tables *store.Store, log [][]byte) (*stretch, error) {
	s := &stretch{base: tables.Head(), pin: tables.PinHead(), nows: []int64{tables.NowMicros()}}
	for _, encoded := range log {
		e, err := entry.Decode(encoded)
		if err != nil {
			return nil, err
		}
		commit, err := tables.Apply(e)
		if err != nil {
			return nil, fmt.Errorf("replaying the commit at %s: %w", e.Position, err)
		}
		s.commits, s.nows = append(s.commits, commit), append(s.nows, commit.NowMicros)
	}
	return s, nil
}

// inParallel does items 0 to n-1 on every core.
func inParallel(n int, do func(item int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for item := int(next.Add(1)) - 1; item < n; item = int(next.Add(1)) - 1 {
				do(item)
			}
		})
	}
	group.Wait()
}
