// Package client keeps the results of SQL queries current from a Fanlight cluster.
//
// A [Client] is one user's connection. It carries any number of subscriptions and moves them all
// together, one whole transaction at a time. When its node fails it goes to another, and gets every
// step that it missed. Results that may be more than 2 seconds old are marked [Stale].
//
// Read results with [Subscription.Result] whenever [Subscription.Changed] fires, or set
// [Config.OnEvent] to see every step.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// ErrClosed is the error of a client or a subscription after its Close.
var ErrClosed = errors.New("closed")

// Config says how a client connects.
type Config struct {
	// URLs are the nodes, as ws:// or wss:// addresses. The client starts with the first, and goes to
	// the others in random order.
	URLs []string
	// Token is the JWT to sign in with. It may be empty if RefreshToken is set.
	Token string
	// RefreshToken, if set, gives a new token: before the current one expires, and when a node has
	// refused it. After an error, or 15 s without an answer, it is called again. Without it, an expired token ends the client.
	RefreshToken func(context.Context) (string, error)
	// Merge lets one step cover several commits. It saved 28% of the packets and 21% of the bytes, and no CPU. It is off
	// because it hides single commits and made the p99 four times as long. Turn it on for a slow link or a very hot
	// result. See journal/merge.md.
	Merge bool
	// NoSpare does without the second, idle connection by which a client leaves a silent node in half a second, in place
	// of two. Set it if the program is short of files. See journal/leaving-a-lost-node.md.
	NoSpare bool
	// TLS configures wss:// connections. Nil means the defaults of crypto/tls. Without a
	// ClientSessionCache, the client resumes its last session on whichever node it goes to.
	TLS *tls.Config
	// Dial, if set, opens the network connections. Calls may overlap.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// OnEvent, if set, is called for each event, in order, on the client's goroutine. No later step is
	// applied until it returns, so it must not call Client.Close or a method that waits.
	OnEvent func(*Event)
	// OnFresh, if set, hears until when the results stay live with no more news, which may be in the past. It
	// is for a program that passes results on. It is called as OnEvent is, after the events of each batch.
	OnFresh func(until time.Time)
}

// Client is one user's connection to a cluster. Its methods may be called from any goroutine.
type Client struct {
	config Config
	tls    *tls.Config
	relays bool
	stop   context.CancelFunc
	done   chan struct{}
	// wake makes the client's goroutine look again at offline and the clock, while it has no link.
	wake chan struct{}
	// pulsed is set if the pulse wakes the client for its marks.
	pulsed bool
	// markDue is when the results turn stale with no more news, or zero once the pulse has seen that pass.
	markDue atomic.Int64

	// Only the client's goroutine uses these.
	nodes   *nodes
	event   Event
	changes []Change
	steps   uint64
	// wantReset is set after a step that did not fit, since a replay would only bring it again.
	wantReset bool
	// unanswered counts the hellos in a row after which a node fell silent.
	unanswered int

	mu            sync.Mutex
	subscriptions map[uint32]*Subscription
	lastID        uint32
	waiters       []*waiter
	putOff        int  // how often releaseWaiters has been called since the waiters were last judged
	makingUp      bool // set while a timer is due to judge them
	lastInquiry   uint32
	ahead         []askedAhead
	leftHistory   bool      // After may then be a position of the last one, and is no longer sent
	interrupted   time.Time // when it last turned live again, entered another history or found a write lost, as after a failover
	askingAgain   bool
	expiry        *time.Timer // nil until watchExpiry needs it
	tokens        tokens
	viewer        viewer
	link          *link            // nil unless a hello has been sent on an open connection
	feeds         map[*Client]bool // the connections of Changes
	offline       bool
	err           error // why the client has ended

	// Only the client's goroutine changes these, with mu held, so it reads them without.
	history  History
	position Position
	// commitMicros is the time of the commit at position.
	commitMicros int64
	// announced is the position that OnEvent has seen.
	announced Position
	stale     bool
	freshness freshness
}

// New starts a client, which connects in the background. It fails only if config is not valid.
func New(config Config) (*Client, error) { return start(config, func(*Client) {}) }

// start calls prepare before the client's goroutine runs.
func start(config Config, prepare func(*Client)) (*Client, error) {
	nodes, err := newNodes(config.URLs)
	if err != nil {
		return nil, err
	}
	if config.Token == "" && config.RefreshToken == nil {
		return nil, protocol.NewError(sqlerr.InvalidAuthorization, "no token: a client needs a JWT to sign in with", 0)
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		config:        config,
		tls:           withTicket(config.TLS),
		stop:          stop,
		done:          make(chan struct{}),
		wake:          make(chan struct{}, 1),
		nodes:         nodes,
		subscriptions: map[uint32]*Subscription{},
		feeds:         map[*Client]bool{},
		tokens:        tokens{current: config.Token, setAt: time.Now()},
		viewer:        viewer{latest: config.Token, origin: config.Token},
	}
	prepare(c)
	go c.run(ctx)
	return c, nil
}

// Close ends the client and its subscriptions. No event comes after it has returned.
func (c *Client) Close() {
	c.stop()
	c.Disconnect()
	<-c.done
}

// Position is where all of the client's results stand. It is zero until a node has served the client.
func (c *Client) Position() Position {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.position
}

// Results copies the results of several of the client's subscriptions, all at one position. Only
// one that is got ChangeStale has an earlier one.
func (c *Client) Results(subscriptions ...*Subscription) []Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	results := make([]Result, len(subscriptions))
	for i, s := range subscriptions {
		results[i] = s.result()
	}
	return results
}

// Disconnect takes the client offline until Reconnect. It keeps its results, which turn stale.
func (c *Client) Disconnect() { c.setOffline(true) }

// Reconnect follows Disconnect. The client connects at once, and catches up.
func (c *Client) Reconnect() { c.setOffline(false) }

func (c *Client) isOffline() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.offline
}

func (c *Client) setOffline(offline bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offline = offline
	for feed := range c.feeds {
		feed.setOffline(offline)
	}
	if offline && c.link != nil {
		_ = c.link.drop(errOffline)
	}
	c.wakeUp()
}

func (c *Client) wakeUp() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// send needs mu. Without a link it does nothing, because the next hello says it all again.
func (c *Client) send(request *protocol.Request) {
	if c.link != nil {
		c.link.send(request)
	}
}

// emit hands an event to the application, and then releases those who wait for its position.
func (c *Client) emit(event Event) {
	if c.config.OnEvent != nil {
		c.event = event
		c.event.History, c.event.Position = c.history, c.position
		c.config.OnEvent(&c.event)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.announced = c.position
	c.releaseWaiters()
}
