package source

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// readerPlaces is how many ordinary connections the reader may have beside its stream.
const readerPlaces = copyWorkers + 1

const askTerm = "SELECT term FROM fanlight.control WHERE id = 1"

var (
	errRationed = errors.New("only the node that reads the log may have a second connection")
	errDeposed  = errors.New("another node has taken the lease")
)

// ration bounds a node's ordinary connections where the database does not, as with an owner's login.
//
// A node has one place. It gets readerPlaces when it has started a term and evicted the others. Logins take
// turns, and each ends with a look at the term. One whose look came before a successor's term is there to be
// evicted, and any later one is the last. So an evicted node has one connection, whatever it believes.
//
// A place is free again only when the server has let go of its connection.
type ration struct {
	// door is full during a login, and freed is signalled when there may be a place for it.
	door, freed chan struct{}

	mu            sync.Mutex
	open, closing int
	// grant is nil while the node has one place.
	grant *grant
	// held is the last term that this node is known to have had, and lost the last that it is known to have lost.
	held, lost uint64
}

// grant gives readerPlaces for a term, or for good to a private source.
type grant struct {
	term    uint64
	private bool
}

func newRation(private bool) *ration {
	r := &ration{door: make(chan struct{}, 1), freed: make(chan struct{}, 1)}
	if private {
		r.grant = &grant{private: true}
	}
	return r
}

func (r *ration) granted() *grant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.grant
}

func (r *ration) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	queue.Signal(r.freed)
}

// enter starts a login, and gives it a place. The caller then empties the door.
func (r *ration) enter(ctx context.Context) error {
	select {
	case r.door <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		taken, err := r.take()
		if taken {
			return nil
		}
		if err == nil {
			select {
			case <-r.freed:
				continue
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		<-r.door
		return err
	}
}

// take refuses where waiting would be for a connection to go idle, which the pool would not pass on.
func (r *ration) take() (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	places := readerPlaces
	if r.grant == nil {
		if places = 1; r.open > 0 {
			return false, errRationed
		}
	}
	if r.open+r.closing >= places {
		return false, nil
	}
	r.open++
	return true, nil
}

// place is one connection's share of the ration.
type place struct {
	ration *ration
	// admitNext ends the login's turn. It may be called again.
	admitNext func()
}

// leave is called when the socket is closed, and gone returns when the server has let go.
func (p *place) leave(gone func()) {
	r := p.ration
	r.update(func() { r.open, r.closing = r.open-1, r.closing+1 })
	p.admitNext()
	go func() {
		gone()
		r.update(func() { r.closing-- })
	}()
}

// rationLogins makes a configuration's connections take places. With keepTurn, no other logs in until
// this one is closed.
func (s *Source) rationLogins(config *pgconn.Config, keepTurn bool) {
	r := s.ration
	config.AfterNetConnect = func(ctx context.Context, _ *pgconn.Config, socket net.Conn) (net.Conn, error) {
		err := r.enter(ctx)
		if err == nil {
			meteredOf(socket).place.Store(&place{r, sync.OnceFunc(func() { <-r.door })})
		}
		return socket, err
	}
	before := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := before(ctx, conn)
		if err == nil {
			err = s.checkGrant(ctx, conn)
		}
		if p := meteredOf(conn.Conn()).place.Load(); p != nil && err == nil && !keepTurn {
			p.admitNext()
		}
		return err
	}
}

// checkGrant ends the grant if its term is over. A control row that is gone has no term to say so.
func (s *Source) checkGrant(ctx context.Context, conn *pgconn.PgConn) error {
	g := s.ration.granted()
	if g == nil || g.private {
		return nil
	}
	results, err := conn.Exec(ctx, askTerm).ReadAll()
	if sqlState(err) != "" && !conn.IsClosed() {
		return nil // Heartbeats report what is wrong with the table.
	}
	if err == nil && len(results[0].Rows) > 0 && string(results[0].Rows[0][0]) != strconv.FormatUint(g.term, 10) {
		s.loseTerm(g.term)
	}
	return err
}

// loseTerm leaves the node one place, and closes the connections that it is not using.
func (s *Source) loseTerm(term uint64) {
	r := s.ration
	r.update(func() {
		if r.lost = term; r.grant != nil && !r.grant.private && r.grant.term == term {
			r.grant = nil
		}
	})
	s.pool.Reset()
}

func (r *ration) holdTerm(term uint64) { r.update(func() { r.held = term }) }

func (r *ration) hasLost(term uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lost == term && term != 0
}

// widen takes the reader's places. The caller has evicted the other nodes.
func (s *Source) widen(ctx context.Context) error {
	if s.config.Private {
		return nil
	}
	row, err := s.Control(ctx)
	if err != nil {
		return err
	}
	r := s.ration
	r.update(func() {
		if r.held != 0 && r.held != row.Beat.Term {
			err = errDeposed
		} else {
			r.grant = &grant{term: row.Beat.Term}
		}
	})
	return err
}

// withConn runs something short, on the lookout if that is resting. While the node has one place, those take turns on it.
func (s *Source) withConn(ctx context.Context, use func(*pgx.Conn) error) error {
	for {
		err := s.tryConn(ctx, use)
		if !errors.Is(err, errRationed) {
			return err
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return err
		}
	}
}

func (s *Source) tryConn(ctx context.Context, use func(*pgx.Conn) error) error {
	if s.ration.granted() == nil {
		if err := s.polling.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.polling.Release(1)
	}
	if lent, err := s.lookout.Borrow(use); lent {
		return err
	}
	return fence.WithSpare(ctx, s.pool, use)
}
