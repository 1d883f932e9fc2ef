package store

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// A pass sorts an index on the disk in two rounds. The first writes sorted runs, each under a prefix of its own. The second
// takes a range of keys from all runs, sorts it, and writes it for good. No two of those writes overlap, so the image never merges them.
//
// The index's own number is a fork of the one that the second round fills. So the edits of saves, deletes too, lie above what
// the pass saw, whichever came first. See journal/indexes-on-disk.md.

const (
	// A run has about runMarks marks, and a range rangeMarks. Fewer, since they are only a sample.
	runMarks, rangeMarks = 256, 200
	// sortedEntryBytes is about what sorting takes for an entry, beside its keys.
	sortedEntryBytes = 72
)

// sorting is the state of that for one index.
type sorting struct {
	// runsAt has the runs, and sortedAt is the origin of the index's number.
	runsAt, sortedAt tableNumber
	// marks has the start of a key for each equal amount of entries.
	marks []string
	// left has the ranges that the second round has yet to write.
	left []keyRange
}

// keyRange is the keys from low on that are less than high.
type keyRange struct{ low, high string }

// cutAt divides all keys at some sorted ones.
func cutAt(cuts []string) (ranges []keyRange) {
	low := ""
	for _, cut := range append(slices.Compact(cuts), string([]byte{pastAll})) {
		ranges, low = append(ranges, keyRange{low, cut}), cut
	}
	return ranges
}

func (r keyRange) under(prefix []byte) image.Span {
	return image.Span{From: string(prefix) + r.low, To: string(prefix) + r.high}
}

func (s *sorting) runPrefix(run int) []byte {
	return binary.BigEndian.AppendUint32(s.runsAt.rowPrefix(), uint32(run))
}

// writeRun gives the run's marks.
func (s *sorting) writeRun(w *rowWriter, ix *index, rows *run, run, runBytes int) (marks []string, err error) {
	w.prefix = s.runPrefix(run)
	apart := max(runBytes/runMarks, 1)
	_, offset := math.Modf(float64(run) * math.Phi) // Runs that are alike would otherwise have their marks at the same keys.
	unmarked, weight := int(offset*float64(apart)), int64(0)
	for _, e := range rows.sort(ix) {
		primary := rows.rows[e.Slot].key
		if err := w.put(e.Key, value.Row(primary)); err != nil {
			return nil, err
		}
		weight += filedWeight(e.Key)
		for unmarked += sortedEntryBytes + len(e.Key) + len(primary); unmarked >= apart; unmarked -= apart {
			marks = append(marks, strings.Clone(e.Key[:min(len(e.Key), longKeyBytes)]))
		}
	}
	ix.disk.bytes.Add(weight)
	return marks, nil
}

// endRuns plans the second round.
func (s *sorting) endRuns() {
	slices.Sort(s.marks)
	var cuts []string
	for i := rangeMarks; i < len(s.marks); i += rangeMarks {
		cuts = append(cuts, s.marks[i])
	}
	s.marks, s.left = nil, cutAt(cuts)
}

// gathered is the entries of one range. Their slots are places in primaries.
type gathered struct {
	batch
	primaries []string
	bytes     int
}

func (g *gathered) add(key, primary string) {
	both := g.join(key, primary)
	g.entries = append(g.entries, tree.Entry{Key: both[:len(key)], Slot: uint32(len(g.primaries))})
	g.primaries, g.bytes = append(g.primaries, both[len(key):]), g.bytes+sortedEntryBytes+len(both)
}

// halve keeps the lesser half, and gives the least key of the other.
func (g *gathered) halve() string {
	all := *g
	tree.Sort(all.entries)
	*g = gathered{}
	for _, e := range all.entries[:len(all.entries)/2] {
		g.add(e.Key, all.primaries[e.Slot])
	}
	return strings.Clone(all.entries[len(all.entries)/2].Key)
}

func (g *gathered) empty() {
	clear(g.entries)
	clear(g.primaries)
	*g = gathered{batch: batch{entries: g.entries[:0]}, primaries: g.primaries[:0]}
}

// gather takes a range from all runs, or as much of its start as fits. It gives the key at which that ends.
func (s *sorting) gather(in image.Image, g *gathered, keys keyRange, runs, maxBytes int, pace *pace) (end string, err error) {
	for run := 0; run < runs && err == nil; run++ {
		prefix := s.runPrefix(run)
		err = in.Scan(keys.under(prefix), func(stored, primary []byte) error {
			if key := tree.Borrow(stored[len(prefix):]); key < keys.high {
				g.add(key, tree.Borrow(primary))
			}
			if g.bytes > maxBytes && len(g.entries) > 1 {
				keys.high = g.halve()
			}
			return pace.add(len(stored) + len(primary))
		})
	}
	tree.Sort(g.entries)
	return keys.high, err
}

// writeSorted gives the entries of the sample. In the same file, those would make it overlap all later ones.
func (s *sorting) writeSorted(in image.Image, g *gathered, pace *pace) (sampled []indexEdit, err error) {
	err = in.Write(func(to image.Writer) error {
		w := &rowWriter{Writer: to, prefix: s.sortedAt.rowPrefix(), pace: pace}
		for _, e := range g.entries {
			edit := indexEdit{e.Key, g.primaries[e.Slot]}
			sampled = edit.sample(sampled)
			if err := w.put(edit.key, value.Row(edit.primary)); err != nil {
				return err
			}
		}
		return nil
	})
	return sampled, err
}
