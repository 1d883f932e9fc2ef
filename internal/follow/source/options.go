package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/jackc/pgx/v5"
)

// SetupOptions is what nodes remember of the setup's options, for a database that a restore has robbed of them.
// Only setup/sql/recall.sql reads the Record.
type SetupOptions struct {
	// Number is higher for later options, and zero for none.
	Number int64
	Record string
}

type optionsMemory struct {
	sync.Mutex
	SetupOptions
}

// SetupOptions gives the latest that this node knows of.
func (s *Source) SetupOptions() SetupOptions {
	s.options.Lock()
	defer s.options.Unlock()
	return s.options.SetupOptions
}

// LearnSetupOptions takes those of a peer, or of the node's disk.
func (s *Source) LearnSetupOptions(told SetupOptions) {
	s.options.Lock()
	defer s.options.Unlock()
	if told.Number > s.options.Number && told.Record != "" {
		s.options.SetupOptions = told
	}
}

// errOptionsLost means that the database may want tables published that are left out.
var errOptionsLost = errors.New("the database may have lost options of fanlight setup")

// recallOptions gives the database back the options that it has lost, once any restore is over.
func (s *Source) recallOptions(ctx context.Context, restoring bool) error {
	var remembered *string
	if known := s.SetupOptions(); known.Number != 0 {
		remembered = &known.Record
	}
	var lost bool
	err := s.pool.QueryRow(ctx, "SELECT fanlight.recall_options($1::jsonb, $2::boolean) IS TRUE FROM fanlight.check_release()", remembered, restoring).Scan(&lost)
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

// keepOptions has the database note what is left out now, and remembers its options.
func (s *Source) keepOptions(ctx context.Context) error {
	if _, err := s.pool.Exec(ctx, "SELECT fanlight.keep_options()"); err != nil {
		return err
	}
	var now SetupOptions
	err := s.pool.QueryRow(ctx, "SELECT (o -> 'number')::int8, o FROM fanlight.options_to_remember() o WHERE o IS NOT NULL").Scan(&now.Number, &now.Record)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	s.LearnSetupOptions(now)
	return err
}
