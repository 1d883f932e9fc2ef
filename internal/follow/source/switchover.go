package source

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
)

// shutdownWait is how long a stream that has ended goes on listening to a server that is shutting down.
const shutdownWait = 10 * time.Second

// errShutDown is the sender's last word at a clean shutdown, once it has sent all the log and heard that it arrived.
var errShutDown = errors.New("the database has shut down")

// dropSlots drops nothing on a server that has been promoted meanwhile. No node reads a standby's log.
// The name that follows is the stream's own slot, which a tool for failovers may keep on standbys.
var dropSlots = `SET search_path = pg_catalog; SET ROLE NONE;
	SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots
	WHERE pg_is_in_recovery() AND database = current_database() AND NOT active AND slot_name ~ '` + clusterSlot.String() + "' AND slot_name <> "

// awaitShutdown keeps the socket of a stream that has ended open, if its server is shutting down. The server ends
// all other sessions before its senders, and that usually ends the stream first. Only the sender's last word lets
// nodes follow a switchover by themselves.
func (st *Stream) awaitShutdown(connected context.Context) {
	if st.source.hosts.Several() && connected.Err() == nil && st.source.hosts.Stopping(st.server.Host) {
		_ = wait.Sleep(connected, shutdownWait) // The socket's end cuts it short.
	}
}

// noteShutdown takes the error that ended receive, and reads on until the socket is closed. The stream began at head.
func (st *Stream) noteShutdown(err error, head lsn.Position) {
	if !st.source.hosts.Several() {
		return
	}
	if !errors.Is(err, errShutDown) {
		for err = nil; err == nil; {
			_, _, err = st.nextData()
		}
	}
	if errors.Is(err, errShutDown) {
		st.source.hosts.Ended(st.server, max(lsn.Position(st.sent.Load()), st.newest, head))
	}
}

// tendOtherServers ends the stream if another of the URL's servers takes writes too. It also drops the slots that
// a switchover has left on the standbys. Such a slot keeps that server's log for good, and through its feedback it
// keeps VACUUM from working on the primary.
func (st *Stream) tendOtherServers(ctx context.Context, generation uint64) error {
	s := st.source
	if !s.hosts.Several() {
		return nil
	}
	standbys, err := s.hosts.Check(ctx, st.server, st.conn.Conn.RemoteAddr())
	if err != nil {
		st.stop(err)
		return err
	}
	for _, host := range standbys {
		err = errors.Join(err, s.dropLeftSlots(ctx, host, s.slotName(generation)))
	}
	return err
}

func (s *Source) dropLeftSlots(ctx context.Context, host, spared string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := s.hosts.LogIn(ctx, host)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, dropSlots+"'"+spared+"'").ReadAll()
	if err != nil {
		return err
	}
	for _, row := range results[len(results)-1].Rows {
		slog.Info("dropped a slot that was left on a former primary", "host", host, "slot", string(row[0]))
	}
	return nil
}
