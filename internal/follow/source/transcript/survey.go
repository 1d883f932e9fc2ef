package transcript

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// askState gives the next transaction ID, the oldest that may be running, a snapshot, and whether the logical sender waits for standbys.
// A scribe would get ahead of those, and a failover would then cost a copy of all tables.
const askState = "SELECT " + askNext + `, pg_snapshot_xmin(pg_current_snapshot())::xid::text::int8,
	pg_snapshot_xmax(pg_current_snapshot())::xid::text::int8, ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid::text::int8),
	coalesce(current_setting('synchronized_standby_slots', true), '') <> ''`

const (
	stateEvery = time.Second
	// After a description there is a rest of leastRest, and restFactor times as long as it took.
	leastRest, restFactor = 20 * time.Millisecond, 20
)

// Ask runs a statement that gives one row, on the server of the log.
type Ask func(ctx context.Context, sql string, results ...any) error

// surveyor asks the database what a scribe must know.
type surveyor struct {
	ask Ask
	// wanted is signalled for each description, which comes in found.
	wanted chan struct{}
	found  atomic.Pointer[tables]
	// seen and awaitsStandbys are what askState last said.
	seen           atomic.Pointer[snapshot]
	awaitsStandbys atomic.Bool

	// first is an ID from which on transactions began after the scribe's log does. An earlier one may have logged a change before
	// that, and still be unseen. So nothing is described before they have all ended, when first becomes of no interest.
	first          uint32
	started, clear bool
}

func (s *surveyor) run(ctx context.Context) {
	for owed, warned, rest := true, false, time.Duration(0); ctx.Err() == nil; {
		began := time.Now()
		err := s.lookAtState(ctx)
		if err == nil && owed && s.clear && !s.awaitsStandbys.Load() {
			err = s.describe(ctx)
			owed, rest = err != nil, 0
		}
		if err != nil && !warned && ctx.Err() == nil {
			slog.Warn("cannot describe the published tables, so commits wait for the logical stream", "error", err)
			warned = true
		}
		rest = min(2*rest+leastRest, stateEvery)
		if wait.Sleep(ctx, max(rest, min(restFactor*time.Since(began), stateEvery))) != nil || owed {
			continue
		}
		select {
		case <-s.wanted:
			owed = true
		case <-time.After(stateEvery - rest):
		case <-ctx.Done():
		}
		rest = 0
	}
}

func (s *surveyor) lookAtState(ctx context.Context) error {
	var next, oldest uint32
	var seen snapshot
	var awaitsStandbys bool
	if err := s.ask(ctx, askState, &next, &oldest, &seen.unseenFrom, &seen.unseen, &awaitsStandbys); err != nil {
		return err
	}
	if !s.started {
		s.first, s.started = next, true
	}
	s.clear = s.clear || !precedes(oldest, s.first)
	s.seen.Store(&seen)
	s.awaitsStandbys.Store(awaitsStandbys)
	return nil
}

func (s *surveyor) describe(ctx context.Context) error {
	var d description
	err := s.ask(ctx, askTables, &d)
	if err == nil {
		s.found.Store(newTables(&d))
	}
	return err
}

func (s *surveyor) want() { queue.Signal(s.wanted) }
