package physical

import (
	"cmp"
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
	// Inert is set if it was seen to leave the catalogs of interest as they were, apart from temporary relations. It may have
	// written to them before the witness began.
	Inert bool
	// Files has those of the catalogs that it was seen to write. It is nil if they are not known.
	Files []uint32
	// Edits has those that it was seen to commit, in order. It is nil if they are not known, as for an inert one.
	Edits []RowEdit
}

// firstRewrittenFile is above the OID of any catalog. Each has the file of that number until it is rewritten.
const firstRewrittenFile = 10000

// MayHaveWritten takes the OID of a catalog.
func (c Change) MayHaveWritten(catalog uint32) bool {
	return c.Files == nil || slices.ContainsFunc(c.Files, func(file uint32) bool { return file == catalog || file >= firstRewrittenFile })
}

// Interest says which catalogs matter: those of one database and the shared ones, but for some.
type Interest struct {
	Database uint32
	// InertFiles has the numbers of their files. These must be fixed in PostgreSQL's source, so that no other catalog can get one.
	InertFiles []uint32
	// CatalogsByFile has the OIDs of the TemporaryCatalogs and the SubjectCatalogs.
	CatalogsByFile map[uint32]uint32
	// Scribe, if set, is also told of that database's rows.
	Scribe Scribe
	// Notice, if set, is told of each change as soon as it is read. It must not wait.
	Notice func(Change)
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
		if err == nil {
			err = finder.checkVersion()
		}
		for i := 0; err == nil && interest.Notice != nil && i < len(finder.changes); i++ {
			interest.Notice(finder.changes[i])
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
	if len(w.testimony.Changes) > maxChanges || len(finder.writers.open) > maxChanges {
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
	// writers shows even a direct edit of a catalog that no session caches.
	writers catalogWriters
	changes []Change
	// lastShared is the end of the last commit that may have changed a role.
	lastShared lsn.Position
	// write and ending are lent to the scribe.
	write  Write
	ending Ending
}

func newChangeFinder(page lsn.Position, interest Interest) *changeFinder {
	f := &changeFinder{interest: interest, writers: newCatalogWriters(interest)}
	f.scanner = scanner{at: page, visit: f.take, awaits: f.writers.awaits, keepsRows: interest.Scribe != nil}
	return f
}

func (f *changeFinder) checkVersion() error {
	if f.version != 0 && !slices.Contains(checkedVersions, f.version) {
		return fmt.Errorf("%w: its version is %X", errMalformed, f.version)
	}
	return nil
}

func (f *changeFinder) take(r record, end lsn.Position) (err error) {
	scribe := f.interest.Scribe
	if f.writers.awaits(r) {
		f.writers.read(r, f.version)
	}
	switch {
	case r.writesCatalog():
		write, err := r.catalogWrite()
		f.writers.note(write, r.transaction())
		if scribe != nil && err == nil && write.Database != 0 && f.interest.covers(write) {
			scribe.WroteCatalog(write)
		}
		return err
	case r.endsTransaction():
		e := &f.ending
		if *e, err = r.ending(f.version); err != nil {
			return err
		}
		if w := f.writers.end(e); e.Committed && (e.invalidates || w != nil) {
			w = cmp.Or(w, &catalogWriter{})
			c := Change{End: end, Transaction: e.Transaction, Inert: !w.matters && len(r) < floodBytes, Files: w.files}
			if !c.Inert {
				c.Edits = w.edits.committed(e)
			}
			f.changes = append(f.changes, c)
		}
		if e.Committed && e.staleShared() {
			f.lastShared = end
		}
		if scribe != nil {
			e.Start, e.End, e.Foreign = f.start, end, e.database != 0 && e.database != f.interest.Database
			scribe.End(e)
		}
	case scribe != nil && r[managerAt] >= extensionManagers:
		scribe.Illegible(r.transaction())
	case scribe != nil && r.isPublishable():
		f.dictate(r, end)
	}
	return nil
}
