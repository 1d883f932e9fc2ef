package store

import (
	"fmt"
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
	// The log has up to maxFetchers helpers, and so have open transactions. A helper has at least fetcherRows.
	maxFetchers, fetcherRows = 16, 8
	// maxPageReads bounds what queries ask of the disk at once. The log does not queue behind them.
	// They share as many helpers. With many more, reads that the kernel has cached would crowd the log off the cores.
	maxPageReads = 8
)

// disk is the store's side of its image.
type disk struct {
	image atomic.Pointer[image.Image]
	// inUse is set once any table has been partial.
	inUse                                            atomic.Bool
	pageReads, pageHelpers, logHelpers, aheadHelpers chan struct{}

	turn, waitingPages chan struct{}
	recent             recentPages

	numbers numbering
	packing packing
	fetched func() *fetchedRows

	reads, readNanos atomic.Int64

	// These belong to Save and Tend. A number that was readable lingers after its table or index is gone, until no reader
	// is left at the position given.
	readable  map[tableNumber]bool
	lingering map[tableNumber]lsn.Position
	// unrecorded lists the rewritten tables whose commits no Save has passed.
	unrecorded []rewritten
	// spilled describes what a Loader has put in an image that has no record yet.
	spilled Record
}

func (d *disk) init() {
	d.pageReads, d.pageHelpers = make(chan struct{}, maxPageReads), make(chan struct{}, maxPageReads)
	d.logHelpers, d.aheadHelpers = make(chan struct{}, maxFetchers), make(chan struct{}, maxFetchers)
	d.turn, d.waitingPages = make(chan struct{}, 1), make(chan struct{}, maxWaitingPages)
	d.fetched = sync.OnceValue(func() *fetchedRows { return new(fetchedRows) })
	d.readable, d.lingering = map[tableNumber]bool{}, map[tableNumber]lsn.Position{}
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

// unavailable marks an error as the image's.
func unavailable(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", access.ErrUnavailable, err)
	}
	return nil
}

// getRows fills in the row of each key that an image has. It starts goroutines while helpers has room.
func getRows(from image.Image, number tableNumber, rows []savedRow, helpers chan struct{}) error {
	prefix := string(number.rowPrefix())
	get := func(rows []savedRow) error {
		keys, texts := make([]string, len(rows)), batch{text: make([]byte, 0, len(rows)*(len(prefix)+min(len(rows[0].key), longKeyBytes)))}
		for i := range rows {
			keys[i] = texts.join(prefix, rows[i].key)
		}
		return from.Get(keys, func(i int, row []byte) { rows[i].row = value.Row(row) })
	}
	if len(rows) == 0 {
		return nil
	}
	var fetchers errgroup.Group
	for hired := hire(helpers, len(rows)/fetcherRows-1); hired > 0; hired-- {
		own := rows[:len(rows)/(hired+1)]
		rows = rows[len(own):]
		fetchers.Go(func() error {
			defer func() { <-helpers }()
			return get(own)
		})
	}
	err := get(rows)
	if others := fetchers.Wait(); others != nil {
		return others
	}
	return err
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
