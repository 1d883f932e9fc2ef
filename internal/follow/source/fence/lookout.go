package fence

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
)

// lookoutIdle is how long a session is kept for a fence that may come.
const lookoutIdle = 2 * time.Second

// Lookout owns the session that a node's fences watch with, one after another.
//
// A login that may not read the roles' versions learns of a change to a role's attributes only through a
// session that was open at the time. So the session is kept between two fences, and the node that is next
// in line keeps one too. Their first fence then resets nobody for roles that did not change, and needs no login.
type Lookout struct {
	// Missed counts the changes that only an audit has found, and Witnessed the commits that the witness has cleared.
	Missed, Witnessed prometheus.Counter

	pool *lender.Pool
	// unwitnessed is set from a fence's loss of its witness until the next clears a commit, or that fence ends.
	unwitnessed atomic.Pointer[witnessLoss]

	// rested is closed, and replaced, whenever the session becomes free to borrow.
	rested atomic.Pointer[chan struct{}]

	// watchedFrom is the since of the session when it last rested, or nil.
	watchedFrom atomic.Pointer[lsn.Position]

	// mu is held for as long as a fence runs.
	mu      sync.Mutex
	session *lender.Session
	watch   *watch
	idle    *time.Timer
	// rehearsed is set once Keep has prepared its statements on the session.
	rehearsed bool
	// surveyedAt is when the zones were last compared, and auditedAt when all else was. A new fence must not put off the next time.
	surveyedAt, auditedAt atomic.Pointer[time.Time]
}

// NewLookout holds no connection until it is used.
func NewLookout(pool *lender.Pool) *Lookout {
	l := &Lookout{pool: pool, Missed: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "fanlight_schema_changes_missed_total",
		Help: "Changes to the database's schema that this node found only by its periodic comparison.",
	})}
	l.Witnessed = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "fanlight_witnessed_commits_total",
		Help: "Commits that this node passed because the database's physical log showed no change to the schema before them.",
	})
	l.rested.Store(new(make(chan struct{})))
	l.auditedAt.Store(new(time.Now()))
	l.surveyedAt.Store(new(time.Now()))
	return l
}

// Keep keeps the session for a while longer, and once prepares the statements that the caller will run on it.
// It gives way to a running fence.
func (l *Lookout) Keep(ctx context.Context, statements ...string) {
	if !l.mu.TryLock() {
		return
	}
	defer l.unlock()
	if !l.resume(ctx) {
		_ = l.open(ctx) // A fence will report whatever went wrong.
	} else if !l.rehearsed {
		l.rehearsed = true
		for _, sql := range statements {
			_, _ = l.watch.conn.Prepare(ctx, sql, sql) // Its use reports a failure.
		}
	}
	l.rest()
}

// WatchedFrom gives the position since which the session has watched the roles, or the highest if there is none.
func (l *Lookout) WatchedFrom() lsn.Position {
	if from := l.watchedFrom.Load(); from != nil {
		return *from
	}
	return math.MaxUint64
}

// unlock tells those who wait in With.
func (l *Lookout) unlock() {
	rests := l.watch != nil
	if rests {
		l.watchedFrom.Store(new(l.watch.since))
	}
	if l.mu.Unlock(); rests {
		close(*l.rested.Swap(new(make(chan struct{}))))
	}
}

// With runs a short question ahead of the pool's other borrowers, on the lookout's own session if that rests, or comes to
// rest sooner. The question must not use up a probe, as looking up a role by its name would.
func (l *Lookout) With(ctx context.Context, use func(*pgx.Conn) error) error {
	var ticket *lender.Ticket
	instead := func(conn *pgx.Conn) error {
		if ticket != nil {
			ticket.Withdraw()
		}
		return use(conn)
	}
	for {
		rested := *l.rested.Load()
		if ran, err := l.Borrow(instead); ran {
			return err
		}
		if ticket == nil {
			ticket = l.pool.Urge(ctx)
		}
		select {
		case <-rested:
			continue
		case <-ticket.Ready():
		case <-ctx.Done():
		}
		return ticket.Use(use)
	}
}

// Borrow lends the session between two fences, and reports whether there was one to lend.
func (l *Lookout) Borrow(use func(*pgx.Conn) error) (bool, error) {
	if !l.mu.TryLock() {
		return false, nil
	}
	defer l.unlock()
	if l.watch == nil {
		return false, nil
	}
	l.idle.Stop()
	if hasEnded(l.watch.conn) {
		l.drop()
		return false, nil
	}
	defer l.rest()
	return true, l.session.Ask(use)
}

// hasEnded reports whether the server has ended an idle session, as at its shutdown. It takes no round trip.
func hasEnded(conn *pgx.Conn) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	_, _ = conn.PgConn().ReceiveMessage(ctx) // Any failure but the timeout closes it.
	return conn.IsClosed()
}

// Vet ends the session unless it is fit. It waits for a fence that has it.
func (l *Lookout) Vet(fit func(*pgx.Conn) bool) {
	l.mu.Lock()
	defer l.unlock()
	if l.watch != nil && !fit(l.watch.conn) {
		l.drop()
	}
}

// Close ends the session. It waits for a fence that has it. The Lookout can be used again.
func (l *Lookout) Close() {
	l.mu.Lock()
	defer l.unlock()
	l.drop()
}

// lend runs a fence.
func (l *Lookout) lend(ctx context.Context, run func(*watch) error) error {
	l.mu.Lock()
	defer l.unlock()
	defer l.rest()
	if !l.resume(ctx) {
		if err := l.open(ctx); err != nil {
			return err
		}
	}
	return run(l.watch)
}

// resume ticks, and reports whether there is a session still.
func (l *Lookout) resume(ctx context.Context) bool {
	if l.idle != nil {
		l.idle.Stop()
	}
	if l.watch != nil {
		// The next tick makes up for one that the database refused.
		if _, err := l.watch.tick(ctx); !errors.Is(err, ErrBlind) && !l.watch.conn.IsClosed() {
			return true
		}
		l.drop()
	}
	return false
}

// open starts a session, and ticks. One that has served others may have used up its probes, which a new one has not.
func (l *Lookout) open(ctx context.Context) error {
	err := l.openAny(ctx)
	if errors.Is(err, ErrBlind) {
		if err = l.pool.Renew(ctx, time.Now()); err == nil {
			err = l.openAny(ctx)
		}
	}
	return err
}

func (l *Lookout) openAny(ctx context.Context) (err error) {
	if l.session, err = l.pool.Keep(ctx); err != nil {
		return err
	}
	if l.watch, err = newWatch(ctx, l.session.Conn()); err == nil {
		_, err = l.watch.tick(ctx)
	}
	if err != nil {
		l.drop()
	}
	return err
}

// rest keeps the session only if it is sound.
func (l *Lookout) rest() {
	if l.watch == nil {
		return
	}
	conn := l.watch.conn.PgConn()
	if conn.IsClosed() || conn.TxStatus() != 'I' {
		l.drop()
		return
	}
	l.idle = time.AfterFunc(lookoutIdle, func() {
		if l.mu.TryLock() {
			defer l.unlock()
			l.drop()
		}
	})
}

func (l *Lookout) drop() {
	if l.session != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		l.session.Conn().Close(ctx) // Its settings are no use to others.
		l.session.Release()
	}
	l.session, l.watch, l.rehearsed = nil, nil, false
	l.watchedFrom.Store(nil)
}
