package cluster

import (
	"context"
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
