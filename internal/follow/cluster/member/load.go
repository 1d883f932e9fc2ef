package member

import "time"

// Load is what a node tells its peers about its clients. A Member only takes hints from it.
type Load struct {
	// Known is false until the node has said.
	Known bool
	// Name stands for the address at which clients reach the node.
	Name        uint32
	Connections int
	// Ready says that its tables and its deliveries are fresh, Calm that they are well within that, and
	// Room that it asks for more clients.
	Ready, Calm, Room bool
	// Serving says that some connection has signed in.
	Serving bool
	// Stopping and Urgent ask the peers to make room for its clients. So does Overloaded, unless KnowsGrant is set.
	Stopping, Urgent, Overloaded bool
	// Full says that it has hardly a file left for more.
	Full bool
	// TakesSpares says that it has files left for the spare links of their clients.
	TakesSpares bool
	// Cut is the part of an equal share of the clients that it has given up, for want of cores.
	Cut float64
	// Spare is the part of its cores that it had to spare in the last second, if KnowsSpare is set.
	Spare      float64
	KnowsSpare bool
	// Cores is how many it used in that second, or could have.
	Cores float64
	// Grant is how many more clients a second it can take, if KnowsGrant is set.
	Grant      float64
	KnowsGrant bool
	// Delay adds up how late its deliveries were in each recent second.
	Delay time.Duration
	// Strained says that it may well stall for a moment, and go on.
	Strained bool
}

// Neighbour is a node as its clients' spare links need to know it.
type Neighbour struct {
	// ID is random, and not zero. A restart changes it.
	ID   uint32
	Zone string
	Load Load
	// Silence is the time since it was last in touch, and Gone says that nothing listens at its address.
	Silence time.Duration
	Gone    bool
}

// Neighbours gives this node, and the peers that have been in touch and have not taken their leave.
func (m *Member) Neighbours() (own Neighbour, peers []Neighbour) {
	for _, p := range m.mesh.peers {
		if p.kin && p.Load.Known && !p.Leaving {
			peers = append(peers, Neighbour{ID: uint32(p.Incarnation), Zone: p.Zone, Load: p.Load, Silence: m.awake - p.heardAt, Gone: p.gone})
		}
	}
	return Neighbour{ID: uint32(m.incarnation), Zone: m.zone, Load: m.load}, peers
}

// SetLoad sets what the next statuses say.
func (m *Member) SetLoad(load Load) { m.load = load }

// PeerLoads gives the loads of the live peers, and whether with this node they are most of those it knows.
func (m *Member) PeerLoads() (loads []Load, majority bool) {
	known := 1
	for _, p := range m.mesh.peers {
		if m.live(p) {
			loads = append(loads, p.Load)
		}
		if m.live(p) || !p.gone && !p.Leaving && !p.foreign {
			known++
		}
	}
	return loads, 2*(1+len(loads)) > known
}
