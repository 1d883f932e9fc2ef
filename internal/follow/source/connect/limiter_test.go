package connect

import (
	"errors"
	"net"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// WatchAddress would otherwise take the wait for a sign that the address has moved.
func TestALoginThatWaitedInVainForItsTurnSaysSo(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	defer listener.Close()
	c, err := Open(Config{URL: "postgres://node@" + listener.Addr().String() + "/db?sslmode=disable&connect_timeout=2"})
	testkit.Check(t, err)
	defer c.Close()
	testkit.Check(t, c.limiter.enter(t.Context()))
	if err := c.Pool.Ping(t.Context()); !errors.Is(err, errNoPlace) {
		t.Errorf("it gave %v", err)
	}
}
