package source

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Bytes keep coming, so the connection is never silent.
func TestAStreamEndsWhenItsCommitsDoNotPass(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	network := m.useLossyNetwork()
	network.trickles.Store(true)
	m.copy()
	m.exec("CREATE VIEW trickling AS SELECT '" + strings.Repeat("slowly ", 1000) + "'; UPDATE notes SET id = id + 1")
	network.at.Store(new("slowly slowly"))
	m.source.stallLimit = time.Second
	check(t, m.connect())
	m.wantStreamEnd(ErrStalled)
	m.stream.Close()
	wantEqual(t, "the next limit", m.source.stallPatience.Stretch(time.Second), 2*time.Second)
	network.at.Store(nil)
	m.source.stallLimit = stallLimit
	check(t, m.connect())
	m.verify()
}

func TestAStreamOutlastsASynchronousStandbyThatIsDown(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "synchronous_standby_names=down", "synchronous_commit=local").URL(), notes)
	m.copy()
	check(t, m.connect())
	m.verify()
	writer, committed := pgtest.Connect(t, m.ownerURL), make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "SET synchronous_commit = on; UPDATE notes SET id = id + 1")
		committed <- err
	}()
	const waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	eventually(t, "the commit to wait", func() bool { return m.ask("SELECT count(*)"+waiting) == "1" })

	answers := m.stream.fence.Awaited()
	eventually(t, "the fence to wait for it", func() bool { return m.stream.fence.Awaited() > answers+20 })
	// This watches the same fence with less patience.
	hasty := &Stream{source: &Source{stallLimit: 4 * time.Second}, guard: &confirmGuard{}, fence: m.stream.fence}
	hasty.passage.arrived.Store(1)
	hasty.passage.awaited.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	stall := hasty.watchProgress(ctx)
	m.exec("SELECT pg_cancel_backend(pid)" + waiting)
	check(t, errors.Join(stall, <-committed))
	m.verify()
}

func TestAStreamEndsWhenItCannotMoveTheSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		st := &Stream{source: &Source{stallLimit: stallLimit}, guard: &confirmGuard{}, fence: &fence.Fence{}}
		ended := make(chan error, 1)
		go func() { ended <- st.watchProgress(t.Context()) }()
		go st.guard.run(t.Context(), failingDatabase{}, st.confirmed.Load, new(board))
		st.passage.arrived.Store(1) // Nobody asks for it, as when the node's own tables are behind.
		if time.Sleep(10 * stallLimit); len(ended) > 0 {
			t.Fatalf("with nothing to do, it ended with %v", <-ended)
		}
		st.Confirm(1)
		if time.Sleep(stallLimit + time.Second); len(ended) == 0 || !errors.Is(<-ended, ErrStalled) {
			t.Error("the stream goes on")
		}
	})
}

type failingDatabase struct{}

func (d failingDatabase) QueryRow(context.Context, string, ...any) pgx.Row { return d }
func (failingDatabase) Scan(...any) error                                  { return io.ErrUnexpectedEOF }

func TestQueriesFailWhileRewritesKeepATableFromBeingCopied(t *testing.T) {
	m := followLarge(t)
	m.stream.Close()
	m.source.starvedFor = 0
	m.beginCopy()
	id := m.table("keyed").ID
	for rewrites := 0; m.table("keyed").CopyFailure == ""; rewrites++ {
		if rewrites > 3*starvedAfter {
			t.Fatal("its queries still wait")
		}
		mark := m.table("keyed").Copying
		m.exec(rewriteKeyed)
		m.until(func(e *entry.Entry) bool { return m.table("keyed").Copying != mark && m.bringsRows(e) })
	}
	wantEqual(t, "the failure", m.table("keyed").CopyFailure, sqlstate.InUse)
	eventually(t, "the cause to be named", func() bool { return strings.Contains(strings.Join(m.source.Waits(), " "), "has to start again") })
	m.verify()
	wantEqual(t, "the failure after the copy", m.table("keyed").CopyFailure, "")
	eventually(t, "the setbacks to be forgotten", func() bool { count, _ := m.source.setbacks.of(id); return count == 0 })
}

func TestTheTimeBehindALongLockEndsNoQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, j := newRecopier(&Source{starvedFor: starvedFor}, nil), &job{table: &catalog.Table{ID: 1}}
		failureAfter := func(copies int, each time.Duration) string {
			for range copies {
				time.Sleep(each)
				r.source.setbacks.note(j.table.ID, each)
			}
			state, _ := r.failureOf(j)
			return state
		}
		wantEqual(t, "the failure after quick statements", failureAfter(starvedAfter, time.Second), "")
		time.Sleep(2 * starvedFor)
		wantEqual(t, "the failure after a long lock", failureAfter(3, time.Second), "")
		wantEqual(t, "the failure after long copies", failureAfter(2, starvedFor/2), sqlstate.InUse)
	})
}

func TestTheSlotKeepsItsMarkThroughARestartOfThePrimary(t *testing.T) {
	t.Parallel()
	pgtest.NeedRelease(t, 17)
	primary := pgtest.Start(t, "synchronized_standby_slots=standby")
	m := prepare(t, primary.URL(), notes)
	standby := primary.NewStandby(t)
	standby.CopySlotsOf(t, primary)
	m.copy()
	check(t, m.connect())
	marked := func() bool { return m.ask("SELECT count(*) FROM pg_replication_slots WHERE failover") == "1" }
	eventually(t, "the mark", func() bool { m.beatAndApply(); return marked() })
	m.stream.Close()
	primary.Stop(t)
	standby.Stop(t)
	primary.Restart(t)
	m.source.StandDown()
	eventually(t, "a stream", func() bool { return m.connect() == nil })
	wantEqual(t, "whether the slot has its mark before the standby is back", marked(), true)
	m.verify()
	wantEqual(t, "whether it has, once results go on without the standby", marked(), false)
}

func TestAThirdIndexInARowDoesNotWaitForACopy(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes+"; CREATE TABLE long AS SELECT repeat('x', 100000) FROM generate_series(1, 2000)")
	table := must(setup.Describe(t.Context(), m.ownerURL))(t).TableNamed("public", "long")
	m.source.racedReads.Store(table.ID, patientReads)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	owner := pgtest.Connect(t, m.ownerURL+"?lock_timeout=2s")
	build := sync.OnceValue(func() error {
		defer stop()
		_, err := owner.Exec(t.Context(), "CREATE INDEX CONCURRENTLY ON notes (id)")
		return err
	})
	// The read gives way or is cancelled.
	_, _ = m.source.read(ctx, tableRead{table: table, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: 1}, take: func([]value.Row) { _ = build() }})
	testkit.KnownBug(t, "known-5", build())
}
