package match

// A Seat stands for one owner's routes in an Index that many owners share. So an owner can change its lane
// without moving a route, and a probe can pass over a route without reading its target, on which another
// goroutine may be at work. The zero Seat is always in the zero Lane.
type Seat uint32

// A Lane is the seats that are at one position of the log. A probe offers changes to one lane.
type Lane uint64

// seatBits is how much of a route's serial is its seat.
const seatBits = 22

func (r *Route) seat() Seat { return Seat(r.serial & (1<<seatBits - 1)) }

// NewSeat gives a seat in the zero Lane.
func (x *Index) NewSeat() (seat Seat) {
	if last := len(x.freeSeats) - 1; last >= 0 {
		seat, x.freeSeats = x.freeSeats[last], x.freeSeats[:last]
		return seat
	}
	if x.lanes == nil {
		x.lanes = []Lane{0}
	}
	if len(x.lanes) == 1<<seatBits {
		panic("match: an index has no seat left")
	}
	x.lanes = append(x.lanes, 0)
	return Seat(len(x.lanes) - 1)
}

// FreeSeat takes back a seat that has no routes.
func (x *Index) FreeSeat(seat Seat) {
	if seat != 0 {
		x.lanes[seat], x.freeSeats = 0, append(x.freeSeats, seat)
	}
}

// SetLane moves a seat that NewSeat gave.
func (x *Index) SetLane(seat Seat, lane Lane) { x.lanes[seat] = lane }

// reaches reports whether a route is in the lane that is probed.
func (p *probing) reaches(r *Route) bool { return p.lanes == nil || p.lanes[r.seat()] == p.lane }
