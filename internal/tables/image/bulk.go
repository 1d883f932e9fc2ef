package image

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/progress"
)

const (
	// A bulk load notes one key for each markBytes of entries. An entry counts for entryBytes more than it has.
	markBytes, entryBytes = 256 << 10, 64
	// A section is merged in up to maxPieces, of at least pieceMarks each.
	maxPieces, pieceMarks = 32, 32
	// maxMergers bounds their memory, since each has a block of every run.
	maxMergers = 8
)

// runs is the writes to one section in a bulk load.
type runs struct {
	count int
	marks []string

	// These are the pieces that are not merged yet, and the files of the others.
	mu       sync.Mutex
	unmerged int
	merged   []string
}

// Bulk stops Pebble's merges, which would write each entry about ten times on its way down the levels. The overlapping
// files of a section are then the runs of a merge sort, and one scan of each piece merges them.
func (d *database) Bulk() (finish func(*progress.Meter) error) {
	d.setRuns(map[string]*runs{})
	return func(meter *progress.Meter) error {
		d.mu.Lock()
		sections := maps.Clone(d.runs)
		d.finishing = true
		d.mu.Unlock()
		maps.DeleteFunc(sections, func(_ string, r *runs) bool { return r.count < 2 })
		err := d.mergeAll(sections, meter)
		d.setRuns(nil)
		return err
	}
}

func (d *database) mergeAll(sections map[string]*runs, meter *progress.Meter) error {
	var marks int
	for _, r := range sections {
		marks += len(r.marks)
	}
	meter.Start("sorting them on the disk", int64(marks)*markBytes)
	defer meter.Stop()
	var mergers errgroup.Group
	mergers.SetLimit(min(runtime.GOMAXPROCS(0), maxMergers))
	for _, section := range slices.Sorted(maps.Keys(sections)) {
		r := sections[section]
		pieces := r.pieces(section)
		r.unmerged = len(pieces)
		for _, piece := range pieces {
			mergers.Go(func() error {
				defer meter.Add(int64(len(r.marks)) * markBytes / int64(len(pieces)))
				return d.merge(section, r, piece)
			})
		}
	}
	return mergers.Wait()
}

// pieces divides a section into spans that take about as long to merge.
func (r *runs) pieces(section string) (spans []Span) {
	marks := slices.Compact(slices.Sorted(slices.Values(r.marks)))
	from, count := section, min(len(marks)/pieceMarks, maxPieces)
	for i := 1; i < count; i++ {
		to := marks[i*len(marks)/count]
		spans, from = append(spans, Span{from, to}), to
	}
	return append(spans, Span{from, section + "\xff"})
}

// merge writes a piece's entries to new files. After the last piece, those replace the section's runs.
func (d *database) merge(section string, r *runs, piece Span) error {
	var own []string
	err := d.stage(func(w Writer) error { return d.Scan(piece, w.Set) }, func(names []string) error { own = names; return nil })
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unmerged, r.merged = r.unmerged-1, append(r.merged, own...)
	if r.unmerged > 0 || len(r.merged) == 0 {
		return nil
	}
	return d.use(func() error {
		_, err := d.db.IngestAndExcise(context.Background(), r.merged, nil, nil, pebble.KeyRange{Start: []byte(section), End: []byte(section + "\xff")})
		return d.files.explain(err)
	})
}

func (d *database) setRuns(sections map[string]*runs) {
	_ = d.use(func() error { // The next call reports a failure.
		d.mu.Lock()
		defer d.mu.Unlock()
		d.runs, d.finishing, d.mustReopen = sections, false, true
		return nil
	})
}

// noteRun counts one in a section, and reports whether this is a bulk load.
func (d *database) noteRun(section string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.runs != nil && !d.finishing {
		if d.runs[section] == nil {
			d.runs[section] = new(runs)
		}
		d.runs[section].count++
	}
	return d.runs != nil
}

func (d *database) noteMark(section string, key []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.runs[section]; r != nil && !d.finishing {
		r.marks = append(r.marks, string(key))
	}
}
