package source

import (
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// hold opens a transaction, and gives a test of whether a slot waits for it.
func (m *mirror) hold(conn *pgx.Conn) (awaited func() bool) {
	var id string
	must(conn.Exec(m.t.Context(), "BEGIN"))(m.t)
	check(m.t, conn.QueryRow(m.t.Context(), "SELECT pg_current_xact_id()::text").Scan(&id))
	return func() bool {
		return m.ask("EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = '"+id+"')") == "true"
	}
}

// copyAmid copies the tables while two transactions in turn keep each new slot waiting. amid runs when the slot
// waits for the second, after which it becomes consistent. The channel is closed when the copy has ended.
func (m *mirror) copyAmid(amid func()) <-chan struct{} {
	t := m.t
	holders := []*pgx.Conn{pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL)}
	first, done := m.hold(holders[0]), make(chan struct{})
	m.generation++
	go func() {
		defer close(done)
		var err error
		if m.tables, err = m.source.Copy(t.Context(), m.generation, store.Options{}); err != nil {
			t.Error(err)
		}
	}()
	eventually(t, "the slot to wait", first)
	second := m.hold(holders[1])
	must(holders[0].Exec(t.Context(), "COMMIT"))(t)
	eventually(t, "the slot to wait again", second)
	amid()
	must(holders[1].Exec(t.Context(), "COMMIT"))(t)
	return done
}

func TestAFirstCopyBesideManyRollbacks(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	old := pgtest.Connect(t, m.ownerURL)
	var awaited func() bool
	done := m.copyAmid(func() {
		awaited = m.hold(old)
		m.exec("DO $$ BEGIN FOR i IN 1..1000 LOOP INSERT INTO notes VALUES (2); ROLLBACK; END LOOP; END $$")
		m.exec("INSERT INTO notes VALUES (3)")
	})
	eventually(t, "a second attempt", func() bool { return t.Failed() || awaited() })
	must(old.Exec(t.Context(), "COMMIT"))(t)
	if <-done; t.Failed() {
		return
	}
	wantEqual(t, "whether the table is left for later", m.copying(), true)
	m.exec("INSERT INTO notes VALUES (4)")
	check(t, m.connect())
	m.verify()
}

func TestAFirstCopyShowsNoCommitThatWaitsForItsStandby(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "synchronous_standby_names=away", "synchronous_commit=local").URL(), notes)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	done := m.copyAmid(func() {
		waiting.Go(func() { m.exec("SET synchronous_commit = on; INSERT INTO notes VALUES (2)") })
		eventually(t, "the commit to wait", func() bool { return m.ask("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "1" })
	})
	select {
	case <-done:
		t.Error("the copy ended while queries did not see the commit")
	case <-time.After(2 * time.Second):
	}
	m.exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	<-done
	check(t, m.connect())
	m.verify()
}

// The small table's text fits the socket, so its session goes idle. The large one's does not.
func TestTheServerEndsAReadWhoseNodeHasStalled(t *testing.T) {
	t.Parallel()
	for name, rows := range map[string]string{"small": "3", "large": "1000"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE long AS SELECT repeat('x', 100000) FROM generate_series(1, "+rows+")")
			read := tableRead{table: must(setup.Describe(t.Context(), m.ownerURL))(t).TableNamed("public", "long"), chunking: chunking{1, 1}}
			begun, woken := make(chan struct{}), make(chan struct{})
			begin := sync.OnceFunc(func() { close(begun) })
			read.take = func([]value.Row) { begin(); <-woken }
			conn := must(m.source.pool.Acquire(t.Context()))(t)
			defer conn.Release()
			var reader sync.WaitGroup
			defer reader.Wait()
			defer close(woken)
			reader.Go(func() {
				defer begin()
				if _, err := read.run(t.Context(), conn.Conn()); err == nil {
					t.Error("the read went on")
				}
			})
			<-begun
			m.exec("SET lock_timeout = '30s'; ALTER TABLE long ADD extra int")
		})
	}
}
