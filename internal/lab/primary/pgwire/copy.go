package pgwire

import (
	"io"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (c *conn) copy(st *primary.Statement) (tag string, err error) {
	job, err := c.session.StartCopy(st)
	if err != nil {
		return "", err
	}
	format := byte(pgproto3.TextFormat)
	if job.Format.Binary {
		format = pgproto3.BinaryFormat
	}
	formats := slices.Repeat([]uint16{uint16(format)}, len(job.Format.Columns))
	if !job.In {
		c.send(&pgproto3.CopyOutResponse{OverallFormat: format, ColumnFormatCodes: formats})
		tag, err = job.Run(&copyStream{conn: c}, nil)
		return tag, c.acknowledge(&pgproto3.CopyDone{}, err)
	}
	c.send(&pgproto3.CopyInResponse{OverallFormat: format, ColumnFormatCodes: formats})
	if err := c.flush(); err != nil {
		return "", err
	}
	return job.Run(nil, &copyStream{conn: c})
}

// copyStream carries bytes in CopyData messages.
type copyStream struct {
	conn *conn
	// data is the message being written, or the unread part of the last one that was received.
	data pgproto3.CopyData
	done bool
}

func (s *copyStream) Write(p []byte) (int, error) {
	s.data.Data = p
	s.conn.send(&s.data)
	return len(p), s.conn.broken
}

func (s *copyStream) Read(p []byte) (int, error) {
	for len(s.data.Data) == 0 {
		if s.done {
			return 0, io.EOF
		}
		message, err := s.conn.receive(0)
		switch m := message.(type) {
		case nil:
			return 0, err
		case *pgproto3.CopyData:
			s.data = *m
		case *pgproto3.CopyDone:
			s.done = true
		case *pgproto3.CopyFail:
			return 0, sqlerr.New(sqlerr.QueryCanceled, "COPY from stdin failed: %s", m.Message)
		case *pgproto3.Flush, *pgproto3.Sync: // Clients send these before they know that the statement is a COPY.
		default:
			return 0, unexpected(message)
		}
	}
	n := copy(p, s.data.Data)
	s.data.Data = s.data.Data[n:]
	return n, nil
}
