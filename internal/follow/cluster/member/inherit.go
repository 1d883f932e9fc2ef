package member

// Two readers may tell of one migration in different ways, and a node whose log ends with the earlier account must
// fetch the tables anew. If most nodes do, the slot stands still meanwhile. So a new reader first takes what its
// peers have of its predecessor's log, and tells only of the commits after that.

// inherits follows a peer that has more of the log, and reports whether the slot must wait for that.
func (m *Member) inherits() bool {
	r := m.reader
	if m.awake >= r.inheritUntil {
		return false
	}
	// One that still believes it reads has been passed over for its silence.
	ahead := m.livePeers(func(p *peer) bool { return p.Term == 0 && m.canFollow(p) && p.Head > m.head.Position })
	if len(ahead) == 0 {
		r.inheritUntil = longAgo
		return false
	}
	if m.awake >= m.relay.retryAt {
		m.steer(ahead)
	}
	return true
}
