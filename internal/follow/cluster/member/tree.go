package member

import (
	"cmp"
	"math"
	"slices"
)

// minFanout is the number of nodes that one feeds itself before the relay gets a second level.
const minFanout = 4

// area names the nodes that relay to each other: those of one zone, which are either all far from the primary or all not.
type area struct {
	zone string
	far  bool
}

// arrange names the successors, and gives each live node a parent. The reader feeds its own area, and one node of each other zone.
// Nodes with no zone may be anywhere, so it feeds the far ones as it does the near ones, but neither through the others.
func (m *Member) arrange() {
	r := m.reader
	peers := m.livePeers(anyPeer)
	m.nameSuccessors(peers)
	areas, before := map[area][]string{}, make(map[string]string, len(peers))
	for _, p := range peers {
		a := area{p.Zone, p.Zone == "" && muchNearer(m.distance, p.Distance)}
		areas[a], before[p.address] = append(areas[a], p.address), cmp.Or(r.parents[p.address], p.Assigned)
	}
	r.parents = make(map[string]string, len(peers))
	for a, nodes := range areas {
		root := m.address
		if a.zone != "" && a.zone != m.zone {
			root = m.entrance(nodes, before)
			r.parents[root], nodes = m.address, slices.DeleteFunc(nodes, func(node string) bool { return node == root })
		}
		growTree(root, r.standby, nodes, before, r.parents)
	}
}

// entrance picks the node through which the log enters a zone: the standby, or the last such node, or one that has lost its parent.
func (m *Member) entrance(nodes []string, before map[string]string) string {
	rank := func(node string) int {
		return slices.Index([]bool{node == m.reader.standby, before[node] == m.address, before[node] != "" && !slices.Contains(nodes, before[node]), true}, true)
	}
	return slices.MinFunc(nodes, func(a, b string) int { return rank(a) - rank(b) })
}

// growTree puts some nodes in at most two levels below a root, in which nobody feeds much more than the square root of
// their number. Each new parent costs a handshake, so a node keeps the one that it had before wherever that fits.
// The standby is the root's own child. It then has the log first, and sees the reader hang up.
func growTree(root, standby string, nodes []string, before, parents map[string]string) {
	fanout := max(minFanout, int(math.Ceil(math.Sqrt(float64(len(nodes))))))
	children := map[string]int{}
	var relays []string
	attach := func(node, parent string) {
		parents[node] = parent
		children[parent]++
		if parent == root {
			relays = append(relays, node)
		}
	}
	// each attaches the nodes that have no parent yet, and for which there is one.
	each := func(parentOf func(string) (string, bool)) {
		for _, node := range nodes {
			if _, placed := parents[node]; placed {
				continue
			}
			if parent, found := parentOf(node); found {
				attach(node, parent)
			}
		}
	}
	feeds := map[string]bool{}
	for _, node := range nodes {
		feeds[before[node]] = true
	}
	each(func(node string) (string, bool) { return root, node == standby || len(nodes) <= minFanout })
	each(func(node string) (string, bool) { return root, before[node] == root && len(relays) < 2*fanout })
	// One that has lost its parent keeps its own children.
	each(func(node string) (string, bool) {
		return root, feeds[node] && !slices.Contains(nodes, before[node]) && len(relays) < 2*fanout
	})
	each(func(node string) (string, bool) { return before[node], slices.Contains(relays, before[node]) })
	each(func(string) (string, bool) { return root, len(relays) < fanout })
	each(func(string) (string, bool) {
		return slices.MinFunc(relays, func(a, b string) int { return children[a] - children[b] }), true
	})
}
