// Package store holds tables, readable at every recent commit. They are in memory, or partly in an image: see partial.go.
//
// One writer applies transactions. Readers take no lock: each reads at a position that was
// complete before it began, and the writer only adds what later positions see. A row has a slot,
// which leads to its versions, newest first. Indexes map keys to slots, and their entries carry the
// interval in which the row had that key, so an update touches only indexes whose keys it changes.
//
// Rows lie in shared slabs. One that a read or a commit gives out is good for ever, but whoever
// keeps it for long must copy it, or it keeps its whole slab alive.
//
// The horizon is the oldest position that can be read. Pins and Options.Retain hold it back, and
// what only older positions could see is reused.
package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// Options configure a Store.
type Options struct {
	// Retain is how far back, by commit time, positions stay readable without a pin.
	Retain time.Duration
	// MaxPastBytes, unless it is zero, bounds what replaced rows take. Past it, less than Retain is kept.
	MaxPastBytes int64
	// MaxBytes, unless it is zero, is what current rows and their indexes may take in memory, in a store that has an image.
	MaxBytes int64
	// Fetchers is how many helpers read the disk for the log. Each takes a thread while it waits.
	Fetchers int
	// Image is where a Loader puts the tables that pass MaxBytes. It must be empty, and then take the first Save.
	Image image.Image
	// ShareCatalogs is for catalogs that were each decoded whole. The store then keeps an equal one in its
	// place, which shares what is unchanged with the one before.
	ShareCatalogs bool
}

// Store is a database's tables and catalog over a range of positions.
type Store struct {
	head      atomic.Uint64
	nowMicros atomic.Int64
	pauses    pauses
	// These are for LastRemoval and Retained.
	removal, retained atomic.Uint64
	schema            atomic.Pointer[schema] // the newest
	// seconds is history's clock, for readers to mark the indexes that they use.
	seconds atomic.Int64

	pinning sync.Mutex
	pins    map[*Pin]struct{}
	// These change under both pinning and writer. The store's own work may hold the horizon before the oldest position
	// that others can pin.
	horizon, oldest lsn.Position
	// nextHorizon is where the horizon would be without the store's own pins.
	nextHorizon lsn.Position

	disk      disk
	residence residence

	// writer is held for a whole Apply, and briefly by the builder of an index.
	writer          sync.Mutex
	history         history
	tx              transaction
	prefetcher      prefetcher
	committed       queue[*guesses] // for retireReplaced
	wasteBytes      int             // a field so that tests can move rows all the time
	wholeBytes      int             // and write small entries in slices
	indexBytes      int64           // and crowd automatic indexes
	commitBytes     int64           // and rewrite small tables
	filedSpareBytes int64           // and crowd them on the disk
	// These are fields so that tests need few rows.
	firstPageRows, runBytes, sortBytes, patchShare int
	// passHands, unless it is zero, replaces handsFor.
	passHands int
	// broken is why no entry can be applied any more.
	broken    error
	abandoned atomic.Bool
	// hasImage is set once tables list their unsaved changes, whose keys are made in unsavedKey.
	hasImage   bool
	unsavedKey batch
	// builder admits one background build at a time, which bounds their working memory.
	builder sync.Mutex
}

// New makes a store without tables, at position 0.
func New(options Options) *Store {
	return newStore(&schema{catalog: &catalog.Catalog{Version: catalog.Version}}, 0, options)
}

