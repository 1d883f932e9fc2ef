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

// surveyWait is how long a node waits for the URL's other servers to tell their timelines.
const surveyWait = 2 * time.Second

const (
	timelineQuery = "SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn())"
	timelineKey   = "timeline"
)

var errFormerPrimary = errors.New("another server in the URL has been promoted since this one was the primary: if it is the primary again, restart this node")

// checkTimeline passes over a former primary that has started again. A promotion begins a later timeline.
func (s *Source) checkTimeline(ctx context.Context, conn *pgconn.PgConn) error {
	if len(s.servers) < 2 || setup.IsStandIn(conn) || passOverStandby(ctx, conn) != nil {
		return nil
	}
	timeline, known := conn.CustomData()[timelineKey].(uint64)
	if !known {
		results, err := conn.Exec(ctx, timelineQuery).ReadAll()
		if err != nil {
			return err
		}
		if timeline, err = strconv.ParseUint(string(results[0].Rows[0][0][:8]), 16, 32); err != nil {
			return err
		}
		conn.CustomData()[timelineKey] = timeline
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	major, _, _ := strings.Cut(conn.ParameterStatus("server_version"), ".")
	if s.timelines[major] = max(s.timelines[major], timeline); timeline < s.timelines[major] {
		return errFormerPrimary
	}
	return nil
}

// vouchFor is identify for a server that no other in the URL has superseded. It asks those once for each
// identity, since a node that has just started has seen no timeline.
func (s *Source) vouchFor(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	identity, err := identify(ctx, conn)
	if err != nil || len(s.servers) < 2 || s.pin.Load() != nil {
		return identity, err
	}
	if s.surveyed.Swap(identity) != identity {
		s.survey(ctx, conn)
	}
	if err = s.checkTimeline(ctx, conn); err != nil {
		conn.Close(ctx)
		return 0, err
	}
	return identity, nil
}

func (s *Source) survey(ctx context.Context, reached *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	var asking sync.WaitGroup
	for _, server := range s.servers {
		asking.Go(func() {
			if listensAt(ctx, server, reached.Conn().RemoteAddr()) {
				return
			}
			config := server.Copy()
			config.Password, config.ValidateConnect = s.passwords.inUse(), nil
			if conn, err := pgconn.ConnectConfig(ctx, config); err == nil {
				_ = s.checkTimeline(ctx, conn) // It only has to note the latest.
				conn.Close(ctx)
			}
		})
	}
	asking.Wait()
}
