package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// A commit may always bring minCommitBytes into memory. A rewrite would take as much.
	minCommitBytes = 64 << 20
	// maxPartOps is about the most that a part holds.
	maxPartOps = entry.PartBytes / 16
)

// growth is what a commit's ops on one table would bring into memory.
type growth struct{ inserts, updates, deletes, insertedBytes, updatedBytes int }

func (g *growth) add(op *entry.Op) {
	switch op.Kind {
	case entry.Insert:
		g.inserts, g.insertedBytes = g.inserts+1, g.insertedBytes+len(op.New)
	case entry.Update:
		g.updates, g.updatedBytes = g.updates+1, g.updatedBytes+len(op.New)
	case entry.Delete:
		g.deletes++
	default:
	}
}

// bytes takes nil for a table that the commit creates. A whole table's replaced rows are the history's concern.
func (g *growth) bytes(v *view) int64 {
	if v == nil {
		return int64(g.insertedBytes + g.inserts*(rowOverheadBytes+indexedBytes))
	}
	inserted, mean := v.memoryFor(g.inserts, g.insertedBytes), v.meanRowBytes()
	lengthened := int64(max(0, g.updatedBytes-g.updates*mean))
	if v.partial.Load() == nil {
		return inserted + lengthened
	}
	versions := 2*g.updates + g.deletes
	return inserted + lengthened + v.memoryFor(versions, versions*mean)
}

func (t *table) meanRowBytes() int { return int(t.rowBytes.Load() / max(t.rows.Load(), 1)) }

func (s *Store) canRewrite() bool {
	return s.residence.maxBytes > 0 && s.disk.image.Load() != nil && !s.tx.rewriting.givenUp
}

// commitRoom is what one commit may bring into memory. The writer's lock is held.
func (s *Store) commitRoom() int64 {
	free := s.residence.maxBytes
	for _, v := range s.schema.Load().views {
		free -= v.memoryBytes.Load()
	}
	return max(free, s.residence.maxBytes/2, s.minCommitBytes)
}

// overflowing picks the tables that a transaction must rewrite, so that the others' changes fit in memory.
func (s *Store) overflowing(parts []*entry.Part) (tables []catalog.TableID) {
	if !s.canRewrite() {
		return nil
	}
	views, room, opBytes := s.schema.Load().views, s.commitRoom(), int64(draftOpBytes)
	for _, v := range views {
		opBytes = max(opBytes, (&growth{updates: 1}).bytes(v))
	}
	if entry.Joinable(parts) && int64(len(parts))*maxPartOps*opBytes <= room {
		return nil
	}
	bytes, total := map[catalog.TableID]int64{}, int64(0)
	for id, g := range measure(parts) {
		bytes[id] = g.bytes(views[id])
		total += bytes[id]
	}
	largestFirst := func(a, b catalog.TableID) int { return cmp.Or(cmp.Compare(bytes[b], bytes[a]), cmp.Compare(a, b)) }
	for _, id := range slices.SortedFunc(maps.Keys(bytes), largestFirst) {
		if total > room {
			tables, total = append(tables, id), total-bytes[id]
		}
	}
	return tables
}

func measure(parts []*entry.Part) map[catalog.TableID]*growth {
	var mu sync.Mutex
	tables := map[catalog.TableID]*growth{}
	onEveryCore(len(parts), func(i int) {
		ops, _ := parts[i].Peek() // Applying the part finds the error again.
		mu.Lock()
		defer mu.Unlock()
		for j := range ops {
			g := tables[ops[j].Table]
			if g == nil {
				g = new(growth)
				tables[ops[j].Table] = g
			}
			g.add(&ops[j])
		}
	})
	return tables
}
