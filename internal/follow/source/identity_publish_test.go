package source

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func (m *mirror) awaitSuccess(sql string) {
	m.t.Helper()
	conn := pgtest.Connect(m.t, m.ownerURL)
	eventually(m.t, sql+" to work", func() bool { _, err := conn.Exec(m.t.Context(), sql); return err == nil })
}

func TestAFullIdentityIsUndoneOnlyWhereItBreaksUpdates(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE TABLE people AS SELECT 1 AS id, 'Ann' AS name, '1234' AS pin; CREATE TABLE orders (id int)`)
	m.exec(`ALTER TABLE people ADD PRIMARY KEY (id); ALTER TABLE orders ADD PRIMARY KEY (id);
		CREATE PUBLICATION warehouse FOR TABLE people (id, name), orders`)
	m.awaitSuccess("UPDATE people SET name = 'Anne'")
	m.verify()
	wantEqual(t, "the other table's identity", m.ask("SELECT relreplident FROM pg_class WHERE relname = 'orders'"), "f")
	m.exec("ALTER TABLE orders ADD twice int GENERATED ALWAYS AS (2 * id) STORED")
	m.awaitSuccess("UPDATE orders SET id = 2")
}

func TestUpdatesWorkWhileANewKeyIsBuilt(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes+"; CREATE TABLE others (id int PRIMARY KEY)")
	m.copy()
	m.exec("ALTER TABLE notes DROP CONSTRAINT notes_pkey")
	build := pgtest.Connect(t, m.ownerURL)
	must(build.Exec(t.Context(), "BEGIN; LOCK notes IN SHARE UPDATE EXCLUSIVE MODE"))(t)
	check(t, m.connect())
	m.awaitSuccess("UPDATE notes SET id = 2")
	m.exec("INSERT INTO others VALUES (1)")
	eventually(t, "the other table to be live", func() bool {
		m.beatAndApply()
		return m.table("others").Copying == 0 && len(m.storedRows(m.table("others"))) == 1
	})
	must(build.Exec(t.Context(), "COMMIT"))(t)
	m.verify()
}

func TestAPlainRestoreOverTheLiveDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := prepare(t, server.URL(), notes)
	m.copy()
	dump := string(server.Run(t, "pg_dump", "--clean", "--if-exists", m.ownerURL))
	// The pause stands for building indexes.
	const key = "\nALTER TABLE ONLY public.notes\n    ADD CONSTRAINT"
	script := server.WriteFile(t, "dump.sql", []byte(strings.Replace(dump, key, "\nSELECT pg_catalog.pg_sleep(3);"+key, 1)))
	eager := &publisher{Source: open(t, Config{URL: m.ownerURL}), missingSince: time.Now().Add(-restoreGrace)}
	var passes sync.WaitGroup
	defer passes.Wait()
	passes.Go(func() {
		eventually(t, "the pause", func() bool { return m.ask("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1" })
		if _, err := eager.pass(t.Context()); err != nil {
			t.Error(err)
		}
	})
	server.Run(t, "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file="+script, m.ownerURL)
}

func TestNothingQueuesBehindADump(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	for _, name := range []string{"pg_dump", "backup", "renamed_dump"} {
		m.exec("CREATE TABLE " + name + " (a int)")
		leader, worker := pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL)
		lock := "BEGIN; LOCK " + name + " IN ACCESS SHARE MODE"
		must(leader.Exec(t.Context(), "SET application_name = "+name+";"+lock))(t)
		if name == "renamed_dump" {
			must(leader.Exec(t.Context(), "SELECT FROM pg_extension"))(t)
			var id uint32
			check(t, worker.QueryRow(t.Context(), "SELECT $1::text::regclass::oid", name).Scan(&id))
			wantEqual(t, "the tables that are left alone at the first look", holders.Staying(must(new(holders.Seen).Look(t.Context(), m.source.pool, []uint32{id}))(t)), []uint32{id})
		}
		p := &publisher{Source: open(t, Config{URL: m.ownerURL})}
		must(p.pass(t.Context()))(t)
		if name == "backup" {
			time.Sleep(holders.HeldFor)
		}

		var passes sync.WaitGroup
		var over atomic.Bool
		passes.Go(func() {
			defer over.Store(true)
			for range 20 {
				p.patientAt = time.Time{}
				if done, err := p.pass(t.Context()); done || err != nil {
					t.Errorf("a pass beside %s: done %v, error %v", name, done, err)
				}
			}
		})
		var err error
		for err == nil && !over.Load() {
			_, err = worker.Exec(t.Context(), lock+" NOWAIT; COMMIT")
		}
		passes.Wait()
		check(t, err)

		must(leader.Exec(t.Context(), "COMMIT"))(t)
		eventually(t, "the table to be published", func() bool { return must(p.pass(t.Context()))(t) })
	}
}

// A predicate lock outlasts its commit while an older serializable transaction is open, and blocks nobody.
func TestAPredicateLockHoldsNoTableBack(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.exec("CREATE TABLE fresh (a int)")
	const begin = "BEGIN ISOLATION LEVEL SERIALIZABLE;"
	must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), begin+"SELECT FROM notes"))(t)
	m.exec(begin + "SELECT FROM fresh; INSERT INTO fresh VALUES (1); COMMIT")
	var table uint32
	check(t, pgtest.Connect(t, m.ownerURL).QueryRow(t.Context(),
		"SELECT relation FROM pg_locks WHERE relation = 'fresh'::regclass AND mode = 'SIReadLock'").Scan(&table))
	var seen holders.Seen
	for range 2 {
		wantEqual(t, "the tables that are held", len(holders.Staying(must(seen.Look(t.Context(), m.source.pool, []uint32{table}))(t))), 0)
		time.Sleep(holders.HeldFor)
	}
}
