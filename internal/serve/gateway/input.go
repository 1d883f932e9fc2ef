package gateway

import (
	"bufio"
	"errors"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// readBufferBytes holds a ping. Larger requests are read past the buffer.
const readBufferBytes = 128

// input reads a connection's requests no faster than the limits allow. A client past them is not
// refused: it is read later, and TCP makes it wait.
type input struct {
	connection *connection
	buffered   *bufio.Reader
	messages   *protocol.MessageReader
	bytes      *rate.Limiter
	requests   *rate.Limiter
	// pending is what has been read since the last whole request.
	pending int
}

func newInput(c *connection) *input {
	limits := &c.gateway.config.Limits
	in := &input{
		connection: c,
		bytes:      rate.NewLimiter(inputBytesPerSecond, 2*limits.queryBytes()),
		requests:   rate.NewLimiter(requestsPerSecond, 4*limits.Subscriptions+4*refreshCost),
	}
	in.buffered = bufio.NewReaderSize(in, readBufferBytes)
	in.messages = protocol.NewMessageReader(in.buffered, ws.StateServerSide, in.pong)
	if c.deflates {
		in.messages.AllowDeflate(in.count)
	}
	return in
}

// Read is the source of the messages.
func (in *input) Read(p []byte) (int, error) {
	n, err := in.connection.stream.Read(p)
	if refusal := in.count(n); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// count charges for bytes that were read or unpacked.
func (in *input) count(n int) error {
	if n > 0 {
		in.charge(in.bytes, n)
	}
	if g := in.connection.gateway; !g.queryMemory.Resize(&in.pending, min(in.pending+n, g.config.Limits.requestBytes())) {
		return errNoQueryMemory
	}
	return nil
}

// peek fails with errWouldWait if no input is left above the socket, in this buffer or in that of TLS.
func (in *input) peek() error {
	socket := &in.connection.socket
	socket.peeking = true
	_, err := in.buffered.Peek(1)
	socket.peeking = false
	return err
}

func (in *input) charge(limiter *rate.Limiter, cost int) {
	if delay := limiter.ReserveN(time.Now(), cost).Delay(); delay > 0 {
		in.connection.gateway.metrics.throttled.Add(delay.Seconds())
		time.Sleep(delay)
	}
}

func (in *input) pong(payload []byte) {
	in.charge(in.requests, 1)
	c := in.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended {
		// A failed socket is closed, which the next read reports.
		_, _ = c.stream.Write(ws.MustCompileFrame(ws.NewPongFrame(payload)))
	}
}

// next reads a request of up to limit bytes. For a longer one it returns protocol.ErrTooLong, and
// what could be read of its start.
func (in *input) next(limit int) (protocol.Request, error) {
	message, err := in.messages.Append(nil, limit)
	in.connection.gateway.queryMemory.Resize(&in.pending, 0)
	if err != nil && !errors.Is(err, protocol.ErrTooLong) {
		return protocol.Request{}, err
	}
	in.charge(in.requests, 1)
	request, parseErr := protocol.ParseRequest(message)
	if err != nil {
		return request, err
	}
	return request, parseErr
}
