package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

const (
	// MaxFetchers is the default of Options.Fetchers.
	MaxFetchers = 64
	// A helper has at least fetcherRows.
	fetcherRows = 4
	// maxPageReads bounds what queries ask of the disk at once. The log does not queue behind them.
	// They share as many helpers. With many more, reads that the kernel has cached would crowd the log off the cores.
	maxPageReads    = 8
	maxFetchesAhead = 64
)

// disk is the store's side of its image.
type disk struct {
	image atomic.Pointer[image.Image]
	// inUse is set once any table has been partial.
	inUse                                            atomic.Bool
	pageReads, pageHelpers, logHelpers, fetchesAhead chan struct{}

	// fetchingAhead lets one of those read at a time.
	fetchingAhead sync.Mutex

	// saving is set during a Save.
	saving atomic.Bool

	reads, readNanos atomic.Int64
	numbers          numbering

	// These belong to Save and Tend. A number that was readable lingers after its table or index is gone, until no reader
	// is left at the position given.
	readable  map[tableNumber]bool
	lingering map[tableNumber]lsn.Position
	// unrecorded lists the rewritten tables that no Save has reached.
	unrecorded []rewritten
	// spilled describes what a Loader has put in an image that has no record yet.
	spilled Record
}

// UseImage says where partial tables are read from, if the store's image has been opened again since Load or Save.
func (s *Store) UseImage(opened image.Image) { s.disk.image.Store(&opened) }

// ReadsDisk reports whether any table is partial, or has been.
func (s *Store) ReadsDisk() bool { return s.disk.inUse.Load() }

// read counts and times one use of the image.
func (d *disk) read(use func(image.Image) error) error {
	began := time.Now()
	err := use(*d.image.Load())
	d.reads.Add(1)
	d.readNanos.Add(int64(time.Since(began)))
	return unavailable(err)
}

// unavailable marks an error as the disk's.
func unavailable(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", access.ErrUnavailable, err)
	}
	return nil
}

// getRows fills in the row of each key that an image has, and starts goroutines while helpers has room. It gives
// as many of the first as it could within about maxBytes, and at least one.
func getRows(from image.Image, number tableNumber, rows []savedRow, maxBytes int, helpers chan struct{}) ([]savedRow, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	prefix, skipped := string(number.rowPrefix()), make([]bool, len(rows))
	var bytes atomic.Int64
	get := func(start, end int) error {
		keys := make([]string, end-start)
		for i := range keys {
			keys[i] = prefix + rows[start+i].key
		}
		return from.Get(keys, func(i int, row []byte) {
			if i += start; i > 0 && bytes.Load() >= int64(maxBytes) {
				skipped[i] = true
			} else {
				rows[i].row = value.Row(row)
				bytes.Add(int64(len(row)))
			}
		})
	}
	var fetchers errgroup.Group
	pieces := 1 + hire(helpers, len(rows)/fetcherRows-1)
	for piece := 1; piece < pieces; piece++ {
		fetchers.Go(func() error {
			defer func() { <-helpers }()
			return get(piece*len(rows)/pieces, (piece+1)*len(rows)/pieces)
		})
	}
	err := get(0, len(rows)/pieces)
	err = cmp.Or(fetchers.Wait(), err)
	if first := slices.Index(skipped, true); first >= 0 {
		clear(rows[first:])
		rows = rows[:first]
	}
	return rows, err
}

// hire takes up to so many places, without waiting.
func hire(places chan struct{}, wanted int) (hired int) {
	for ; hired < wanted; hired++ {
		select {
		case places <- struct{}{}:
		default:
			return hired
		}
	}
	return hired
}
