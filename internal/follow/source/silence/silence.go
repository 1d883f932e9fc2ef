// Package silence ends a connection to the database on which nothing moves while a read or a write waits.
//
// Keepalives and the server's timeouts miss that if something on the way still acknowledges. A deadline would fail honest work, such as
// a slot that waits hours for a transaction. So the server is asked, over another connection, whether the session is at work.
package silence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// A socket's time is counted in looks, so that a pause of this process is no silence.
	lookEvery = 500 * time.Millisecond
	// The server is asked after each askAfter of silence, and has askTimeout to answer.
	askAfter, askTimeout = 2 * time.Second, 5 * time.Second
	// firstLimit is for a silence that the server cannot be asked about.
	firstLimit = 15 * time.Second
	// slowestLink, in bytes a second, gives a long statement time to get from the buffers on the way to the server.
	slowestLink = 4 << 10
	// A limit that has grown is forgotten when it has ended nothing for forgetAfter times its length.
	forgetAfter = 10
)

// ErrSilent is the error of a read or a write that was given up.
var ErrSilent = errors.New("the connection to the database has gone silent")

// Judge decides for the connections of one login. Its methods may be called concurrently.
type Judge struct {
	// Beside runs something on another connection of that login.
	Beside func(context.Context, func(*pgx.Conn) error) error

	mu sync.Mutex
	// grown is twice the last silence that was ended unasked, so that slow work gets done in the end.
	grown   time.Duration
	grownAt time.Time
}

// Socket counts what moves on a connection.
type Socket struct {
	net.Conn
	// begun and ended count reads and writes.
	begun, ended  atomic.Uint64
	released, cut atomic.Bool
	// unanswered counts the bytes that were written since the last read.
	unanswered atomic.Int64
}

func (s *Socket) Read(p []byte) (int, error) {
	s.begun.Add(1)
	defer s.unanswered.Store(0)
	return s.end(s.Conn.Read(p))
}

func (s *Socket) Write(p []byte) (int, error) {
	s.begun.Add(1)
	s.unanswered.Add(int64(len(p)))
	return s.end(s.Conn.Write(p))
}

func (s *Socket) end(n int, err error) (int, error) {
	if s.ended.Add(1); err != nil && s.cut.Load() {
		err = ErrSilent
	}
	return n, err
}

// Release ends the watch, as for a stream that has its own.
func (s *Socket) Release() { s.released.Store(true) }

// Close also ends the watch.
func (s *Socket) Close() error {
	s.Release()
	return s.Conn.Close()
}

// UnderTLS gives what was dialled for a connection.
func UnderTLS(conn net.Conn) net.Conn {
	if layer, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return layer.NetConn()
	}
	return conn
}

// Session is how the server knows a connection. It is zero if the server cannot tell what one does.
type Session struct {
	PID  uint32
	Name string
}

// Watch starts to watch a socket. It calls hangUp to close it.
func (j *Judge) Watch(s *Socket, session Session, hangUp func() error) {
	go func() {
		for !s.released.Load() {
			if j.isSilent(s, session) {
				slog.Warn("a connection to the database has gone silent, and is given up", "pid", session.PID)
				s.cut.Store(true)
				_ = hangUp()                                       // The read or write that waits gives the error.
				_, _ = j.ask(session, "pg_terminate_backend(pid)") // Otherwise the server's own timeouts end it.
				return
			}
		}
	}()
}

// isSilent returns false as soon as the socket moves or rests, or its session is found at work.
func (j *Judge) isSilent(s *Socket, session Session) bool {
	ended := s.ended.Load()
	waits := s.begun.Load() != ended
	stillWaits := func() bool {
		time.Sleep(lookEvery)
		return waits && s.ended.Load() == ended && !s.released.Load()
	}
	for silent, limit, suspect := time.Duration(0), j.limit(), false; ; {
		for range askAfter / lookEvery {
			if !stillWaits() {
				return false
			}
		}
		asked := time.Now()
		works, err := j.ask(session, "coalesce(wait_event, '') NOT IN ('ClientRead', 'ClientWrite')")
		silent += askAfter + min(time.Since(asked), askTimeout)
		switch {
		case works:
			return false
		case silent < time.Duration(s.unanswered.Load())*time.Second/slowestLink:
		case err == nil && !suspect: // A lost packet, or the server's answer, may be on the way.
			suspect = true
		case err == nil:
			return stillWaits()
		case silent >= limit && stillWaits():
			j.grow(2 * limit)
			return true
		}
	}
}

// ask reports whether the server has the session, and a condition holds for its row of pg_stat_activity.
func (j *Judge) ask(session Session, condition string) (holds bool, err error) {
	if session.PID == 0 {
		return false, errors.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	sql := fmt.Sprintf("SELECT coalesce(bool_or(%s), false) FROM pg_stat_activity WHERE pid = $1 AND application_name = $2 AND usename = session_user", condition)
	err = j.Beside(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql, session.PID, session.Name).Scan(&holds) })
	return holds, err
}

func (j *Judge) limit() time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	if time.Since(j.grownAt) > forgetAfter*j.grown {
		return firstLimit
	}
	return j.grown
}

func (j *Judge) grow(limit time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.grown, j.grownAt = limit, time.Now()
}
