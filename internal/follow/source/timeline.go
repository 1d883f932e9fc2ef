package source

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

const (
	// surveyWait is how long a node waits for the URL's other servers to tell their timelines.
	surveyWait = 2 * time.Second
	// awayAfter is how long a node must not have used its server to suppose that it has missed a failover.
	awayAfter = 2 * time.Second
	// surveyRest follows a survey that took all its time. A slow call costs a node its turn at the lease,
	// so nodes that waited at each turn might never take it.
	surveyRest = 30 * time.Second
	// restoreWait is how long a promoted server has to come back, once one with an earlier timeline has started in its absence.
	restoreWait = 15 * time.Second
)

const (
	timelineQuery = `SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()),
		extract(epoch FROM pg_catalog.pg_postmaster_start_time()), extract(epoch FROM pg_catalog.clock_timestamp())`
	timelineKey = "timeline"
)

var errFormerPrimary = errors.New("another server in the URL has been promoted since this one was the primary: " +
	"to make it the primary again, stop that one and then restart this one")

// sighting is a timeline, and when a server last had it.
type sighting struct {
	timeline uint64
	at       time.Time
}

// primaryRun is what a session has learnt of its server. started is by this node's clock.
type primaryRun struct {
	timeline uint64
	started  time.Time
}

func runOf(ctx context.Context, conn *pgconn.PgConn) (primaryRun, error) {
	if run, known := conn.CustomData()[timelineKey].(primaryRun); known {
		return run, nil
	}
	asked := time.Now() // A slow answer must not make the server seem younger.
	results, err := conn.Exec(ctx, timelineQuery).ReadAll()
	if err != nil {
		return primaryRun{}, err
	}
	row := results[0].Rows[0]
	timeline, timelineErr := strconv.ParseUint(string(row[0][:8]), 16, 32)
	started, startedErr := strconv.ParseFloat(string(row[1]), 64)
	now, nowErr := strconv.ParseFloat(string(row[2]), 64)
	if err = errors.Join(timelineErr, startedErr, nowErr); err != nil {
		return primaryRun{}, err
	}
	run := primaryRun{timeline, asked.Add(time.Duration((started - now) * float64(time.Second)))}
	conn.CustomData()[timelineKey] = run
	return run, nil
}

func majorOf(conn *pgconn.PgConn) string {
	major, _, _ := strings.Cut(conn.ParameterStatus("server_version"), ".")
	return major
}

func (s *Source) comparesTimeline(ctx context.Context, conn *pgconn.PgConn) bool {
	return len(s.servers) > 1 && !setup.IsStandIn(conn) && passOverStandby(ctx, conn) == nil
}

// sight notes a server's timeline, and gives the latest. With replace, a later one that has not been seen since the server started is forgotten.
func (s *Source) sight(conn *pgconn.PgConn, run primaryRun, replace bool) sighting {
	s.mu.Lock()
	defer s.mu.Unlock()
	major := majorOf(conn)
	if latest := s.timelines[major]; run.timeline >= latest.timeline || replace && run.started.After(latest.at) {
		s.timelines[major] = sighting{run.timeline, time.Now()}
	}
	return s.timelines[major]
}

// checkTimeline passes over a former primary. A promotion begins a later timeline, but a restore can go back to an earlier one.
// A server counts as restored if the later timeline has been seen nowhere since it started.
func (s *Source) checkTimeline(ctx context.Context, conn *pgconn.PgConn) error {
	if !s.comparesTimeline(ctx, conn) {
		return nil
	}
	run, err := runOf(ctx, conn)
	if err != nil {
		return err
	}
	latest := s.sight(conn, run, false)
	if run.timeline < latest.timeline && run.started.After(latest.at) && time.Since(run.started) >= restoreWait {
		if err := s.survey(ctx, conn); err != nil {
			return err
		}
		latest = s.sight(conn, run, true)
	}
	if run.timeline < latest.timeline {
		return errFormerPrimary
	}
	return nil
}

// vouched is the last server that a node has found no fault with.
type vouched struct {
	identity uint64
	at       time.Time
}

// vouchFor is identify for a server that no other in the URL has superseded. It asks those unless the node has
// just used that server, since one that starts, or that gets the log from a peer, has seen no promotion.
func (s *Source) vouchFor(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	identity, err := identify(ctx, conn)
	if err != nil || !s.comparesTimeline(ctx, conn) {
		return identity, err
	}
	if s.pin.Load() != nil {
		var run primaryRun
		if run, err = runOf(ctx, conn); err == nil {
			s.sight(conn, run, false)
		}
	} else {
		if s.surveyDue(identity) {
			err = s.survey(ctx, conn)
		}
		if err == nil {
			err = s.checkTimeline(ctx, conn)
		}
	}
	if err != nil {
		conn.Close(ctx)
		return 0, err
	}
	s.vouched.Store(&vouched{identity, time.Now()})
	return identity, nil
}

func (s *Source) surveyDue(identity uint64) bool {
	last, slow := s.vouched.Load(), s.slowSurvey.Load()
	if last == nil || last.identity != identity {
		return true
	}
	return time.Since(last.at) > awayAfter && (slow == nil || time.Since(*slow) > surveyRest)
}

// survey notes the timelines of the URL's other servers. It fails only if it was cut short.
func (s *Source) survey(ctx context.Context, reached *pgconn.PgConn) error {
	limited, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	var asking sync.WaitGroup
	for _, server := range s.servers {
		asking.Go(func() {
			if !listensAt(limited, server, reached.Conn().RemoteAddr()) {
				s.askTimeline(limited, server)
			}
		})
	}
	if asking.Wait(); ctx.Err() == nil && limited.Err() != nil {
		s.slowSurvey.Store(new(time.Now()))
	}
	return ctx.Err()
}

func (s *Source) askTimeline(ctx context.Context, server *pgconn.Config) {
	config := server.Copy()
	config.Password, config.ValidateConnect = s.passwords.inUse(), nil
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	if s.comparesTimeline(ctx, conn) {
		if run, err := runOf(ctx, conn); err == nil {
			s.sight(conn, run, false)
		}
	}
}
