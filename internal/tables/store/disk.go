package store

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

const (
	// Rows are fetched by up to maxFetchers at once, each of which has at least fetcherRows.
	maxFetchers, fetcherRows = 16, 8
	// maxPageReads bounds what queries ask of the disk at once. The log does not queue behind them.
	maxPageReads    = 16
	maxFetchesAhead = 64
)

// disk is the store's side of its image.
type disk struct {
	image atomic.Pointer[image.Image]
	// inUse is set once any table has been partial.
	inUse                   atomic.Bool
	pageReads, fetchesAhead chan struct{}

	reads, readNanos atomic.Int64

	// These belong to Save and Tend. A number that was readable lingers after its table or index is gone, until no reader
	// is left at the position given.
	readable  map[tableNumber]bool
	lingering map[tableNumber]lsn.Position
	// spilled describes what a Loader has put in an image that has no record yet.
	spilled Record
}

// UseImage says where partial tables are read from, if the store's image has been opened again since Load or Save.
func (s *Store) UseImage(opened image.Image) { s.disk.image.Store(&opened) }

// read counts and times one use of the image.
func (d *disk) read(use func(image.Image) error) error {
	began := time.Now()
	err := use(*d.image.Load())
	d.reads.Add(1)
	d.readNanos.Add(int64(time.Since(began)))
	if err != nil {
		return fmt.Errorf("%w: %w", access.ErrUnavailable, err)
	}
	return nil
}

// getRows fills in the row of each key that an image has.
func getRows(from image.Image, number tableNumber, rows []savedRow) error {
	prefix := string(number.rowPrefix())
	get := func(rows []savedRow) error {
		keys := make([]string, len(rows))
		for i := range rows {
			keys[i] = prefix + rows[i].key
		}
		return from.Get(keys, func(i int, row []byte) { rows[i].row = value.Row(row) })
	}
	if len(rows) == 0 {
		return nil
	}
	var fetchers errgroup.Group
	for share := max(fetcherRows, len(rows)/maxFetchers+1); len(rows) > share; rows = rows[share:] {
		own := rows[:share]
		fetchers.Go(func() error { return get(own) })
	}
	err := get(rows)
	if others := fetchers.Wait(); others != nil {
		return others
	}
	return err
}
