package store

import (
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// sampleShare is part of the image's format. One in so many of an index's keys is in its sample.
const sampleShare = 256

// filedIndex is what an index of a partial table has beside its tree.
type filedIndex struct {
	// number is 0 until its entries are being written. Saves keep them current from then on.
	number tableNumber
	// sample has some of the image's keys, chosen by their hash. Ranges are measured in it. So that never waits for the disk,
	// and neither the choice of an index nor a verdict on a query depends on which rows are in memory.
	sample *tree.Tree
	// sorting is set while a pass builds it.
	sorting *sorting
	// complete is set once the image has all entries. Only then may a reader use the fields above.
	complete atomic.Bool
	covers   covers
	// bytes adds up the filedWeight of its entries.
	bytes atomic.Int64

	// settled is closed when the index is complete, or never will be.
	settled  chan struct{}
	settling sync.Once
}

func (f *filedIndex) begin(number tableNumber) { f.number, f.sample = number, tree.New() }

// numbers lists those that it uses.
func (f *filedIndex) numbers() []tableNumber {
	switch {
	case f.number == 0:
		return nil
	case f.sorting == nil:
		return []tableNumber{f.number}
	default:
		return []tableNumber{f.number, f.sorting.runsAt, f.sorting.sortedAt}
	}
}

func (f *filedIndex) settle() { f.settling.Do(func() { close(f.settled) }) }

func (s *Store) completeIndex(ix *index) {
	if sorting := ix.disk.sorting; sorting != nil {
		s.disk.lingering[sorting.runsAt], s.disk.lingering[sorting.sortedAt], ix.disk.sorting = 0, 0, nil
	}
	s.disk.readable[ix.disk.number] = true
	s.markComplete(ix)
}

func (s *Store) markComplete(ix *index) {
	ix.disk.complete.Store(true)
	ix.usedAt.Store(max(ix.usedAt.Load(), s.seconds.Load()))
	ix.disk.settle()
}

// estimate guesses the rows of a range. Of two that the sample misses, the one that fixes more columns is taken to be smaller.
func (f *filedIndex) estimate(low, high string, pinned int) int {
	return sampleShare*f.sample.Estimate(low, high) + sampleShare>>(1+pinned)
}

// indexEdit leads from a key of an index to a primary key, or deletes it if that is empty.
type indexEdit struct{ key, primary string }

// putIndex writes sorted edits, whose memory it does not keep, and gives those of the sample. The primary
// index has only its sample, since the rows are its entries.
func (w *rowWriter) putIndex(ix *index, number tableNumber, isPrimary bool, edits iter.Seq[indexEdit]) (sampled []indexEdit, err error) {
	w.prefix = number.rowPrefix()
	var bytes int64
	defer func() { ix.disk.bytes.Add(bytes) }()
	for edit := range edits {
		if edit.primary == "" {
			bytes -= filedWeight(edit.key)
		} else {
			bytes += filedWeight(edit.key)
		}
		sampled = edit.sample(sampled)
		if isPrimary {
			err = w.pace.add(len(edit.key))
		} else {
			err = w.put(edit.key, value.Row(edit.primary))
		}
		if err != nil {
			return nil, err
		}
	}
	return sampled, w.putSample(number, sampled)
}

// sample adds a copy of the edit to those of the sample, if its key belongs there.
func (e indexEdit) sample(sampled []indexEdit) []indexEdit {
	if xxhash.Sum64String(e.key)%sampleShare != 0 {
		return sampled
	}
	return append(sampled, indexEdit{strings.Clone(e.key), strings.Clone(e.primary)})
}

func (w *rowWriter) putSample(number tableNumber, sampled []indexEdit) (err error) {
	w.prefix = number.samplePrefix()
	for i := 0; i < len(sampled) && err == nil; i++ {
		err = w.put(sampled[i].key, value.Row(sampled[i].primary))
	}
	return err
}

// resample makes sorted edits to the sample, which has no history.
func (f *filedIndex) resample(edits []indexEdit) {
	const ended = 1
	var entries []tree.Entry
	for _, edit := range edits {
		switch _, found := f.sample.FindLive(edit.key); {
		case found && edit.primary == "":
			entries = append(entries, tree.Ending(edit.key, ended))
		case !found && edit.primary != "":
			entries = append(entries, tree.Entry{Key: edit.key, End: tree.Live})
		}
	}
	f.sample.Apply(entries, ended)
	f.sample.Sweep(ended, len(entries))
}

func (f *filedIndex) loadSample(from image.Image) error {
	prefix := string(f.number.samplePrefix())
	var edits []indexEdit
	var bytes int64
	err := from.Scan(image.Span{From: prefix, To: f.number.span().To}, func(key, primary []byte) error {
		edits = append(edits, indexEdit{string(key[len(prefix):]), string(primary)})
		bytes += sampleShare * filedWeight(edits[len(edits)-1].key)
		if len(edits) == recycledItems {
			f.resample(edits)
			edits = edits[:0]
		}
		return nil
	})
	f.resample(edits)
	f.bytes.CompareAndSwap(0, bytes) // After a restart, only the sample tells.
	return err
}
