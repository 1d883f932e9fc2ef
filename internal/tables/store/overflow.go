package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// rewriteBytes is about the memory that a rewrite takes.
const rewriteBytes = 64 << 20

// commitBytesFor is what any commit may bring into memory.
func commitBytesFor(options Options) int64 {
	bytes := max(options.MaxBytes/2, rewriteBytes)
	if options.MaxPastBytes > 0 {
		bytes = min(bytes, options.MaxPastBytes/leastCommits)
	}
	return bytes
}

// growth is what a commit's ops on one table would bring into memory.
type growth struct{ inserts, updates, deletes, insertedBytes, updatedBytes, oldBytes int }

func (g *growth) add(op *entry.Op) {
	g.oldBytes += len(op.Old)
	switch op.Kind {
	case entry.Insert:
		g.inserts, g.insertedBytes = g.inserts+1, g.insertedBytes+len(op.New)
	case entry.Update:
		g.updates, g.updatedBytes = g.updates+1, g.updatedBytes+len(op.New)
	case entry.Delete, entry.Discard:
		g.deletes++
	default:
	}
}

// bytes gives what the table would grow by, and what its other versions and cold rows would take. v is nil for a
// table that the commit creates.
func (g *growth) bytes(v *view) (added, others int64) {
	if v == nil {
		return int64(g.insertedBytes + g.inserts*(rowOverheadBytes+indexedBytes)), 0
	}
	stored, fitted := v.meanRowBytes(), v.fittedRowBytes()
	added = v.memoryFor(g.inserts, g.insertedBytes) + int64(max(0, g.updatedBytes-g.updates*stored))
	others = int64(g.updates*fitted + g.deletes*(fitted-stored))
	if cold := g.updates + g.deletes; v.partial.Load() != nil {
		return 0, added + others + v.memoryFor(cold, max(cold*stored, g.oldBytes)) + int64((cold+g.inserts)*transitBytes)
	}
	return added, others
}

// fittedRowBytes is about the most that a mean row takes with the defaults of the columns that it lacks.
func (v *view) fittedRowBytes() int { return v.meanRowBytes() + v.defaultBytes }

func (s *Store) canRewrite() bool {
	return s.residence.maxBytes > 0 && s.disk.image.Load() != nil
}

// tooLargeToCopy reports whether inserting all of a table's rows again would bring too much into memory.
func (s *Store) tooLargeToCopy(v *view) bool {
	rows := int(v.rows.Load())
	return s.canRewrite() && v.memoryFor(rows, rows*(v.fittedRowBytes()+draftOpBytes)) > s.commitBytes
}

// overflowing picks the tables that an entry must rewrite, so that the others' changes fit in memory.
// ops is their number, or 0 if the entry is packed and nobody has counted them.
func (s *Store) overflowing(e *entry.Entry, ops int) (tables []catalog.TableID) {
	r := &s.residence
	if !s.canRewrite() || (ops > 0 || !e.Packed()) && int64(ops*2*(draftOpBytes+r.widestRowBytes)) <= s.commitBytes {
		return nil
	}
	views, bytes := s.schema.Load().views, map[catalog.TableID]int64{}
	growths, free, total := measure(e), max(threeQuarters(r.maxBytes)-r.wholeBytes, 0), int64(0)
	ids := slices.Sorted(maps.Keys(growths))
	for _, id := range ids {
		added, others := growths[id].bytes(views[id])
		bytes[id], free = max(added-free, 0)+others, max(free-added, 0)
		total += bytes[id]
	}
	slices.SortStableFunc(ids, func(a, b catalog.TableID) int { return cmp.Compare(bytes[b], bytes[a]) })
	// A rewrite takes as long as its table is large, and everyone waits. So it is the last resort for a small part of one.
	for _, id := range ids {
		isMostOfIt := views[id] == nil || bytes[id] >= views[id].rowBytes.Load()
		if total > s.mostBytes() || isMostOfIt && bytes[id] > s.commitBytes && !s.history.prefersMemory(total) {
			tables, total = append(tables, id), total-bytes[id]
		}
	}
	return tables
}

func (s *Store) mostBytes() int64 { return max(s.commitBytes, s.history.maxBytes) }

// The log does not say how wide a cold row is. So overflowing may miss a table, which its rows then show.
var errOverflow = errors.New("the changed rows do not fit in memory")

// roomToFetch is what more the transaction may read from the disk. An update makes a second copy of its row.
func (s *Store) roomToFetch(ops []*entry.Op) int {
	room := int(s.mostBytes())
	if slices.ContainsFunc(ops, func(op *entry.Op) bool { return op.Kind == entry.Update }) {
		room /= 2
	}
	// A few rows must not cost a rewrite because another table has taken the room.
	return max(room-s.tx.fetchedBytes, room/keptShare)
}

// overflows has a draft's table rewritten if an error asks for that.
func (tx *transaction) overflows(d *draft, err error) bool {
	if !errors.Is(err, errOverflow) {
		return false
	}
	tx.rewriting.tables = append(tx.rewriting.tables, d.table)
	return true
}

func measure(e *entry.Entry) map[catalog.TableID]*growth {
	var mu sync.Mutex
	tables := map[catalog.TableID]*growth{}
	add := func(ops []entry.Op) {
		mu.Lock()
		defer mu.Unlock()
		for i := range ops {
			g := tables[ops[i].Table]
			if g == nil {
				g = new(growth)
				tables[ops[i].Table] = g
			}
			g.add(&ops[i])
		}
	}
	if add(e.Ops); e.Packed() {
		onEveryCore(len(e.Parts), func(i int) {
			ops, _ := e.Parts[i].Peek() // Applying the part finds the error again.
			add(ops)
		})
	}
	return tables
}
