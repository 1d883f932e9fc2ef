package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// One commit has at most stepRows, or about stepOps changes. Another commit can be behind stepsUnderWay of them.
	stepRows, stepOps, stepsUnderWay = 4096, 1024, 2
	// stepBytes is about the most that its changes take, or its small tables.
	stepBytes = 4 << 20
	// stepTextBytes is about the most of a table's text that goes into one step.
	stepTextBytes = 320 << 10
	// smallBytes is the size on disk up to which a table goes in one step.
	smallBytes  = 256 << 10
	appliedPoll = 500 * time.Microsecond
)

// copySmall copies the tables that are small, several to a commit, and notes which are large.
func (r *recopier) copySmall(ctx context.Context, jobs []*job) {
	var steps []fence.Step
	var sent []*job
	var batch volume
	for i, j := range jobs {
		if step, err := r.readSmall(ctx, j.table); err != nil {
			j.settle(ctx, err)
		} else {
			steps, sent, batch = append(steps, step), append(sent, j), batch.with(step.Ops...)
		}
		// A commit that clears a mark carries a whole catalog, so these have more ops than others.
		if len(steps) > 0 && (batch.ops >= 8*stepOps || batch.bytes > stepBytes || i == len(jobs)-1) {
			err := r.send(ctx, steps...)
			for _, j := range sent {
				j.settle(ctx, err)
			}
			steps, sent, batch = nil, nil, volume{}
		}
	}
}

func (r *recopier) readSmall(ctx context.Context, table *catalog.Table) (fence.Step, error) {
	if r.subtract(table.ID, 0).exceeds(1) {
		return fence.Step{}, errLarge
	}
	ops := []entry.Op{{Kind: entry.Truncate, Table: table.ID}}
	var size volume
	// Compressed values and defaults can make a table far larger than it is on disk.
	tooLarge := func() bool { return size.bytes > stepBytes }
	found, err := r.source.read(ctx, tableRead{table: table, maxBytes: smallBytes, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: 1}, take: func(rows []value.Row) {
		if more := inserts(table.ID, rows); !tooLarge() {
			ops, size = append(ops, more...), size.with(more...)
		}
	}})
	if err == nil && tooLarge() {
		err = errLarge
	}
	return lastStep(table, found, ops...), err
}

// copyLarge sends rows while it reads. The read does not wait for that, so those that are ahead wait on disk.
func (r *recopier) copyLarge(ctx context.Context, table *catalog.Table) (err error) {
	started, parts := time.Now(), queue.New[*entry.Part]()
	shelf := partShelf{room: r.source.maxHeldBytes}
	if dir := r.source.config.Dir; dir != nil {
		shelf.spool = spool.New(dir)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var found findings
	var count atomic.Int64
	var begun bool
	defer func() {
		if begun && err != nil && !lasting(err) {
			r.source.setbacks.note(table.ID, time.Since(started))
		}
	}()
	begins := func(context.Context, *pgconn.PgConn) { begun = true }
	both, copying := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		// The node is serving, so most of its cores are left alone.
		decoders := (runtime.GOMAXPROCS(0) + 3) / 4
		found, err = r.source.read(copying, tableRead{table: table, beside: begins, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: decoders}, take: func(rows []value.Row) {
			count.Add(int64(len(rows)))
			for steps := (len(rows) + stepRows - 1) / stepRows; steps > 0; steps-- {
				run := rows[:len(rows)/steps]
				part, err := shelf.pack(inserts(table.ID, run))
				if err != nil {
					fail(err)
					return
				}
				_ = parts.Put(copying, 0, part) // Without a size it cannot wait, or fail.
				rows = rows[len(run):]
			}
		}})
		if err == nil {
			parts.End(io.EOF)
		}
		return err
	})
	both.Go(func() error { return r.sendRows(copying, table, parts) })
	if err := both.Wait(); err != nil || ctx.Err() != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := r.replay(ctx, table, found); err != nil {
		return err
	}
	slog.Info("copied a table again", "table", copytext.TableName(table), "rows", count.Load(), "took", time.Since(started).Round(time.Millisecond))
	return nil
}

