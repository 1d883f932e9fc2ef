package source

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	reportEvery = 100 * time.Millisecond
	// quietLimit is how long a stream may go without a commit before the primary is asked about it.
	quietLimit = 2 * time.Second
	markEvery  = time.Second
	sweepEvery = 10 * time.Second
)

var errAbandoned = errors.New("the connection is dead: the primary has ended this stream")

// report tells the primary what is confirmed. It has a goroutine of its own, so the primary hears
// from a reader that is busy with a large transaction, or that is not being read from.
//
// A keepalive's position is never confirmed, because it may lie past a commit that no node has on
// disk. It is only echoed as received, beside a flush position of zero, which confirms nothing.
// Without that echo PostgreSQL would never finish shutting down.
func (st *Stream) report(ctx context.Context) error {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for {
		var flushed uint64
		select {
		case <-ticker.C:
			flushed = st.confirmed.Load()
		case <-st.pinged:
		case <-ctx.Done():
			return nil
		}
		if flushed <= uint64(st.start) {
			flushed = 0 // Some releases would move the slot back.
		}
		if err := st.sendStatus(max(st.sent.Load(), flushed), flushed); err != nil {
			return err
		}
	}
}

// sendStatus is not pglogrepl's, which replaces a zero flush position with the received one.
func (st *Stream) sendStatus(received, flushed uint64) error {
	status := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []uint64{received, flushed, flushed, 0 /* the clock */} {
		status = binary.BigEndian.AppendUint64(status, field)
	}
	message, err := (&pgproto3.CopyData{Data: append(status, 0 /* wants no reply */)}).Encode(nil)
	if err == nil {
		_, err = st.conn.Conn.Write(message)
	}
	return err
}

// watch notices a connection that died without a sign. Silence alone proves nothing, since a sender
// may be busy with a large transaction for any length of time. But a primary that hears no reports
// ends its sender, and then the slot shows as unused.
func (st *Stream) watch(ctx context.Context) error {
	for wait.Sleep(ctx, quietLimit) == nil {
		if st.heard.Swap(false) {
			continue
		}
		askCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		slot, err := st.source.Slot(askCtx, st.generation)
		cancel()
		if err == nil && !slot.Active {
			return errAbandoned
		}
	}
	return nil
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
