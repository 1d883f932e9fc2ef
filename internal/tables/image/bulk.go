package image

import (
	"context"
	"maps"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// Bulk stops Pebble's merges, which would write each entry about ten times on its way down the levels. The overlapping
// files of a section are then the runs of a merge sort, and one scan merges them.
func (d *database) Bulk() (finish func() error) {
	d.setRuns(map[string]int{})
	return func() error {
		d.mu.Lock()
		runs := maps.Clone(d.runs)
		d.mu.Unlock()
		var mergers errgroup.Group
		mergers.SetLimit(runtime.GOMAXPROCS(0))
		for _, section := range slices.Sorted(maps.Keys(runs)) {
			if runs[section] > 1 {
				mergers.Go(func() error { return d.rewrite(Span{section, section + "\xff"}) })
			}
		}
		err := mergers.Wait()
		d.setRuns(nil)
		return err
	}
}

func (d *database) setRuns(runs map[string]int) {
	_ = d.use(func() error { // The next call reports a failure.
		d.mu.Lock()
		defer d.mu.Unlock()
		d.runs, d.mustReopen = runs, true
		return nil
	})
}

// noteRun counts one in a section, and reports whether this is a bulk load.
func (d *database) noteRun(section string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.runs != nil {
		d.runs[section]++
	}
	return d.runs != nil
}

func (d *database) rewrite(span Span) error {
	fill := func(w, _ Writer) error { // Pieces are a section of their own, so no value is joined.
		return d.scan(span, (*pebble.Iterator).First, (*pebble.Iterator).Next, (*joiner).ValueAndErr, w.Set)
	}
	return d.stage(fill, func(names []string) error {
		_, err := d.db.IngestAndExcise(context.Background(), names, nil, nil, pebble.KeyRange{Start: []byte(span.From), End: []byte(span.To)})
		return err
	})
}
