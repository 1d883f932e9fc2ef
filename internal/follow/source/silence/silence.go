// Package silence ends a connection to the database on which nothing moves while a read or a write waits.
//
// Keepalives and the server's timeouts miss that if something on the way still acknowledges. A deadline would fail honest work, such as
// a slot that waits hours for a transaction. So the server is asked, over another connection, whether the session is at work.
package silence

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A socket's time is counted in looks, so that a pause of this process is no silence.
	lookEvery = 500 * time.Millisecond
	// The server is asked after each askAfter of silence, and has askTimeout to answer.
	askAfter, askTimeout = 2 * time.Second, 5 * time.Second
	// unaskedLimit is the first for a silence that the server cannot be asked about.
	unaskedLimit = 15 * time.Second
	// WorkLimit is the first for a session that runs and sends nothing. A stopped process looks the same.
	WorkLimit = 30 * time.Second
	// slowestLink, in bytes a second, gives a long statement time to get from the buffers on the way to the server.
	slowestLink = 4 << 10
	// A limit that has grown is forgotten when it has ended nothing for forgetAfter times its length.
	forgetAfter = 100
)

// ErrSilent is the error of a read or a write that was given up.
var ErrSilent = errors.New("the connection to the database has gone silent")

// Patience stretches a limit each time that it has ended something, so that slow work gets done in the end.
// Its methods may be called concurrently.
type Patience struct {
	mu      sync.Mutex
	grown   time.Duration
	grownAt time.Time
}

// Stretch gives the limit that holds now.
func (p *Patience) Stretch(first time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.grownAt) > forgetAfter*p.grown {
		return first
	}
	return max(first, p.grown)
}

// Outlast takes a limit that has ended something.
func (p *Patience) Outlast(limit time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.grown, p.grownAt = 2*limit, time.Now()
}

// Judge decides for the connections of one login. Its methods may be called concurrently.
type Judge struct {
	// Ask runs a query on another connection of that login, and gives its one value.
	Ask func(ctx context.Context, sql string, args ...any) (string, error)
	// WorkLimit, if set, replaces the package's.
	WorkLimit time.Duration
	patience  Patience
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

// Waits reports whether a read or a write is under way.
func (s *Socket) Waits() bool { return s.begun.Load() > s.ended.Load() }

// Traffic counts the reads and writes so far.
func (s *Socket) Traffic() uint64 { return s.begun.Load() }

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
				_ = hangUp() // The read or write that waits gives the error.
				j.End(context.Background(), session)
				return
			}
		}
	}()
}

// End has the server end a session whose connection is closed, if it is still there.
func (j *Judge) End(ctx context.Context, session Session) {
	_, _ = j.ask(ctx, session, "pg_terminate_backend(pid)") // Otherwise the server's own timeouts end it.
}

// A session waits for its client, runs, or else waits for something in the server, such as a lock. One that is gone gives no word.
const (
	doing = `CASE WHEN wait_event IN ('ClientRead', 'ClientWrite') THEN ''
		WHEN wait_event_type IN ('Lock', 'Timeout', 'IPC', 'Client') THEN '` + waitsInServer + `' ELSE '` + runs + `' END`
	waitsInServer, runs = "waits", "runs"
)

// isSilent returns false as soon as the socket moves or rests, or its session is found to wait in the server.
func (j *Judge) isSilent(s *Socket, session Session) bool {
	ended := s.ended.Load()
	waits := s.begun.Load() != ended
	stillWaits := func() bool {
		time.Sleep(lookEvery)
		return waits && s.ended.Load() == ended && !s.released.Load()
	}
	for silent, idle := time.Duration(0), false; ; {
		for range askAfter / lookEvery {
			if !stillWaits() {
				return false
			}
		}
		asked := time.Now()
		word, err := j.ask(context.Background(), session, doing)
		silent += askAfter + min(time.Since(asked), askTimeout)
		limit := j.patience.Stretch(unaskedLimit)
		if word == runs {
			limit = j.patience.Stretch(cmp.Or(j.WorkLimit, WorkLimit))
		}
		switch {
		case word == waitsInServer:
			return false
		case silent < time.Duration(s.unanswered.Load())*time.Second/slowestLink:
		case err == nil && word == "":
			if idle {
				return stillWaits()
			}
			idle = true // A lost packet, or the server's answer, may be on the way.
		case silent >= limit && stillWaits():
			j.patience.Outlast(limit)
			return true
		}
	}
}

// ask gives the text of an expression over the session's row of pg_stat_activity, or none if it is gone.
func (j *Judge) ask(ctx context.Context, session Session, expression string) (string, error) {
	if session.PID == 0 {
		return "", errors.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return j.Ask(ctx, "SELECT concat((SELECT "+expression+" FROM pg_stat_activity WHERE pid = $1 AND application_name = $2 AND usename = session_user))", session.PID, session.Name)
}
