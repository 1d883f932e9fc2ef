package demo

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

// These keep a paused node from holding up the page.
const (
	probeTimeout  = 500 * time.Millisecond
	surveyTimeout = time.Second
)

type state struct {
	Users   []user      `json:"users"`
	Nodes   []nodeState `json:"nodes"`
	Traffic bool        `json:"traffic"`
	// Trouble says why no node is ready.
	Trouble string `json:"trouble"`
}

type nodeState struct {
	// Name is the same as in the dashboard.
	Name      string      `json:"name"`
	URL       string      `json:"url"`
	Dashboard string      `json:"dashboard"`
	Role      member.Role `json:"role"`
	// Running is false for a node that was started again by hand, which the demo cannot stop.
	Running bool `json:"running"`
	Ready   bool `json:"ready"`
}

func (d *Demo) state(ctx context.Context) state {
	s := d.probe(ctx)
	asked := slices.IndexFunc(s.Nodes, func(n nodeState) bool { return n.Ready })
	if asked < 0 {
		asked = slices.IndexFunc(s.Nodes, func(n nodeState) bool { return n.Running })
	}
	if asked < 0 {
		s.Trouble = "All nodes are stopped. Start one."
		return s
	}
	cluster, err := survey(ctx, s.Nodes[asked].Dashboard)
	if err != nil {
		return s // The page asks again in a second.
	}
	roles := map[string]member.Role{}
	for _, node := range cluster.Nodes {
		roles[node.Address] = node.Role
	}
	for i, node := range s.Nodes {
		s.Nodes[i].Role = roles[node.Name]
	}
	if !s.Nodes[asked].Ready && len(cluster.Problems) > 0 {
		s.Trouble = cluster.Problems[0] // Causes come before their effects.
	}
	return s
}

func (d *Demo) probe(ctx context.Context) state {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := state{Users: users, Traffic: d.traffic != nil}
	for _, node := range d.cluster.Nodes {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		s.Nodes = append(s.Nodes, nodeState{Name: node.Address(), URL: node.URL, Dashboard: node.Admin, Running: node.Running(), Ready: node.Ready(ctx) == nil})
		cancel()
	}
	return s
}

// survey gets what a node's dashboard shows.
func survey(ctx context.Context, admin string) (cluster status.Cluster, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, admin+"/cluster", nil)
	if err != nil {
		return cluster, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return cluster, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&cluster)
	return cluster, err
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
		if err = checkPorts(node); err == nil {
			err = node.Start()
		}
	}
	d.mu.Unlock()
	return d.state(ctx), err
}

// checkPorts says at once what a node would find out only after it had waited for its port.
func checkPorts(node *local.Node) error {
	for _, address := range []string{node.URL, node.Admin, node.Address()} {
		address = address[strings.LastIndex(address, "/")+1:]
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return refuse("%s cannot start, because another program has %s.", node.Address(), address)
		}
		listener.Close()
	}
	return nil
}
