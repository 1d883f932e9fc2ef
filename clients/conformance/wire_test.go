package conformance

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// wire stands between a library and a node, and can spoil their latest connection.
type wire struct {
	URL string
	// node takes the next connection.
	node   atomic.Pointer[gt.Node]
	latest atomic.Pointer[strand]
}

// strand is one connection through a wire.
type strand struct {
	client net.Conn
	// gap is the time that each of the node's writes takes to pass.
	gap atomic.Int64
}

func newWire(t *testing.T, n *gt.Node) *wire {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	gt.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	w := &wire{URL: "ws://" + listener.Addr().String()}
	w.node.Store(n)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			s := &strand{client: client}
			w.latest.Store(s)
			go s.relay(w.node.Load().Address)
		}
	}()
	return w
}

func (s *strand) relay(address string) {
	defer s.client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	writes, left := make(chan []byte, 4096), make(chan struct{})
	go func() {
		defer close(left)
		defer node.Close()
		_, _ = io.Copy(node, s.client)
	}()
	go func() {
		defer close(writes)
		for {
			buffer := make([]byte, 4096)
			n, err := node.Read(buffer)
			if err != nil {
				return
			}
			writes <- buffer[:n]
		}
	}()
	for write := range writes {
		select {
		case <-time.After(time.Duration(s.gap.Load())):
			_, _ = s.client.Write(write)
		case <-left:
		}
	}
}

func (w *wire) cut()                   { _ = w.latest.Load().client.Close() }
func (w *wire) slow(gap time.Duration) { w.latest.Load().gap.Store(int64(gap)) }
func (w *wire) mute()                  { w.slow(time.Hour) }

// inject sends the library a frame, as if from the node.
func (w *wire) inject(t *testing.T, frame ws.Frame) {
	_, err := w.latest.Load().client.Write(ws.MustCompileFrame(frame))
	gt.Check(t, err)
}

// slowDoor gives a URL at which each 4 KiB from the node take some time to pass.
func slowDoor(t *testing.T, n *gt.Node, gap time.Duration) string {
	return door(t, func(conn net.Conn) {
		slow := &strand{client: conn}
		slow.gap.Store(int64(gap))
		slow.relay(n.Address)
	})
}
