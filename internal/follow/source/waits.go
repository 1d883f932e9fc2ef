package source

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// A wait is looked at once in explainEvery, and told of once it has lasted for explainAfter.
	explainEvery, explainAfter = time.Second, 3 * time.Second
	// maxExplained is how many tables are named.
	maxExplained = 10
)

// waitingTable is one that the catalog marks, so that its readers are stale.
type waitingTable struct {
	*catalog.Table
	// since is when its mark was first seen.
	since time.Time
	// keyless is set if it needs REPLICA IDENTITY FULL.
	keyless bool
	// crowded is set if it still does after starvedFor, because transactions keep taking turns at it.
	crowded bool
	// setbacks counts how often its copy has had to start again.
	setbacks int
	// held is set if its copy needs the lock that a vacuum or an index build has.
	held bool
	// name is quoted for SQL.
	name string
}

// explainWaits posts what the marked tables wait for, until ctx ends. It asks nothing while there is no mark.
func (st *Stream) explainWaits(ctx context.Context) {
	const topic = "tables"
	s := st.source
	defer s.waits.post(topic)
	var seen holders.Seen
	var waiting map[uint32]*waitingTable
	for wait.Sleep(ctx, explainEvery) == nil {
		cat, _ := st.fence.Catalog()
		waiting = stillWaiting(waiting, cat)
		sentences, err := s.explainTables(ctx, waiting, &seen)
		if err != nil {
			slog.Debug("could not see what tables wait for", "error", err)
			continue
		}
		s.waits.post(topic, sentences...)
		st.failCrowded(ctx, waiting)
	}
}

// failCrowded ends the queries that would wait until an operator acts. The publisher goes on trying.
func (st *Stream) failCrowded(ctx context.Context, waiting map[uint32]*waitingTable) {
	for _, w := range waiting {
		if !w.crowded || w.CopyFailure != "" {
			continue
		}
		if _, err := st.fence.Send(ctx, fence.Step{Table: w.ID, Mark: w.Copying, Failure: sqlstate.LockTimeout}); err == nil {
			slog.Error("queries on a busy table fail until it has a primary key or REPLICA IDENTITY FULL", "table", w.name)
		}
	}
}

func stillWaiting(before map[uint32]*waitingTable, cat *catalog.Catalog) map[uint32]*waitingTable {
	waiting := map[uint32]*waitingTable{}
	for _, table := range cat.Tables {
		if table.Copying == 0 {
			continue
		}
		id, since := uint32(table.ID), time.Now()
		if old := before[id]; old != nil && old.Copying == table.Copying && old.Publication == table.Publication {
			since = old.since
		}
		waiting[id] = &waitingTable{Table: table, since: since, name: copytext.TableName(table)}
	}
	return waiting
}

func (s *Source) explainTables(ctx context.Context, waiting map[uint32]*waitingTable, seen *holders.Seen) (sentences []string, err error) {
	ids := slices.Sorted(maps.Keys(waiting))
	locks, err := seen.Look(ctx, s.pool, ids)
	ids = slices.DeleteFunc(ids, func(id uint32) bool {
		w := waiting[id]
		w.setbacks, _ = s.setbacks.of(w.ID)
		w.held = s.setbacks.isHeld(w.ID)
		return time.Since(w.since) < explainAfter && w.setbacks < namedAfter
	})
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	var id uint32
	var name string
	var keyless, restoring bool
	rows, _ := s.pool.Query(ctx, "SELECT id, concat(id::regclass), NOT identified, "+restoreUnderWay+" FROM fanlight.fitness WHERE id = ANY ($1)", ids)
	_, err = pgx.ForEachRow(rows, []any{&id, &name, &keyless, &restoring}, func() error {
		waiting[id].name, waiting[id].keyless = name, keyless
		return nil
	})
	for _, id := range ids {
		w := waiting[id]
		w.crowded = w.keyless && w.Publication == "" && !restoring && time.Since(w.since) >= s.starvedFor && w.heldInTurns(locks)
		if cause := w.cause(locks, restoring); cause != "" {
			sentences = append(sentences, "Results that read "+w.name+" wait for "+cause)
		}
	}
	if more := len(sentences) - maxExplained; more > 0 {
		sentences = append(sentences[:maxExplained], fmt.Sprintf("%d more tables wait.", more))
	}
	return sentences, err
}

// cause is empty for a table that is being copied, or waits only for its turn.
func (w *waitingTable) cause(locks []holders.Lock, restoring bool) string {
	at := slices.IndexFunc(locks, w.waitsBehind)
	switch {
	case at >= 0:
		return locks[at].Blame()
	case w.CopyFailure != "" && w.CopyFailure != sqlstate.InUse && w.CopyFailure != sqlstate.LockTimeout:
		return "a copy that the database keeps refusing, with " + w.CopyFailure + ". See the reader's log."
	case w.setbacks >= namedAfter:
		return "a copy that has to start again each time that the table is rewritten or locked exclusively. Leave it alone until it is copied."
	case w.Publication != "":
		return ""
	case restoring:
		return "a restore to end. No table is published while pg_restore is connected, or psql is restoring."
	case w.keyless:
		return "a moment in which no query uses it, since it has no primary key. Give it one, or run ALTER TABLE " + w.name + " REPLICA IDENTITY FULL."
	}
	return "it to be published. See the reader's log."
}

// heldInTurns reports whether the table is locked, but by no dump, nor by a transaction that was there from the start. Those end by themselves.
func (w *waitingTable) heldInTurns(locks []holders.Lock) (held bool) {
	for _, lock := range locks {
		if lock.Table != uint32(w.ID) {
			continue
		}
		if lock.Dumping || lock.Since.Sub(w.since) < explainAfter {
			return false
		}
		held = true
	}
	return held
}

func (w *waitingTable) waitsBehind(lock holders.Lock) bool {
	switch {
	case lock.Table != uint32(w.ID) || time.Since(lock.Since) < explainEvery:
		return false
	case w.Publication == "":
		return w.keyless || lock.BarsPublishing()
	case w.held && lock.BarsPublishing(): // That takes the same lock.
		return true
	}
	// A copy waits for no writer that began after the mark.
	return lock.Mode == "AccessExclusiveLock" || lock.Mode == "RowExclusiveLock" && lock.Since.Sub(w.since) < explainEvery
}

// explainSlotWait posts which transaction the process that creates a slot waits for, until stop is called.
func (s *Source) explainSlotWait(ctx context.Context, pid uint32) (stop func()) {
	const topic = "slot"
	const sql = "SELECT " + holders.ProcessColumns + " FROM unnest(pg_blocking_pids($1)) pid LEFT JOIN pg_stat_activity a USING (pid)"
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		defer s.waits.post(topic)
		for pause := explainAfter; wait.Sleep(ctx, pause) == nil; pause = explainEvery {
			var p holders.Process
			if s.pool.QueryRow(ctx, sql, pid).Scan(&p.PID, &p.Application, &p.Autovacuum) != nil {
				s.waits.post(topic)
				continue
			}
			s.waits.post(topic, "The copy of all tables waits for "+p.Blame())
		}
	})
	return func() { cancel(); running.Wait() }
}
