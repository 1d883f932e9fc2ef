package connect

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// slowFailure is less than any connect_timeout.
	slowFailure = 900 * time.Millisecond
	// knockGrace is how long after the start of a knock a login waits for it.
	knockGrace = 250 * time.Millisecond
	// hangsAfter is how many slow failures in a row show that a server's answers to knocks mean nothing.
	hangsAfter = 2
	// othersTurn is how long the other servers have to give a login before one that hangs is tried again.
	othersTurn = time.Second
)

var errPassedOver = errors.New("the server has not answered lately")

// silentServers lets logins pass over a server that is slow to fail, if its name leads to others. Otherwise a dead
// machine would use up the time of every login before the promoted standby's turn came. Whether it is back is
// found out beside the logins, by a knock that starts no session. One that answers knocks and still hangs
// is passed over for as long as another gives logins.
type silentServers struct {
	dial    pgconn.DialFunc
	several atomic.Bool

	mu sync.Mutex
	// knocks has the last one at each server that is silent.
	knocks map[string]*knock
	// failing has each server that has been slow to fail since its last login.
	failing map[string]*failures
}

type failures struct {
	count int
	// passedOver is when that first happened since the last of them, and since the last login at any server.
	passedOver time.Time
}

type knock struct {
	began time.Time
	// answered is set before ended is closed.
	answered bool
	ended    chan struct{}
}

func newSilentServers(dial pgconn.DialFunc) *silentServers {
	return &silentServers{dial: dial, knocks: map[string]*knock{}, failing: map[string]*failures{}}
}

// passOver applies to a configuration that is metered.
func (s *silentServers) passOver(config *pgconn.Config) {
	dial, lookup := config.DialFunc, config.LookupFunc
	config.LookupFunc = func(ctx context.Context, host string) ([]string, error) {
		addresses, err := lookup(ctx, host)
		if len(addresses) > 1 {
			s.several.Store(true)
		}
		return addresses, err
	}
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if s.hangs(ctx, address) || s.silent(network, address) {
			return nil, errPassedOver
		}
		began := time.Now()
		ended := func(succeeded bool) {
			if succeeded {
				s.noteLogin(address)
			} else if s.several.Load() && time.Since(began) >= slowFailure {
				s.noteFailure(address)
				s.knock(network, address, true)
			}
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			ended(false)
			return nil, err
		}
		meteredOf(conn).loginEnded = ended
		return conn, nil
	}
}

func (s *silentServers) noteLogin(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.failing, address)
	for _, f := range s.failing {
		f.passedOver = time.Time{}
	}
}

func (s *silentServers) noteFailure(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := &failures{count: 1}
	if last := s.failing[address]; last != nil {
		next.count += last.count
	}
	s.failing[address] = next
}

func (s *silentServers) hangs(ctx context.Context, address string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.failing[address]
	if f == nil || f.count < hangsAfter || ctx.Err() != nil { // A login whose time is up gives the others no turn.
		return false
	}
	if f.passedOver.IsZero() {
		f.passedOver = time.Now()
	}
	return time.Since(f.passedOver) < othersTurn
}

func (s *silentServers) silent(network, address string) bool {
	k := s.knock(network, address, false)
	if k == nil {
		return false
	}
	select {
	case <-k.ended:
		return !k.answered
	case <-time.After(knockGrace - time.Since(k.began)):
		return true
	}
}

// knock gives the one that is under way at a silent server, and starts one if need be. With suspect, the server counts as silent.
func (s *silentServers) knock(network, address string, suspect bool) *knock {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.knocks[address]; last != nil {
		select {
		case <-last.ended:
		default:
			return last
		}
	} else if !suspect {
		return nil
	}
	k := &knock{began: time.Now(), ended: make(chan struct{})}
	s.knocks[address] = k
	go func() {
		k.answered = s.answers(network, address)
		s.mu.Lock()
		defer s.mu.Unlock()
		if close(k.ended); k.answered {
			delete(s.knocks, address)
		}
	}()
	return k
}

// answers reports whether anything at all comes back in time. A refusal costs a login no time, and so counts.
func (s *silentServers) answers(network, address string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	began := time.Now()
	conn, err := s.dial(ctx, network, address)
	if err == nil {
		defer conn.Close()
		context.AfterFunc(ctx, func() { conn.Close() })
		frontend := pgproto3.NewFrontend(conn, conn)
		frontend.Send(&pgproto3.SSLRequest{})
		if err = frontend.Flush(); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
	}
	return err == nil || time.Since(began) < slowFailure
}
