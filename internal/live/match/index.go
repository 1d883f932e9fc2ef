package match

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Index holds routes. A probe costs one hash lookup for each shape of route on the change's table,
// and a logarithmic search among the routes with those values. It belongs to one goroutine.
// The zero Index is empty.
type Index struct {
	// Pause, if set, is called now and then amid the changes of a wide commit.
	Pause func()
	// Lane is the seats that are probed for.
	Lane Lane

	tables map[catalog.TableID][]*shapeIndex
	added  uint64 // how many routes were ever added
	routes int

	// lanes and owners are by Seat.
	lanes     []Lane
	owners    []prefetch.Span
	freeSeats []Seat
}

type shapeIndex struct {
	shape
	keys keys
}

// Empty reports whether the index has no routes.
func (x *Index) Empty() bool { return x.routes == 0 }

// Len counts the routes.
func (x *Index) Len() int { return x.routes }

// Added counts the routes that were ever added.
func (x *Index) Added() uint64 { return x.added }

// Add starts offering changes to a route.
func (x *Index) Add(r *Route) {
	s := x.find(r.form.Value().shape)
	if s == nil {
		if x.tables == nil {
			x.tables = map[catalog.TableID][]*shapeIndex{}
		}
		s = &shapeIndex{shape: r.form.Value().shape}
		x.tables[s.table] = append(x.tables[s.table], s)
	}
	x.added++
	x.routes++
	r.serial = x.added
	s.keys.add(r)
}

// Remove takes out a route that was added.
func (x *Index) Remove(r *Route) {
	x.routes--
	r.seat = 0
	s := x.find(r.form.Value().shape)
	if s.keys.remove(r); s.keys.len == 0 {
		x.tables[s.table] = slices.DeleteFunc(x.tables[s.table], func(other *shapeIndex) bool { return other == s })
	}
}

func (x *Index) find(want shape) *shapeIndex {
	for _, s := range x.tables[want.table] {
		if s.shape == want {
			return s
		}
	}
	return nil
}

// maxDerived bounds the shapes on a table that compute columns for each of its changes.
const maxDerived = 8

// Derives reports whether routes on a table may use some derived columns.
func (x *Index) Derives(table catalog.TableID, derived *access.Derived) bool {
	count := 0
	for _, s := range x.tables[table] {
		if s.derived == derived {
			return true
		} else if s.derived != nil {
			count++
		}
	}
	return count < maxDerived
}
