package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A client cannot tell a silent node from a slow link, but the node's peers can. So it keeps a spare link to one
// of them, which warns it, and takes its hello with no handshake. See journal/leaving-a-lost-node.md.

const (
	// A client with no spare asks for one twice within firstAsk, and then after twice as long each time.
	firstAsk = 3 * time.Second
	maxAsk   = 2 * time.Minute
	// secondOpinion is how long a node has to answer, once its peer has said that it is silent.
	secondOpinion = 100 * time.Millisecond
	// A slow link gets longer. One that only seemed slow, in a storm, is found out by so many early pings.
	remeasures = 3
	// With no spare, a client opens one when a ping has had no answer for consultAfter, and up to failoverSpread
	// more. It does so once in consultEvery, since handshakes would add to an overload. If the
	// node that it asks has gone since the offer, it tries up to consultTries.
	consultAfter = 150 * time.Millisecond
	consultEvery = time.Minute
	consultTries = 3
	// hushedQuietLimit is the quietLimit of a busy node, for a client that no spare would warn.
	hushedQuietLimit = 2 * time.Second
)

var errNoSpare = errors.New("the node of the spare link is not ready")

// lookout is what a session has against the loss of its node.
type lookout struct {
	// offer is the node's last, and backup the node that it points to, or nil.
	offer      protocol.Offer
	backup     *node
	spare      *spare
	asks       int
	askAt      time.Time
	remeasured int
	// consultDelay is drawn once, and nextConsult is the earliest for another spare of that kind.
	consultDelay time.Duration
	nextConsult  time.Time
	triesLeft    int
}

// spare is a link on which nobody has signed in. It has a goroutine of its own.
type spare struct {
	node  *node
	close context.CancelFunc
	// done is closed when the goroutine has ended. After that, err is nil only if link was wanted and is fit for a hello.
	done chan struct{}
	err  error

	mu   sync.Mutex
	link *link // nil until it is open
	// owed counts the pongs to come. A session would take one for the answer to its own ping, and misjudge the node's clock.
	owed            int
	pinged          time.Time
	granted, wanted bool
}

// takeOffer follows an offer. If the client knows its own node by the offer's name, then it would know the other one too.
func (s *session) takeOffer(offer protocol.Offer) {
	ns := s.client.nodes
	if s.offer.Node == 0 {
		s.askAt, s.consultDelay = s.heard.Add(jitter(firstAsk)), consultAfter+rand.N(failoverSpread)
	}
	s.offer, s.backup = offer, nil
	if i := slices.IndexFunc(ns.all, func(n *node) bool { return n.name == offer.To }); i >= 0 && offer.To != offer.From {
		s.backup = ns.all[i]
	} else if len(ns.all) > 1 || s.node.name != offer.From || offer.To == offer.From {
		s.backup = ns.others(s.node, 1)[0]
	}
	if offer.Keep && s.backup != nil && s.spare == nil {
		s.openSpare()
	}
}

// tendSpare asks for a spare, or keeps one alive. It needs no timer, since a session ticks every few seconds.
func (s *session) tendSpare(now time.Time) {
	switch sp, hushed := s.spare, now.Sub(s.hushed) < protocol.BusyFor; {
	case sp != nil && sp.ended():
		s.spare = nil
		if sp.granted {
			s.asks, s.askAt, s.triesLeft = 0, now.Add(jitter(firstAsk)), 0
		} else if others := s.client.nodes.others(s.node, 2); others[0] != s.backup {
			s.backup = others[0]
		} else {
			s.backup = others[1]
		}
	case sp != nil && s.client.config.NoSpare && s.suspected.IsZero():
		sp.close()
	case sp != nil:
		sp.keepAlive(now)
		if s.remeasured < remeasures && s.slowness > secondOpinion && !s.awaitingPong && !hushed && now.Sub(s.pinged) >= firstAsk {
			s.remeasured++
			s.ping(now)
		}
	case s.backup != nil && !s.client.config.NoSpare && !now.Before(s.askAt) && !hushed:
		s.askAt = now.Add(jitter(min(firstAsk<<min(s.asks, 8), maxAsk)))
		s.asks++
		s.link.send(&protocol.Request{Kind: protocol.RequestSpare})
	}
}

// mayConsult reports whether only a new link could tell that the node is silent.
func (s *session) mayConsult(now time.Time) bool {
	return s.backup != nil && s.spare == nil && (s.triesLeft > 0 || !now.Before(s.nextConsult))
}

