// Package peer connects the nodes of a cluster, over TLS that the cluster's secret authenticates.
//
// Every connection carries data one way. Statuses have a connection of their own to each peer, so
// that a large batch cannot make a node look dead.
package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// idleTimeout frees what is held for a peer that has stopped. Noticing it sooner is the Member's job.
	idleTimeout = 30 * time.Second
	acceptRetry = 100 * time.Millisecond
)

// Kind says what a connection is for.
type Kind uint8

// The kinds of Request.
const (
	statuses Kind = iota + 1
	// Log asks for a frame for each batch that ends after a position, without end.
	Log
	// Checkpoint asks for the checkpoint, cut into frames.
	Checkpoint
	// Question asks for an answer that is no business of the cluster's, such as a report for operators.
	Question
	// Revocations has the entries in its Question stored, or asks for all. Releases up to 0.3.0 refuse it.
	Revocations
	// Revoke has one entry stored, and asks what became of it. Earlier releases refuse it.
	Revoke
)

// Request opens a connection.
type Request struct {
	Kind     Kind
	History  lsn.History
	After    lsn.Position
	Question []byte
	// Format is the newest of a checkpoint that the asker reads. Releases before 0.3.0 send none.
	Format int
	// Kept is what the asker has of a checkpoint whose transfer broke.
	Kept []string
	// For, if set, is the only incarnation that may answer.
	For uint64
}

// Handler is the node behind a Network. Its methods are called concurrently.
type Handler interface {
	Receive(member.Status)
	// Gone reports that nothing listens at an address.
	Gone(address string)
	// Serve answers a request. The peer sees a clean end only if it returns nil.
	Serve(context.Context, Request, *Sender) error
}

// Network is one node's end.
type Network struct {
	listener net.Listener
	tls      *tls.Config
	handler  Handler
	logger   *slog.Logger
	warnings rate.Sometimes
	lobby    lobby

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu    sync.Mutex
	links map[string]*link
}

// New makes a Network that owns the listener. It accepts connections from the call to Start.
// Peers must have the secret, or the alternate one if that is not empty.
func New(listener net.Listener, secret, alternate string, handler Handler, logger *slog.Logger) (*Network, error) {
	config, err := trust(secret, alternate)
	if err != nil {
		return nil, err
	}
	n := &Network{
		listener: listener, tls: config, handler: handler, logger: logger,
		warnings: rate.Sometimes{Interval: 10 * time.Second}, links: map[string]*link{}, lobby: lobby{room: lobbyRoom()},
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n, nil
}

// Start serves peers until Close.
func (n *Network) Start() {
	n.workers.Go(func() {
		for {
			socket, err := n.accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				n.warnings.Do(func() { n.logger.Warn("cannot accept a peer", "error", err) })
				time.Sleep(acceptRetry)
			default:
				n.workers.Go(func() { n.serve(socket) })
			}
		}
	})
}

// Close ends every connection, and waits for the Handler's calls to return. Send must not be called
// from then on, except by those calls.
func (n *Network) Close() {
	n.listener.Close()
	n.cancel()
	n.workers.Wait()
}

func (n *Network) accept() (net.Conn, error) {
	accepted, err := n.listener.Accept()
	if err != nil {
		return nil, err
	}
	socket, err := nonblock.Wrap(accepted)
	if err != nil {
		return nil, err
	}
	n.lobby.enter(socket)
	return socket, nil
}

func (n *Network) serve(socket net.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := tls.Server(socket, n.tls)
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout))
	err := conn.Handshake()
	if n.lobby.leave(socket); err != nil {
		n.explain(socket.RemoteAddr().String(), err)
		return
	}
	decoder := gob.NewDecoder(conn)
	var request Request
	if decoder.Decode(&request) != nil {
		return
	}
	if request.Kind == statuses {
		n.receiveStatuses(socket, decoder)
		return
	}
	_ = socket.SetDeadline(time.Time{})
	n.workers.Go(func() { awaitEnd(conn); cancel() })
	sender := newSender(conn)
	err = n.handler.Serve(ctx, request, sender)
	if err == nil {
		err = sender.end()
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Debug("stopped serving a peer", "error", err)
	}
}

// awaitEnd returns when a connection on which the peer sends nothing is closed.
func awaitEnd(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }

// explain warns of a failed handshake, unless the connection merely broke.
func (n *Network) explain(address string, err error) {
	var broken *net.OpError
	if errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) ||
		errors.As(err, &broken) && broken.Op != "remote error" {
		return
	}
	n.warnings.Do(func() {
		n.logger.Warn("refused a peer: every node needs the same cluster secret, and protocol "+protocol+". "+member.UpgradeSteps, "peer", address, "error", err)
	})
}

// dial connects and sends the request. The socket is closed when ctx ends.
func (n *Network) dial(ctx context.Context, address string, request Request) (net.Conn, *gob.Encoder, error) {
	dialed, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	socket, err := nonblock.Wrap(dialed)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := tls.Client(socket, n.tls)
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := conn.Handshake(); err != nil {
		n.explain(address, err)
		return nil, nil, fmt.Errorf("%w: %w", errHandshake, err)
	}
	encoder := gob.NewEncoder(conn)
	err = encoder.Encode(request)
	_ = socket.SetDeadline(time.Time{})
	return conn, encoder, err
}

var errHandshake = errors.New("the handshake failed")

// Open sends a request. The caller must end ctx, which closes the connection. The receiver calls
// progress after each piece of a large frame.
func (n *Network) Open(ctx context.Context, address string, request Request, progress func(bytes int)) (*Receiver, error) {
	conn, _, err := n.dial(ctx, address, request)
	if err != nil {
		return nil, err
	}
	return &Receiver{source: bufio.NewReaderSize(conn, bufferBytes), progress: progress}, nil
}
