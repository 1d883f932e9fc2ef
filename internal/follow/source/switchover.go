package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
)

// shutdownWait is how long a stream that has ended goes on listening to a server that is shutting down.
const shutdownWait = 10 * time.Second

// listedStandbys is the topic of the notes on the URL's other hosts.
const listedStandbys = "listed standbys"

// errShutDown is the sender's last word at a clean shutdown, once it has sent all the log and heard that it arrived.
var errShutDown = errors.New("the database has shut down")

// dropSlots drops nothing on a server that has been promoted meanwhile. No node reads a standby's log. PostgreSQL
// keeps its own copies of slots to itself. The name to fill in is the stream's slot, which a tool for failovers may keep
// on standbys. That one goes only if it bars PostgreSQL's copy, or if nothing moves it. Versions before 17 lack those columns.
var dropSlots = `SET search_path = pg_catalog; SET ROLE NONE;
	SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots s, to_jsonb(s) slot
	WHERE pg_is_in_recovery() AND database = current_database() AND NOT active AND slot_name ~ '` + clusterSlot.String() + `'
		AND slot ->> 'synced' IS DISTINCT FROM 'true' AND (slot_name <> '%s' OR current_setting('sync_replication_slots', true) = 'on'
			OR timestamptz_in(textout(slot ->> 'inactive_since'), 0, -1) < now() - interval '5 min')`

// awaitShutdown keeps the socket of a stream that has ended open, if its server is shutting down. The server ends
// all other sessions before its senders, and that usually ends the stream first. Only the sender's last word lets
// nodes follow a switchover by themselves.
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
	standbys, err := s.conns.Hosts.Check(ctx, st.server, st.conn.Conn.RemoteAddr())
	if err != nil {
		st.stop(err)
		return err
	}
	var notes []string
	for _, host := range standbys {
		note, hostErr := s.tendStandby(ctx, host, s.slotName(generation))
		if err = errors.Join(err, hostErr); note != "" {
			notes = append(notes, note)
		}
	}
	s.notes.post(listedStandbys, notes...)
	return err
}

func (st *Stream) tendReturnedServers(ctx context.Context, generation uint64) error {
	if !st.source.conns.Hosts.Returned(ctx) {
		return nil
	}
	return st.tendOtherServers(ctx, generation)
}

// tendStandby gives its failoverNote.
func (s *Source) tendStandby(ctx context.Context, host, slot string) (note string, err error) {
	ctx, cancel := context.WithTimeout(ctx, connect.Timeout)
	defer cancel()
	conn, err := s.conns.Hosts.LogIn(ctx, host)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, fmt.Sprintf(dropSlots, slot)).ReadAll()
	if err != nil {
		return "", err
	}
	for _, row := range results[len(results)-1].Rows {
		slog.Info("dropped a slot that was left on a former primary", "host", host, "slot", string(row[0]))
	}
	return s.failoverNote(ctx, conn, host, slot)
}
