package faults

import (
	"context"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/local"
)

// proxy forwards TCP connections on loopback.
type proxy struct {
	address string
	// out is the way from those who connect to the target, and back the other.
	out, back way
}

// way is one direction of all of a proxy's connections.
type way struct {
	// cut holds up all data, and the news of a close, as a network does that loses every packet.
	cut atomic.Bool

	mutex sync.Mutex
	// reads has what has passed since the last take, if there was one.
	reads []string
}

func newProxy(t *testing.T, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	p, ctx := &proxy{address: listener.Addr().String()}, t.Context()
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go p.out.carry(ctx, near, far)
			go p.back.carry(ctx, far, near)
		}
	}()
	return p
}

func (w *way) carry(ctx context.Context, from, to net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, readErr := from.Read(buffer)
		for w.cut.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		w.mutex.Lock()
		if w.reads != nil {
			w.reads = append(w.reads, string(buffer[:n]))
		}
		w.mutex.Unlock()
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func (w *way) take() (reads []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reads, w.reads = w.reads, []string{}
	return reads
}

// links are the proxies between a node and the database, and between other nodes and it.
type links struct{ database, peers *proxy }

// reroute sends all traffic of nodes that have not started yet through proxies.
func (r *rig) reroute() map[*local.Node]links {
	all := map[*local.Node]links{}
	var join []string
	for _, node := range r.Nodes {
		db, err := url.Parse(node.Env["FANLIGHT_DB"])
		check(r.t, err)
		all[node] = links{database: newProxy(r.t, db.Host), peers: newProxy(r.t, *argument(node, "--peer"))}
		db.Host = all[node].database.address
		node.Env["FANLIGHT_DB"], node.Env["FANLIGHT_ADVERTISE"] = db.String(), all[node].peers.address
		join = append(join, all[node].peers.address)
	}
	for _, node := range r.Nodes {
		*argument(node, "--join") = strings.Join(join, ",")
	}
	return all
}

func argument(node *local.Node, flag string) *string {
	return &node.Command[slices.Index(node.Command, flag)+1]
}
