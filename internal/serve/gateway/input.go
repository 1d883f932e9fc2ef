package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

const (
	// readBufferBytes holds a ping. Larger requests are read past the buffer.
	readBufferBytes = 128
	// costlyQueryBytes is the size from which a query needs one of the places.
	costlyQueryBytes = 2 << 10
)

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
	// unpaid is the bytes that have yet to be charged to the rate, which cannot be done in a place.
	unpaid int
	effort effort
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
		in.messages.AllowDeflate(in.unpack)
	}
	return in
}

// Read is the source of the messages.
func (in *input) Read(p []byte) (int, error) {
	n, err := in.connection.stream.Read(p)
	in.charge(in.bytes, n)
	if refusal := in.hold(n); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// unpack is told of the bytes that a compressed message grows by.
func (in *input) unpack(n int) error {
	in.unpaid += n
	in.work(in.pending+n > tokenBytes)
	return in.hold(n)
}

// hold counts the memory of bytes that were read or unpacked. A refusal here ends the whole connection.
func (in *input) hold(n int) error {
	c := in.connection
	if in.pending = min(in.pending+n, c.gateway.config.Limits.requestBytes()); !c.arriving.Resize(in.pending, LiveWork) {
		return errNoQueryMemory
	}
	return nil
}

// work comes before each piece of work on a message that has arrived whole.
func (in *input) work(costly bool) {
	in.effort.begin(in.connection.gateway.reading, in.connection.payer, costly)
}

// rest ends any work, and pays for it.
func (in *input) rest() {
	in.effort.end()
	in.charge(in.bytes, in.unpaid)
	in.unpaid = 0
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
	if cost == 0 {
		return
	}
	if delay := limiter.ReserveN(time.Now(), min(cost, limiter.Burst())).Delay(); delay > 0 {
		in.connection.gateway.metrics.throttled.Add(delay.Seconds())
		time.Sleep(delay)
	}
}

func (in *input) pong(payload []byte) {
	in.charge(in.requests, 1)
	c := in.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	if frame := ws.MustCompileFrame(ws.NewPongFrame(payload)); c.admitOutput(len(frame)) {
		// A failed socket is closed, which the next read reports.
		_, _ = c.stream.Write(frame)
	}
}

// next reads a request of up to limit bytes, and returns what handle does. For a longer one that gets
// protocol.ErrTooLong, and what could be read of its start. For a query, handle must wait for nothing.
func (in *input) next(limit int, handle func(protocol.Request, error) error) error {
	defer in.finish()
	message, err := in.messages.Append(nil, limit)
	if err != nil && !errors.Is(err, protocol.ErrTooLong) {
		return handle(protocol.Request{}, err)
	}
	if isQuery(message) {
		in.work(len(message) >= costlyQueryBytes)
	} else {
		in.rest()
	}
	request, parseErr := protocol.ParseRequest(message)
	in.unpaid += bytesPerParam * len(request.Params)
	in.release() // A subscription is counted by itself.
	return handle(request, cmp.Or(err, parseErr))
}

func (in *input) release() {
	in.pending = 0
	in.connection.arriving.Resize(0, LiveWork)
}

func (in *input) finish() {
	in.release()
	in.rest()
	in.charge(in.requests, 1)
}

func isQuery(message []byte) bool {
	return len(message) > 0 && (message[0] == byte(protocol.RequestSubscribe) || message[0] == byte(protocol.RequestResume))
}
