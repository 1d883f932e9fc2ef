package pgwire

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	maxMessageBytes = 256 << 20
	// flushBytes is how much output is gathered before it is sent without being asked for.
	flushBytes = 64 << 10
	// farewellTime bounds the write of a last error to a client that may not be reading.
	farewellTime = 100 * time.Millisecond
)

// conn is one client.
type conn struct {
	server  *Server
	socket  net.Conn
	backend *pgproto3.Backend
	// out is output that is not yet sent. broken is the first failure to encode or send any.
	out    []byte
	broken error

	session     *primary.Session
	replication bool
	portals     map[string]*portal
	// skipping is set from an error in an extended query until the next Sync.
	skipping bool
	// hasDeadline is set while the socket has a deadline for reads.
	hasDeadline bool
	// exported holds the snapshot of the slot that the last command made.
	exported *store.Pin
}

// fatal is an error that ends the connection.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

func (s *Server) serve(ctx context.Context, socket net.Conn) {
	c := &conn{server: s, socket: socket, backend: pgproto3.NewBackend(socket, socket), portals: map[string]*portal{}}
	defer c.close()
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	err := c.start()
	if stop(); err == nil {
		defer context.AfterFunc(ctx, c.session.Terminate)()
		context.AfterFunc(c.session.Context(), func() { _ = socket.SetDeadline(time.Now()) }) // It fails only if the socket is closed.
		err = c.run()
		err = cmp.Or(context.Cause(c.session.Context()), err)
	}
	c.farewell(err)
}

// farewell tells the client why its connection ends.
func (c *conn) farewell(err error) {
	if !errors.Is(err, io.EOF) && c.socket.SetWriteDeadline(time.Now().Add(farewellTime)) == nil {
		c.sendError("FATAL", err)
		_ = c.flush() // The client may be gone.
	}
}

// close also stops a panic, which then costs one session and its open transaction.
func (c *conn) close() {
	if p := recover(); p != nil {
		slog.Error("a session failed", "panic", p, "stack", string(debug.Stack()))
	}
	c.releaseSnapshot()
	if c.session != nil {
		c.session.Close()
	}
	c.socket.Close()
}

func (c *conn) run() error {
	for {
		message, err := c.receive(c.idleTimeout())
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.Terminate:
			return io.EOF
		case *pgproto3.Sync:
			c.skipping = false
			err = c.finish(nil)
		case *pgproto3.Flush:
			err = c.flush()
		case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail: // The rest of a COPY that failed.
		case *pgproto3.Query:
			if !c.skipping {
				err = c.finish(c.query(m.String))
			}
		default:
			if !c.skipping {
				err = c.extended(message)
				c.skipping, err = err != nil, c.report(err)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (c *conn) idleTimeout() time.Duration {
	if c.session.Status() == 'I' {
		return c.session.Timeout("idle_session_timeout")
	}
	return c.session.Timeout("idle_in_transaction_session_timeout")
}

// receive waits for a message, for at most timeout unless that is zero.
func (c *conn) receive(timeout time.Duration) (pgproto3.FrontendMessage, error) {
	if timeout > 0 || c.hasDeadline {
		var deadline time.Time
		if c.hasDeadline = timeout > 0; c.hasDeadline {
			deadline = time.Now().Add(timeout)
		}
		if err := c.socket.SetReadDeadline(deadline); err != nil {
			return nil, fatal{err}
		}
	}
	if c.session != nil && c.session.Context().Err() != nil { // The deadline that its end set may just have been replaced.
		return nil, fatal{context.Cause(c.session.Context())}
	}
	message, err := c.backend.Receive()
	switch {
	case err == nil:
		return message, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, fatal{sqlerr.New("57P05", "terminating connection: the client was silent for %s", timeout)}
	default:
		return nil, fatal{sqlerr.New(sqlerr.ProtocolViolation, "%v", err)}
	}
}

// report tells the client of a statement's error. It returns an error only if the connection must end.
func (c *conn) report(err error) error {
	if err == nil {
		return c.broken
	}
	if _, ends := errors.AsType[fatal](err); ends || c.session.Context().Err() != nil {
		return err
	}
	c.session.Fail()
	c.sendError("ERROR", err)
	return c.flush()
}

// finish ends a simple query or a run of extended ones.
func (c *conn) finish(err error) error {
	if err == nil {
		err = c.session.Sync()
	}
	if err := c.report(err); err != nil {
		return err
	}
	status := c.session.Status()
	if status == 'I' {
		clear(c.portals)
	}
	c.send(&pgproto3.ReadyForQuery{TxStatus: status})
	return c.flush()
}

func (c *conn) sendError(severity string, err error) {
	e := sqlerr.From(err)
	c.send(&pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: string(e.Code), Message: strings.ReplaceAll(e.Message, "\x00", "")})
}

// send queues a message. A failure shows at the next flush.
func (c *conn) send(message pgproto3.BackendMessage) {
	if c.broken == nil {
		c.out, c.broken = message.Encode(c.out)
	}
	if len(c.out) >= flushBytes {
		c.broken = c.flush()
	}
}

func (c *conn) flush() error {
	c.write(c.out)
	if c.out = c.out[:0]; cap(c.out) > 4*flushBytes {
		c.out = nil
	}
	return c.broken
}

func (c *conn) write(data []byte) {
	if c.broken == nil && len(data) > 0 {
		_, c.broken = c.socket.Write(data)
	}
}
