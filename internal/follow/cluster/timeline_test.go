package cluster

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"log/slog"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// adviceSeen notes a warning that gives the operator some advice.
type adviceSeen struct {
	slog.Handler
	advice string
	seen   *atomic.Bool
}

func (h adviceSeen) Handle(ctx context.Context, record slog.Record) error {
	record.Attrs(func(a slog.Attr) bool {
		if strings.Contains(a.Value.String(), h.advice) {
			h.seen.Store(true)
		}
		return true
	})
	return h.Handler.Handle(ctx, record)
}

func TestRestartedNodesWaitForThePromotedServer(t *testing.T) {
	t.Parallel()
	former := pgtest.Start(t)
	pgtest.Exec(t, former.URL(), schema+"; GRANT SELECT ON counter TO anon")
	engineURL, err := setup.Install(t.Context(), former.URL(), setup.Options{})
	check(t, err)
	promoted := former.NewStandby(t)
	both, err := url.Parse(engineURL)
	check(t, err)
	second, err := url.Parse(promoted.URL())
	check(t, err)
	both.Host += "," + second.Host

	f := newFixture(t, 2)
	f.owner = pgtest.Connect(t, former.URL())
	var advised atomic.Bool
	for _, n := range f.nodes {
		n.config.DB, n.config.Logger = both.String(), slog.New(adviceSeen{n.config.Logger.Handler(), "fanlight follow ", &advised})
	}
	for _, n := range f.nodes {
		n.start()
		eventually(t, "the node to be ready", n.Ready)
	}
	former.Crash(t)
	promoted.Promote(t)
	f.owner = pgtest.Connect(t, promoted.URL())
	_, err = f.nodes[0].Follow(t.Context(), second.Host)
	check(t, err)
	f.converge(f.nodes...)
	f.stopNodes()
	advised.Store(false)
	promoted.Stop(t)
	former.Restart(t)

	old, empty := f.nodes[0], f.nodes[1]
	old.start()
	eventually(t, "advice, or a visit", func() bool { return advised.Load() || old.Ready() })
	if old.Ready() {
		t.Fatal("the node follows the former primary")
	}
	empty.disk = vfs.NewMemory()
	empty.start()
	eventually(t, "the new node to know the timeline", func() bool { return empty.database.Timeline().Number == 2 })

	promoted.Restart(t)
	f.owner = pgtest.Connect(t, promoted.URL())
	f.converge(f.nodes...)

	f.stopNodes()
	promoted.Stop(t)
	f.owner, f.count = pgtest.Connect(t, former.URL()), 0
	for _, n := range f.nodes {
		n.config.DB = engineURL
	}
	f.converge(f.nodes...)
}

func TestTheTimelineOfRelease020IsKept(t *testing.T) {
	t.Parallel()
	c := &Cluster{dir: vfs.Watch(vfs.NewMemory())}
	check(t, changelog.WriteFile(c.dir, timelineFile, func(file io.Writer) error {
		_, err := io.WriteString(file, `{"epoch":1,"major":"18","number":2,"system":7,"left":6,"host":"db2:5432"}`+"\n")
		return err
	}))
	got, err := c.storedTimeline()
	check(t, err)
	if want := (lsn.Timeline{Epoch: 1, Host: "db2:5432", Branch: lsn.Branch{Major: "18", Number: 2, System: 7}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAPeerOfRelease020CountsOnlyWhileItFollowsTheSameServer(t *testing.T) {
	t.Parallel()
	named := lsn.Timeline{Epoch: 9, Host: "127.0.0.1:1", Branch: lsn.Branch{Major: "18", Number: 1, System: 7}}
	drill := lsn.Timeline{Epoch: 9, Host: "127.0.0.1:2", Branch: lsn.Branch{Major: "18", Number: 2, System: 7}}
	database, err := source.Open(source.Config{URL: "postgres://fanlight_app@127.0.0.1:1,127.0.0.1:2/app", Timeline: named}) // It does not connect.
	check(t, err)
	defer database.Close()
	c := &Cluster{database: database}
	for name, peer := range map[string]struct {
		told   lsn.Timeline
		counts bool
	}{"at the same server": {named, true}, "with one address": {lsn.Timeline{}, true}, "at a drill": {drill, false}} {
		if counts := c.hearTimeline(member.Status{Timeline: peer.told.Flat()}); counts != peer.counts || database.Timeline().Host != named.Host {
			t.Errorf("a peer %s counts: %t, and the node follows %s", name, counts, database.Timeline().Host)
		}
	}
	if !c.hearTimeline(member.Status{Record: drill, Timeline: drill.Flat()}) || database.Timeline().Host != drill.Host {
		t.Error("a peer with proof does not count")
	}
}

func TestAPeerOfRelease020CanReadTheTimeline(t *testing.T) {
	t.Parallel()
	type timeline struct {
		Epoch, Number, System, Left uint64
		Major, Host                 string
	}
	record := lsn.Timeline{Epoch: 9, Host: "db2:5432", Branch: lsn.Branch{Major: "18", Number: 2, System: 7}}
	var wire bytes.Buffer
	check(t, gob.NewEncoder(&wire).Encode(member.Status{Record: record, Timeline: record.Flat()}))
	var got struct{ Timeline timeline }
	check(t, gob.NewDecoder(&wire).Decode(&got))
	if want := (timeline{Epoch: 8, Number: 2, System: 7, Major: "18", Host: "db2:5432"}); got.Timeline != want {
		t.Errorf("got %+v, want %+v", got.Timeline, want)
	}
	guess := record.Flat().Timeline()
	guess.Number++
	if guess.Replaces(record) {
		t.Error("a guess that such a peer has stored overrules the record")
	}
}