func newStore(first *schema, nowMicros int64, options Options) *Store {
	s := &Store{
		pins:          map[*Pin]struct{}{},
		horizon:       first.since,
		oldest:        first.since,
		nextHorizon:   first.since,
		firstPageRows: firstPageRows,
		sortBytes:     sortBytes,
		runBytes:      runBytesFor(options.MaxBytes),
		patchShare:    patchShare,
		disk: disk{
			pageReads: make(chan struct{}, maxPageReads), fetchesAhead: make(chan struct{}, maxFetchesAhead),
			pageHelpers: make(chan struct{}, maxPageReads), logHelpers: make(chan struct{}, cmp.Or(options.Fetchers, MaxFetchers)),
			readable: map[tableNumber]bool{}, lingering: map[tableNumber]lsn.Position{},
		},
		wasteBytes:      wasteBytes,
		wholeBytes:      wholeBytes,
		filedSpareBytes: filedSpareBytes,
		indexBytes:      budgetBytes,
		commitBytes:     commitBytesFor(options),
		history:         history{retainMicros: options.Retain.Microseconds(), maxBytes: options.MaxPastBytes, base: mark{position: first.since, nowMicros: nowMicros}},
	}
	s.tx.store, s.tx.shareCatalogs, s.residence.maxBytes = s, options.ShareCatalogs, options.MaxBytes
	if options.MaxPastBytes > 0 {
		s.wholeBytes = int(min(wholeBytes, options.MaxPastBytes/leastCommits))
		s.indexBytes = min(budgetBytes, options.MaxPastBytes/leastCommits)
	}
	s.schema.Store(first)
	s.nowMicros.Store(nowMicros)
	s.head.Store(uint64(first.since))
	return s
}

// Head is the position of the last commit.
func (s *Store) Head() lsn.Position { return lsn.Position(s.head.Load()) }

// NowMicros is the last commit's NowMicros. It is 0 in a first copy, until a commit follows.
func (s *Store) NowMicros() int64 { return s.nowMicros.Load() }

// LastRemoval is the last commit at which a migration took a table's rows away, or zero.
func (s *Store) LastRemoval() lsn.Position { return lsn.Position(s.removal.Load()) }

// Retained is the position at which the history begins. Pins may keep older ones readable.
func (s *Store) Retained() lsn.Position { return lsn.Position(s.retained.Load()) }

// nowAt is the NowMicros of a pinned position. It waits for the writer.
func (s *Store) nowAt(p lsn.Position) int64 {
	s.writer.Lock()
	defer s.writer.Unlock()
	return s.history.at(p).nowMicros
}

// Oldest is the least position that Pin accepts now.
func (s *Store) Oldest() lsn.Position {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	return s.oldest
}

// Stats describes the tables at about the head.
type Stats struct {
	// These add up those of TableStats. MemoryBytes also has the evicted rows that are not yet freed.
	Rows, RowBytes, MemoryBytes int64
	// Indexes counts all indexes, and AutomaticIndexes those that the catalog does not ask for.
	Indexes, AutomaticIndexes int
	// DiskReads counts the times that a query or the log waited for the image, and DiskTime adds up those waits.
	DiskReads int64
	DiskTime  time.Duration
}

// TableStats describes one table at about the head.
type TableStats struct {
	Table *catalog.Table
	// MemoryBytes is about what its current rows and their indexes take in memory.
	Rows, RowBytes, MemoryBytes int64
	// Partial is set if some rows may be only on disk.
	Partial bool
}

// TableStats never waits for the writer.
func (s *Store) TableStats() (tables []TableStats) {
	for _, v := range s.schema.Load().ordered() {
		tables = append(tables, TableStats{v.definition, v.rows.Load(), v.rowBytes.Load(), v.memoryBytes.Load(), v.partial.Load() != nil})
	}
	return tables
}

// Stats never waits for the writer.
func (s *Store) Stats() (stats Stats) {
	for _, v := range s.schema.Load().views {
		stats.Rows += v.rows.Load()
		stats.RowBytes += v.rowBytes.Load()
		stats.MemoryBytes += v.memoryBytes.Load()
		stats.Indexes += len(v.indexList())
		stats.AutomaticIndexes += len(v.automatic())
	}
	stats.MemoryBytes += s.residence.leavingBytes.Load()
	stats.DiskReads, stats.DiskTime = s.disk.reads.Load(), time.Duration(s.disk.readNanos.Load())
	return stats
}
