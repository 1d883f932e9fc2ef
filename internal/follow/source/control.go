package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/entry"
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

const controlColumns = "version, term, beat, document"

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
	return s.control(ctx, "UPDATE fanlight.control SET version = version + 1, term = $4, beat = 0, document = $3 "+
		"WHERE id = 1 AND version = $1 AND beat = $2 RETURNING "+controlColumns, old.Version, old.Beat.Number, document, term)
}

// Heartbeat makes a commit whose entry has beat, or returns ErrConflict if that term is over.
// Numbers start at 1. A later Swap in the term repeats the last beat in its own entry.
func (s *Source) Heartbeat(ctx context.Context, beat entry.Beat) (Control, error) {
	return s.control(ctx, "UPDATE fanlight.control SET beat = $2 WHERE id = 1 AND term = $1 RETURNING "+controlColumns,
		beat.Term, beat.Number)
}

func (s *Source) control(ctx context.Context, sql string, args ...any) (Control, error) {
	var c Control
	err := s.pool.QueryRow(ctx, sql, args...).Scan(&c.Version, &c.Beat.Term, &c.Beat.Number, &c.Document)
	if errors.Is(err, pgx.ErrNoRows) {
		return Control{}, ErrConflict
	}
	return c, explain("using the control row", err)
}

// Evict ends the connections of every other node, and any node's stream, this one's included.
// A new reader calls it first, because a paused one still holds the slot.
func (s *Source) Evict(ctx context.Context) error {
	_, err := s.pool.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "+
		"WHERE datname = $1 AND application_name LIKE '"+NodePrefix+"%' AND application_name <> $2", s.database, s.name)
	return explain("ending other nodes' connections", err)
}
