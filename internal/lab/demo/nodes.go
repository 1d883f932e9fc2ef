package demo

import (
	"context"
	"time"
)

// probeTimeout keeps a paused node from holding up the page.
const probeTimeout = 500 * time.Millisecond

type state struct {
	Users   []user      `json:"users"`
	Nodes   []nodeState `json:"nodes"`
	Traffic bool        `json:"traffic"`
}

type nodeState struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// Running is false for a node that was started again by hand, which the demo cannot stop.
	Running bool `json:"running"`
	Ready   bool `json:"ready"`
}

func (d *Demo) state(ctx context.Context) state {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := state{Users: users, Traffic: d.traffic != nil}
	for _, node := range d.cluster.Nodes {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		s.Nodes = append(s.Nodes, nodeState{Name: node.Name, URL: node.URL, Running: node.Running(), Ready: node.Ready(ctx) == nil})
		cancel()
	}
	return s
}

// switchNode kills a node, as a crash would, or starts it again.
func (d *Demo) switchNode(ctx context.Context, r request) (any, error) {
	if r.Node < 0 || r.Node >= len(d.cluster.Nodes) {
		return nil, refuse("there is no node %d", r.Node)
	}
	var err error
	d.mu.Lock()
	switch node := d.cluster.Nodes[r.Node]; {
	case ctx.Err() != nil: // After Close, the processes are the cluster's again.
		err = ctx.Err()
	case !r.On:
		node.Kill()
	case !node.Running():
		err = node.Start()
	}
	d.mu.Unlock()
	return d.state(ctx), err
}
