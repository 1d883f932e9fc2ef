package source

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// An attempt that failed, or must wait for writers, is followed by another after a pause between these.
	minRecopyPause, maxRecopyPause = 5 * time.Millisecond, 5 * time.Second
	// The backlog of a table that waits is looked at once in trimEvery, and dropped if it is over trimSteps.
	trimEvery, trimSteps = 250 * time.Millisecond, 4
)

// gate is what the recopier needs of the fence.
type gate interface {
	Catalog() (*catalog.Catalog, <-chan struct{})
	Send(ctx context.Context, steps ...fence.Step) (lsn.Position, error)
}

// recopier copies the tables that the catalog marks, beside the stream.
//
// It reads a table at one snapshot, and has the fence attach the rows to commits. After them come
// Replay ops for the changes since that snapshot, which package entry explains. The last step clears
// the mark. So all that nodes need is in their log. The recopier's own state may be lost at any time:
// the next attempt starts afresh, or carries on from the last range that the catalog records.
//
// Small tables go many to a commit. Large ones go one at a time beside those, the least work first, in many commits.
// It takes no lock that a writer would wait for.
type recopier struct {
	source *Source
	fence  gate
	// jobs has one for each mark, and belongs to run.
	jobs map[catalog.TableID]*job

	// leastWaiting is the least work among the large tables that are ready and wait for their turn, in bytes.
	leastWaiting atomic.Int64

	mu sync.Mutex
	// backlog has each table's changes that wait, leaving out those from before the stream. It
	// only sizes the steps: the tables bound the memory of a step of any size.
	backlog map[catalog.TableID]volume
}

// volume is the number and the size of some ops.
type volume struct{ ops, bytes int }

func (v volume) with(ops ...entry.Op) volume {
	for i := range ops {
		v.ops, v.bytes = v.ops+1, v.bytes+len(ops[i].New)
	}
	return v
}

// exceeds reports whether the volume is over that of some steps.
func (v volume) exceeds(steps int) bool { return v.ops > steps*stepOps || v.bytes > steps*stepBytes }

// opsIn gives about how many of the ops make up some steps.
func (v volume) opsIn(steps int) int {
	return steps * min(stepOps, max(1, stepBytes*v.ops/max(1, v.bytes)))
}

// job is the copy that one mark asks for.
type job struct {
	table *catalog.Table
	// writers are the transactions that had written the table by the time of the mark. The log may lack
	// their changes, or have them under an enum's old labels, so the snapshot must see them end.
	writers []uint32
	watched bool // writers has been filled in
	large   bool
	running bool
	pause   time.Duration
	due     time.Time
	// refusal is the last of the attempts that the database refused for a lasting reason, and refusals counts them.
	refusal  error
	refusals int
}

// largeEnd is how the attempt at a large table ended.
type largeEnd struct {
	job *job
	err error
}

func newRecopier(s *Source, fence gate) *recopier {
	return &recopier{source: s, fence: fence, backlog: map[catalog.TableID]volume{}}
}

// observe takes the entries that the stream has handed on.
func (r *recopier) observe(entries []*entry.Entry) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 0; i < len(entries) && err == nil; i++ {
		err = entries[i].Bookkeeping(func(op *entry.Op) {
			switch {
			case op.Kind == entry.SetCatalog && len(r.backlog) > 0:
				copying := op.Catalog.Copying()
				maps.DeleteFunc(r.backlog, func(id catalog.TableID, _ volume) bool { return !slices.Contains(copying, id) })
			case op.Table == catalog.BacklogID:
				table := entry.DeferredTable(op.New)
				r.backlog[table] = r.backlog[table].with(*op)
			}
		})
	}
	return err
}

// subtract notes that changes have left a table's backlog, and gives what waits. It takes them to be of the mean size.
func (r *recopier) subtract(table catalog.TableID, changes int) (waiting volume) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if before := r.backlog[table]; before.ops > changes {
		waiting = volume{before.ops - changes, before.bytes - before.bytes/before.ops*changes}
	}
	r.backlog[table] = waiting
	return waiting
}

