package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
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
	// inUseFor is how long a server that has not restarted counts as in use, after its reader was last heard.
	inUseFor = 30 * time.Second
	// takeoverWait is how long a node that has lost the cluster's host gives its peers to show that they still read there.
	takeoverWait = 5 * time.Second
	// fullWait is how long a node waits for a connection at another server. That may be a standby which is always full.
	fullWait = 30 * time.Second
)

// useQuery finds a stream, or the session of a node that has been there for longer than any survey, as in a takeover.
const useQuery = `SET LOCAL search_path = pg_catalog; SET LOCAL ROLE NONE;
	SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
		AND application_name LIKE '` + NodePrefix + `%' AND (backend_type = 'walsender' OR backend_start < now() - interval '5 s'))`

// followedQuery finds a heartbeat. The table is unlogged, so a promoted server has none but its own, as it may a slot.
const followedQuery = "SELECT version, beat FROM fanlight.control"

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
	if err != nil || !s.comparesTimelines(conn) || dburl.IsStandby(conn) {
		return identity, err
	}
	seen, err := timelineOf(ctx, conn)
	if last := s.vouched.Load(); last != nil && last.identity == identity {
		seen.Host = last.host
	}
	pin := s.pin.Load()
	surveys := pin == nil && s.surveyDue(identity)
	if err == nil && surveys {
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
	if surveys || pin != nil { // The standby may reach the reader's server by another name.
		s.followTimeline(seen)
	}
	found := &vouched{identity, seen.Host, time.Now()}
	s.vouched.Store(found)
	s.chosen.Store(found)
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
	identity uint64
	// known is set at the host that the cluster last followed.
	inUse, followed, known bool
	// bare is set if the database has no control table, as on a server that is being prepared for a move.
	bare bool
	// version and beat are the control row's. A copy has the original's, until nodes use one of the two.
	version, beat uint64
	// full is set, with only the Host, for a server that has no connection to spare.
	full bool
}

// beats gives the later timeline the lead, unless nodes are using the earlier and have never followed the later.
// So a standby that is promoted for a drill draws none away.
func (c candidate) beats(other candidate) bool {
	if c.unusable() != other.unusable() && !c.Shares(other.Timeline) {
		return other.unusable() && c.identity != 0
	}
	if precedes(other.Timeline, c.Timeline) {
		if !c.Shares(other.Timeline) {
			return c.known || !other.inUse && c.succeeds(other)
		}
		return !other.inUse || c.inUse || c.followed
	}
	if precedes(c.Timeline, other.Timeline) {
		return !other.beats(c)
	}
	// Two standbys of one primary can both be promoted to the same number.
	rivals := c.Major == other.Major && c.identity != other.identity
	return rivals && (c.inUse && !other.inUse || c.inUse == other.inUse && c.known && !other.known)
}

// unusable spares the followed server, which is bare for a while in a restore.
func (c candidate) unusable() bool { return c.bare && !c.known }

// succeeds tells an upgrade from a trial of one, after which nodes have gone on using the original.
// The trial may be in use too, by nodes of its own.
func (c candidate) succeeds(original candidate) bool {
	order := cmp.Or(cmp.Compare(c.version, original.version), cmp.Compare(c.beat, original.beat))
	if original.known {
		return c.followed && order == 0 // A crash empties the original's row.
	}
	return c.inUse || order >= 0
}

// survey gives the reached server's name in the URL. If another server beats it, it notes that one's timeline.
func (s *Source) survey(ctx context.Context, conn *pgconn.PgConn) (host string, err error) {
	reached, err := s.candidateOf(ctx, conn) // The session may not outlast the wait.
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
	known := s.Timeline()
	for i, server := range s.servers {
		if same[i] && (host == "" || hostName(server) == known.Host) {
			host = hostName(server)
		}
	}
	reached.known = host == known.Host
	best := reached
	for _, other := range found {
		if other.known = other.Host == known.Host; other.beats(best) && !precedes(other.Timeline, known) {
			best = other
		}
	}
	if best == reached && reached.unusable() && known.Number == 0 {
		host = "" // So its timeline is not noted.
	} else if best == reached && reached.unusable() && !reached.Shares(known) {
		return host, fmt.Errorf("%w: fanlight setup has not been run at %s", errNotFollowed, host)
	}
	// Only on a promoted server is a heartbeat sure to be later than the node's own news.
	followed := reached.followed && (known.Number == 0 || reached.Shares(known) && reached.Number > known.Number)
	// A copy by an upgrade or a dump may be in use by nodes of its own.
	ours := reached.inUse && (known.Number == 0 || reached.known || reached.Shares(known))
	if best == reached && !ours && !followed && s.mayReadElsewhere(reached, known) {
		return host, errNotFollowed
	}
	if best == reached {
		return host, cmp.Or(ctx.Err(), s.awaitFull(reached, found))
	}
	s.followTimeline(best.Timeline)
	s.chosen.Store(&vouched{identity: best.identity, at: time.Now()})
	return host, errNotFollowed
}

