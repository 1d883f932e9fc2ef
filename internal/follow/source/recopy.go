package source

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// stepOps is how many rows or changes go into one commit, and so what another commit can be behind.
	stepOps = 1024
	// maxStepBytes keeps a step within what PostgreSQL can log. Only a huge row comes near it.
	maxStepBytes = 256 << 20
	appliedPoll  = 500 * time.Microsecond
	// An attempt that failed is followed by another after a pause between these.
	minRecopyPause, maxRecopyPause = 100 * time.Millisecond, 5 * time.Second
)

var errSuperseded = errors.New("a migration or another reader has ended this attempt")

// recopier copies again the tables that the catalog marks, beside the stream and through it.
//
// It reads a table at one snapshot, and sends the rows back to the primary in small commits. After
// them come Replay ops for the changes since that snapshot, which package entry explains. The last of
// these commits clears the mark. So all that nodes need is in the log, and every reader builds the
// same entries. The recopier's own state may be lost at any time: the next attempt starts afresh.
//
// It takes no lock that a writer would wait for.
type recopier struct {
	source *Source
	moved  chan struct{}

	// These describe the stream up to taken.
	mu      sync.Mutex
	taken   lsn.Position
	copying []catalog.TableID
	// backlog counts each table's changes that wait, leaving out those from before the stream. It
	// only sizes the steps.
	backlog map[catalog.TableID]int
}

func newRecopier(s *Source, cat *catalog.Catalog) *recopier {
	return &recopier{source: s, moved: make(chan struct{}, 1), copying: cat.Copying(), backlog: map[catalog.TableID]int{}}
}

// observe takes the entries that the stream has handed on.
func (r *recopier) observe(entries []*entry.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range entries {
		r.taken = e.Position
		for i := range e.Ops {
			switch op := &e.Ops[i]; {
			case op.Kind == entry.SetCatalog:
				if r.copying = op.Catalog.Copying(); len(r.copying) == 0 {
					clear(r.backlog)
				}
				signal(r.moved)
			case op.Table == catalog.BacklogID:
				r.backlog[entry.DeferredTable(op.New)]++
			}
		}
	}
	if len(r.copying) > 0 {
		signal(r.moved)
	}
}

// await returns when a condition on the fields under mu holds.
func (r *recopier) await(ctx context.Context, holds func() bool) error {
	for {
		r.mu.Lock()
		held := holds()
		r.mu.Unlock()
		if held {
			return nil
		}
		select {
		case <-r.moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// run copies the marked tables in turn, until ctx ends.
func (r *recopier) run(ctx context.Context) {
	var tables []catalog.TableID
	for pause := minRecopyPause; r.await(ctx, func() bool { tables = r.copying; return len(tables) > 0 }) == nil; {
		for _, table := range tables {
			switch err := r.copy(ctx, table); {
			case ctx.Err() != nil:
				return
			case err == nil:
				pause = minRecopyPause
			case errors.Is(err, errSuperseded) || errors.Is(err, errRaced) || sqlState(err) == stateLockTimeout:
				_ = wait.Sleep(ctx, minRecopyPause)
			default:
				slog.Warn("could not copy a table again, and will retry", "table_id", table, "error", explain("copying", err))
				_ = wait.Sleep(ctx, pause)
				pause = min(2*pause, maxRecopyPause)
			}
		}
	}
}

// attempt is one try at copying a table. The primary refuses its steps once it is not the latest.
type attempt struct {
	*recopier
	table  catalog.TableID
	number int64
}

func (r *recopier) copy(ctx context.Context, table catalog.TableID) error {
	started := time.Now()
	var number *int64
	if err := r.source.pool.QueryRow(ctx, "SELECT fanlight.begin_copy($1)", uint32(table)).Scan(&number); err != nil {
		return err
	}
	if number == nil {
		return errSuperseded
	}
	// The snapshot is taken only now, when no earlier attempt can take more from the backlog.
	read, err := r.source.readTable(ctx, table)
	if err != nil {
		return err
	}
	slog.Info("copying a table again", "table", read.name, "rows", read.rows)
	a := attempt{recopier: r, table: table, number: *number}
	if err := a.sendRows(ctx, read.steps); err != nil {
		return err
	}
	if err := a.replay(ctx, read.snapshot); err != nil {
		return err
	}
	slog.Info("copied a table again", "table", read.name, "took", time.Since(started).Round(time.Millisecond))
	return nil
}

// sendRows replaces what earlier attempts left in the table. It lets go of each step that it has sent.
func (a attempt) sendRows(ctx context.Context, steps [][]byte) error {
	if err := a.step(ctx, pack(entry.Op{Kind: entry.Truncate, Table: a.table})); err != nil {
		return err
	}
	for i, ops := range steps {
		if len(ops) > maxStepBytes {
			slog.Warn("a row is too large to send through the log, so all tables are copied again", "table_id", a.table)
			return errors.Join(a.source.abandonCopies(ctx), errSuperseded)
		}
		if err := a.step(ctx, ops); err != nil {
			return err
		}
		steps[i] = nil
	}
	return nil
}

// replay works off the backlog, and ends the copy with what is left when that is little.
func (a attempt) replay(ctx context.Context, copied string) error {
	limit := stepOps
	for waiting := a.subtract(0); ; {
		if waiting <= limit {
			// This waits for open migrations, and meanwhile the backlog must not pile up.
			if err := a.send(ctx, pack(entry.NewReplay(a.table, copied, copied, 0)), true); sqlState(err) != stateLockTimeout {
				return err
			}
			waiting = a.subtract(0)
			continue
		}
		var settled string
		if err := a.source.pool.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&settled); err != nil {
			return err
		}
		if err := a.step(ctx, pack(entry.NewReplay(a.table, copied, settled, limit))); err != nil {
			return err
		}
		before := waiting
		if waiting = a.subtract(limit); waiting >= before {
			limit *= 2 // The table is written faster than this.
		}
	}
}

// subtract notes that changes have left the backlog, and gives the number that wait.
func (a attempt) subtract(changes int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.backlog[a.table] = max(0, a.backlog[a.table]-changes)
	return a.backlog[a.table]
}

// step sends ops, and then rests for half as long as they took to be applied. So the copy slows down
// when the primary, the stream or the tables do, and a node that is slower than this one keeps up too.
func (a attempt) step(ctx context.Context, ops []byte) error {
	for {
		started := time.Now()
		err := a.send(ctx, ops, false)
		if err == nil {
			return wait.Sleep(ctx, min(time.Since(started)/2, time.Second))
		}
		if sqlState(err) != stateLockTimeout {
			return err // It may have committed all the same, so it cannot be sent again.
		}
	}
}

// send commits ops on the primary, and waits until the stream and the tables have got that far.
func (a attempt) send(ctx context.Context, ops []byte, last bool) error {
	var text *string
	if err := a.source.pool.QueryRow(ctx, "SELECT fanlight.send_copy($1, $2, $3, $4)", uint32(a.table), a.number, ops, last).Scan(&text); err != nil {
		return err
	}
	if text == nil {
		return errSuperseded
	}
	position, err := lsn.Parse(*text)
	if err != nil {
		return err
	}
	err = a.await(ctx, func() bool { return a.taken > position })
	for applied := a.source.config.Applied; err == nil && applied != nil && applied() <= position; {
		err = wait.Sleep(ctx, appliedPoll)
	}
	return err
}

func pack(ops ...entry.Op) []byte { return entry.NewPart(ops).Bytes }

func (s *Source) abandonCopies(ctx context.Context) error {
	_, err := s.pool.Exec(ctx, "SELECT fanlight.abandon_copies()")
	return err
}
