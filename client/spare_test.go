package client_test

import (
	"context"
	"hash/crc32"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/encode"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// trio is three nodes on a fake clock. The client starts at a, whose offers point to b.
type trio struct {
	zero time.Time
	// These are set before the client starts.
	grants, busy bool
	trip         time.Duration

	mu sync.Mutex
	// gone has the names of the nodes that refuse connections.
	gone   string
	silent map[string]bool
	// accuses has b warn its spares.
	accuses bool
	links   []*trioLink
	hellos  []string
}

type trioLink struct {
	node          string
	conn          net.Conn
	spare, closed bool
	// owed counts the answers under way.
	owed int
}

func (w *trio) start(t *testing.T, config client.Config) {
	w.zero, w.silent = time.Now().Add(-clock), map[string]bool{}
	config.URLs, config.Token = []string{"ws://a", "ws://b", "ws://c"}, "token"
	config.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
		var gone bool
		if w.change(func() { gone = strings.Contains(w.gone, address[:1]) }); gone {
			return nil, net.ErrClosed
		}
		near, far := net.Pipe()
		l := &trioLink{node: strings.TrimSuffix(address, ":80"), conn: far}
		w.change(func() { w.links = append(w.links, l) })
		time.Sleep(w.trip * 4)
		go w.play(t, l)
		return near, nil
	}
	c, err := client.New(config)
	gt.Check(t, err)
	t.Cleanup(func() {
		c.Close()
		time.Sleep(2 * time.Second)
		w.mu.Lock()
		defer w.mu.Unlock()
		if i := slices.IndexFunc(w.links, func(l *trioLink) bool { return !l.closed }); i >= 0 {
			t.Errorf("a link to %s outlives the client", w.links[i].node)
		}
	})
	time.Sleep(time.Minute)
}

func (w *trio) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *trio) breakFirst() { w.change(func() { w.links[0].conn.Close() }) }

func (w *trio) say(l *trioLink, record func([]byte) []byte) {
	if !w.silent[l.node] {
		l.owed++
		batch := record(make([]byte, protocol.Headroom))
		time.AfterFunc(w.trip, func() {
			w.change(func() { l.owed-- })
			_ = protocol.WriteBatch(l.conn, batch)
		})
	}
}

func (w *trio) play(t *testing.T, l *trioLink) {
	defer w.change(func() { l.closed = true })
	if _, err := ws.Upgrade(l.conn); err != nil {
		return
	}
	standing := protocol.Ready
	if w.busy && l.node == "a" {
		standing |= protocol.Stay | protocol.Busy
	}
	pong := func(batch []byte) []byte { return protocol.AppendPong(batch, time.Since(w.zero), standing) }
	offer := func(keep bool) func([]byte) []byte {
		name := func(node string) protocol.Name { return protocol.Name(crc32.ChecksumIEEE([]byte(node + ":80"))) }
		return func(batch []byte) []byte {
			return protocol.AppendOffer(batch, protocol.Offer{Node: 7, From: name("a"), To: name("b"), Keep: keep})
		}
	}
	for message, err := wsutil.ReadClientBinary(l.conn); err == nil; message, err = wsutil.ReadClientBinary(l.conn) {
		request, _ := protocol.ParseRequest(message)
		w.change(func() {
			switch request.Kind {
			case protocol.RequestPing:
				w.say(l, pong)
			case protocol.RequestSpare:
				w.say(l, offer(w.grants))
			case protocol.RequestWatch:
				l.spare = request.Node == 7
				if w.accuses {
					w.say(l, protocol.AppendWarning)
				}
				w.say(l, pong)
			case protocol.RequestHello:
				if l.owed > 1 {
					t.Error("the hello came while an earlier ping's pong was under way")
				}
				w.hellos, l.spare = append(w.hellos, l.node), false
				encoder := encode.Encoder{History: request.History, Position: request.Position}
				w.say(l, func(batch []byte) []byte {
					return encoder.AppendProgress(batch, gt.History, 1, 0, time.Since(w.zero))
				})
				if l.node == "a" {
					w.say(l, offer(false))
				}
			}
		})
	}
}

