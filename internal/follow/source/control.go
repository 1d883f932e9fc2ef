package source

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

// Control is the one row on the primary that settles what the cluster must agree on.
type Control struct {
	// Version rises with each change of Document.
	Version uint64
	// Beat is the reader's term and its last heartbeat.
	Beat entry.Beat
	// Document is the cluster's own, and is empty at first.
	Document string
}

const (
	controlColumns = "version, term, beat, document"
	// controlMemory is how long a row that was read is good enough to put back.
	controlMemory = 10 * time.Second
)

// Control reads the control row.
func (s *Source) Control(ctx context.Context) (Control, error) {
	return s.control(ctx, "SELECT "+controlColumns+" FROM fanlight.control WHERE id = 1")
}

// Swap replaces the document, or returns ErrConflict if it has changed since old.
func (s *Source) Swap(ctx context.Context, old Control, document string) (Control, error) {
	return s.control(ctx, "UPDATE fanlight.control SET version = version + 1, document = $2 "+
		"WHERE id = 1 AND version = $1 RETURNING "+controlColumns, old.Version, document)
}

// Seize is Swap that also starts a term, which must be below 2^63. A heartbeat since old is a
// conflict too, so a reader that is alive keeps its lease.
func (s *Source) Seize(ctx context.Context, old Control, term uint64, document string) (Control, error) {
	c, err := s.control(ctx, "UPDATE fanlight.control SET version = version + 1, term = $4, beat = 0, document = $3 "+
		"WHERE id = 1 AND version = $1 AND beat = $2 RETURNING "+controlColumns, old.Version, old.Beat.Number, document, term)
	if err == nil {
		s.ration.holdTerm(term)
	}
	return c, err
}

// Heartbeat makes a commit whose entry has beat, or returns ErrConflict if that term is over.
// Numbers start at 1. On the stand-in, a later Swap in the term repeats the last beat in its own entry.
func (s *Source) Heartbeat(ctx context.Context, beat entry.Beat) (Control, error) {
	if s.ration.hasLost(beat.Term) {
		return Control{}, ErrConflict
	}
	sql := "UPDATE fanlight.control SET beat = $2 WHERE id = 1 AND term = $1 RETURNING " + controlColumns
	if is, err := s.onPostgreSQL(ctx); err != nil {
		return Control{}, explain("using the control row", err)
	} else if is {
		sql = "WITH c AS (" + sql + ") SELECT c.* FROM c, pg_logical_emit_message(true, '" + decode.BeatPrefix + "', concat(term, ' ', beat))"
	}
	c, err := s.control(ctx, sql, beat.Term, beat.Number)
	if errors.Is(err, ErrConflict) {
		s.loseTerm(beat.Term)
	}
	return c, err
}

func (s *Source) control(ctx context.Context, sql string, args ...any) (c Control, err error) {
	err = s.withConn(ctx, func(conn *pgx.Conn) error {
		query := func() error {
			return conn.QueryRow(ctx, sql, args...).Scan(&c.Version, &c.Beat.Term, &c.Beat.Number, &c.Document)
		}
		if err := query(); !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		if err := s.restoreControl(ctx, conn); err != nil {
			return err
		}
		return query()
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return Control{}, ErrConflict
	}
	if err == nil {
		s.mu.Lock()
		s.lastControl, s.lastControlAt = c, time.Now()
		s.mu.Unlock()
	}
	return c, explain("using the control row", err)
}

// restoreControl puts the row back if it is gone, as after a script that truncates every table. A node
// that has not seen it lately puts back an empty one, which starts a new history.
//
// It names the key, so that it fails on a table that a restore has yet to fill.
func (s *Source) restoreControl(ctx context.Context, conn *pgx.Conn) error {
	var there int
	if err := conn.QueryRow(ctx, "SELECT id FROM fanlight.control WHERE id = 1").Scan(&there); !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	var c Control
	s.mu.Lock()
	if time.Since(s.lastControlAt) < controlMemory {
		c = s.lastControl
	}
	s.mu.Unlock()
	slog.Warn("the row in fanlight.control was deleted, and is put back")
	_, err := conn.Exec(ctx, "INSERT INTO fanlight.control (id, "+controlColumns+") VALUES (1, $1, $2, $3, $4) ON CONFLICT (id) DO NOTHING",
		c.Version, c.Beat.Term, c.Beat.Number, c.Document)
	return err
}

// Evict ends the connections of every other node, and any node's stream, this one's included, and returns when
// they have gone. A new reader calls it first, because a paused one still holds the slot and its places.
//
// A sender whose socket is full gets stuck in saying that it ends, and keeps the slot. Another signal
// frees it, so those that linger get more.
func (s *Source) Evict(ctx context.Context) error {
	const sql = "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity " +
		"WHERE datname = $1 AND application_name LIKE '" + NodePrefix + "%' AND application_name <> $2"
	end := func(sql string, args ...any) (pids []int32, err error) {
		err = s.withConn(ctx, func(conn *pgx.Conn) error {
			rows, _ := conn.Query(ctx, sql, append([]any{s.database, s.name}, args...)...)
			pids, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (pid int32, err error) {
				err = row.Scan(&pid, nil)
				return pid, err
			})
			return err
		})
		return pids, err
	}
	pids, err := end(sql)
	for pause := time.Millisecond; err == nil && len(pids) > 0; pause = min(2*pause, releasePoll) {
		if err = wait.Sleep(ctx, pause); err == nil {
			pids, err = end(sql+" AND pid = ANY ($3)", pids)
		}
	}
	return explain("ending other nodes' connections", err)
}
