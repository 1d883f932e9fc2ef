package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/sql/reach"
)

// errOptionsLost means that the database may want tables published that are left out.
var errOptionsLost = errors.New("the database may have lost options of fanlight setup")

// recallOptions gives the database back the options that it has lost, once any restore is over.
func (s *Source) recallOptions(ctx context.Context, restoring bool) error {
	var lost bool
	err := s.pool.QueryRow(ctx, `SELECT bool_or(fanlight.recall_options(told, $2::boolean)) IS TRUE
		FROM `+setup.EditionGuard+`, (SELECT NULL::jsonb UNION ALL SELECT jsonb_array_elements($1)) records (told)`,
		cmp.Or(s.SetupOptions().Record, "[]"), restoring).Scan(&lost)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errOptionsLost, err)
	case lost && restoring:
		return fmt.Errorf("%w, and gets them back when the restore has ended", errOptionsLost)
	case lost:
		slog.Warn("the database had lost options of fanlight setup, as after a restore, so nodes have put back those that they remember")
	}
	return nil
}

// keepOptions has the database note what is left out now, and remembers its options. seen has the columns that the reader leaves out,
// which may since have lost the names that showed it.
func (s *Source) keepOptions(ctx context.Context, seen ...reach.LeftOut) error {
	var lookedAt uint32
	if err := s.pool.QueryRow(ctx, `SELECT pg_snapshot_xmin(pg_current_snapshot())::xid, fanlight.keep_options()
		FROM set_config('fanlight.looked_at', concat(nullif($1::int8, 0)), true) looked, set_config('fanlight.seen_columns', concat($2::jsonb), true) seen`,
		s.options.lookedAt.Load(), seen).Scan(&lookedAt, nil); err != nil {
		return err
	}
	s.options.lookedAt.Store(lookedAt)
	var now SetupOptions
	err := s.pool.QueryRow(ctx, "SELECT jsonb_build_array(o) FROM fanlight.options_to_remember() o WHERE o IS NOT NULL").Scan(&now.Record)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	s.LearnSetupOptions(now)
	return err
}
