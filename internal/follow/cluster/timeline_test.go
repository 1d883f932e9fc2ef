package cluster

import (
	"context"
	"log/slog"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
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
	former.Stop(t)
	promoted.Promote(t)

	f := newFixture(t, 2)
	f.owner = pgtest.Connect(t, promoted.URL())
	var advised atomic.Bool
	for _, n := range f.nodes {
		n.config.DB, n.config.Logger = both.String(), slog.New(adviceSeen{n.config.Logger.Handler(), "take that host out of --db", &advised})
	}
	f.converge(f.nodes...)
	f.stopNodes()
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
