package node

import (
	"io"
	"net"
	"sync"
	"unsafe"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// bytesPerInputByte allows for a buffer that grows, and for the texts that are decoded from it.
	bytesPerInputByte = 4
	// copiesOfQuery allows for a query and for the request that carries it.
	copiesOfQuery = 2
	cellBytes     = int(unsafe.Sizeof(protocol.Cell{}))
)

var errNoStreamMemory = &client.Error{Code: string(sqlerr.InsufficientResources), Message: "this node has no memory to spare for the stream: ask again, or use a client library"}

// streamMemory is what one stream holds: its request, its rows, and the input that has come since its last event.
type streamMemory struct {
	account *gateway.Account

	mu                   sync.Mutex
	request, rows, input int
	work                 gateway.Work
	// over is set once it has been refused or released.
	over bool
}

// change reports whether the budget has room for the outcome.
func (m *streamMemory) change(edit func()) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit()
	m.over = m.over || !m.account.Resize(m.request+m.rows+m.input, m.work)
	return !m.over
}

func (m *streamMemory) exhausted() bool { return !m.change(func() {}) }

// settle follows each event.
func (m *streamMemory) settle() { m.change(func() { m.input, m.work = 0, gateway.LiveWork }) }

// keepQueries counts what was decoded, in place of the body that it came from.
func (m *streamMemory) keepQueries(queries []client.Query) {
	bytes := 0
	for _, query := range queries {
		bytes += copiesOfQuery * (len(query.SQL) + rowBytes(query.Params))
	}
	m.change(func() { m.request, m.input = bytes, 0 })
}

func rowBytes(row []client.Cell) (bytes int) {
	for _, cell := range row {
		bytes += cellBytes + len(cell.Text)
	}
	return bytes
}

func (m *streamMemory) release() {
	m.change(func() {
		m.account.Resize(0, m.work)
		m.over = true
	})
}

func resultBytes(rows []client.Row) int {
	bytes := len(rows) * int(unsafe.Sizeof(client.Row{}))
	for _, row := range rows {
		bytes += rowBytes(row)
	}
	return bytes
}

func (m *streamMemory) keepRows(rows []client.Row) bool { return m.keep(resultBytes(rows)) }

// keep counts the bytes of all rows, in place of the input that they came from.
func (m *streamMemory) keep(bytes int) bool { return m.change(func() { m.rows, m.input = bytes, 0 }) }

// ReplaceRows implements client.RowMeter.
func (m *streamMemory) ReplaceRows(gone, come []client.Row) error {
	grown := resultBytes(come) - resultBytes(gone)
	if !m.change(func() { m.rows, m.input = m.rows+grown, 0 }) {
		return errNoStreamMemory
	}
	return nil
}

// Reserve implements protocol.Meter.
func (m *streamMemory) Reserve(bytes int) error {
	if !m.change(func() { m.input += bytes }) {
		return errNoStreamMemory
	}
	return nil
}

// meter charges the stream for what is read from a source, and fails once there is no room.
func (m *streamMemory) meter(source io.Reader) io.Reader { return meteredReader{source, m} }

type meteredReader struct {
	source io.Reader
	memory *streamMemory
}

func (r meteredReader) Read(p []byte) (int, error) {
	n, err := r.source.Read(p)
	if refused := r.memory.Reserve(bytesPerInputByte * n); refused != nil {
		return 0, refused
	}
	return n, err
}

// meteredConn has the client charge the stream for what it decodes, too.
type meteredConn struct {
	net.Conn
	*streamMemory
	input io.Reader
}

func (c meteredConn) Read(p []byte) (int, error) { return c.input.Read(p) }
