package conformance

import (
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// door is a URL at which a function takes each connection.
func door(t *testing.T, take func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	gt.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go take(conn)
		}
	}()
	return "ws://" + listener.Addr().String()
}

func nameOf(t *testing.T, address string) protocol.Name {
	u, err := url.Parse(address)
	gt.Check(t, err)
	return protocol.NameOf(u)
}

// advise gives the node's one client advice, as soon as it has signed in.
func advise(t *testing.T, n *gt.Node, advice protocol.Advice) {
	testkit.Eventually(t, "advice is given", func() bool {
		n.Gateway.Advise(advice)
		return n.Metric("fanlight_moves_advised_total") == 1
	})
}

func TestSlowAttemptIsKeptWhileOthersStart(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n, another := gt.Start(t), make(chan struct{}, 100)
		var first atomic.Bool
		slow := door(t, func(conn net.Conn) {
			if !first.Swap(true) {
				<-another
				(&strand{client: conn}).relay(n.Address)
			}
		})
		silent := door(t, func(conn net.Conn) {
			defer conn.Close()
			another <- struct{}{}
			<-t.Context().Done()
		})
		s.hold(n, slow, silent)
		s.expectNone(drops)
	})
}

func TestBackoffDoesNotGrowWithTheURLs(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		attempts := make(chan time.Time, 1000)
		var urls []string
		for range 20 {
			urls = append(urls, door(t, func(conn net.Conn) {
				attempts <- time.Now()
				conn.Close()
			}))
		}
		s.start(urls...)
		s.subscribe("q")
		first := gt.Receive(t, attempts)
		for range 8 {
			gt.Receive(t, attempts)
		}
		if took := gt.Receive(t, attempts).Sub(first); took < time.Second {
			t.Errorf("10 attempts took %s", took)
		}
	})
}

func TestAdviceIsFollowed(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"name", "looking", "a load balancer"} {
		t.Run(by, func(t *testing.T) {
			each(t, func(t *testing.T, s *subject) {
				first, full, empty := gt.Start(t), gt.Start(t), gt.Start(t)
				empty.Gateway.SetLoad(gateway.Load{Standing: protocol.Room})
				urls, advice := []string{first.URL, full.URL, empty.URL}, protocol.Advice{From: 1, To: 2, Looks: 3}
				balancer := newWire(t, first)
				switch by {
				case "name":
					advice = protocol.Advice{From: nameOf(t, first.URL), To: nameOf(t, empty.URL)}
				case "a load balancer":
					urls = []string{balancer.URL}
				}
				_, id := s.hold(first, urls...)
				balancer.node.Store(empty)
				advise(t, first, advice)
				session := empty.Session()
				if resume := session.Options.Resume; resume.Position != 0x10 || resume.Reset != "" || full.Opened() > 0 {
					t.Fatalf("got %+v", resume)
				}
				session.Send(gt.Prepend(0x20, "b", id))
				s.expect(steps, "0/20 q:update[b a]")
			})
		})
	}
}

func TestAdviceThatWouldNotHelpEndsNothing(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		first, filled := gt.Start(t), gt.Start(t)
		session, id := s.hold(first, first.URL, filled.URL)
		advise(t, first, protocol.Advice{From: nameOf(t, first.URL), To: nameOf(t, filled.URL)})
		testkit.Eventually(t, "it has looked", func() bool { return filled.Metric("fanlight_connections_closed_total") > 0 })
		session.Send(gt.Prepend(0x20, "b", id))
		s.expect(steps, "0/20 q:update[b a]")
		s.expectNone(drops)
	})
}

func TestStaleClientStaysWhenToldTo(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		first, second := gt.Start(t), gt.Start(t)
		s.hold(first, first.URL, second.URL)
		first.Gateway.SetLoad(gateway.Load{Standing: protocol.Stay})
		first.Behind.Store(true)
		s.expect(marks, "stale")
		time.Sleep(4 * time.Second)
		if second.Metric("fanlight_connections")+second.Metric("fanlight_connections_closed_total") > 0 {
			t.Error("it looked at another node")
		}
		advise(t, first, protocol.Advice{From: nameOf(t, first.URL), To: nameOf(t, second.URL)})
		second.Session()
	})
}

func TestAClientThatNoOtherNodeCouldResumeIsHeld(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		first, second := gt.Start(t), gt.Start(t)
		session, id := s.hold(first, first.URL, second.URL)
		step := gt.Prepend(0x20, "b", id)
		step.CommitMicros = 1000
		session.Send(step)
		s.expect(steps, "0/20 at 1 q:update[b a]")
		first.Gateway.SetLoad(gateway.Load{HoldBeforeMicros: 1001})
		first.Behind.Store(true)
		s.expect(marks, "stale")
		first.Gateway.Advise(protocol.Advice{From: nameOf(t, first.URL), To: nameOf(t, second.URL)})
		time.Sleep(4 * time.Second)
		if second.Metric("fanlight_connections")+second.Metric("fanlight_connections_closed_total") > 0 {
			t.Error("it looked at another node")
		}
		first.Gateway.SetLoad(gateway.Load{HoldBeforeMicros: 1000})
		second.Session()
	})
}

func TestLookIsGivenUpOnceResultsAreLive(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n, looked, left := gt.Start(t), make(chan struct{}, 100), make(chan time.Time, 100)
		busy := door(t, func(conn net.Conn) {
			defer conn.Close()
			looked <- struct{}{}
			_, _ = io.Copy(io.Discard, conn)
			left <- time.Now()
		})
		session, _ := s.hold(n, n.URL, busy)
		n.Behind.Store(true)
		gt.Receive(t, looked)
		began := time.Now()
		n.Behind.Store(false)
		keepFlushing(t, session, 0x20)
		if took := gt.Receive(t, left).Sub(began); took > 14*time.Second {
			t.Errorf("the look ran until its own limit, for %s", took)
		}
		s.expectNone(drops)
	})
}

func TestNewcomerLeavesAnOverloadedNode(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		overloaded, idle := gt.Start(t), gt.Start(t)
		overloaded.Gateway.SetLoad(gateway.Load{TurnAway: true})
		s.start(overloaded.URL, idle.URL)
		s.subscribe("q")
		gt.Expect[delivery.Subscription](idle.Session())
		if s.expect(drops, "57P03"); overloaded.Opened() > 0 {
			t.Error("the overloaded node's engine got it")
		}
	})
}
