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

	"github.com/jackc/pgx/v5"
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
	accept := func(_ context.Context, _ *pgx.Conn, facts tableFacts) error {
		r.source.copies.weigh(table, facts.bytes)
		if facts.bytes > smallBytes {
			return errLarge
		}
		return nil
	}
	found, err := r.source.read(ctx, tableRead{table: table, accept: accept, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: 1}, take: func(rows []value.Row) {
		if more := inserts(table.ID, rows); !tooLarge() {
			ops, size = append(ops, more...), size.with(more...)
		}
	}})
	if err == nil && tooLarge() {
		err = errLarge
	}
	return lastStep(table, found, ops...), err
}

// largeCopy is one attempt at the copy of a large table.
type largeCopy struct {
	*recopier
	// table is the attempt's own, and has the progress that it has logged.
	table *catalog.Table
	// rows counts those that were sent.
	rows atomic.Int64
	// begun is set once rows have been asked for, and advanced once some are kept for the next attempt.
	begun, advanced bool
}

// copyLarge copies a table at one snapshot, or range by range if it suits that.
func (r *recopier) copyLarge(ctx context.Context, table *catalog.Table) error {
	a, started := &largeCopy{recopier: r, table: new(*table)}, time.Now()
	a.table.CopyProgress = nil
	var facts tableFacts
	var inRanges bool
	accept := func(ctx context.Context, conn *pgx.Conn, seen tableFacts) (err error) {
		facts = seen
		r.source.copies.weigh(table, facts.bytes)
		if inRanges, err = r.source.suitsRanges(ctx, conn, table, facts); inRanges {
			return errLarge
		}
		return err
	}
	found, err := a.copyRows(ctx, tableRead{accept: accept}, inserts, func(ctx context.Context) error { return a.startAfresh(ctx) }, func() {
		r.source.copies.advance(table.ID, a.rows.Load(), facts.rows)
	})
	if inRanges {
		found, err = a.copyRanges(ctx, table.CopyProgress, facts)
	}
	if err == nil {
		err = a.drain(ctx, found.snapshot)
	}
	if err == nil {
		err = r.send(ctx, lastStep(a.table, found))
	}
	switch took := time.Since(started); {
	case err == nil:
		slog.Info("copied a table again", "table", copytext.TableName(table), "rows", a.rows.Load(), "took", took.Round(time.Millisecond))
	case a.advanced && !errors.Is(err, fence.ErrSuperseded):
		r.source.setbacks.invest(table.ID, took)
	case a.begun && !lasting(err):
		r.source.setbacks.note(table.ID, took)
	}
	return err
}

// startAfresh drops what earlier attempts have left, and adds more ops.
func (a *largeCopy) startAfresh(ctx context.Context, more ...entry.Op) error {
	slog.Info("copying a table again", "table", copytext.TableName(a.table))
	return a.step(ctx, a.table, append([]entry.Op{{Kind: entry.Truncate, Table: a.table.ID}}, more...)...)
}

// copyRows sends rows while it reads. The read does not wait for that, so those that are ahead wait on disk.
// first runs once the read has given rows or has ended, and before any are sent. sent follows each step.
func (a *largeCopy) copyRows(ctx context.Context, read tableRead, asOps opsMaker, first func(context.Context) error, sent func()) (found findings, err error) {
	parts, shelf := queue.New[*entry.Part](), partShelf{room: a.source.maxHeldBytes}
	if dir := a.source.config.Dir; dir != nil {
		shelf.spool = spool.New(dir)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	both, copying := errgroup.WithContext(ctx)
	read.table, read.beside = a.table, func(context.Context, *pgconn.PgConn) { a.begun = true }
	// The node is serving, so most of its cores are left alone.
	read.Chunking = copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: (runtime.GOMAXPROCS(0) + 3) / 4}
	read.take = func(rows []value.Row) {
		for steps := (len(rows) + stepRows - 1) / stepRows; steps > 0; steps-- {
			run := rows[:len(rows)/steps]
			part, err := shelf.pack(asOps(a.table.ID, run))
			if err != nil {
				fail(err)
				return
			}
			_ = parts.Put(copying, 0, part) // Without a size it cannot wait, or fail.
			rows = rows[len(run):]
		}
	}
	both.Go(func() (err error) {
		if found, err = a.source.read(copying, read); err == nil {
			parts.End(io.EOF)
		}
		return err
	})
	both.Go(func() error { return a.sendRows(copying, parts, first, sent) })
	err = both.Wait()
	return found, cmp.Or(context.Cause(ctx), err)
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

// sendRows sends some parts, whose order does not matter.
func (a *largeCopy) sendRows(ctx context.Context, parts *queue.Queue[*entry.Part], first func(context.Context) error, sent func()) error {
	ready, err := parts.Take(ctx)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := first(ctx); err != nil {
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
				if err := a.step(sending, a.table, ops...); err != nil {
					return err
				}
				a.rows.Add(int64(countInserts(ops)))
				sent()
				return nil
			})
		}
	}
	return cmp.Or(senders.Wait(), ctx.Err())
}

