package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"time"
)

const (
	// failoverSpread is the time over which a dead node's clients reach the others.
	failoverSpread = 400 * time.Millisecond
	firstBackoff   = 100 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// silentBackoff keeps a client from a silent node while there are others, because each attempt
	// at it costs a whole timeout.
	silentBackoff = 3 * time.Second
	// The timeout of an attempt grows with each one that ran out, so that a slow link gets through.
	firstDialTimeout = 1500 * time.Millisecond
	maxDialTimeout   = 15 * time.Second
)

// node is what a client remembers about one URL.
type node struct {
	url       string
	failures  int
	timeouts  int
	notBefore time.Time
}

func (n *node) dialTimeout() time.Duration {
	return min(firstDialTimeout*time.Duration(1+n.timeouts), maxDialTimeout)
}

// nodes chooses where and when to connect.
type nodes struct {
	all []*node
	// preferred, if set, is tried next and at once.
	preferred *node
}

func newNodes(urls []string) (*nodes, error) {
	if len(urls) == 0 {
		return nil, errors.New("no URL: a client needs the address of at least one node")
	}
	ns := &nodes{}
	for _, address := range urls {
		if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "ws" && u.Scheme != "wss" {
			return nil, fmt.Errorf("%q is not a node's URL: want ws://HOST:PORT or wss://HOST:PORT", address)
		}
		ns.all = append(ns.all, &node{url: address})
	}
	ns.preferred = ns.all[0]
	return ns, nil
}

// next is the node that may be tried soonest, and when. Ties are broken at random.
func (ns *nodes) next() (*node, time.Time) {
	if n := ns.preferred; n != nil {
		ns.preferred = nil
		return n, time.Time{}
	}
	var best *node
	for _, i := range rand.Perm(len(ns.all)) {
		if n := ns.all[i]; best == nil || n.notBefore.Before(best.notBefore) {
			best = n
		}
	}
	return best, best.notBefore
}

// other is a random node besides n. If there is none it is n, whose URL may be a load balancer's.
func (ns *nodes) other(n *node) *node {
	for _, i := range rand.Perm(len(ns.all)) {
		if ns.all[i] != n {
			return ns.all[i]
		}
	}
	return n
}

// lost follows the end of a connection that worked. What was known of the nodes is old by now.
// A node that fails loses all its clients at once, but one that sends them away paces them itself.
func (ns *nodes) lost(err error, now time.Time) {
	start := now
	if _, sentAway := errors.AsType[*Error](err); !sentAway {
		start = now.Add(rand.N(failoverSpread))
	}
	for _, n := range ns.all {
		*n = node{url: n.url, notBefore: start}
	}
}

// failed keeps the client away from n for a while.
func (ns *nodes) failed(n *node, err error, now time.Time) {
	delay := jitter(min(firstBackoff<<min(n.failures, 8), maxBackoff))
	n.failures++
	if refusal, ok := errors.AsType[*Error](err); ok {
		delay = max(delay, refusal.RetryAfter)
	}
	if errors.Is(err, errSilent) || os.IsTimeout(err) {
		n.timeouts++
		if len(ns.all) > 1 {
			delay = silentBackoff
		}
	}
	if n.notBefore.After(now) {
		now = n.notBefore
	}
	n.notBefore = now.Add(delay)
}

// jitter is between half of d and all of it.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }
