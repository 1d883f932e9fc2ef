package source

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTwoGoroutinesDrainOneSocket(t *testing.T) {
	t.Parallel()
	const sent = 8 * readBuffer
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	conn := must(paced(new(atomic.Int64))(t.Context(), "tcp", listener.Addr().String()))(t)
	defer conn.Close()
	server := must(listener.Accept())(t)
	var drained atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			bytes, _ := io.Copy(io.Discard, conn) // An error shows in the count.
			drained.Add(bytes)
		})
	}
	must(server.Write(make([]byte, sent)))(t)
	check(t, server.Close())
	readers.Wait()
	wantEqual(t, "the bytes that were read", drained.Load(), sent)
}
