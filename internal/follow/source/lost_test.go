package source

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/silence"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// lossyNetwork loses the first connection that carries some text. That passes nothing more, not even its end,
// or a byte now and then if trickles is set.
type lossyNetwork struct {
	host     string
	at       atomic.Pointer[string]
	trickles atomic.Bool
}

func newLossyNetwork(t *testing.T, target string) *lossyNetwork {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	n := &lossyNetwork{host: listener.Addr().String()}
	go func() {
		for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				node.Close()
				continue
			}
			lost := new(atomic.Bool)
			go n.pass(t.Context(), node, server, lost)
			go n.pass(t.Context(), server, node, lost)
		}
	}()
	return n
}

// useLossyNetwork replaces the mirror's source with one behind such a network.
func (m *mirror) useLossyNetwork() *lossyNetwork {
	m.source.Close()
	network := newLossyNetwork(m.t, hostOf(m.t, m.engineURL))
	m.source = open(m.t, Config{URL: withHosts(m.t, m.engineURL, network.host), Roles: []string{"postgres"}})
	return network
}

func (n *lossyNetwork) pass(ctx context.Context, to io.WriteCloser, from io.Reader, lost *atomic.Bool) {
	defer to.Close()
	for buffer := make([]byte, 1<<20); ; {
		size, err := from.Read(buffer)
		if at := n.at.Load(); at != nil && bytes.Contains(buffer[:size], []byte(*at)) && n.at.CompareAndSwap(at, nil) {
			lost.Store(true)
		}
		if lost.Load() && (err == nil || !n.trickles.Load()) {
			for i := 0; i < size && n.trickles.Load() && wait.Sleep(ctx, 100*time.Millisecond) == nil; i++ {
				_, _ = to.Write(buffer[i : i+1])
			}
			<-ctx.Done()
			return
		}
		if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

func TestTheReaderGoesOnWhicheverConnectionIsLost(t *testing.T) {
	t.Parallel()
	for duty, text := range map[string]string{
		"publishing": "fanlight.chores()", "making the slot": "CREATE_REPLICATION_SLOT", "describing": "described_names", "copying": "TO STDOUT",
		"opening the stream": "START_REPLICATION", "the fence": "planned_at", "confirming": "current_setting('synchronous_standby_names') ~*",
	} {
		t.Run(duty, func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), notes)
			network := m.useLossyNetwork()
			network.at.Store(&text)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			// This is what a member does: it starts again whatever fails.
			try := func() (err error) {
				m.generation = 1
				if m.tables == nil {
					if m.tables, err = m.source.Copy(ctx, m.generation, store.Options{}); err != nil {
						return err
					}
				}
				if m.stream, err = m.source.Stream(ctx, m.generation, m.tables.Head(), m.catalog(), nil); err != nil {
					return err
				}
				if _, err = m.tryCatchUp(); err != nil {
					m.stream.Close()
				}
				return err
			}
			for try() != nil {
				check(t, ctx.Err())
			}
			defer m.stream.Close()
			m.exec("UPDATE notes SET id = id + 100")
			m.verify()
			m.confirm()
			if network.at.Load() != nil {
				t.Error("no connection was lost")
			}
		})
	}
}

func TestASilentStatementThatIsAtWorkIsNotGivenUp(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	must(m.source.pool.Exec(t.Context(), "SELECT pg_sleep(7)"))(t)
}

func TestTheSetupGivesUpAConnectionThatIsLost(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	network := newLossyNetwork(t, hostOf(t, db))
	network.at.Store(new("max_wal_senders"))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if _, err := setup.Install(ctx, withHosts(t, db, network.host), setup.Options{}); !errors.Is(err, silence.ErrSilent) {
		t.Errorf("the setup gave %v", err)
	}
}

func TestASenderThatSeemsBusyAndSendsNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	network := m.useLossyNetwork()
	connect.AfterLogin(m.source.conns.Replication, "SET wal_sender_timeout = 0;", "")
	m.source.senderLimit = silenceLimit // So it comes before the sender is twice seen to be idle.
	m.copy()
	check(t, m.connect())
	// Only the logical stream has a number's digits. A word would be in the physical log too, which may carry it first.
	network.at.Store(new("1987654321"))
	m.exec("INSERT INTO notes VALUES (1987654321)")
	_, err := m.tryCatchUp()
	wantError(t, err, errSilent)
	wantEqual(t, "the next limit", m.source.senderPatience.Stretch(silenceLimit), 2*silenceLimit)
}