// drain works off the backlog until little is left. copied is as for replayStep.
func (a *largeCopy) drain(ctx context.Context, copied string) error {
	for steps, waiting := 1, a.subtract(a.table.ID, 0); waiting.exceeds(steps); {
		limit := waiting.opsIn(steps)
		if err := a.replayStep(ctx, a.table, copied, limit); err != nil {
			return err
		}
		before := waiting
		if waiting = a.subtract(a.table.ID, limit); waiting.ops >= before.ops {
			steps *= 2 // The table is written faster than this.
		}
	}
	return nil
}

// replayStep takes changes from the backlog, and applies those that copied did not see. If that is empty it applies none,
// and only discards the rows of ranges which they have replaced.
func (r *recopier) replayStep(ctx context.Context, table *catalog.Table, copied string, limit int) error {
	var settled string
	if err := r.source.pool.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&settled); err != nil {
		return err
	}
	if copied == "" && table.CopyProgress != nil {
		return r.step(ctx, table, outdate(table, settled, limit))
	}
	return r.step(ctx, table, entry.NewReplay(table.ID, cmp.Or(copied, settled), settled, limit))
}

// lastStep follows ops with all that is left of the table's backlog, and clears its mark.
func lastStep(table *catalog.Table, found findings, ops ...entry.Op) fence.Step {
	ops = append(ops, entry.NewReplay(table.ID, found.snapshot, found.snapshot, 0))
	return fence.Step{Table: table.ID, Mark: table.Copying, Ops: ops, Progress: table.CopyProgress, Last: true, Drifted: found.drifted}
}

// step sends ops, and then rests for half as long as they took to be applied. So the copy slows down
// when the primary, the stream or the tables do, and a node that is slower than this one keeps up too.
func (r *recopier) step(ctx context.Context, table *catalog.Table, ops ...entry.Op) error {
	started := time.Now()
	if err := r.send(ctx, fence.Step{Table: table.ID, Mark: table.Copying, Ops: ops, Progress: table.CopyProgress}); err != nil {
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

// opsMaker gives the ops that bring a table some rows.
type opsMaker func(catalog.TableID, []value.Row) []entry.Op

func inserts(table catalog.TableID, rows []value.Row) []entry.Op {
	ops := make([]entry.Op, len(rows))
	for i, row := range rows {
		ops[i] = entry.Op{Kind: entry.Insert, Table: table, New: row}
	}
	return ops
}

// upserts is inserts for rows that the table may have.
func upserts(table catalog.TableID, rows []value.Row) []entry.Op {
	ops := make([]entry.Op, 0, 2*len(rows))
	for _, row := range rows {
		ops = append(ops, entry.Op{Kind: entry.Discard, Table: table, Old: row}, entry.Op{Kind: entry.Insert, Table: table, New: row})
	}
	return ops
}

func countInserts(ops []entry.Op) (count int) {
	for i := range ops {
		if ops[i].Kind == entry.Insert {
			count++
		}
	}
	return count
}
