package primary

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Session is one connection's state. One goroutine uses it, except that any may call Cancel,
// Terminate and Context.
type Session struct {
	PID int32
	// CancelKey is the secret that a request to cancel must show.
	CancelKey [4]byte

	db     *DB
	client Client
	tx     *txn.Tx
	block  block

	defaults map[string]string
	settings settings
	// application is application_name, for other sessions to read.
	application atomic.Pointer[string]

	prepared map[string]*Statement
	parsed   statementCache
	// currval holds the last value that each sequence gave this session.
	currval   map[catalog.TableID]int64
	sequences sequenceCache

	life      context.Context
	terminate context.CancelCauseFunc
	// work is what Cancel ends. running is the context of the statement in progress.
	work    context.Context
	cancel  atomic.Pointer[context.CancelCauseFunc]
	running context.Context
}

var (
	errCanceled   = sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to user request")
	errTimeout    = sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to statement timeout")
	errTerminated = sqlerr.New("57P01", "terminating connection due to administrator command")
)

func newSession(db *DB, client Client) (*Session, error) {
	s := &Session{db: db, client: client, prepared: map[string]*Statement{}, currval: map[catalog.TableID]int64{}}
	rand.Read(s.CancelKey[:])
	s.tx = txn.New(db.shared, host{s})
	if err := s.startSettings(); err != nil {
		return nil, err
	}
	s.life, s.terminate = context.WithCancelCause(db.storage.Context())
	return s, nil
}

// Close rolls back, and frees all that the session holds.
func (s *Session) Close() {
	s.tx.Abort()
	s.db.storage.Slots.DropTemporary(s.PID)
	s.db.unregister(s)
	s.Terminate()
}

// Context ends when the session must.
func (s *Session) Context() context.Context { return s.life }

// Terminate asks the session's user to close it.
func (s *Session) Terminate() { s.terminate(errTerminated) }

// Cancel ends the statement in progress, if there is one.
func (s *Session) Cancel() {
	if cancel := s.cancel.Load(); cancel != nil {
		(*cancel)(errCanceled)
	}
}

// startWork gives the next statement its context. A cancel that came between statements is dropped.
func (s *Session) startWork() (stop context.CancelFunc) {
	if s.block.explicit {
		s.block.statementBegan = value.TimestampTZ(time.Now())
	}
	if s.work == nil || s.work.Err() != nil {
		work, cancel := context.WithCancelCause(s.life)
		s.work = work
		s.cancel.Store(&cancel)
	}
	if timeout := s.Timeout("statement_timeout"); timeout > 0 {
		s.running, stop = context.WithTimeoutCause(s.work, timeout, errTimeout)
		return stop
	}
	s.running = s.work
	return func() {}
}

// Exec runs a script as a simple query does, and returns the result of its last statement.
// The parameters are untyped text.
func (s *Session) Exec(script string, params ...string) (result Result, err error) {
	statements, err := s.Parse(script)
	for i := 0; i < len(statements) && err == nil; i++ {
		result, err = s.execText(statements[i], params)
	}
	if err != nil {
		s.Fail()
		return Result{}, err
	}
	return result, s.Sync()
}

func (s *Session) execText(st *Statement, params []string) (Result, error) {
	if err := s.Describe(st); err != nil {
		return Result{}, err
	}
	values := make([]value.Value, min(len(params), len(st.Params)))
	for i := range values {
		var err error
		if values[i], err = value.Parse(st.Params[i], params[i]); err != nil {
			return Result{}, err
		}
	}
	return s.Execute(st, values)
}

// host is a Session as its transactions see it.
type host struct{ *Session }

func (h host) Now() value.Value           { return h.block.began }
func (h host) LockTimeout() time.Duration { return h.Timeout("lock_timeout") }
