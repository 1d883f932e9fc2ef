package client

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// readBufferBytes holds a few ordinary batches. Larger ones are read past the buffer.
const readBufferBytes = 1024

// nudgeEvery is a little over the time between pings. Twice that is within a node's patience.
const nudgeEvery = protocol.PingEvery + 5*time.Second

// link is one WebSocket. Sending never blocks: a goroutine exists while there is something to write.
type link struct {
	node   *node
	timing Timing
	// dialed is how long it took to open, also if that was ahead of time and so is not in timing.
	dialed time.Duration
	conn   net.Conn
	// wire is below conn's TLS, and nil without.
	wire *wire
	// early has the bytes that arrived with the handshake's answer, or that unread kept.
	early    []byte
	buffered *bufio.Reader
	// served is set once the node has sent a position, and findsReceipts if its pongs say so. The client's mu guards both.
	served, findsReceipts bool

	mu      sync.Mutex
	queued  bytes.Buffer
	writing bool
	cause   error
	// spoke is set by each frame, and cleared by keepAlive's timer.
	spoke bool
	nudge *time.Timer
}

// wire notes when bytes arrive. TLS shows none until a record of up to 16 KiB is whole, so a slow link would seem silent.
type wire struct {
	net.Conn
	arrived time.Time
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if n > 0 {
		w.arrived = time.Now()
	}
	return n, err
}

// messages reads the link's messages from source, which is its conn or a wrapper of it.
func (l *link) messages(source io.Reader) *protocol.MessageReader {
	if len(l.early) > 0 {
		source, l.early = io.MultiReader(bytes.NewReader(l.early), source), nil
	}
	l.buffered = bufio.NewReaderSize(source, readBufferBytes)
	return protocol.NewMessageReader(l.buffered, ws.StateClientSide, func(payload []byte) {
		l.sendFrame(ws.NewPongFrame(payload))
	})
}

// unread keeps, for the next call of messages, what has arrived after the last message that was read.
func (l *link) unread() {
	rest, _ := l.buffered.Peek(l.buffered.Buffered())
	l.early = bytes.Clone(rest)
}

func (l *link) send(request *protocol.Request) { l.sendFrame(ws.NewBinaryFrame(request.Append(nil))) }

func (l *link) sendFrame(frame ws.Frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ws.MustWriteFrame(&l.queued, ws.MaskFrameInPlace(frame))
	l.spoke = true
	if !l.writing {
		l.writing = true
		go l.write()
	}
}

// keepAlive speaks for a client that is too busy to ping, or whose pong lies behind a long backlog. A node would end it as idle.
func (l *link) keepAlive() {
	l.mu.Lock()
	idle := !l.spoke
	l.spoke = false
	if l.cause == nil {
		l.nudge = time.AfterFunc(nudgeEvery, l.keepAlive)
	}
	l.mu.Unlock()
	if idle {
		l.send(&protocol.Request{Kind: protocol.RequestAwait})
	}
}

// write stops for good at an error, and leaves it to the reader to notice: the node may have said why.
func (l *link) write() {
	for {
		l.mu.Lock()
		frames := l.queued.Bytes()
		l.queued, l.writing = bytes.Buffer{}, len(frames) > 0
		l.mu.Unlock()
		if len(frames) == 0 {
			return
		}
		if _, err := l.conn.Write(frames); err != nil {
			return
		}
	}
}

// drop closes the link, and returns the first cause that it was given. Closing TLS writes, so it
// is not waited for.
func (l *link) drop(cause error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cause == nil {
		l.cause = cause
		if l.nudge != nil {
			l.nudge.Stop()
		}
		go l.conn.Close()
	}
	return l.cause
}
