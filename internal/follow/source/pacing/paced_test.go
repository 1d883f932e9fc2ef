package pacing

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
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
