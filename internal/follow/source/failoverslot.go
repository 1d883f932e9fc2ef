package source

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// From version 17, standbys can keep a copy of a slot that is marked for failover, and a stream then goes on from the
// promoted one. No answer depends on the mark: every stream checks that its server has the commits that nodes hold.
//
// The mark has a price. PostgreSQL sends such a slot only what the standbys in synchronized_standby_slots have, and
// waits for good for one that is down, as the former primary is after a failover. So the slot goes without it meanwhile.

// The mark changes once standbyLooks in a row, one in standbyLookEvery, have called for that.
const standbyLookEvery, standbyLooks = time.Second, 3

// askAwaited gives the slots in synchronized_standby_slots, how far each has got, and whether that is all the log.
const askAwaited = `SELECT name, coalesce(active AND slot_type = 'physical', false), coalesce(restart_lsn, '0/0')::text,
		coalesce(restart_lsn >= pg_current_wal_flush_lsn(), false)
	FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots')), '[\s,"]+') name
	LEFT JOIN pg_replication_slots ON slot_name = name WHERE name <> ''`

// awaitedStandbys has the position of each standby that a failover slot waits for, by the name of its own slot.
type awaitedStandbys map[string]lsn.Position

// look gives those that are not connected, or have stood still behind the primary since the last look.
func (a *awaitedStandbys) look(ctx context.Context, s *Source) (stalled []string, err error) {
	rows, _ := s.pool.Query(ctx, askAwaited)
	defer rows.Close()
	seen := awaitedStandbys{}
	for rows.Next() {
		var name, text string
		var connected, current bool
		if err := rows.Scan(&name, &connected, &text, &current); err != nil {
			return nil, err
		}
		if seen[name], err = lsn.Parse(text); err != nil {
			return nil, err
		}
		if before, known := (*a)[name]; !connected || known && !current && seen[name] == before {
			stalled = append(stalled, name)
		}
	}
	*a = seen
	return stalled, rows.Err()
}

// markForFailover sets or clears the mark, which PostgreSQL allows only while the slot is not being read.
func (s *Source) markForFailover(ctx context.Context, replication *pgconn.PgConn, slot string) error {
	if s.config.Private || !setup.HasFailoverSlots(replication) {
		return nil
	}
	stalled, err := new(awaitedStandbys).look(ctx, s)
	if err != nil {
		return err
	}
	marked := len(stalled) == 0 && !s.standbyStalled.Load()
	s.markedForFailover.Store(marked)
	err = replication.Exec(ctx, fmt.Sprintf("ALTER_REPLICATION_SLOT %s (FAILOVER %t)", slot, marked)).Close()
	if statementFailed(err) && sqlState(err) != stateInUse {
		return nil // The stream tells a slot that is gone or lost. Any other works with the mark that it has.
	}
	return err
}

// watchStandbys ends the stream when the slot's mark must change.
func (st *Stream) watchStandbys(ctx context.Context) {
	const topic = "awaited standbys"
	s := st.source
	defer s.notes.post(topic)
	var awaited awaitedStandbys
	for contrary := 0; wait.Sleep(ctx, standbyLookEvery) == nil; {
		stalled, err := awaited.look(ctx, s)
		marked := s.markedForFailover.Load()
		switch {
		case err != nil: // Heartbeats report a database that does not answer.
		case marked && len(stalled) == 0:
			contrary = 0
		case !marked && len(stalled) > 0:
			contrary = 0
			s.notes.post(topic, "A failover would copy all tables: no standby takes the log through "+strings.Join(stalled, " or ")+
				". Start it, or take it out of synchronized_standby_slots.")
		case contrary+1 < standbyLooks:
			contrary++
		case marked || !st.Costly():
			s.standbyStalled.Store(marked)
			st.stop(fmt.Errorf("%w: a standby in synchronized_standby_slots has stopped or come back", ErrReopen))
			return
		}
	}
}

// askCopy gives what a standby has of a slot, its own slot on the primary, and whether it is set to copy slots.
const askCopy = `SET search_path = pg_catalog;
	SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '%s' AND synced AND NOT temporary AND invalidation_reason IS NULL),
		current_setting('primary_slot_name'), current_setting('sync_replication_slots') = 'on' AND current_setting('hot_standby_feedback') = 'on'`

// failoverNote says what a failover to a listed standby would cost and how to avoid that, or nothing if it is ready.
func (s *Source) failoverNote(ctx context.Context, standby *pgconn.PgConn, host, slot string) (string, error) {
	if !setup.HasFailoverSlots(standby) || !s.markedForFailover.Load() {
		return "", nil
	}
	results, err := standby.Exec(ctx, fmt.Sprintf(askCopy, slot)).ReadAll()
	if err != nil {
		return "", err
	}
	row := results[len(results)-1].Rows[0]
	copied, ownSlot, copies := string(row[0]) == "t", string(row[1]), string(row[2]) == "t"
	var awaited awaitedStandbys
	_, err = awaited.look(ctx, s)
	_, isAwaited := awaited[ownSlot]
	switch {
	case !copied && (!copies || ownSlot == ""):
		return "A failover to " + host + " would copy all tables. " + setup.StandbyNeeds, nil
	case !copied:
		return "A failover to " + host + " would copy all tables, as it has no copy of the slot yet. If that lasts for minutes, see its log.", nil
	case !isAwaited && err == nil:
		return "A failover to " + host + " after a crash may copy all tables. Add " + ownSlot + " to the primary's synchronized_standby_slots.", nil
	}
	return "", err
}
