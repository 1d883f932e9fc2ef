package store

import (
	"iter"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
)

// Warm is Fetch for a long stretch of log that is about to be replayed, or for as much of it as memory has room for. Its
// rows are read in the order of their keys, so a block of the disk is read once, and a leaf of an index is seldom edited.
// An error from progress ends it.
func (s *Store) Warm(log iter.Seq[[]entry.Op], progress func(bytes int) error) error {
	pin := s.pinImage()
	defer pin.Release()
	needs := needs{schema: s.schema.Load(), horizon: pin.Position()}
	room := threeQuarters(s.residence.spareBytes.Load())
	for ops := range log {
		needs.add(ops)
		if needs.bytes() <= room {
			continue
		}
		for _, f := range needs.tables {
			f.dropRepeats()
		}
		if needs.bytes() > threeQuarters(room) {
			break
		}
	}
	for _, f := range needs.tables {
		f.dropRepeats()
		rowBytes := f.view.memoryFor(1, f.view.meanRowBytes())
		for rows := range slices.Chunk(f.rows[:min(len(f.rows), int(room/rowBytes))], 1+s.runBytes/int(rowBytes+sortedBytes)) {
			s.bring(&fetching{view: f.view, rows: slices.Clone(rows)})
			if err := progress(len(rows) * f.view.meanRowBytes()); err != nil {
				return err
			}
		}
	}
	return nil
}