// run copies the marked tables until ctx ends.
func (r *recopier) run(ctx context.Context) {
	defer r.source.copies.expect(nil)
	var beside sync.WaitGroup
	defer beside.Wait()
	ended, busy := make(chan largeEnd, 1), false
	for ctx.Err() == nil {
		cat, changed := r.fence.Catalog()
		r.plan(cat)
		r.trimBacklogs(ctx)
		r.reportFailures(ctx)
		ready := r.ready(ctx)
		r.copySmall(ctx, slices.DeleteFunc(slices.Clone(ready), func(j *job) bool { return j.large }))
		if j := r.pickLarge(ready, busy); j != nil {
			table := j.table
			busy, j.running = true, true
			beside.Go(func() { ended <- largeEnd{j, r.copyLarge(ctx, table)} })
		}
		select {
		case o := <-ended:
			busy, o.job.running = false, false
			o.job.settle(ctx, o.err)
		case <-r.nextDue(busy):
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// pickLarge gives the job that is to run next, if any, and tells the one that runs of the others.
func (r *recopier) pickLarge(ready []*job, busy bool) (next *job) {
	left := func(j *job) int64 { return r.source.copies.left(j.table.ID) }
	large := slices.DeleteFunc(ready, func(j *job) bool { return !j.large })
	slices.SortStableFunc(large, func(a, b *job) int { return cmp.Compare(left(a), left(b)) })
	if len(large) > 0 && !busy {
		next, large = large[0], large[1:]
	}
	if len(large) > 0 {
		r.leastWaiting.Store(left(large[0]))
	} else {
		r.leastWaiting.Store(math.MaxInt64)
	}
	return next
}

// plan keeps a job for each mark on a published table.
func (r *recopier) plan(cat *catalog.Catalog) {
	r.source.setbacks.keepMarked(cat)
	jobs := map[catalog.TableID]*job{}
	for _, table := range cat.Tables {
		if table.Copying == 0 || table.Publication == "" {
			continue
		}
		j := r.jobs[table.ID]
		if j == nil || j.table.Copying != table.Copying || j.table.Publication != table.Publication {
			j = &job{pause: minRecopyPause}
		}
		j.table, jobs[table.ID] = table, j
	}
	r.jobs = jobs
	r.source.copies.expect(slices.Collect(maps.Keys(jobs)))
}

// nextDue fires when a job has had its pause, or backlogs may need trimming. It is nil if there is no job.
func (r *recopier) nextDue(busy bool) <-chan time.Time {
	if len(r.jobs) == 0 {
		return nil
	}
	soonest := trimEvery
	for _, j := range r.jobs {
		if !j.large || !busy {
			soonest = min(soonest, time.Until(j.due))
		}
	}
	return time.After(soonest)
}

// trimBacklogs bounds the backlog of each table that waits for its turn or for a writer. Its snapshot is
// yet to come, and will have those changes.
func (r *recopier) trimBacklogs(ctx context.Context) {
	for _, j := range r.jobs {
		if waiting := r.subtract(j.table.ID, 0); !j.running && waiting.exceeds(trimSteps) && r.replayStep(ctx, j.table, "", waiting.ops) == nil {
			r.subtract(j.table.ID, waiting.ops)
		}
	}
}

// ready gives the jobs that can be tried now, those that have waited longest first.
func (r *recopier) ready(ctx context.Context) (ready []*job) {
	var tables []uint32
	for id, j := range r.jobs {
		if !j.running && !j.due.After(time.Now()) {
			ready, tables = append(ready, j), append(tables, uint32(id))
		}
	}
	if len(ready) == 0 {
		return nil
	}
	open := map[catalog.TableID][]uint32{}
	var table uint32
	var writers []uint32
	rows, _ := r.source.pool.Query(ctx, fence.WritersSQL, tables)
	_, err := pgx.ForEachRow(rows, []any{&table, &writers}, func() error { open[catalog.TableID(table)] = slices.Clone(writers); return nil })
	ready = slices.DeleteFunc(ready, func(j *job) bool {
		if err != nil {
			j.settle(ctx, err)
		} else if j.awaits(open[j.table.ID]) {
			j.settle(ctx, errRaced)
		}
		return err != nil || len(j.writers) > 0
	})
	slices.SortFunc(ready, func(a, b *job) int { return a.due.Compare(b.due) })
	return ready
}

// awaits takes the table's open writers, and reports whether any of them was open at the first call.
func (j *job) awaits(open []uint32) bool {
	if j.watched {
		open = slices.DeleteFunc(open, func(id uint32) bool { return !slices.Contains(j.writers, id) })
	}
	j.writers, j.watched = open, true
	return len(open) > 0
}

// settle takes the end of an attempt. After a success, the next catalog has no mark for the job.
func (j *job) settle(ctx context.Context, err error) {
	if lasting(err) {
		j.refusal, j.refusals = err, j.refusals+1
	}
	longest := maxRecopyPause
	switch {
	case errors.Is(err, errLarge):
		j.large = true
		return
	case errors.Is(err, errHeld): // A vacuum can take hours.
		longest = time.Second
	case err == nil, ctx.Err() != nil, errors.Is(err, errRaced), errors.Is(err, errYielded), errors.Is(err, fence.ErrSuperseded):
		longest = 2 * yieldPoll
	case j.pause == maxRecopyPause:
		slog.Warn("could not copy a table, and will retry", "table", copytext.TableName(j.table), "error", explain("copying", err))
	default:
		j.pause = min(4*j.pause, maxRecopyPause)
	}
	j.due, j.pause = time.Now().Add(min(j.pause, longest)), min(2*j.pause, longest)
}
