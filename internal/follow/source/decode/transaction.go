package decode

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/large"
	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// chunkBytes is how much of a transaction one goroutine decodes at a time.
const chunkBytes = 128 << 10

// transaction collects the changes of one commit. Full runs are decoded in the background while more
// arrive, so a large transaction is ready almost as soon as its last message is read. A small one
// never leaves the caller's goroutine.
type transaction struct {
	id uint32
	// known is set if it ends at or before the decoder's head.
	known, replicated bool
	// matters is set unless it has only others' logical messages, which make no entry.
	matters  bool
	receipts receipts
	// relations, unless nil, holds those that were described inside it.
	relations map[uint32]*relation
	offer     func(*entry.Part)
	shelving
	// heldBytes counts the messages of the runs that are not on the shelf.
	shelf     *spool.Spool
	heldBytes int

	runs []*run
	// count is the number of all changes, and bytes the size of all messages that came.
	count, bytes int
	// messages and changes become the next run.
	messages []byte
	changes  []change
	// workers is nil until the transaction is large.
	workers *errgroup.Group
	// setsCatalog is set once it has changed the stand-in's catalog, after which no guess would hold.
	setsCatalog bool

	// digest covers the changes so far, if digests is set. repeated is set if nothing else of them is needed,
	// and dormant while runs are not worth decoding ahead. See Rival.
	digest                     uint64
	digests, repeated, dormant bool
}

func newWorkers() *errgroup.Group {
	workers := &errgroup.Group{}
	workers.SetLimit(runtime.GOMAXPROCS(0))
	return workers
}

// add takes a change, which will probably be resolved under guess.
func (t *transaction) add(rel *relation, message []byte, guess *catalog.Catalog) {
	if t.digests && rel != beatMessages {
		t.digest = nextDigest(t.digest, rel, message)
	}
	if t.repeated {
		return
	}
	t.messages = append(large.Grow(t.messages, len(message)), message...)
	t.changes = append(t.changes, change{relation: rel, end: len(t.messages)})
	t.count, t.bytes = t.count+1, t.bytes+len(message)
	t.setsCatalog = t.setsCatalog || rel.own == catalogTable
	if len(t.messages) >= chunkBytes {
		t.endRun(guess)
	}
}

// endRun starts to decode the changes so far.
func (t *transaction) endRun(guess *catalog.Catalog) {
	if len(t.changes) == 0 {
		return
	}
	r := &run{}
	t.cut(r)
	if t.workers == nil {
		t.workers = newWorkers()
	}
	if t.heldBytes > t.maxHeldBytes {
		t.startShelf()
	}
	if r.offer, r.shelf = t.offer, t.shelf; r.shelf == nil {
		t.heldBytes += r.bytes
	}
	if t.setsCatalog || t.dormant {
		t.workers.Go(func() error { r.err = r.shelve(); return nil })
	} else {
		t.workers.Go(func() error { r.decode(guess); return nil })
	}
}

// startShelf sends all further runs to a shelf, if there can be one.
func (t *transaction) startShelf() {
	if t.shelf == nil && t.dir != nil {
		t.shelf = spool.New(t.dir)
	}
}

// cut moves the changes so far into an empty run.
func (t *transaction) cut(r *run) {
	r.messages, r.changes = large.Take(&t.messages), append(r.changes, t.changes...)
	r.count, r.bytes = len(r.changes), len(r.messages)
	t.runs, t.changes = append(t.runs, r), t.changes[:0]
	if cap(t.messages) > 4*chunkBytes {
		t.messages = nil // One huge row should not be paid for forever.
	}
}

func (t *transaction) settle() {
	if t.workers != nil {
		_ = t.workers.Wait() // Each run keeps its own error.
	}
}

// keep drops all changes but the first n. It is called between runs.
func (t *transaction) keep(n int) {
	t.settle()
	t.count = n
	for i, r := range t.runs {
		if n < r.count {
			t.runs = slices.Delete(t.runs, i, len(t.runs))
			if n > 0 {
				r.count, r.outcome, t.runs = n, outcome{}, append(t.runs, r)
			}
			return
		}
		n -= r.count
	}
}

// smallCommit is what a commit of a few rows needs beside its entry, in one allocation.
type smallCommit struct {
	commit  Commit
	run     run
	runs    [1]*run
	changes [2]change
}

// smallCommits would otherwise be a sixth of a reader's garbage.
var smallCommits = sync.Pool{New: func() any { return new(smallCommit) }}

// Recycle ends all use of the commit. Its entry stays as it is.
func (c *Commit) Recycle() {
	if small := c.home; small != nil {
		*small = smallCommit{}
		smallCommits.Put(small)
	}
}

// finish leaves the transaction empty.
func (t *transaction) finish(guess *catalog.Catalog) *Commit {
	small := smallCommits.Get().(*smallCommit)
	if t.workers != nil {
		t.endRun(guess)
		t.settle()
	} else if len(t.changes) > 0 {
		t.runs, small.run.changes = small.runs[:0], small.changes[:0]
		t.cut(&small.run)
	}
	c := &small.commit
	*c = Commit{Entry: &entry.Entry{Replicated: t.replicated}, Transaction: t.id, Digest: t.digest, runs: t.runs, shelf: t.shelf, home: small}
	t.shelf, t.heldBytes, t.bytes, t.digest = nil, 0, 0, 0
	t.runs, t.count, t.workers, t.replicated, t.setsCatalog = nil, 0, nil, false, false
	return c
}
