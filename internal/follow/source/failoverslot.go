package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// From version 17, standbys can keep a copy of a slot that is marked for failover, and a stream then goes on from the
// promoted one. No answer depends on the mark: every stream checks that its server has the commits that nodes hold.
//
// The mark has a price. PostgreSQL sends such a slot only what the standbys in synchronized_standby_slots have, and
// waits for good for one that is down, as the former primary is after a failover. So the slot goes without it
// until that standby has caught up with the nodes.

// The mark changes once standbyLooks in a row, one in standbyLookEvery, have called for that.
const standbyLookEvery, standbyLooks = time.Second, 3

// A standby tries again only every 5 s, so after a restart of the primary it has returnLooks to come back.
const returnLooks = 12

// askRestarted tests whether a slot has the mark, while some standbys have not connected since the server started. A promoted
// server's former primary will not be back so soon, so the timeline must be $3, if that is known.
const askRestarted = `SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND failover
			AND (NOT synced OR now() < pg_postmaster_start_time() + interval '1 min'))
		AND $3::text IN ('', left(pg_walfile_name(pg_current_wal_lsn()), 8))
		AND cardinality($2::text[]) = (SELECT count(*) FROM pg_replication_slots WHERE slot_name::text = ANY ($2::text[]) AND slot_type = 'physical'
			AND restart_lsn IS NOT NULL AND inactive_since < pg_postmaster_start_time() + interval '1 min')`

// askAwaited gives the slots in synchronized_standby_slots, whether each is in use and has all that the nodes' slot has
// confirmed, how far it has got, and how far the log has.
const askAwaited = `SELECT name,
		coalesce(active AND slot_type = 'physical' AND restart_lsn >= (SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = $1), false),
		coalesce(restart_lsn, '0/0')::text, pg_current_wal_flush_lsn()::text
	FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots')), '[\s,"]+') name
	LEFT JOIN pg_replication_slots ON slot_name = name WHERE name <> ''`

// awaitedStandbys has the standbys that a failover slot waits for, by the names of their own slots.
type awaitedStandbys map[string]awaitedStandby

// awaitedStandby has a standby's position and the primary's, at one look.
type awaitedStandby struct{ reached, primary lsn.Position }

type rowsQuerier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
}

// look gives those that are away: not connected, behind the nodes, or standing still behind the primary since the
// last look. Of the others, it gives those that lack what the primary had at the last look.
func (a *awaitedStandbys) look(ctx context.Context, db rowsQuerier, slot string) (away, lagging []string, err error) {
	rows, _ := db.Query(ctx, askAwaited, slot)
	defer rows.Close()
	seen := awaitedStandbys{}
	for rows.Next() {
		var name, reached, primary string
		var following bool
		var now awaitedStandby
		if err := rows.Scan(&name, &following, &reached, &primary); err != nil {
			return nil, nil, err
		}
		if err := errors.Join(parsePosition(&now.reached, &reached), parsePosition(&now.primary, &primary)); err != nil {
			return nil, nil, err
		}
		seen[name] = now
		switch before := (*a)[name]; {
		case !following || now.reached < now.primary && now.reached == before.reached:
			away = append(away, name)
		case now.reached < before.primary:
			lagging = append(lagging, name)
		}
	}
	*a = seen
	return away, lagging, rows.Err()
}

// mayFailOver reports whether standbys could keep a copy of the slot.
func (s *Source) mayFailOver(conn *pgconn.PgConn) bool {
	return (!s.config.Private || s.config.KeepSlot) && setup.HasFailoverSlots(conn)
}

// decideMark decides whether the next stream's slot is to have the mark. The catalog is that at the stream's head.
func (s *Source) decideMark(ctx context.Context, conn *pgx.Conn, slot string, head *catalog.Catalog) error {
	if !s.mayFailOver(conn.PgConn()) {
		return nil
	}
	away, _, err := new(awaitedStandbys).look(ctx, conn, slot)
	if sqlstate.StatementFailed(err) {
		slog.Warn("cannot see which standbys are awaited, so a failover would copy all tables", "error", err)
	} else if err != nil {
		return err
	}
	marked := err == nil && len(away) == 0 && !s.standbyStalled.Load()
	returning := false
	if err == nil && len(away) > 0 && !s.standbyStalled.Load() && head.OnPostgreSQL() {
		if err := conn.QueryRow(ctx, askRestarted, slot, away, head.Stamp.Server.Timeline).Scan(&returning); err != nil && !sqlstate.StatementFailed(err) {
			return err
		}
	}
	s.standbyReturning.Store(returning)
	s.markedForFailover.Store(marked || returning)
	return nil
}

// markCommands set or clear the mark, which PostgreSQL allows only while the slot is not being read. If that fails
// for another reason, the stream tells a slot that is gone or lost, and any other works with the mark that it has.
func (s *Source) markCommands(replication *pgconn.PgConn, slot string) []string {
	if !s.mayFailOver(replication) {
		return nil
	}
	return []string{fmt.Sprintf("ALTER_REPLICATION_SLOT %s (FAILOVER %t)", slot, s.markedForFailover.Load())}
}

// watchStandbys ends the stream when the slot's mark must change, and names a standby that delays results.
func (st *Stream) watchStandbys(ctx context.Context) {
	const topic = "awaited standbys"
	s := st.source
	defer s.notes.post(topic)
	defer s.waits.post(topic)
	var awaited awaitedStandbys
	needed := standbyLooks
	if s.standbyReturning.Load() {
		needed = returnLooks
	}
	for contrary := 0; wait.Sleep(ctx, standbyLookEvery) == nil; {
		away, lagging, err := awaited.look(ctx, s.pool, s.slotName(st.generation))
		marked := s.markedForFailover.Load()
		if marked && len(lagging) > 0 {
			s.waits.post(topic, "Results wait for a standby that lags, on the slot "+strings.Join(lagging, " and ")+
				". Let it catch up, or take it out of synchronized_standby_slots.")
		} else {
			s.waits.post(topic)
		}
		switch {
		case err != nil: // Heartbeats report a database that does not answer.
		case marked && len(away) == 0:
			contrary, needed = 0, standbyLooks
		case !marked && len(away) > 0:
			contrary = 0
			s.notes.post(topic, "A failover would copy all tables: no standby takes the log through "+strings.Join(away, " or ")+
				", or it has yet to catch up. Start it, or take it out of synchronized_standby_slots.")
		case contrary+1 < needed:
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
	_, _, err = awaited.look(ctx, s.pool, slot)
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
