package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// shutdownWait is how long a stream that has ended goes on listening to a server that is shutting down.
const shutdownWait = 10 * time.Second

// listedStandbys is the topic of the notes on the URL's other hosts.
const listedStandbys = "listed standbys"

// errShutDown is the sender's last word at a clean shutdown, once it has sent all the log and heard that it arrived.
var errShutDown = errors.New("the database has shut down")

// dropSlots drops nothing on a server that has been promoted meanwhile. No node reads a standby's log. PostgreSQL
// keeps its own copies of slots to itself. The name to fill in is the stream's slot, which a tool for failovers may keep
// on standbys. That one goes only if it has not passed the position to fill in, if it bars PostgreSQL's copy, or if nothing moves it.
// Versions before 17 lack those columns.
var dropSlots = `SET search_path = pg_catalog; SET ROLE NONE;
	SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots s, to_jsonb(s) slot
	WHERE pg_is_in_recovery() AND database = current_database() AND NOT active AND ` + setup.IsOwnSlot() + `
		AND slot ->> 'synced' IS DISTINCT FROM 'true' AND (slot_name <> '%[1]s' OR confirmed_flush_lsn <= '%[2]s'
			OR current_setting('sync_replication_slots', true) = 'on'
			OR timestamptz_in(textout(slot ->> 'inactive_since'), 0, -1) < now() - interval '5 min');
	SELECT slot_name FROM pg_replication_slots s WHERE slot_name = '%[1]s' AND to_jsonb(s) ->> 'synced' IS DISTINCT FROM 'true'`

// awaitShutdown keeps the socket of a stream that has ended open, if its server is shutting down. The server ends
// all other sessions before its senders, and that usually ends the stream first. The sender's last word lets nodes
// follow a switchover even where the promoted server does not show them the end of the old log.
func (st *Stream) awaitShutdown(connected context.Context) {
	if st.source.conns.Hosts.Several() && connected.Err() == nil && st.source.conns.Hosts.Stopping(st.server.Host) {
		_ = wait.Sleep(connected, shutdownWait) // The socket's end cuts it short.
	}
}

// noteShutdown takes the error that ended receive, and reads on until the socket is closed. The stream began at head.
func (st *Stream) noteShutdown(err error, head lsn.Position) {
	if !st.source.conns.Hosts.Several() {
		return
	}
	if !errors.Is(err, errShutDown) {
		for err = nil; err == nil; {
			_, _, err = st.nextData()
		}
	}
	if errors.Is(err, errShutDown) {
		st.source.conns.Hosts.Ended(st.server, max(lsn.Position(st.sent.Load()), st.newest, head))
	}
}

// tendOtherServers ends the stream if another of the URL's servers takes writes too. It also drops the slots that
// a switchover has left on the standbys. Such a slot keeps that server's log for good, and through its feedback it
// keeps VACUUM from working on the primary. And it notes the standbys that are not ready for a failover.
func (st *Stream) tendOtherServers(ctx context.Context, generation uint64) error {
	s := st.source
	if !s.conns.Hosts.Several() {
		return nil
	}
	standbys, err := st.checkOtherServers(ctx)
	if err != nil {
		return err
	}
	var notes []string
	for _, standby := range standbys {
		note, _, hostErr := s.tendStandby(ctx, standby, st.server.Number, s.slotName(generation))
		err = errors.Join(err, hostErr)
		if note != "" {
			notes = append(notes, note)
		}
	}
	s.notes.post(listedStandbys, notes...)
	return err
}

// tendFormerPrimaries drops those slots on the standbys that the URL's names have left.
func (st *Stream) tendFormerPrimaries(ctx context.Context, generation uint64) error {
	s := st.source
	onPrimary := func(use func(*pgconn.PgConn) error) error {
		return s.conns.With(ctx, func(conn *pgx.Conn) error { return use(conn.PgConn()) })
	}
	return s.conns.Hosts.TendFormer(ctx, st.conn.Conn.RemoteAddr(), onPrimary, func(standby, primary choice.Server) bool {
		_, spared, err := s.tendStandby(ctx, standby, primary.Number, s.slotName(generation))
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not drop the slot on a former primary", "address", standby.Host, "error", err)
		}
		return err == nil && !spared
	})
}

func (st *Stream) checkOtherServers(ctx context.Context) (standbys []choice.Server, err error) {
	if standbys, err = st.source.conns.Hosts.Check(ctx, st.server, st.conn.Conn.RemoteAddr()); err != nil {
		st.stop(err)
	}
	return standbys, err
}

// watchOtherServers ends the stream at once when another of the URL's servers begins to take writes.
func (st *Stream) watchOtherServers(ctx context.Context) {
	if list := st.source.conns.Hosts; list.Several() {
		list.Watch(ctx, st.server, st.conn.Conn.RemoteAddr(), func() { _, _ = st.checkOtherServers(ctx) }) // The stream gives the error.
	}
}

// tendStandby gives its failoverNote, and whether it keeps a slot of the stream's name that is not PostgreSQL's copy. The timeline is the primary's.
func (s *Source) tendStandby(ctx context.Context, standby choice.Server, timeline uint64, slot string) (note string, spared bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*connect.Timeout)
	defer cancel()
	conn, err := s.conns.Hosts.LogIn(ctx, standby.Host)
	if err != nil {
		return "", false, err
	}
	defer conn.Close(ctx)
	drop := func(before lsn.Position) (spared bool, err error) {
		results, err := conn.Exec(ctx, fmt.Sprintf(dropSlots, slot, before)).ReadAll()
		if err != nil {
			return false, err
		}
		for _, row := range results[len(results)-2].Rows {
			slog.Info("dropped a slot that was left on a former primary", "host", standby.Host, "slot", string(row[0]))
		}
		return len(results[len(results)-1].Rows) > 0, nil
	}
	spared, err = drop(0)
	if spared && timeline > 1 { // One that never reached this timeline is the former primary's own.
		var start lsn.Position
		if start, err = s.conns.Hosts.TimelineStart(ctx, standby, timeline); err == nil {
			spared, err = drop(start)
		}
		if err != nil {
			return standby.Host + " keeps log for the slot " + slot + ". Drop it there, unless your tool for failovers keeps it moving.", true, err
		}
	}
	if err != nil {
		return "", false, err
	}
	note, err = s.failoverNote(ctx, conn, standby.Host, slot)
	return note, spared, err
}
