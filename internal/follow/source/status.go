package source

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

const (
	reportEvery = 100 * time.Millisecond
	// quietLimit is how long a stream may go without a commit before the primary is asked about it.
	quietLimit = 2 * time.Second
	// After askAfter without a byte the sender is asked for a reply, which is overdue at silenceLimit.
	askAfter, silenceLimit = time.Second, 3 * time.Second
	markEvery              = time.Second
	sweepEvery             = 10 * time.Second
)

var (
	errAbandoned = errors.New("the connection is dead: the primary has ended this stream")
	errSilent    = errors.New("the connection is dead: nothing that the primary sends on it arrives")
)

// report tells the primary what is confirmed. It has a goroutine of its own, so the primary hears
// from a reader that is busy with a large transaction, or that is not being read from.
//
// A keepalive's position is never confirmed, because it may lie past a commit that no node has on
// disk. It is only echoed as received, beside a flush position of zero, which confirms nothing.
// Without that echo PostgreSQL would never finish shutting down. Every report ends with such a zero,
// since a sender that has a flush position can be picked as a synchronous standby in a real one's place.
func (st *Stream) report(ctx context.Context) error {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	var passed <-chan struct{}
	if st.guard != nil {
		passed = st.guard.passed
	}
	for {
		var flushed uint64
		select {
		case <-ticker.C:
			if st.guard == nil {
				flushed = st.confirmed.Load()
			}
		case <-passed:
			flushed = st.guard.safe.Load()
		case <-st.pinged:
		case <-ctx.Done():
			return nil
		}
		var messages []byte
		if flushed > uint64(st.start) { // Some releases would move the slot back.
			messages = physical.AppendStatus(messages, flushed, flushed, false)
		}
		if _, err := st.conn.Conn.Write(physical.AppendStatus(messages, max(st.sent.Load(), flushed), 0, st.socket.Silence() > askAfter)); err != nil {
			return err
		}
	}
}

// keepTables starts what a stream from PostgreSQL does beside reading. It precedes report.
func (st *Stream) keepTables(ctx context.Context) {
	s := st.source
	st.recopier, st.guard = newRecopier(s, st.fence), &confirmGuard{passed: make(chan struct{}, 1)}
	st.running.Go(func() { st.recopier.run(ctx) })
	st.running.Go(func() { st.guard.run(ctx, s.pool, st.confirmable, &s.waits) })
}

// watch notices a connection that died without a sign. Silence alone proves nothing, since a sender
// may be busy with a large transaction for any length of time. But a primary that hears no reports
// ends its sender, and then the slot shows as unused. And a sender that is not busy replies when asked.
// That must fail twice running, because this process or the primary may have been paused. A sender that seems busy
// and sends not even a keepalive may be stopped, and gets a limit that grows.
func (st *Stream) watch(ctx context.Context) error {
	for unanswered := false; wait.Sleep(ctx, quietLimit) == nil; {
		if st.heard.Swap(false) {
			unanswered = false
			continue
		}
		askCtx, cancel := context.WithTimeout(ctx, connect.Timeout)
		slot, err := st.source.Slot(askCtx, st.generation)
		silent := err == nil && st.socket.Silence() > silenceLimit && st.senderWaits(askCtx, "WalSender%")
		cancel()
		switch limit := st.source.senderPatience.Stretch(st.source.senderLimit); {
		case err == nil && !slot.Active:
			return errAbandoned
		case st.socket.Silence() > limit:
			st.source.senderPatience.Outlast(limit)
			return errSilent
		case unanswered && silent && st.socket.Silence() > silenceLimit+quietLimit:
			return errSilent
		}
		unanswered = silent
	}
	return nil
}

// senderWaits reports whether the sender is seen in a wait whose name fits a pattern. The stand-in's is never too busy to reply.
func (st *Stream) senderWaits(ctx context.Context, event string) (waits bool) {
	const sql = "SELECT EXISTS (SELECT FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid " +
		"WHERE slot_name = $1 AND wait_event LIKE $2)"
	return st.fence == nil || st.source.conns.AsLogin(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, sql, st.source.slotName(st.generation), event).Scan(&waits)
	}) == nil && waits
}

// repeat runs a chore now and at intervals, in the background. The stream works without it, so a
// failure is only logged.
func (st *Stream) repeat(ctx context.Context, what string, every time.Duration, chore func(context.Context, uint64) error) {
	st.running.Go(func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, every) {
			if err := chore(ctx, st.generation); err != nil && ctx.Err() == nil {
				slog.Warn("could not "+what, "error", err)
			}
		}
	})
}
