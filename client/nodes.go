package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

const (
	// failoverSpread is the time over which a dead node's clients reach the others.
	failoverSpread = 400 * time.Millisecond
	// The wait after a failed attempt doubles from firstBackoff: up to untriedBackoff while some node
	// has not failed, and then up to maxBackoff.
	firstBackoff   = 100 * time.Millisecond
	untriedBackoff = 500 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// silentBackoff keeps a client from a silent node while there are others.
	silentBackoff = 3 * time.Second
	// An attempt that has had no answer gets another beside it after firstHedge, and the time doubles up
	// to maxHedge. A client that no node has served yet has nothing turning stale, and waits three times as long.
	firstHedge = time.Second
	maxHedge   = 10 * time.Second
)

// node is what a client remembers about one URL.
type node struct {
	url string
	// address is the url as it is dialled.
	address   string
	name      protocol.Name
	failures  int
	dialing   int
	notBefore time.Time
}

// nodes chooses where and when to connect. The waits are the client's and not each URL's, so the work
// that it offers a struggling cluster falls however many URLs it has.
type nodes struct {
	all []*node
	// preferred, if set, is tried next and at once.
	preferred *node
	// backup is where the last node said to go if it is lost. It comes first among equals.
	backup *node
	// due is the earliest time for the next attempt.
	due      time.Time
	failures int
	// dialing counts the attempts under way.
	dialing int
	served  bool
}

func newNodes(urls []string) (*nodes, error) {
	if len(urls) == 0 {
		return nil, errors.New("no URL: a client needs the address of at least one node")
	}
	ns := &nodes{}
	for _, address := range urls {
		u, err := url.Parse(address)
		if err != nil || u.Host == "" || u.Scheme != "ws" && u.Scheme != "wss" {
			return nil, fmt.Errorf("%q is not a node's URL: want ws://HOST:PORT or wss://HOST:PORT", address)
		}
		u.RawQuery = strings.TrimPrefix(u.RawQuery+"&"+protocol.AdviceParameter+"="+protocol.TakesOffers, "&")
		ns.all = append(ns.all, &node{url: address, address: u.String(), name: protocol.NameOf(u)})
	}
	ns.preferred = ns.all[0]
	return ns, nil
}

// next is the node to try, and in how long. Ties are broken at random.
func (ns *nodes) next(now time.Time) (*node, time.Duration) {
	if ns.preferred != nil {
		return ns.preferred, 0
	}
	wait := func(n *node) time.Duration { return max(ns.due.Sub(now), n.notBefore.Sub(now), 0) }
	best := ns.backup
	for _, i := range rand.Perm(len(ns.all)) {
		if n := ns.all[i]; best == nil || cmp.Or(n.dialing-best.dialing, cmp.Compare(wait(n), wait(best)), n.failures-best.failures) < 0 {
			best = n
		}
	}
	return best, wait(best)
}

// started follows the start of an attempt, and plans another in case that one gets no answer.
func (ns *nodes) started(n *node, now time.Time) {
	hedge := firstHedge << min(ns.dialing, 4)
	if !ns.served {
		hedge *= 3
	}
	hedge = min(hedge, maxHedge)
	ns.preferred, ns.due = nil, now.Add(hedge+rand.N(hedge/2))
	ns.dialing++
	n.dialing++
}

// ended follows the failure of an attempt that was started.
func (ns *nodes) ended(n *node) {
	ns.dialing--
	n.dialing--
}

// abandon follows the end of all attempts.
func (ns *nodes) abandon() {
	ns.dialing, ns.due = 0, time.Time{}
	for _, n := range ns.all {
		n.dialing = 0
	}
}

// lost follows the end of a connection that worked. What was known of the nodes is old by now.
func (ns *nodes) lost() {
	ns.served, ns.failures = true, 0
	for _, n := range ns.all {
		n.failures, n.notBefore = 0, time.Time{}
	}
}

// failed follows the end of a connection or an attempt at n, which had served the client or not.
func (ns *nodes) failed(n *node, err error, served bool, now time.Time) {
	n.failures++
	n.notBefore = now.Add(jitter(firstBackoff))
	refusal, refused := errors.AsType[*Error](err)
	if refused {
		n.notBefore = now.Add(refusal.RetryAfter)
	} else if errors.Is(err, errSilent) && len(ns.all) > 1 {
		n.notBefore = now.Add(silentBackoff)
	}
	switch {
	case served && refused: // A node that sends its clients away paces them itself.
	case served:
		ns.due = now.Add(rand.N(failoverSpread))
	case ns.dialing == 0: // Otherwise the next attempt has been planned.
		longest := maxBackoff
		if slices.ContainsFunc(ns.all, func(n *node) bool { return n.failures == 0 }) {
			longest = untriedBackoff
		}
		ns.due = now.Add(jitter(min(firstBackoff<<min(ns.failures, 8), longest)))
		ns.failures++
	}
}

// others gives some nodes besides n, in random order. If there is none it gives n each time, whose URL
// may be a load balancer's.
func (ns *nodes) others(n *node, count int) (others []*node) {
	for _, i := range rand.Perm(len(ns.all)) {
		if ns.all[i] != n {
			others = append(others, ns.all[i])
		}
	}
	if len(others) == 0 {
		others = ns.all
	}
	return slices.Repeat(others, 1+count/len(others))[:count]
}

// jitter is between half of d and all of it.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }
