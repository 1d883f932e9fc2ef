package match

import (
	"maps"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// packed is the commits of a segment with almost no pointers. As entry.Commits, a minute of a busy log
// has millions, and the collector misses the cache for most of them.
//
// A row is a place in one of a list of slabs. That list keeps the slabs alive, so a reader needs no pin
// on the tables, and may keep what it unpacks for ever.
type packed struct {
	// shapes has the first commit and each that reshapes.
	shapes  []packedShape
	marks   []packedMark
	changes []packedChange
	slabs   []string
	large   []*value.SharedRow
}

// packedShape is what one commit has reshaped, and the catalog from there on.
type packedShape struct {
	commit   int
	catalog  *catalog.Catalog
	reshaped []catalog.TableID
}

type packedMark struct {
	position                               lsn.Position
	commitMicros, nowMicros, elapsedMicros int64
}

type packedChange struct {
	table    catalog.TableID
	same     entry.ColumnSet
	old, new packedRow
}

// packedRow is zero for no row. If its slab is inLarge, its offset is a place in packed.large.
type packedRow struct{ slab, offset, size uint32 }

const (
	inLarge = math.MaxUint32
	// Updates to a row of more than largeRowBytes share the values that they leave alone.
	largeRowBytes = 16 << 10
)

func updatesLargeRow(c *entry.TableChange) bool { return min(len(c.Old), len(c.New)) > largeRowBytes }

func (p *packed) row(r packedRow) value.Row {
	if r.size == 0 {
		return ""
	}
	if r.slab == inLarge {
		return p.large[r.offset].Row()
	}
	return value.Row(p.slabs[r.slab][r.offset:][:r.size])
}

func (p *packed) change(number uint32) entry.TableChange {
	c := &p.changes[number]
	return entry.TableChange{Table: c.table, Same: c.same, Change: entry.Change{Old: p.row(c.old), New: p.row(c.new)}}
}

func (p *packed) commit(i int, changes []entry.TableChange) entry.Commit {
	m := &p.marks[i]
	c := entry.Commit{
		Position: m.position, CommitMicros: m.commitMicros, NowMicros: m.nowMicros, ElapsedMicros: m.elapsedMicros,
		Changes: changes,
	}
	shape := &p.shapes[sort.Search(len(p.shapes), func(j int) bool { return p.shapes[j].commit > i })-1]
	c.Catalog = shape.catalog
	if shape.commit == i {
		c.Reshaped = shape.reshaped
	}
	return c
}

// Slabs finds the memory that a row of a table lies in, and its offset there. That may be the row itself.
type Slabs func(catalog.TableID, value.Row) (slab string, offset int)

// packer has the list of slabs that consecutive segments share. It is only appended to.
type packer struct {
	slabs   []string
	numbers map[slabKey]uint32
	// latest has the large rows that the last updates left, by the memory in which the next will name them.
	latest map[slabKey]latestRow
	// sinceMicros is the ElapsedMicros at which the list was started.
	sinceMicros int64
}

type latestRow struct {
	row         *value.SharedRow
	sinceMicros int64
}

// restart begins another list of slabs, and forgets the large rows that were last updated before a time.
func (p *packer) restart(nowMicros, keptMicros int64) {
	maps.DeleteFunc(p.latest, func(_ slabKey, r latestRow) bool { return r.sinceMicros < keptMicros })
	*p = packer{latest: p.latest, sinceMicros: nowMicros}
}

// slabKey tells slabs apart without reading them.
type slabKey struct {
	first *byte
	size  int
}

// pack gives a segment like a full one.
func (p *packer) pack(s *segment, slabs Slabs) *segment {
	out := &packed{
		marks:   make([]packedMark, len(s.commits)),
		changes: make([]packedChange, 0, s.start(len(s.commits))),
	}
	for i := range s.commits {
		c := &s.commits[i]
		out.marks[i] = packedMark{c.Position, c.CommitMicros, c.NowMicros, c.ElapsedMicros}
		if _, reshapes := slices.BinarySearch(s.reshaping, uint16(i)); reshapes || i == 0 {
			out.shapes = append(out.shapes, packedShape{i, c.Catalog, c.Reshaped})
		}
		for _, change := range c.Changes {
			out.changes = append(out.changes, p.change(out, change, slabs))
		}
	}
	out.slabs = p.slabs
	return &segment{contents: contents{packed: out, ends: s.ends, reshaping: s.reshaping}, bytes: s.bytes, aged: s.aged, place: s.place}
}

func keyOf(memory string) slabKey { return slabKey{unsafe.StringData(memory), len(memory)} }

func (p *packer) change(out *packed, c entry.TableChange, slabs Slabs) packedChange {
	if !updatesLargeRow(&c) {
		return packedChange{c.Table, c.Same, p.row(c.Table, c.Old, slabs), p.row(c.Table, c.New, slabs)}
	}
	before := p.latest[keyOf(string(c.Old))].row
	if delete(p.latest, keyOf(string(c.Old))); before == nil {
		before = value.Unshared(c.Old)
	}
	after, _ := before.Next(c.New)
	if p.latest == nil {
		p.latest = map[slabKey]latestRow{}
	}
	p.latest[keyOf(string(c.New))] = latestRow{after, p.sinceMicros}
	first := uint32(len(out.large))
	out.large = append(out.large, before, after)
	return packedChange{c.Table, c.Same, packedRow{inLarge, first, uint32(len(c.Old))}, packedRow{inLarge, first + 1, uint32(len(c.New))}}
}

func (p *packer) row(table catalog.TableID, row value.Row, slabs Slabs) packedRow {
	if row == "" {
		return packedRow{}
	}
	slab, offset := slabs(table, row)
	key := keyOf(slab)
	number, listed := p.numbers[key]
	if !listed {
		if p.numbers == nil {
			p.numbers = map[slabKey]uint32{}
		}
		number, p.slabs = uint32(len(p.slabs)), append(p.slabs, slab)
		p.numbers[key] = number
	}
	return packedRow{number, uint32(offset), uint32(len(row))}
}