// accuse has b say that a is silent, after some nodes have become so.
func (w *trio) accuse(silent ...string) {
	w.change(func() {
		for _, node := range silent {
			w.silent[node] = true
		}
		w.accuses = true
		for _, l := range w.links {
			if l.spare {
				w.say(l, protocol.AppendWarning)
			}
		}
	})
}

func (w *trio) expect(t *testing.T, after time.Duration, dials int, hellos ...string) {
	t.Helper()
	time.Sleep(after)
	synctest.Wait()
	w.change(func() {
		if len(w.links) != dials || !slices.Equal(w.hellos, hellos) {
			t.Errorf("after %v more: %d dials and hellos to %v, want %d and %v", after, len(w.links), w.hellos, dials, hellos)
		}
	})
}

func TestALostNodeIsLeftAtOnce(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]func(*testing.T, *trio){
		"a broken link": func(t *testing.T, w *trio) {
			w.start(t, client.Config{})
			w.breakFirst()
			w.expect(t, 0, 2, "a", "b")
		},
		"a warning": func(t *testing.T, w *trio) {
			w.start(t, client.Config{})
			w.accuse("a")
			w.expect(t, 90*ms, 2, "a")
			w.expect(t, 40*ms, 2, "a", "b")
		},
		"a warning of a busy node": func(t *testing.T, w *trio) {
			w.start(t, client.Config{})
			w.change(func() {
				w.say(w.links[0], func(batch []byte) []byte { return protocol.AppendPong(batch, clock, protocol.Ready|protocol.Busy) })
			})
			synctest.Wait()
			w.accuse("a")
			w.expect(t, 130*ms, 2, "a", "b")
		},
		"no room for a spare": func(t *testing.T, w *trio) {
			w.grants = false
			w.start(t, client.Config{})
			w.accuse("a")
			w.expect(t, 2000*ms, 2, "a", "b")
		},
		"no wish for a spare": func(t *testing.T, w *trio) {
			w.start(t, client.Config{NoSpare: true})
			w.expect(t, 0, 1, "a")
			w.accuse("a")
			w.expect(t, 2000*ms, 2, "a", "b")
		},
		"no spare, and the offer's node has gone": func(t *testing.T, w *trio) {
			w.gone = "b"
			w.start(t, client.Config{NoSpare: true})
			w.accuse("a")
			w.expect(t, 2100*ms, 2, "a", "c")
		},
		"no spare, and a busy node": func(t *testing.T, w *trio) {
			w.busy, w.trip = true, ms
			w.start(t, client.Config{NoSpare: true})
			w.accuse("a")
			w.expect(t, 2700*ms, 2, "a", "b")
		},
		"the spare is lost too": func(t *testing.T, w *trio) {
			w.start(t, client.Config{})
			w.accuse("b")
			w.breakFirst()
			w.expect(t, 800*ms, 3, "a", "c")
		},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, &trio{grants: true}) }) })
	}
}

func TestAWarningDoesNotCutANodeThatAnswers(t *testing.T) {
	for _, trip := range []time.Duration{0, 90 * time.Millisecond, 900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w := &trio{grants: true, trip: trip}
			w.start(t, client.Config{})
			var dials int // The first on a slow link may have had another beside it.
			w.change(func() {
				if dials = len(w.links); !w.links[dials-1].spare {
					t.Error("it has no spare")
				}
			})
			for range 10 {
				w.accuse()
				w.expect(t, 500*time.Millisecond, dials, "a")
			}
		})
	}
}

// A pong that a session did not ask for would make results seem newer than they are. The nodes check that at each hello.
func TestASpareIsTakenOnlyOnceAllItsPongsHaveCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &trio{grants: true, trip: 100 * time.Millisecond}
		w.start(t, client.Config{})
		for owed := 0; owed == 0; w.change(func() { owed = w.links[1].owed }) {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Millisecond)
		w.breakFirst()
		w.expect(t, 200*time.Millisecond, 2, "a", "b")
	})
}

func TestASpareThatTheNetworkHasForgottenDoesNotBarItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &trio{grants: true, trip: 10 * time.Millisecond}
		w.start(t, client.Config{})
		w.change(func() { w.silent["b"], w.gone = true, "ac" })
		w.breakFirst()
		time.Sleep(500 * time.Millisecond)
		w.change(func() { w.silent["b"] = false })
		w.expect(t, 5*time.Second, 3, "a", "b")
	})
}