// partShelf keeps a copy's first parts in memory, and the others in a spool if it has one. Any goroutine may use it.
type partShelf struct {
	spool *spool.Spool
	room  int
	bytes atomic.Int64
}

func (s *partShelf) pack(ops []entry.Op) (*entry.Part, error) {
	part := &entry.Part{Bytes: entry.NewPart(ops).Bytes}
	if s.spool == nil || s.bytes.Add(int64(part.Size())) <= int64(s.room) {
		return part, nil
	}
	return part.Shelve(s.spool)
}

// sendRows replaces what earlier attempts left by the rows of some parts, whose order does not matter.
func (r *recopier) sendRows(ctx context.Context, table *catalog.Table, parts *queue.Queue[*entry.Part]) error {
	ready, err := parts.Take(ctx)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	slog.Info("copying a table again", "table", copytext.TableName(table))
	if err := r.step(ctx, table, entry.Op{Kind: entry.Truncate, Table: table.ID}); err != nil {
		return err
	}
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(stepsUnderWay)
	for ; len(ready) > 0 && sending.Err() == nil; ready, _ = parts.Take(sending) {
		for i := 0; i < len(ready) && sending.Err() == nil; i++ {
			part := ready[i]
			ready[i] = nil
			senders.Go(func() error {
				ops, err := part.Ops()
				if err != nil {
					return err
				}
				return r.step(sending, table, ops...)
			})
		}
	}
	return cmp.Or(senders.Wait(), ctx.Err())
}

// replay works off the backlog, and ends the copy with what is left when that is little.
func (r *recopier) replay(ctx context.Context, table *catalog.Table, found findings) error {
	for steps, waiting := 1, r.subtract(table.ID, 0); waiting.exceeds(steps); {
		limit := waiting.opsIn(steps)
		if err := r.replayStep(ctx, table, found.snapshot, limit); err != nil {
			return err
		}
		before := waiting
		if waiting = r.subtract(table.ID, limit); waiting.ops >= before.ops {
			steps *= 2 // The table is written faster than this.
		}
	}
	return r.send(ctx, lastStep(table, found))
}

// replayStep takes changes from the backlog, and applies those that copied did not see. If that is empty it applies none.
func (r *recopier) replayStep(ctx context.Context, table *catalog.Table, copied string, limit int) error {
	var settled string
	if err := r.source.pool.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&settled); err != nil {
		return err
	}
	return r.step(ctx, table, entry.NewReplay(table.ID, cmp.Or(copied, settled), settled, limit))
}

// lastStep follows ops with all that is left of the table's backlog, and clears its mark.
func lastStep(table *catalog.Table, found findings, ops ...entry.Op) fence.Step {
	ops = append(ops, entry.NewReplay(table.ID, found.snapshot, found.snapshot, 0))
	return fence.Step{Table: table.ID, Mark: table.Copying, Ops: ops, Last: true, Drifted: found.drifted}
}

// step sends ops, and then rests for half as long as they took to be applied. So the copy slows down
// when the primary, the stream or the tables do, and a node that is slower than this one keeps up too.
func (r *recopier) step(ctx context.Context, table *catalog.Table, ops ...entry.Op) error {
	started := time.Now()
	if err := r.send(ctx, fence.Step{Table: table.ID, Mark: table.Copying, Ops: ops}); err != nil {
		return err
	}
	return wait.Sleep(ctx, min(time.Since(started)/2, time.Second))
}

// send waits until the node's tables have the steps.
func (r *recopier) send(ctx context.Context, steps ...fence.Step) error {
	position, err := r.fence.Send(ctx, steps...)
	for applied := r.source.config.Applied; err == nil && applied != nil && applied() < position; {
		err = wait.Sleep(ctx, appliedPoll)
	}
	return err
}

func inserts(table catalog.TableID, rows []value.Row) []entry.Op {
	ops := make([]entry.Op, len(rows))
	for i, row := range rows {
		ops[i] = entry.Op{Kind: entry.Insert, Table: table, New: row}
	}
	return ops
}
