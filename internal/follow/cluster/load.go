package cluster

import "github.com/fanlight/fanlight/internal/follow/cluster/member"

// SetLoad sets what the node tells its peers about its clients.
func (c *Cluster) SetLoad(load member.Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.member.SetLoad(load)
}

// PeerLoads gives what the live peers tell, and whether with this node they are most of those it knows.
func (c *Cluster) PeerLoads() (loads []member.Load, majority bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.PeerLoads()
}

// Neighbours gives this node and its peers, also those that have fallen silent.
func (c *Cluster) Neighbours() (own member.Neighbour, peers []member.Neighbour) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.Neighbours()
}
