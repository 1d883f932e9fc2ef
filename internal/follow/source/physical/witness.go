package physical

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// maxChanges bounds those that a witness keeps for its user, and the open transactions that it knows to have written a catalog.
const maxChanges = 1 << 16

// A commit of floodBytes has so many invalidations that sessions of any database may drop all their caches. A round should
// see that at once, while it can still tell that nothing else has happened.
const floodBytes = 1024 * 16

var errTooManyChanges = errors.New("too many transactions have written to the catalogs")

// Change is a commit that may have changed a catalog.
type Change struct {
	// End is that of its record, which is the commit's position.
	End         lsn.Position
	Transaction uint32
	// Inert is set if it was seen to write only to catalogs that are of no interest. It may have written to others before the witness began.
	Inert bool
}

// Interest says which catalogs matter: those of one database and the shared ones, but for some.
type Interest struct {
	Database uint32
	// InertFiles has the numbers of their files. These must be fixed in PostgreSQL's source, so that no other catalog can get one.
	InertFiles []uint32
	// Scribe, if set, is also told of that database's rows.
	Scribe Scribe
}

func (i Interest) covers(w CatalogWrite) bool {
	return (w.Database == 0 || w.Database == i.Database) && !slices.Contains(i.InertFiles, w.File)
}

// Testimony is what a witness has seen. All its testimonies together list the changes that end after From, and by To.
// Both are zero until it has seen where a record starts.
type Testimony struct {
	From, To lsn.Position
	// Changes has those since the last testimony, in order.
	Changes []Change
}

// Witness follows the log, and lists the commits that may have changed a catalog: those that carry invalidations, and those
// of transactions that it has seen write to one. journal/the-witness.md has the assumptions.
//
// One goroutine runs Follow, and another may call the other methods.
type Witness struct {
	news chan struct{}

	mu        sync.Mutex
	testimony Testimony
	// awaited is zero if no position is.
	awaited lsn.Position
}

// NewWitness signals news when it has a change, or has reached a position that is awaited.
func NewWitness(news chan struct{}) *Witness { return &Witness{news: news} }

// Take gives the next testimony.
func (w *Witness) Take() Testimony {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.testimony
	w.testimony.Changes = nil
	return t
}

// Await replaces the position that is awaited.
func (w *Witness) Await(position lsn.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.awaited = position
	w.signalIfReached()
}

func (w *Witness) signalIfReached() {
	if w.awaited != 0 && w.awaited <= w.testimony.To {
		w.awaited = 0
		queue.Signal(w.news)
	}
}

// Follow reads from the page of a position on, until ctx ends or something fails. It uses the connection up.
// What it has testified stays true after that.
func (w *Witness) Follow(ctx context.Context, conn *pgconn.PgConn, from lsn.Position, interest Interest) error {
	finder := newChangeFinder(from-from%PageBytes, interest)
	for log := open(ctx, conn, finder.at, 0); ; {
		data, err := log.take()
		readAt := time.Now()
		if err == nil {
			err = finder.scan(data)
		}
		if err == nil && finder.version != 0 && !slices.Contains(checkedVersions, finder.version) {
			err = fmt.Errorf("%w: its version is %X", errMalformed, finder.version)
		}
		if err == nil {
			err = w.testify(finder)
		}
		if err != nil {
			return err
		}
		if interest.Scribe != nil && finder.to != 0 {
			interest.Scribe.Pause(finder.to, Arrival{log.sentAt, readAt})
		}
	}
}

func (w *Witness) testify(finder *changeFinder) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.testimony.Changes) > maxChanges || len(finder.writers) > maxChanges {
		return errTooManyChanges
	}
	w.testimony = Testimony{finder.from, finder.to, append(w.testimony.Changes, finder.changes...)}
	if len(finder.changes) > 0 {
		finder.changes = finder.changes[:0]
		queue.Signal(w.news)
	}
	w.signalIfReached()
	return nil
}

// changeFinder picks the changes from the records. It does no I/O.
type changeFinder struct {
	scanner
	interest Interest
	// writers has the open transactions that have written to a catalog, and whether one was of interest.
	// That shows even a direct edit of a catalog that no session caches.
	writers map[uint32]bool
	changes []Change
	// write and ending are lent to the scribe.
	write Write
	ending Ending
}

func newChangeFinder(page lsn.Position, interest Interest) *changeFinder {
	f := &changeFinder{interest: interest, writers: map[uint32]bool{}}
	f.scanner = scanner{at: page, visit: f.take, keepsRows: interest.Scribe != nil}
	return f
}

func (f *changeFinder) take(r record, end lsn.Position) (err error) {
	scribe := f.interest.Scribe
	switch {
	case r.writesCatalog():
		write, err := r.catalogWrite()
		f.writers[write.Transaction] = f.writers[write.Transaction] || f.interest.covers(write)
		if scribe != nil && err == nil && write.Database == f.interest.Database {
			scribe.WroteCatalog(write)
		}
		return err
	case r.endsTransaction():
		e := &f.ending
		if *e, err = r.ending(f.version); err != nil {
			return err
		}
		if matters, wrote := f.writers[e.Transaction]; e.Committed && (e.invalidates || wrote) {
			f.changes = append(f.changes, Change{end, e.Transaction, wrote && !matters && len(r) < floodBytes})
		}
		delete(f.writers, e.Transaction)
		if e.Start, e.End = f.start, end; scribe != nil && (!e.Committed || e.Database == f.interest.Database) {
			scribe.End(e)
		}
	case scribe != nil && r.isPublishable():
		f.dictate(r, end)
	}
	return nil
}
