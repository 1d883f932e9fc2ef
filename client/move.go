package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A client leaves a node that still answers only for a link that is already open, and whose node has
// just said that it is better. So a move that would not help costs a handshake and nothing else.

const (
	// probeEvery is the longest time between a stale client's looks at other nodes, and stayFor takes its
	// place if the node says to stay. Looks that are still under way stretch it.
	probeEvery = 3 * time.Second
	stayFor    = 30 * time.Second
	lookLimit  = 15 * time.Second
	// maxLooks bounds those that one piece of advice causes.
	maxLooks = 32
)

// ErrMoved is the Err of an EventDisconnected when a live client has moved to a node with more room,
// as its own node asked. Nothing failed, and no step is lost.
var ErrMoved = errors.New("the client moved to a node with more room")

var errBehind = errors.New("the node is behind, and another one is not")

// move ends a link in favour of another.
type move struct {
	why error
	to  *link
}

func (m *move) Error() string { return m.why.Error() }

// probe looks for a ready node on behalf of stale results. A client cannot tell a node that is cut off
// from a primary that is down, and leaving would help only in the first case.
func (s *session) probe(ctx context.Context, standing protocol.Standing) {
	if standing&(protocol.Ready|protocol.Hold) != 0 || !s.client.stale {
		s.toldToStay = time.Time{}
		return
	}
	if standing&protocol.Stay != 0 {
		if s.toldToStay.IsZero() {
			s.toldToStay = s.heard.Add(jitter(stayFor))
		}
		if s.heard.Before(s.toldToStay) {
			return
		}
	}
	if s.heard.Before(s.nextProbe) {
		return
	}
	s.toldToStay, s.nextProbe = time.Time{}, s.heard.Add(jitter(probeEvery*time.Duration(1+2*s.looking.Load())))
	s.look(ctx, s.client.nodes.others(s.node, 1))
}

// follow takes a node's advice. If the client knows its own node by the advice's name, then it would
// know the other one too.
func (s *session) follow(ctx context.Context, advice protocol.Advice) {
	ns := s.client.nodes
	if i := slices.IndexFunc(ns.all, func(n *node) bool { return n.name == advice.To }); i >= 0 && advice.To != advice.From {
		s.look(ctx, ns.all[i:i+1])
	} else if s.node.name != advice.From || advice.To == advice.From {
		s.look(ctx, ns.others(s.node, min(advice.Looks, maxLooks)))
	}
}

// look tries nodes in turn, and ends the session in favour of the first that is better. For stale
// results any ready node is, but only while they are stale: see endProbes.
func (s *session) look(ctx context.Context, candidates []*node) {
	wanted, why := protocol.Ready|protocol.Room, ErrMoved
	if s.client.stale {
		if s.whileStale == nil {
			s.whileStale, s.liveAgain = context.WithCancel(ctx)
		}
		ctx, wanted, why = s.whileStale, protocol.Ready, errBehind
	}
	s.looking.Add(1)
	go func() {
		defer s.looking.Add(-1)
		for _, n := range candidates {
			if wait.Sleep(ctx, rand.N(failoverSpread)) != nil {
				return
			}
			if l := s.client.openIf(ctx, n, wanted); l != nil {
				if m := (&move{why, l}); !errors.Is(s.link.drop(m), m) {
					_ = l.drop(ErrClosed)
				}
				return
			}
		}
	}()
}

// endProbes gives up the looks that began while the results were stale. A short stall of a node, or of
// all of them, would otherwise still be moving clients long after it had passed.
func (s *session) endProbes() {
	if s.whileStale != nil && !s.client.stale {
		s.liveAgain()
		s.whileStale = nil
	}
}

// openIf gives a link on which nobody has signed in, or nil unless the node's pong has some flags.
func (c *Client) openIf(ctx context.Context, n *node, wanted protocol.Standing) *link {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	l, err := c.dial(ctx, n)
	if err != nil {
		return nil
	}
	keep := context.AfterFunc(ctx, func() { _ = l.drop(ErrClosed) })
	l.send(&protocol.Request{Kind: protocol.RequestPing})
	batch, err := l.messages(l.conn).AppendBatch(nil)
	if err != nil {
		return nil
	}
	if record, _, err := new(protocol.Decoder).Next(batch); err != nil || record.Standing&wanted != wanted || !keep() {
		return nil
	}
	return l
}
