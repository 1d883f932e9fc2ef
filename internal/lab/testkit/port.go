package testkit

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
)

// FreePort picks a loopback port below those that the kernel hands out, and keeps it from other tests
// until this one ends, also while nothing listens there. For that it holds the UDP port of that number.
func FreePort(t testing.TB) int {
	for {
		port := 10000 + rand.IntN(20000)
		address := "127.0.0.1:" + strconv.Itoa(port)
		hold, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = hold.Close() })
		if listener, err := net.Listen("tcp", address); err == nil {
			Check(t, listener.Close())
			return port
		}
	}
}
