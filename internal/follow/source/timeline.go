package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// A former primary has no record of the promotion or the upgrade, and looks just like a restored server. So a node goes back to an
// earlier timeline only on the word of the host that had the later one, or when the URL no longer lists that host.

// holdFor is how long after a node has chosen or used a server its logins pass over any other.
const holdFor = time.Second

const (
	timelineQuery = `SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn())`
	timelineKey   = "timeline"
	systemQuery   = `SELECT system_identifier FROM pg_catalog.pg_control_system()`
	// A standby that gets no log may be on its way to any timeline, so it gives no row.
	standbyTimelineQuery = `SELECT greatest(timeline_id, min_recovery_end_timeline)
		FROM pg_catalog.pg_control_checkpoint(), pg_catalog.pg_control_recovery(), pg_catalog.pg_stat_wal_receiver`
)

// ErrFormerPrimary comes with what an operator can do about it.
var ErrFormerPrimary = errors.New("the server is a former primary")

var errNotFollowed = errors.New("the server is not the one that nodes follow")

// Timeline gives the one that the cluster last followed, as far as this node knows.
func (s *Source) Timeline() lsn.Timeline { return *s.timeline.Load() }

// LearnTimeline takes a peer's Timeline. One of a host that the URL does not list may be another database's.
func (s *Source) LearnTimeline(told lsn.Timeline) {
	if told.Replaces(s.Timeline()) && s.serverNamed(told.Host) != nil {
		s.reviseTimeline(func(known lsn.Timeline) (lsn.Timeline, bool) { return told, told.Replaces(known) })
	}
}

// LearnReader takes the Identity and the Timeline of a peer that is reading the log. Two servers can have
// one number, so its word on the host counts too.
func (s *Source) LearnReader(identity uint64, told lsn.Timeline) {
	if told.Number != 0 && s.serverNamed(told.Host) != nil {
		s.lastRead.Store(&vouched{identity: identity, at: time.Now()})
		s.reviseTimeline(func(known lsn.Timeline) (lsn.Timeline, bool) { return told, !known.Replaces(told) })
	}
}

func (s *Source) recallTimeline(stored lsn.Timeline) {
	if stored.Number != 0 && s.serverNamed(stored.Host) == nil {
		stored = stored.GivenUp()
	}
	s.timeline.Store(&stored)
	s.recalled = time.Now()
}

func (s *Source) reviseTimeline(revise func(known lsn.Timeline) (next lsn.Timeline, due bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if next, due := revise(s.Timeline()); due {
		s.timeline.Store(&next)
	}
}

// followTimeline notes a server's timeline, unless the node knows of a later one.
func (s *Source) followTimeline(seen lsn.Timeline) {
	s.reviseTimeline(func(known lsn.Timeline) (lsn.Timeline, bool) {
		return known.Then(seen), seen.Host != "" && !seen.Precedes(known)
	})
}

func hostName(server *pgconn.Config) string {
	return net.JoinHostPort(server.Host, strconv.Itoa(int(server.Port)))
}

func (s *Source) serverNamed(host string) *pgconn.Config {
	if i := slices.IndexFunc(s.servers, func(server *pgconn.Config) bool { return hostName(server) == host }); i >= 0 {
		return s.servers[i]
	}
	return nil
}

func (s *Source) comparesTimelines(conn *pgconn.PgConn) bool {
	return len(s.servers) > 1 && !setup.IsStandIn(conn)
}

// timelineOf gives the version, the number and the system of a session's server.
func timelineOf(ctx context.Context, conn *pgconn.PgConn) (lsn.Timeline, error) {
	seen, known := conn.CustomData()[timelineKey].(lsn.Timeline)
	if known {
		return seen, nil
	}
	seen.Major, _, _ = strings.Cut(conn.ParameterStatus("server_version"), ".")
	// The reply to any query may say that the standby has been promoted.
	query, standby := timelineQuery, dburl.IsStandby(conn)
	if standby {
		query = standbyTimelineQuery
	}
	results, err := conn.Exec(ctx, query).ReadAll()
	switch {
	case err != nil:
	case !standby:
		seen.Number, err = strconv.ParseUint(string(results[0].Rows[0][0][:8]), 16, 32)
	case len(results[0].Rows) == 0:
		err = dburl.ErrStandby
	default:
		seen.Number, err = strconv.ParseUint(string(results[0].Rows[0][0]), 10, 32)
	}
	if err == nil {
		seen.System, err = systemOf(ctx, conn)
	}
	if err == nil && !standby {
		conn.CustomData()[timelineKey] = seen
	}
	return seen, err
}

// systemOf gives zero if the server will not tell.
func systemOf(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	results, err := conn.Exec(ctx, systemQuery).ReadAll()
	if sqlState(err) == stateNoPrivilege {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	system, err := strconv.ParseInt(string(results[0].Rows[0][0]), 10, 64)
	return uint64(system), err
}

// precedes is false for a server that has told no timeline.
func precedes(earlier, later lsn.Timeline) bool {
	return earlier.Number != 0 && earlier.Precedes(later)
}

// noticeRestore gives the timeline up if a login has reached its host, and that is on an earlier one now.
func (s *Source) noticeRestore(ctx context.Context, conn *pgconn.PgConn) {
	known := s.Timeline()
	server := s.serverNamed(known.Host)
	if !s.comparesTimelines(conn) || known.Number == 0 || server == nil {
		return
	}
	seen, err := timelineOf(ctx, conn)
	if err == nil && precedes(seen, known) && listensAt(ctx, server, conn.Conn().RemoteAddr()) {
		slog.Info("the database has gone back to an earlier timeline", "host", known.Host, "from", known.Number, "to", seen.Number)
		s.reviseTimeline(func(now lsn.Timeline) (lsn.Timeline, bool) { return known.GivenUp(), now == known })
	}
}

// refuseFormer fails for a primary whose timeline the cluster has left.
func refuseFormer(seen, known lsn.Timeline) error {
	if !precedes(seen, known) {
		return nil
	}
	return fmt.Errorf("%w: it is on timeline %d of version %s, and nodes have since followed %s on timeline %d of version %s. Bring that host back, or to follow this server, take that host out of --db",
		ErrFormerPrimary, seen.Number, seen.Major, known.Host, known.Number, known.Major)
}

// checkTimeline sends a login past a former primary. It does the same for any server but the chosen one, unless
// the node may have lost that and the session is one that vouchFor will look into.
func (s *Source) checkTimeline(ctx context.Context, conn *pgconn.PgConn, replicates bool) error {
	if !s.comparesTimelines(conn) || dburl.IsStandby(conn) {
		return nil
	}
	seen, err := timelineOf(ctx, conn)
	if err != nil {
		return err
	}
	if err := refuseFormer(seen, s.Timeline()); err != nil {
		return err
	}
	identity, err := identify(ctx, conn)
	if chosen := s.chosen.Load(); err == nil && chosen != nil && chosen.identity != identity && (replicates || time.Since(chosen.at) < holdFor) {
		return errNotFollowed
	}
	return err
}
