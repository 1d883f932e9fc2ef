package connect

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// ReaderPlaces is how many ordinary connections the reader may have beside its stream.
const ReaderPlaces = 4

const askTerm = "SELECT term FROM fanlight.control WHERE id = 1"

var (
	errOnePlace = errors.New("only the node that reads the log may have a second connection")
	errNoPlace  = errors.New("the node's other connections leave no place")
	errDeposed  = errors.New("another node has taken the lease")
)

// limiter bounds a node's ordinary connections where the database does not, as with an owner's login.
//
// A node has one place. It gets ReaderPlaces when it has started a term and evicted the others. Logins take
// turns, and each ends with a look at the term. One whose look came before a successor's term is there to be
// evicted, and any later one is the last. So an evicted node has one connection, whatever it believes.
//
// A place is free again only when the server has let go of its connection.
type limiter struct {
	// door is full during a login, and freed is signalled when there may be a place for it.
	door, freed chan struct{}

	mu            sync.Mutex
	open, closing int
	// grant is nil while the node has one place.
	grant *grant
	// held is the last term that this node is known to have had, and lost the last that it is known to have lost.
	held, lost uint64
}

// grant gives ReaderPlaces for a term, or for good to a private source.
type grant struct {
	term    uint64
	private bool
}

func newLimiter(private bool) *limiter {
	l := &limiter{door: make(chan struct{}, 1), freed: make(chan struct{}, 1)}
	if private {
		l.grant = &grant{private: true}
	}
	return l
}

func (l *limiter) granted() *grant {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.grant
}

func (l *limiter) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	queue.Signal(l.freed)
}

// enter starts a login, and gives it a place. The caller then empties the door.
func (l *limiter) enter(ctx context.Context) error {
	select {
	case l.door <- struct{}{}:
	case <-ctx.Done():
		return noPlace(ctx)
	}
	for {
		taken, err := l.take()
		if taken {
			return nil
		}
		if err == nil {
			select {
			case <-l.freed:
				continue
			case <-ctx.Done():
				err = noPlace(ctx)
			}
		}
		<-l.door
		return err
	}
}

// noPlace leaves a timeout out, since the driver would give that in place of the whole error.
func noPlace(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errNoPlace
	}
	return errors.Join(errNoPlace, ctx.Err())
}

// take refuses where waiting would be for a connection to go idle, which the pool would not pass on.
func (l *limiter) take() (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	places := ReaderPlaces
	if l.grant == nil {
		places = 1
		if l.open > 0 {
			return false, errOnePlace
		}
	}
	if l.open+l.closing >= places {
		return false, nil
	}
	l.open++
	return true, nil
}

// place is one connection's share of the limit.
type place struct {
	limiter *limiter
	// admitNext ends the login's turn. It may be called again.
	admitNext func()
}

// leave is called when the socket is closed, and gone returns when the server has let go.
func (p *place) leave(gone func()) {
	l := p.limiter
	l.update(func() { l.open, l.closing = l.open-1, l.closing+1 })
	p.admitNext()
	go func() {
		gone()
		l.update(func() { l.closing-- })
	}()
}

// limitLogins makes a configuration's connections take places. With keepTurn, no other logs in until
// this one is closed.
func (c *Connections) limitLogins(config *pgconn.Config, keepTurn bool) {
	l := c.limiter
	config.AfterNetConnect = func(ctx context.Context, _ *pgconn.Config, socket net.Conn) (net.Conn, error) {
		err := l.enter(ctx)
		if err == nil {
			meteredOf(socket).place.Store(&place{l, sync.OnceFunc(func() { <-l.door })})
		}
		return socket, err
	}
	before := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := before(ctx, conn)
		if err == nil {
			err = c.checkGrant(ctx, conn)
		}
		if p := meteredOf(conn.Conn()).place.Load(); p != nil && err == nil && !keepTurn {
			p.admitNext()
		}
		return err
	}
}

// checkGrant ends the grant if its term is over. A control row that is gone has no term to say so.
func (c *Connections) checkGrant(ctx context.Context, conn *pgconn.PgConn) error {
	g := c.limiter.granted()
	if g == nil || g.private {
		return nil
	}
	results, err := conn.Exec(ctx, askTerm).ReadAll()
	if _, refused := errors.AsType[*pgconn.PgError](err); refused && !conn.IsClosed() {
		return nil // Heartbeats report what is wrong with the table.
	}
	if err == nil && len(results[0].Rows) > 0 && string(results[0].Rows[0][0]) != strconv.FormatUint(g.term, 10) {
		c.LoseTerm(g.term)
	}
	return err
}

// LoseTerm leaves the node one place, and closes the connections that it is not using.
func (c *Connections) LoseTerm(term uint64) {
	l := c.limiter
	l.update(func() {
		l.lost = term
		if l.grant != nil && !l.grant.private && l.grant.term == term {
			l.grant = nil
		}
	})
	c.Pool.Reset()
}

// HoldTerm notes that the node has started a term.
func (c *Connections) HoldTerm(term uint64) { c.limiter.update(func() { c.limiter.held = term }) }

// HasLost reports whether a term is known to be over.
func (c *Connections) HasLost(term uint64) bool {
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost == term && term != 0
}

// TakeReaderPlaces takes them for the term that the control row has. The caller has evicted the other nodes.
func (c *Connections) TakeReaderPlaces(term uint64) (err error) {
	l := c.limiter
	l.update(func() {
		if l.held != 0 && l.held != term {
			err = errDeposed
		} else {
			l.grant = &grant{term: term}
		}
	})
	return err
}

// With runs something short, on the lookout if that is resting. While the node has one place, those take turns on it.
func (c *Connections) With(ctx context.Context, use func(*pgx.Conn) error) error {
	for {
		err := c.tryConn(ctx, use)
		if !errors.Is(err, errOnePlace) {
			return err
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return err
		}
	}
}

func (c *Connections) tryConn(ctx context.Context, use func(*pgx.Conn) error) error {
	if c.limiter.granted() == nil {
		if err := c.polling.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.polling.Release(1)
	}
	return c.Lookout.With(ctx, use)
}

// AsLogin is With for one statement that needs the rights of the login itself. See [setup.AsLogin].
func (c *Connections) AsLogin(ctx context.Context, use func(*pgx.Conn) error) error {
	return c.With(ctx, func(conn *pgx.Conn) error { return setup.AsLogin(ctx, conn, use) })
}

// Visit is With on a connection that is closed at once.
func (c *Connections) Visit(ctx context.Context, use func(*pgx.Conn) error) error {
	config := c.Pool.Login()
	if err := c.Hosts.Aim(ctx, &config.Config); err != nil {
		return err
	}
	conn, err := WithEitherPassword(c, func() (*pgx.Conn, error) { return pgx.ConnectConfig(ctx, config) })
	if errors.Is(err, errOnePlace) {
		return c.With(ctx, use) // The node has its one connection already.
	}
	if err != nil {
		return err
	}
	defer lender.HangUp(conn.PgConn())
	return use(conn)
}

// KeepLookout makes the node's one connection a lookout, on which some statements are prepared.
func (c *Connections) KeepLookout(ctx context.Context, statements ...string) {
	if c.polling.Acquire(ctx, 1) == nil {
		defer c.polling.Release(1)
		c.Lookout.Keep(ctx, append(statements, askLoan)...)
	}
}
