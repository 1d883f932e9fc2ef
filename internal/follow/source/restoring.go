package source

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// restoreRest is how long a session must have shown no sign of restoring for its restore to count as over.
const restoreRest = 5 * time.Second

// restoreUnderWay tests for a restore, which would fail to create a publication or to add a table that is there.
//
// One through psql has no name of its own. It starts by dropping things, and it has come near its end when it gives
// Fanlight's functions their privileges. What another role's session is doing may be hidden.
const restoreUnderWay = `EXISTS (
	SELECT FROM pg_stat_activity, fanlight.needs_repair(only_creating => true) missing
	WHERE datname = current_database() AND (application_name = 'pg_restore' OR application_name = 'psql'
		AND coalesce(state <> 'idle' OR state_change > now() - interval '5 s', missing)
		AND (SELECT proacl IS NULL OR missing AND query ~ '^(DROP (?!PUBLICATION)|ALTER TABLE (IF EXISTS )?ONLY )' FROM pg_proc WHERE oid = 'fanlight.repair(boolean)'::regprocedure)))`

// listRestorers gives the sessions that could drop the publications, and whether each is doing what a restore does. Any role can see that much.
const listRestorers = `SELECT pid, application_name = 'psql' AND backend_xmin IS NOT NULL OR pid IN (SELECT pid FROM pg_stat_progress_copy)
		OR pid IN (SELECT pid FROM pg_locks WHERE locktype = 'relation' AND mode ~ '^(Share|ShareRowExclusive|AccessExclusive)Lock$' AND pid IS NOT NULL)
	FROM pg_stat_activity WHERE datname = current_database() AND application_name NOT LIKE 'fanlight %' AND pg_has_role(usesysid, fanlight.publisher(), 'MEMBER')`

// restoreLatch remembers who may be restoring, since most of a restore's time shows nothing of that. Those are
// the sessions that were there when both publications were first missed. No later one can keep results stale.
type restoreLatch struct {
	mu       sync.Mutex
	missed   bool
	suspects []int32
	busyAt   time.Time
	// busy is the suspect that was last seen at work.
	busy int32
}

// restoring reports whether the publications must be left alone for now.
func (s *Source) restoring(ctx context.Context) (bool, error) {
	const topic = "restore"
	l := &s.restorers
	l.mu.Lock()
	defer l.mu.Unlock()
	var seen, missing bool
	if err := s.pool.QueryRow(ctx, "SELECT "+restoreUnderWay+", NOT EXISTS (SELECT FROM fanlight.publications)").Scan(&seen, &missing); err != nil {
		return false, err
	}
	if first := missing && !l.missed; first || len(l.suspects) > 0 {
		var left []int32
		var pid int32
		var busy bool
		rows, _ := s.pool.Query(ctx, listRestorers)
		_, err := pgx.ForEachRow(rows, []any{&pid, &busy}, func() error {
			if first || slices.Contains(l.suspects, pid) {
				left = append(left, pid)
				if busy {
					l.busy, l.busyAt = pid, time.Now()
				}
			}
			return nil
		})
		if err != nil {
			return false, err
		}
		l.suspects = left
	}
	l.missed = missing
	if slices.Contains(l.suspects, l.busy) && time.Since(l.busyAt) < restoreRest {
		s.waits.post(topic, fmt.Sprintf("No table is published while process %d may be restoring a dump. Let it finish, or pause it for %v.", l.busy, restoreRest))
		return true, nil
	}
	if s.waits.post(topic); !missing {
		l.suspects = nil
	}
	return seen, nil
}

// published is what a publisher has seen published: all such schemas, and the tables that are still there.
type published struct {
	schemas []string
	tables  []uint32
}

// beingRestored gives those of the waiting tables that a script for their schema alone may be about to publish.
func (p *published) beingRestored(ctx context.Context, conn querier, waiting []uint32) (restored []uint32, err error) {
	var now published
	err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT unnest($2::text[]) UNION SELECT concat(nspname) FROM pg_namespace WHERE oid = ANY (schemas)), tables,
			CASE WHEN cardinality($1::oid[]) > 0 THEN ARRAY(SELECT fanlight.being_restored($1::oid[], $2::text[], tables)) END
		FROM (SELECT array_agg(DISTINCT relnamespace), array_agg(oid) FROM pg_class
			WHERE oid = ANY (array_cat($3::oid[], ARRAY(SELECT id FROM fanlight.members)))) known (schemas, tables)`,
		waiting, p.schemas, p.tables).Scan(&now.schemas, &now.tables, &restored)
	if err == nil {
		*p = now
	}
	return restored, err
}
