package gateway

import (
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachParkedSocketIsWokenAtItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := &Gateway{poller: new(poller)}, time.Now()
		sockets := make([]socket, 200)
		got, want := make([]time.Duration, len(sockets)), make([]time.Duration, len(sockets))
		for i := range sockets {
			s := &sockets[i]
			s.TCPConn, s.gateway, s.resume = new(net.TCPConn), g, func() { got[i] = time.Since(start) }
			want[i] = time.Second + rand.N(time.Minute)
			s.deadline = start.Add(want[i])
			g.poller.alarms.set(s, s.deadline)
		}
		for i := 0; i < len(sockets); i += 3 {
			s := &sockets[i]
			if i%4 != 0 {
				g.poller.alarms.cancel(s)
				want[i] = 0
			}
			if i%2 == 0 {
				want[i] = 1 + rand.N(time.Minute)
				s.deadline = start.Add(want[i])
				g.poller.alarms.set(s, s.deadline)
			}
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		for i := range sockets {
			if got[i] != want[i] {
				t.Fatalf("socket %d was woken after %v, and not %v", i, got[i], want[i])
			}
		}
	})
}
