package gateway

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestEachParkedSocketIsWokenAtItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := new(Gateway), time.Now()
		r := rand.New(rand.NewPCG(1, 2))
		sockets := make([]socket, 200)
		got, want := make([]time.Duration, len(sockets)), make([]time.Duration, len(sockets))
		for i := range sockets {
			s := &sockets[i]
			s.TCPConn, s.gateway, s.resume = new(net.TCPConn), g, func() { got[i] = time.Since(start) }
			want[i] = time.Second + time.Duration(r.Int64N(int64(time.Minute)))
			s.deadline = start.Add(want[i])
			g.alarms.set(s, s.deadline)
		}
		for i := 0; i < len(sockets); i += 3 {
			s := &sockets[i]
			if i%4 != 0 {
				g.alarms.cancel(s)
				want[i] = 0
			}
			if i%2 == 0 {
				want[i] = 1 + time.Duration(r.Int64N(int64(time.Minute)))
				s.deadline = start.Add(want[i])
				g.alarms.set(s, s.deadline)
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

// Half of a request must not buy a client that was parked a read without end.
func TestAReadThatWaitsAfterParkingHasItsDeadline(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Check(t, err)
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testkit.Check(t, err)
	defer conn.Close()
	defer time.AfterFunc(time.Minute, func() { conn.Close() }).Stop()
	s := &socket{TCPConn: conn, fd: closedFD, gateway: new(Gateway)}
	s.untimed = true
	testkit.Check(t, s.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the read ended with %v", err)
	}
}
