// Package physical reads PostgreSQL's log as it is stored, from version 15 to 18, for what the logical stream leaves out.
// A connection for logical replication may ask for that too.
package physical

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The lengths of the replication protocol's two messages from the primary, without log data.
const (
	DataHeader      = 25
	KeepaliveLength = 18
)

// replyEvery is far less than the sender's timeout.
const replyEvery = time.Second

// ErrUnavailable means that the server no longer has some log, or keeps it to itself.
var ErrUnavailable = errors.New("the database did not send its physical log")

// Open gives the log from a position on, in a timeline or with zero in the present one. It uses the connection up.
// It confirms no position, so the server never takes it for a synchronous standby.
func Open(ctx context.Context, conn *pgconn.PgConn, from lsn.Position, timeline uint64) io.Reader {
	return open(ctx, conn, from, timeline)
}

func open(ctx context.Context, conn *pgconn.PgConn, from lsn.Position, timeline uint64) *reader {
	command := "START_REPLICATION PHYSICAL " + from.String()
	if timeline != 0 {
		command += fmt.Sprint(" TIMELINE ", timeline)
	}
	conn.Frontend().SendQuery(&pgproto3.Query{String: command})
	receive := func() (pgproto3.BackendMessage, error) { return conn.ReceiveMessage(ctx) }
	return &reader{receive: receive, socket: conn.Conn(), received: from, repliedAt: time.Now(), err: conn.Frontend().Flush()}
}

type reader struct {
	receive   func() (pgproto3.BackendMessage, error)
	socket    io.Writer
	received  lsn.Position
	repliedAt time.Time
	// sentAt is the time of the last message with log, on the server's clock.
	sentAt time.Time
	unread    []byte
	err       error
}

func (r *reader) Read(p []byte) (int, error) {
	if err := r.fill(); err != nil {
		return 0, err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// take gives the log of a whole message, which is valid until the next call.
func (r *reader) take() (log []byte, err error) {
	err = r.fill()
	log, r.unread = r.unread, nil
	return log, err
}

func (r *reader) fill() error {
	for len(r.unread) == 0 {
		if r.err != nil {
			return r.err
		}
		r.unread, r.err = r.next()
	}
	return nil
}

// next gives the log in the next message, if that has any.
func (r *reader) next() ([]byte, error) {
	message, err := r.receive()
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, pgconn.ErrorResponseToPgError(message))
	case *pgproto3.CopyDone, *pgproto3.CommandComplete, *pgproto3.ReadyForQuery:
		return nil, ErrUnavailable
	case *pgproto3.CopyData:
		switch data := message.Data; {
		case len(data) >= DataHeader && data[0] == pglogrepl.XLogDataByteID && lsn.Position(binary.BigEndian.Uint64(data[1:])) == r.received:
			r.sentAt = time.UnixMicro(int64(binary.BigEndian.Uint64(data[DataHeader-8:])) + value.EpochSeconds*value.Second)
			r.received += lsn.Position(len(data) - DataHeader)
			return data[DataHeader:], r.reply(false)
		case len(data) >= KeepaliveLength && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID:
			return nil, r.reply(data[KeepaliveLength-1] != 0)
		}
		return nil, errMalformed
	}
	return nil, err
}

// reply says what has arrived. A server that is shutting down waits to hear that.
func (r *reader) reply(asked bool) error {
	if !asked && time.Since(r.repliedAt) < replyEvery {
		return nil
	}
	r.repliedAt = time.Now()
	_, err := r.socket.Write(AppendStatus(nil, uint64(r.received), 0, false))
	return err
}

// AppendStatus adds a report to a sender. It is not pglogrepl's, which replaces a zero flush position with the received one.
func AppendStatus(messages []byte, received, flushed uint64, wantsReply bool) []byte {
	status := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []uint64{received, flushed, flushed, 0 /* the clock */} {
		status = binary.BigEndian.AppendUint64(status, field)
	}
	var reply byte
	if wantsReply {
		reply = 1
	}
	messages, _ = (&pgproto3.CopyData{Data: append(status, reply)}).Encode(messages) // It fails only if too long.
	return messages
}
