package pacing

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestTwoGoroutinesDrainOneSocket(t *testing.T) {
	t.Parallel()
	const sent = 8 * readBuffer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := Dialer(new(atomic.Int64))(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	var drained atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			bytes, _ := io.Copy(io.Discard, conn) // An error shows in the count.
			drained.Add(bytes)
		})
	}
	_, err = server.Write(make([]byte, sent))
	if err = errors.Join(err, server.Close()); err != nil {
		t.Fatal(err)
	}
	readers.Wait()
	if got := drained.Load(); got != sent {
		t.Errorf("%d bytes were read, want %d", got, sent)
	}
}

// No message ends here, so the window has nothing to go by but the age of the last one.
func TestAHugeMessageGetsThroughASteeredWindow(t *testing.T) {
	t.Parallel()
	const sent = 32 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	defer listener.Close()
	var trip atomic.Int64
	trip.Store(int64(2 * time.Millisecond))
	conn, err := Dialer(&trip)(t.Context(), "tcp", listener.Addr().String())
	testkit.Check(t, err)
	defer conn.Close()
	server, err := listener.Accept()
	testkit.Check(t, err)
	go func() {
		_, _ = server.Write(make([]byte, sent)) // An error shows in the count.
		server.Close()
	}()
	h := conn.(*Conn).HoldBack()
	h.SentAt, h.Unhurried, h.Large = time.Hour, true, true
	if got, err := io.Copy(io.Discard, conn); got != sent || conn.(*Conn).steering.window <= leastOpenWindow {
		t.Errorf("%d bytes were read, with the error %v and a window of %d", got, err, conn.(*Conn).steering.window)
	}
}
