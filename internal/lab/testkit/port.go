package testkit

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
)

// FreePort picks a loopback port below those that the kernel hands out, and keeps it from other tests
// until this one ends, also while nothing listens there. For that it holds the UDP port of that number.
func FreePort(t testing.TB) int { return FreePorts(t, 1) }

// FreePorts does the same for several ports in a row, and returns the first.
func FreePorts(t testing.TB, count int) int {
	for {
		first, held := 10000+rand.IntN(20000-count), 0
		for held < count && holdPort(t, first+held) {
			held++
		}
		if held == count {
			return first
		}
	}
}

func holdPort(t testing.TB, port int) bool {
	address := "127.0.0.1:" + strconv.Itoa(port)
	hold, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	t.Cleanup(func() { _ = hold.Close() })
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	Check(t, listener.Close())
	return true
}
