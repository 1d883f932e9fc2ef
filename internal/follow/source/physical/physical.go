// Package physical reads stretches of PostgreSQL's log as it is stored, from version 15 to 18, for what the logical stream leaves out.
// A connection for logical replication may ask for that too.
package physical

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// ErrUnavailable means that the server no longer has some log, or keeps it to itself.
var ErrUnavailable = errors.New("the database did not send its physical log")

// Open gives the log from a position on, in a timeline or with zero in the present one. It uses the connection up.
// It confirms no position, so the server never takes it for a synchronous standby.
func Open(ctx context.Context, conn *pgconn.PgConn, from lsn.Position, timeline uint64) io.Reader {
	command := "START_REPLICATION PHYSICAL " + from.String()
	if timeline != 0 {
		command += fmt.Sprint(" TIMELINE ", timeline)
	}
	conn.Frontend().SendQuery(&pgproto3.Query{String: command})
	return &reader{receive: func() (pgproto3.BackendMessage, error) { return conn.ReceiveMessage(ctx) }, err: conn.Frontend().Flush()}
}

type reader struct {
	receive func() (pgproto3.BackendMessage, error)
	unread  []byte
	err     error
}

func (r *reader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.unread, r.err = r.next()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// next gives the log in the next message, if that has any.
func (r *reader) next() ([]byte, error) {
	message, err := r.receive()
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, pgconn.ErrorResponseToPgError(message))
	case *pgproto3.CopyDone, *pgproto3.ReadyForQuery:
		return nil, ErrUnavailable
	case *pgproto3.CopyData:
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
			data, err := pglogrepl.ParseXLogData(message.Data[1:])
			return data.WALData, err
		}
	}
	return nil, err
}
