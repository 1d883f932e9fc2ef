package member

import "slices"

// A login with no limit of its own lets in every node that knocks, and a stalled database has each give its
// turn to the next. So nodes tell each other when they may have a connection, and wait for room.
const (
	// guestPlaces is what the reader's five connections leave of the cluster's eight.
	guestPlaces = 3
	// visitorPlaces keeps nodes that have never reached the database from crowding out a takeover.
	visitorPlaces = guestPlaces - 1
)

// UsesDatabase reports whether the node is about to need its connection again. When that ends, the Host closes it.
func (m *Member) UsesDatabase() bool {
	s := &m.candidacy
	return m.reader != nil || s.call != nil || m.awake < s.keepUntil
}

// guest reports whether the node takes one of the guestPlaces.
func (m *Member) guest() bool { return m.reader == nil && m.UsesDatabase() }

func (m *Member) guests() []*peer {
	return slices.DeleteFunc(slices.Clone(m.mesh.peers), func(p *peer) bool { return !p.Guest || p.foreign || !m.heard(p) })
}

// hasRoomToSpare is for a call that can wait. It leaves a place to a node that starts, or is to stand by.
func (m *Member) hasRoomToSpare() bool { return len(m.guests()) < guestPlaces-1 }

// hasRoom reports whether the node may call the database. Nodes that it cannot hear do not count, since they may be dead.
func (m *Member) hasRoom() bool {
	if m.guest() && m.candidacy.failures == 0 {
		return true
	}
	guests := m.guests()
	if len(guests) >= guestPlaces {
		return false
	}
	return m.database != 0 || len(slices.DeleteFunc(guests, func(p *peer) bool { return p.Database != 0 })) < visitorPlaces
}
