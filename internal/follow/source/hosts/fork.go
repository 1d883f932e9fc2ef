package hosts

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

// forkWait outlasts a survey, so that the next one has the answer of a distant server.
const forkWait = 30 * time.Second

// fork is where a server's history left a timeline, and where a shutdown's checkpoint is if that came last. Either may be zero.
type fork struct{ at, stoppedAt lsn.Position }

type forkKey struct{ run, from, to uint64 }

// askFork remembers each answer, since none can change.
func (l *List) askFork(ctx context.Context, server choice.Server, timeline uint64) (fork, error) {
	key := forkKey{server.Run, timeline, server.Number}
	if known, ok := l.forks.Load(key); ok {
		return known.(fork), nil
	}
	answer := l.askingForks.DoChan(fmt.Sprint(key), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forkWait)
		defer cancel()
		conn, err := l.logInToReplicate(ctx, server)
		if err != nil {
			return fork{}, err
		}
		defer conn.Close(ctx)
		forks, err := readHistory(ctx, conn, server.Number)
		found := fork{at: forks[timeline]}
		if found.at != 0 {
			found.stoppedAt, err = physical.FindShutdown(ctx, conn, timeline, found.at)
		}
		if err == nil {
			l.forks.Store(key, found)
		}
		return found, err
	})
	select {
	case result := <-answer:
		return result.Val.(fork), result.Err
	case <-ctx.Done():
		return fork{}, ctx.Err()
	}
}

// TimelineStart asks a server where a timeline after the first began.
func (l *List) TimelineStart(ctx context.Context, server choice.Server, timeline uint64) (start lsn.Position, err error) {
	conn, err := l.logInToReplicate(ctx, server)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	forks, err := readHistory(ctx, conn, timeline)
	for _, at := range forks {
		start = max(start, at)
	}
	return start, err
}

// logInToReplicate is for what SQL would need the right to read files for.
func (l *List) logInToReplicate(ctx context.Context, server choice.Server) (*pgconn.PgConn, error) {
	config := l.loginAt(server.Host)
	config.RuntimeParams["replication"] = "database"
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		identity, err := Identify(ctx, conn)
		if err == nil && identity != server.Run {
			return ErrOutdated
		}
		return err
	}
	return l.logIn(ctx, config)
}

// readHistory gives the position at which each earlier timeline was left.
func readHistory(ctx context.Context, conn *pgconn.PgConn, timeline uint64) (map[uint64]lsn.Position, error) {
	results, err := conn.Exec(ctx, fmt.Sprint("TIMELINE_HISTORY ", timeline)).ReadAll()
	if err != nil {
		return nil, err
	}
	forks := map[uint64]lsn.Position{}
	for line := range strings.Lines(string(results[0].Rows[0][1])) {
		if fields := strings.Fields(line); len(fields) > 1 {
			if number, notNumber := strconv.ParseUint(fields[0], 10, 64); notNumber == nil {
				if forks[number], err = lsn.Parse(fields[1]); err != nil {
					return nil, err
				}
			}
		}
	}
	return forks, nil
}
