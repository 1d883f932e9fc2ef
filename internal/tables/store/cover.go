package store

import (
	"slices"
	"sort"
	"sync/atomic"
)

const (
	// coverChunk bounds what one change copies, beside the list of chunks when one splits or empties.
	coverChunk = 128
	// coverBytes is what a cover takes beside its keys.
	coverBytes = 64
)

// cover is an interval of an index's keys, from low until just before high, whose rows are all in memory.
// Writes go to memory, so only an eviction spoils one.
type cover struct {
	low, high string
	// usedLap is the table's lap at the last read.
	usedLap atomic.Uint32
	// spared counts the rows that it has kept from eviction in sparedLap. They belong to the writer.
	spared, sparedLap uint32
}

func (c *cover) bytes() int64 { return int64(coverBytes + len(c.low) + len(c.high)) }

// covers is a sorted set of disjoint covers, for one writer and readers that take no lock.
type covers struct {
	// No chunk is empty.
	chunks atomic.Pointer[[]*atomic.Pointer[[]*cover]]
	bytes  int64 // belongs to the writer
}

func (cs *covers) list() []*atomic.Pointer[[]*cover] {
	if chunks := cs.chunks.Load(); chunks != nil {
		return *chunks
	}
	return nil
}

// locate finds the last cover that begins before a key, or at it if orAt is set. If there is none, at is -1.
func (cs *covers) locate(key string, orAt bool) (chunk int, in []*cover, at int) {
	chunks := cs.list()
	if len(chunks) == 0 {
		return 0, nil, -1
	}
	later := func(c *cover) bool { return c.low > key || !orAt && c.low == key }
	chunk = max(0, sort.Search(len(chunks), func(i int) bool { return later((*chunks[i].Load())[0]) })-1)
	in = *chunks[chunk].Load()
	return chunk, in, sort.Search(len(in), func(i int) bool { return later(in[i]) }) - 1
}

// at gives the cover that has a key, or nil.
func (cs *covers) at(key string) *cover {
	if _, in, i := cs.locate(key, true); i >= 0 && key < in[i].high {
		return in[i]
	}
	return nil
}

// before gives the cover that has what lies just before a key, or nil.
func (cs *covers) before(key string) *cover {
	if _, in, i := cs.locate(key, false); i >= 0 && key <= in[i].high {
		return in[i]
	}
	return nil
}

// add covers the parts of an interval that are not covered yet. Neighbours are not joined, or a few rows that are
// often read would keep many in memory.
func (cs *covers) add(low, high string, lap uint32) {
	for low < high {
		chunk, in, i := cs.locate(high, false)
		gap := &cover{low: low, high: high}
		high = low
		if i >= 0 && in[i].high > low {
			gap.low, high = in[i].high, in[i].low
		}
		if gap.low < gap.high {
			gap.usedLap.Store(lap)
			cs.bytes += gap.bytes()
			cs.replace(chunk, slices.Concat(in[:i+1], []*cover{gap}, in[i+1:]))
		}
	}
}

func (cs *covers) remove(c *cover) {
	chunk, in, i := cs.locate(c.low, true)
	cs.bytes -= c.bytes()
	cs.replace(chunk, slices.Concat(in[:i], in[i+1:]))
}

func (cs *covers) removeAll(unwanted func(*cover) bool) {
	for i, chunk := range slices.Backward(cs.list()) {
		var kept []*cover
		for _, c := range *chunk.Load() {
			if unwanted(c) {
				cs.bytes -= c.bytes()
			} else {
				kept = append(kept, c)
			}
		}
		cs.replace(i, kept)
	}
}

// replace gives a chunk other covers.
func (cs *covers) replace(chunk int, with []*cover) {
	chunks := cs.list()
	if len(chunks) > 0 && len(with) > 0 && len(with) <= coverChunk {
		chunks[chunk].Store(&with)
		return
	}
	var pieces []*atomic.Pointer[[]*cover]
	for part := range slices.Chunk(with, coverChunk/2+1) {
		piece := new(atomic.Pointer[[]*cover])
		piece.Store(&part)
		pieces = append(pieces, piece)
	}
	cs.chunks.Store(new(slices.Concat(chunks[:chunk], pieces, chunks[min(chunk+1, len(chunks)):])))
}
