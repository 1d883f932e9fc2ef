package member

import (
	"slices"
	"time"
)

// earlierFor is how long a reader waits for an absent node of an earlier release, which may have been removed for good.
const earlierFor = 15 * time.Minute

// HasEarlierPeer reports whether this reader must log nothing that an earlier release could not follow.
func (m *Member) HasEarlierPeer() bool {
	r := m.reader
	return r == nil || len(m.earlierNodes(r.lease, r.officeAt)) > 0
}

// earlierNodes gives a lease's Earlier as it should be, for a term that began at some time. It is never nil.
func (m *Member) earlierNodes(l lease, officeAt time.Duration) []string {
	listed := l.Earlier
	if listed == nil {
		listed = l.Roster
	}
	earlier := slices.DeleteFunc(append([]string{}, listed...), func(address string) bool {
		p := m.peer(address)
		return address == m.address || p != nil && p.kin && p.Format >= m.leastFormat || m.awake-max(officeAt, m.earlierAt) > earlierFor
	})
	for _, p := range m.livePeers(func(p *peer) bool { return p.Format < m.leastFormat }) {
		earlier, m.earlierAt = append(earlier, p.address), m.awake
	}
	slices.Sort(earlier)
	return slices.Compact(earlier)
}

// amendLease adds to the next change of the lease what does not concern the roster.
func (m *Member) amendLease() {
	r := m.reader
	wanted := r.lease
	if r.wanted != nil {
		wanted = *r.wanted
	}
	wanted.Earlier = m.earlierNodes(r.lease, r.officeAt)
	if r.revoked.wanted != "" && r.revoked.read == r.lease.Revoked {
		wanted.Revoked = r.revoked.wanted
	}
	if r.wanted != nil || wanted.Revoked != r.lease.Revoked || !slices.Equal(wanted.Earlier, r.lease.Earlier) {
		r.wanted = &wanted
	}
}
