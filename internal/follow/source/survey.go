package source

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

const (
	// surveyWait is how long a node waits for the URL's other servers to tell their timelines.
	surveyWait = 2 * time.Second
	// awayAfter is how long a node must not have used its server to suppose that it has missed a failover.
	awayAfter = 2 * time.Second
	// surveyRest follows a survey that took all its time. A slow call costs a node its turn at the lease,
	// so nodes that waited at each turn might never take it.
	surveyRest = 30 * time.Second
)

// inUseQuery finds a stream, or the session of a node that has been there for longer than any survey, as in a takeover.
const inUseQuery = `SET LOCAL search_path = pg_catalog; SET LOCAL ROLE NONE;
	SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
		AND application_name LIKE '` + NodePrefix + `%' AND (backend_type = 'walsender' OR backend_start < now() - interval '5 s'))`

// vouched is the last server that a node has found no fault with.
type vouched struct {
	identity uint64
	host     string
	at       time.Time
}

// vouchFor is identify for the server that the cluster should follow. It asks the URL's others unless the node has
// just used that server, since one that starts, or that gets the log from a peer, may have missed a promotion.
func (s *Source) vouchFor(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	identity, err := identify(ctx, conn)
	if err != nil || !s.comparesTimelines(conn) || isStandby(conn) {
		return identity, err
	}
	seen, err := timelineOf(ctx, conn)
	if last := s.vouched.Load(); last != nil && last.identity == identity {
		seen.Host = last.host
	}
	pin := s.pin.Load()
	if err == nil && pin == nil && s.surveyDue(identity) {
		seen.Host, err = s.survey(ctx, conn)
	}
	if err == nil {
		if err = refuseFormer(seen, s.Timeline()); err != nil && pin != nil {
			pin.moved(err)
		}
	}
	if err != nil {
		conn.Close(ctx)
		return 0, err
	}
	now := time.Now()
	s.followTimeline(seen)
	s.vouched.Store(&vouched{identity, seen.Host, now})
	s.heldAt.Store(&now)
	return identity, nil
}

// misled reports whether vouchFor has found that the next login should go to another server.
func misled(err error) bool {
	_, atLogin := errors.AsType[*pgconn.ConnectError](err)
	return !atLogin && (errors.Is(err, ErrFormerPrimary) || errors.Is(err, errNotFollowed))
}

func (s *Source) surveyDue(identity uint64) bool {
	last, slow := s.vouched.Load(), s.slowSurvey.Load()
	if last == nil || last.identity != identity {
		return true
	}
	return time.Since(last.at) > awayAfter && (slow == nil || time.Since(*slow) > surveyRest)
}

// candidate is a server that takes writes.
type candidate struct {
	lsn.Timeline
	inUse bool
}

// beats puts a server that nodes are using before any other, so that a standby which is promoted
// for a drill draws none away. Otherwise the later timeline wins.
func (c candidate) beats(other candidate) bool {
	if c.Major != other.Major || c.Number == other.Number {
		return false
	}
	if c.inUse != other.inUse {
		return c.inUse
	}
	return c.Number > other.Number
}

// survey gives the reached server's name in the URL. If another server beats it, it notes that one's timeline.
func (s *Source) survey(ctx context.Context, conn *pgconn.PgConn) (host string, err error) {
	reached, err := candidateOf(ctx, conn) // The session may not outlast the wait.
	if err != nil {
		return "", err
	}
	limited, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	var asking sync.WaitGroup
	found, same := make([]candidate, len(s.servers)), make([]bool, len(s.servers))
	for i, server := range s.servers {
		asking.Go(func() {
			if same[i] = listensAt(limited, server, conn.Conn().RemoteAddr()); !same[i] {
				found[i] = s.askServer(limited, server)
			}
		})
	}
	if asking.Wait(); ctx.Err() == nil && limited.Err() != nil {
		s.slowSurvey.Store(new(time.Now()))
	}
	best, known := reached, s.Timeline()
	for i, other := range found {
		if same[i] {
			host = hostName(s.servers[i])
		} else if other.beats(best) && !precedes(other.Timeline, known) {
			best = other
		}
	}
	if slices.ContainsFunc(append(found, reached), func(c candidate) bool { return precedes(best.Timeline, c.Timeline) }) {
		slog.Warn("a server in --db has been promoted beside the one that nodes are using, and they stay: after a failover, stop the former primary",
			"following", cmp.Or(best.Host, host))
	}
	if best == reached {
		return host, ctx.Err()
	}
	if s.followTimeline(best.Timeline); precedes(best.Timeline, reached.Timeline) {
		s.heldAt.Store(new(time.Now()))
		return host, errNotFollowed
	}
	return host, nil
}

// askServer gives the zero candidate, which beats none, for a standby or a server that does not answer.
func (s *Source) askServer(ctx context.Context, server *pgconn.Config) candidate {
	config := server.Copy()
	config.Password, config.ValidateConnect = s.passwords.inUse(), passOverStandby
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return candidate{}
	}
	defer conn.Close(ctx)
	if !s.comparesTimelines(conn) {
		return candidate{}
	}
	found, err := candidateOf(ctx, conn)
	if err != nil {
		return candidate{}
	}
	found.Host = hostName(server)
	return found
}

func candidateOf(ctx context.Context, conn *pgconn.PgConn) (candidate, error) {
	seen, err := timelineOf(ctx, conn)
	if err != nil {
		return candidate{}, err
	}
	results, err := conn.Exec(ctx, inUseQuery).ReadAll()
	if err != nil {
		return candidate{}, err
	}
	return candidate{seen, string(results[len(results)-1].Rows[0][0]) == "t"}, nil
}