// consult opens a spare while the node is suspected. It returns when it must next be called, or else the time that it is given.
func (s *session) consult(now, next time.Time) time.Time {
	if s.mayConsult(now) {
		if due := s.suspected.Add(s.slowness + s.consultDelay); now.Before(due) {
			return earlier(due, next)
		}
		if s.triesLeft == 0 {
			s.triesLeft, s.nextConsult = consultTries, now.Add(consultEvery)
		}
		s.triesLeft--
		s.openSpare()
	}
	if s.triesLeft > 0 {
		return earlier(now.Add(firstBackoff), next)
	}
	return next
}

// openSpare leaves it to the client's run to close the spare, since it may outlive the session.
func (s *session) openSpare() {
	ctx, cancel := context.WithCancel(context.Background())
	sp := &spare{node: s.backup, close: cancel, done: make(chan struct{})}
	s.spare = sp
	c, watched := s.client, s.offer.Node
	go func() {
		limited, cancel := context.WithTimeout(ctx, lookLimit)
		defer cancel()
		l, err := c.dial(limited, sp.node)
		if err != nil {
			sp.end(err)
			return
		}
		go func() { sp.end(sp.listen(ctx, l, watched, s.warn)) }() // This leaves the handshake's large stack behind.
	}()
}

// bequeath gives the spare of a session that has ended, or closes it if the client left by its own choice.
func (s *session) bequeath(err error) *spare {
	if s.spare == nil || s.spare.ended() {
		return nil
	}
	if _, moved := errors.AsType[*move](err); moved || errors.Is(err, errOffline) {
		s.spare.close()
		return nil
	}
	return s.spare
}

// warn ends the wait of the session's goroutine.
func (s *session) warn() {
	s.warned.Store(true)
	_ = s.link.conn.SetReadDeadline(time.Unix(1, 0))
}

func (sp *spare) end(err error) {
	sp.err = err
	close(sp.done)
}

func (sp *spare) ended() bool {
	select {
	case <-sp.done:
		return true
	default:
		return false
	}
}

// listen returns nil once the link is wanted, and its node has just said that it is ready.
func (sp *spare) listen(ctx context.Context, l *link, watched protocol.NodeID, warn func()) error {
	keep := context.AfterFunc(ctx, func() { _ = l.drop(ErrClosed) })
	defer keep()
	sp.mu.Lock()
	sp.link = l
	sp.ask(&protocol.Request{Kind: protocol.RequestWatch, Node: watched})
	sp.mu.Unlock()
	for messages := l.messages(l.conn); ; {
		batch, err := messages.AppendBatch(nil)
		if err != nil {
			return l.drop(err)
		}
		switch record, _, err := new(protocol.Decoder).Next(batch); {
		case err == nil && record.Kind == protocol.RecordWarning:
			warn()
		case err != nil || record.Kind != protocol.RecordPong:
			return l.drop(errNoSpare)
		case !sp.takePong():
		case record.Standing&protocol.Ready == 0 || !keep():
			return l.drop(errNoSpare)
		default:
			l.unread()
			return nil
		}
	}
}

// takePong reports whether it is the last, of a link that is wanted.
func (sp *spare) takePong() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.owed--
	sp.granted = true
	return sp.wanted && sp.owed == 0
}

// ask needs mu.
func (sp *spare) ask(request *protocol.Request) {
	sp.owed, sp.pinged = sp.owed+1, time.Now()
	sp.link.send(request)
}

func (sp *spare) keepAlive(now time.Time) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	switch {
	case sp.link == nil || now.Sub(sp.pinged) < protocol.PingEvery:
	case sp.owed > 0:
		sp.close()
	default:
		sp.ask(&protocol.Request{Kind: protocol.RequestPing})
	}
}

// take gives the link once its node has answered anew. It may have been lost together with the other one.
func (sp *spare) take(ctx context.Context) (*link, error) {
	defer sp.close()
	defer context.AfterFunc(ctx, sp.close)()
	sp.mu.Lock()
	sp.wanted = true
	if sp.link != nil {
		sp.ask(&protocol.Request{Kind: protocol.RequestPing})
		// The network may have forgotten the link, and its node is not dialled while this waits.
		defer time.AfterFunc(max(minPatience, patientTrips*sp.link.dialed), sp.close).Stop()
	}
	sp.mu.Unlock()
	if <-sp.done; sp.err != nil {
		return nil, sp.err
	}
	sp.link.timing = Timing{TLSResumed: sp.link.timing.TLSResumed}
	return sp.link, nil
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
