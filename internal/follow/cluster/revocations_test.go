package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func ban(user string) revocation.Entry {
	return revocation.Entry{Target: revocation.Target{Claim: "sub", Value: user}, NewerToo: true}
}

// revoke tries again, as an operator's hook does, since busy cores can outlast the command's patience.
func (n *node) revoke(word revocation.Entry) (spread Spread) {
	n.t.Helper()
	eventually(n.t, "the command succeeds", func() (confirmed bool) {
		_, spread, confirmed = n.Revoke(n.t.Context(), word, func(context.Context, []string) map[string]string { return nil })
		return confirmed
	})
	return spread
}

func (n *node) banned() (users []string) {
	for _, entry := range n.revocations.List().Entries() {
		if !entry.Undone {
			users = append(users, entry.Value)
		}
	}
	return users
}

// setFetching keeps a node from a peer's list, since it starts no fetch while it believes that one is under way.
func (n *node) setFetching(from *node, is bool) {
	eventually(n.t, "no fetch is under way", func() (set bool) {
		n.tell(func(*member.Member, time.Duration) {
			if set = n.revocations.fetching[from.config.PeerListen] != is; set {
				n.revocations.fetching[from.config.PeerListen] = is
			}
		})
		return set
	})
}

func TestANodeThatMissedARevocationDeliversNothingUntilItHasIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.converge(f.nodes...)
	reader, others := f.reader()
	away := others[0]
	eventually(t, "a node does not read the lease", func() bool {
		away = others[0]
		if away.Status().Role != member.RoleFollower {
			away = others[1]
		}
		return others[0].Status().Role != others[1].Status().Role
	})
	for _, n := range f.nodes {
		away.setFetching(n, true)
	}
	check(t, reader.mergeRevocations([]revocation.Entry{{Target: ban("ann").Target, At: time.Now()}}))
	eventually(t, "the node is not ready", func() bool { return !away.Ready() && !away.isInformed() || away.banned() != nil })
	f.bump(1)
	eventually(t, "its peers have a commit", func() bool { return reader.seen().count == f.count })
	eventually(t, "so has its log", func() bool { return away.Status().Head >= reader.seen().position })
	if away.seen().count == f.count && away.banned() == nil {
		t.Error("it has delivered a commit from after the revocation")
	}
	for _, n := range f.nodes {
		away.setFetching(n, false)
	}
	if f.converge(away); !slices.Equal(away.banned(), []string{"ann"}) {
		t.Errorf("it is ready with %v", away.banned())
	}
}

func TestRevocationsOutlastAllDisks(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *fixture){
		"the stand-in": func(*testing.T, *fixture) {},
		"PostgreSQL": func(t *testing.T, f *fixture) {
			owner := pgtest.Start(t).URL()
			pgtest.Exec(t, owner, schema+"; GRANT SELECT ON counter TO anon")
			url, err := setup.Install(t.Context(), owner, setup.Options{})
			check(t, err)
			f.owner, f.nodes[0].config.DB = pgtest.Connect(t, owner), url
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			prepare(t, f)
			n := f.nodes[0]
			f.converge(n)
			many := make([]revocation.Entry, 3000)
			for i := range many {
				many[i] = n.revocations.List().Next(ban(fmt.Sprint(i)), time.Now())
			}
			n.revocations.Merge(many)
			if spread := n.revoke(ban("ann")); !spread.InDatabase {
				t.Errorf("got %+v", spread)
			}
			f.converge(n)
			n.stop()
			former := n.config.Secret
			n.disk, n.config.Secret = vfs.NewMemory(), "the next"
			n.start()
			eventually(t, "it stops, or serves without the list", func() bool { return n.ctx.Err() != nil || n.Ready() })
			if n.cancel(); !errors.Is(n.Wait(), errLacksRevocations) {
				t.Errorf("it ended with %v", n.Wait())
			}
			n.Cluster, n.config.AlternateSecret = nil, former
			if f.converge(n); len(n.banned()) != len(many)+1 {
				t.Errorf("it is ready with %d revocations", len(n.banned()))
			}
		})
	}
}

func TestOnlyTheClustersOwnDisksBringRevocations(t *testing.T) {
	t.Parallel()
	f, other := newFixture(t, 2), newFixture(t, 1)
	own, added, tester := f.nodes[0], f.nodes[1], other.nodes[0]
	f.converge(f.nodes...)
	other.converge(tester)
	own.revoke(ban("ann"))
	undo := ban("ann")
	undo.Undone = true
	tester.revoke(undo)
	tester.revoke(ban("bob"))
	tester.stop()
	added.stop()
	added.disk = tester.disk
	f.converge(f.nodes...)
	f.stopNodes()

	// The database's list is now of no use.
	own.config.Secret, added.config.Secret = "another", "another"
	f.converge(f.nodes...)
	for _, n := range f.nodes {
		if !slices.Equal(n.banned(), []string{"ann"}) {
			t.Errorf("%s has %v", n.config.PeerListen, n.banned())
		}
	}
	if kept, _, err := readNote[[]revocation.Entry](added.Cluster, disownedFile); len(kept) == 0 {
		t.Errorf("the other cluster's list is gone: %v", err)
	}
}

func TestAWordOverrulesOneThatTheNodeHasMissed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.converge(f.nodes...)
	told, others := f.reader()
	told.setFetching(others[0], true)
	others[0].revocations.Merge([]revocation.Entry{{Target: ban("ann").Target, At: time.Now().Add(time.Hour), Undone: true}})
	told.revoke(ban("ann"))
	for _, n := range f.nodes {
		if len(n.banned()) != 1 {
			t.Errorf("%s has %v", n.config.PeerListen, n.revocations.List().Entries())
		}
	}
}

// earlierPeer stores revocations as the release before the lease had them does.
type earlierPeer struct{}

func (earlierPeer) Receive(member.Status) {}

func (earlierPeer) Gone(string) {}

func (earlierPeer) Serve(_ context.Context, request peer.Request, sender *peer.Sender) error {
	if request.Kind != peer.Revocations {
		return errors.ErrUnsupported
	}
	_, err := io.WriteString(sender, "null")
	return err
}

func TestAnEarlierReleaseConfirmsNoRevocationThatItCannotRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.converge(n)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	earlier, err := peer.New(listener, n.config.Secret, "", earlierPeer{}, slog.New(slog.DiscardHandler))
	check(t, err)
	earlier.Start()
	defer earlier.Close()
	pass := func(claim string) error {
		return n.pass(t.Context(), listener.Addr().String(), revocation.Entry{Target: revocation.Target{Claim: claim, Value: "7"}}).err
	}
	eventually(t, "it confirms a name with dots", func() bool { return pass("app.org") == nil })
	if pass("/app/org") == nil {
		t.Error("it confirms a pointer")
	}
}
