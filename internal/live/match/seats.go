package match

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A Seat stands for one owner's routes in an Index that many owners share. The index can pass over all
// of them at once, without reading their targets. So an owner can work elsewhere and leave its routes in place.
// The zero Seat is none.
type Seat uint32

// Lane says which probes a seat's routes take part in.
type Lane uint8

const (
	// Ahead is the usual lane.
	Ahead Lane = iota
	// Behind is for owners that get the same commits later.
	Behind
	// Away is never probed.
	Away
)

// NewSeat gives a seat that is Ahead. The owner is what its routes' targets read when they are offered a change.
func (x *Index) NewSeat(owner prefetch.Span) (seat Seat) {
	if last := len(x.freeSeats) - 1; last >= 0 {
		seat, x.freeSeats = x.freeSeats[last], x.freeSeats[:last]
		x.owners[seat] = owner
		return seat
	}
	if x.lanes == nil {
		x.lanes, x.owners = []Lane{Ahead}, []prefetch.Span{0} // for the zero Seat
	}
	x.lanes, x.owners = append(x.lanes, Ahead), append(x.owners, owner)
	return Seat(len(x.lanes) - 1)
}

func (x *Index) fetchOwner(r *Route) {
	if r.seat != 0 {
		x.owners[r.seat].Fetch()
	}
}

// FreeSeat takes back a seat that has no routes.
func (x *Index) FreeSeat(seat Seat) { x.lanes[seat], x.freeSeats = Ahead, append(x.freeSeats, seat) }

// SetLane moves a seat to a lane.
func (x *Index) SetLane(seat Seat, lane Lane) { x.lanes[seat] = lane }

// Rejoin moves all seats that are Behind to Ahead, and has the index probe for those.
func (x *Index) Rejoin() {
	x.Lane = Ahead
	for seat, lane := range x.lanes {
		if lane == Behind {
			x.lanes[seat] = Ahead
		}
	}
}

// Probed reports whether a seat is in the lane that the index probes for. In an index without seats, any is.
func (x *Index) Probed(seat Seat) bool { return x.lanes == nil || x.lanes[seat] == x.Lane }

// AddAt is Add for a route of a seat.
func (x *Index) AddAt(seat Seat, r *Route) {
	x.Add(r)
	r.seat = seat
}

// Seated reports whether the route is in an index at a seat.
func (r *Route) Seated() bool { return r.seat != 0 }

// MoveTo empties the index into another, at a seat there. It counts the routes.
func (x *Index) MoveTo(other *Index, seat Seat) int {
	move := func(r *Route) { other.AddAt(seat, r) }
	for _, shapes := range x.tables {
		for _, s := range shapes {
			for equal := range s.keys.all {
				equal.each(move)
			}
		}
	}
	moved := x.routes
	x.tables, x.routes = nil, 0
	return moved
}

// Directory lists the routes that an owner has left at a seat, so that it can tell which of them some commits
// may reach. It reads only what does not change in a route, so it needs no hold on the index.
type Directory struct {
	shapes  map[catalog.TableID][]*listedShape
	entries []listing // by hash
}

type listedShape struct {
	shape
	// fullest is the most routes with equal values, and equal counts those while they are being found.
	fullest, equal int
	hash           uint64
}

type listing struct {
	hash  uint64
	route *Route
	shape *listedShape
}

// NewDirectory lists those of some routes that are seated, of which there are about count.
func NewDirectory(count int, routes func(func(*Route) bool)) *Directory {
	d := &Directory{shapes: map[catalog.TableID][]*listedShape{}, entries: make([]listing, 0, count)}
	known := map[formHandle]*listedShape{}
	for r := range routes {
		if !r.Seated() {
			continue
		}
		s := known[r.form]
		if s == nil {
			s = d.list(r.form.Value().shape)
			known[r.form] = s
		}
		d.entries = append(d.entries, listing{r.hash, r, s})
	}
	slices.SortFunc(d.entries, func(a, b listing) int { return cmp.Compare(a.hash, b.hash) })
	for _, e := range d.entries {
		s := e.shape
		if s.hash != e.hash {
			s.hash, s.equal = e.hash, 0
		}
		s.equal++
		s.fullest = max(s.fullest, s.equal)
	}
	return d
}

func (d *Directory) list(want shape) *listedShape {
	for _, s := range d.shapes[want.table] {
		if s.shape == want {
			return s
		}
	}
	s := &listedShape{shape: want}
	d.shapes[want.table] = append(d.shapes[want.table], s)
	return s
}

// maxSought bounds the changes of a run that are looked up one by one.
const maxSought = 1024

// Reached calls take for each route that is still seated, and has the values of a row that a run changes. If the
// run is long, it does for all, as an index of them can then find its changes by key.
func (d *Directory) Reached(run Run, take func(*Route)) {
	if changes := int(run.start(run.to) - run.start(run.from)); changes > min(maxSought, 64+2*len(d.entries)) {
		d.All(take)
		return
	}
	commits := run.Commits()
	for i := range commits {
		for j := range commits[i].Changes {
			change := &commits[i].Changes[j]
			for _, s := range d.shapes[change.Table] {
				if d.seek(s, change.New, take); !change.Same.Covers(s.set) {
					d.seek(s, change.Old, take)
				}
			}
		}
	}
}

func (d *Directory) seek(s *listedShape, row value.Row, take func(*Route)) {
	hash, ok := s.hashRow(row)
	if !ok {
		return
	}
	i, _ := slices.BinarySearchFunc(d.entries, hash, func(e listing, hash uint64) int { return cmp.Compare(e.hash, hash) })
	for ; i < len(d.entries) && d.entries[i].hash == hash; i++ {
		if e := &d.entries[i]; e.shape == s && e.route.Seated() {
			take(e.route)
		}
	}
}

// All calls take for each route that is still seated.
func (d *Directory) All(take func(*Route)) {
	for _, e := range d.entries {
		if e.route.Seated() {
			take(e.route)
		}
	}
	d.entries = nil
	clear(d.shapes)
}