// mayReadElsewhere keeps a node that cannot reach the cluster's server from leading the cluster to another.
// No peer reads during a takeover, so the node's own last use, or else its start, counts as well.
func (s *Source) mayReadElsewhere(reached candidate, known lsn.Timeline) bool {
	usedWithin := func(use *vouched, wait time.Duration) bool {
		return use != nil && use.identity != reached.identity && time.Since(use.at) < wait
	}
	if reached.known || known.Number == 0 {
		return usedWithin(s.lastRead.Load(), holdFor)
	}
	own := cmp.Or(s.vouched.Load(), &vouched{at: s.recalled})
	return usedWithin(s.lastRead.Load(), takeoverWait) || usedWithin(own, takeoverWait)
}

// awaitFull fails for a while if a server that may be the one to follow was too full to ask.
func (s *Source) awaitFull(reached candidate, found []candidate) error {
	known := s.Timeline()
	i := slices.IndexFunc(found, func(c candidate) bool { return c.full && (known.Number == 0 || c.Host == known.Host) })
	if i < 0 {
		s.fullSince.Store(nil)
		return nil
	}
	if s.fullSince.CompareAndSwap(nil, new(time.Now())); reached.inUse {
		return nil
	}
	if since := s.fullSince.Load(); since != nil && time.Since(*since) < fullWait {
		return fmt.Errorf("%s has no connection to spare, and may be the primary", found[i].Host)
	}
	return nil
}

// compareWith is for a reader, which does not survey. If another primary beats its own, its next heartbeat ends the stream.
func (s *Source) compareWith(ctx context.Context, server *pgconn.Config, conn *pgconn.PgConn) error {
	if !s.comparesTimelines(conn) {
		return nil
	}
	other, err := s.candidateOf(ctx, conn)
	own := candidate{Timeline: s.Timeline(), inUse: true}
	if other.Host = hostName(server); other.beats(own) {
		s.followTimeline(other.Timeline)
	} else if precedes(own.Timeline, other.Timeline) {
		slog.Warn("a server in --db has been promoted beside the one that nodes are using, and they stay: after a failover, stop the former primary",
			"following", own.Host, "promoted", other.Host)
	}
	return err
}

// askServer gives a candidate that beats none for a standby or a server that does not answer.
func (s *Source) askServer(ctx context.Context, server *pgconn.Config) candidate {
	config := server.Copy()
	config.Password, config.ValidateConnect = s.passwords.inUse(), dburl.PassOverStandby
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return candidate{Timeline: lsn.Timeline{Host: hostName(server)}, full: sqlState(err) == stateTooManyConnections}
	}
	defer conn.Close(ctx)
	if !s.comparesTimelines(conn) {
		return candidate{}
	}
	found, err := s.candidateOf(ctx, conn)
	if err != nil {
		return candidate{}
	}
	found.Host = hostName(server)
	return found
}

func (s *Source) candidateOf(ctx context.Context, conn *pgconn.PgConn) (candidate, error) {
	seen, err := timelineOf(ctx, conn)
	if err != nil {
		return candidate{}, err
	}
	identity, err := identify(ctx, conn)
	if err != nil {
		return candidate{}, err
	}
	results, err := conn.Exec(ctx, useQuery).ReadAll()
	if err != nil {
		return candidate{}, err
	}
	row := results[len(results)-1].Rows[0]
	read := s.lastRead.Load()
	justRead := read != nil && read.identity == identity && time.Since(read.at) < inUseFor
	found := candidate{Timeline: seen, identity: identity, inUse: justRead || string(row[0]) == "t"}
	// Heartbeats report what is wrong with the table.
	control, err := conn.Exec(ctx, followedQuery).ReadAll()
	if found.bare = sqlState(err) == stateNoTable; err == nil && len(control[0].Rows) > 0 {
		found.version, _ = strconv.ParseUint(string(control[0].Rows[0][0]), 10, 64)
		found.beat, _ = strconv.ParseUint(string(control[0].Rows[0][1]), 10, 64)
		found.followed = found.beat > 0
	}
	return found, nil
}
