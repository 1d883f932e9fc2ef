package member

import "time"

// Every commit goes from the primary to the reader before any node has it, so the lease belongs near the primary.
// Only a node with a connection has a current measure. So the reader names a near standby, which then measures, and
// the lease moves only to that. See journal/zones.md.
const (
	// nearby is a difference in distance that is not worth a takeover, and that load may feign.
	nearby = 5 * time.Millisecond
	// farFor is how long the standby must be much nearer. It doubles with each move, in case the measures mislead.
	farFor = 6 * time.Second
	// lateBeatTrips is about the round trips of a heartbeat that must wait for a login.
	lateBeatTrips = 15
	// remeasureEvery is the least time between the visits of a node that may be misplaced.
	remeasureEvery = time.Minute
)

// muchNearer compares two distances, of which zero is unknown.
func muchNearer(a, b time.Duration) bool { return a > 0 && b > 2*a+nearby }

func (m *Member) noteDistance(distance time.Duration) {
	if distance > 0 {
		m.distance = distance
		m.putOffMeasure()
	}
}

func (m *Member) putOffMeasure() {
	m.remeasureAt = m.awake + remeasureEvery + time.Duration(m.incarnation%uint64(remeasureEvery))
}

// needsMeasure reports whether a follower should visit again, since the primary may have moved or the last visit was slow.
// Where both it and the reader are nearby, nothing would come of that.
func (m *Member) needsMeasure() bool {
	if m.distance == 0 || m.awake < m.remeasureAt || m.candidacy.standby {
		return false
	}
	leader := m.leader()
	return leader != nil && max(m.distance, leader.Distance) > nearby && m.hasRoomToSpare()
}

// wayAllowance is how much later the heartbeat of a reader that is in touch may be, since both it and this node are far from the primary.
func (m *Member) wayAllowance(holder *peer) time.Duration {
	if holder == nil || !m.heard(holder) {
		return 0
	}
	return lateBeatTrips * max(0, min(m.distance, holder.Distance)-nearby)
}

// watchDistance runs at each of a reader's ticks.
func (m *Member) watchDistance() {
	r, s := m.reader, &m.candidacy
	standby := m.peer(r.standby)
	settled := m.feed.Kind == Stream && m.feed.linked && !m.disk.Costly
	if !settled || standby == nil || !standby.Polling || !serves(standby) || !muchNearer(standby.Distance, m.distance) {
		r.farFor = 0
		return
	}
	if m.awake-s.movedAt > forgiveAfter {
		s.movePatience = 0
	}
	if r.farFor += TickEvery; r.farFor > s.movePatience.stretch(farFor) {
		s.movedAt = m.awake
		s.movePatience.grow()
		m.resign("its standby is much nearer to the database")
	}
}
