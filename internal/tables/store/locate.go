package store

import (
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// Slab gives the slab that a row of a table lies in, and its offset there, so that a caller who keeps
// many rows can do so with few pointers. Only that row may be read from it. For a row that is not in a
// slab of the full size, it gives the row itself.
func (s *Store) Slab(table catalog.TableID, row value.Row) (slab string, offset int) {
	s.writer.Lock()
	defer s.writer.Unlock()
	if v := s.schema.Load().views[table]; v != nil {
		at := address(string(row))
		for _, boundary := range [...]uintptr{at / maxSlabBytes, at/maxSlabBytes + 1} {
			if slab, found := v.slabs.byBoundary[boundary]; found && at-address(slab) < maxSlabBytes {
				return slab, int(at - address(slab))
			}
		}
	}
	return string(row), 0
}

func address(s string) uintptr { return uintptr(unsafe.Pointer(unsafe.StringData(s))) }

// boundaryIn numbers the one multiple of its size that the addresses of a full-sized slab take in.
func boundaryIn(block []byte) uintptr {
	return (address(tree.Borrow(block)) + maxSlabBytes - 1) / maxSlabBytes
}

func (s *slabs) list(block []byte) {
	if len(block) != maxSlabBytes {
		return
	}
	if s.byBoundary == nil {
		s.byBoundary = map[uintptr]string{}
	}
	s.byBoundary[boundaryIn(block)] = tree.Borrow(block)
}

func (s *slabs) unlist(block []byte) {
	if len(block) == maxSlabBytes {
		delete(s.byBoundary, boundaryIn(block))
	}
}
