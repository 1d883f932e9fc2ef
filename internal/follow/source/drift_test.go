package source

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/drift"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// computing reads a table whose last column nodes compute, in any version.
func (m *mirror) computing(name, expression string) tableRead {
	table := must(setup.Describe(m.t.Context(), m.ownerURL))(m.t).TableNamed("public", name)
	last := table.Columns[len(table.Columns)-1]
	last.Generated, last.Unsupported = expression, ""
	return tableRead{table: table, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: 1}, take: func([]value.Row) {}}
}

func TestAStalledComparisonLetsAMigrationPass(t *testing.T) {
	t.Parallel()
	dir, front := pgtest.SocketDir(t), pgtest.SocketDir(t)
	// The whole comparison would take over 1,000 s.
	m := prepare(t, pgtest.Start(t, "unix_socket_directories="+dir).URL(), `CREATE FUNCTION slow(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
		$$ BEGIN PERFORM pg_sleep(0.05) WHERE current_setting('transaction_read_only')::bool; RETURN n; END $$;
		CREATE TABLE long (id int PRIMARY KEY, same int GENERATED ALWAYS AS (slow(id)) STORED) WITH (fillfactor = 10);
		INSERT INTO long SELECT generate_series(1, 20000); GRANT EXECUTE ON FUNCTION slow TO PUBLIC`)
	engineURL, name := m.overSocket(front)
	listener := must(net.Listen("unix", filepath.Join(front, name)))(t)
	defer listener.Close()
	d := &deafness{began: make(chan struct{}), ended: make(chan struct{}), mute: true}
	d.passed.Store(-1 << 40)
	go d.relay(listener, filepath.Join(dir, name))
	defer close(d.ended)

	s, read, long := open(t, Config{URL: engineURL}), make(chan error, 1), m.computing("long", "slow(id)")
	check(t, s.widen(t.Context()))
	go func() {
		_, err := s.read(t.Context(), long)
		read <- err
	}()
	owner := pgtest.Connect(t, m.ownerURL)
	const look = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%slow(id)%')"
	for comparing := false; !comparing; check(t, owner.QueryRow(t.Context(), look).Scan(&comparing)) {
		select {
		case err := <-read:
			t.Fatalf("the read ended with %v", err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	d.passed.Store(1 << 40)
	must(owner.Exec(t.Context(), "SET lock_timeout = '60s'"))(t)
	must(owner.Exec(t.Context(), "ALTER TABLE long ADD extra int"))(t)
}

func TestAComparisonFindsOneRowInAnyBlock(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), `CREATE TABLE long (id int PRIMARY KEY, n int, half int GENERATED ALWAYS AS (n / 2.0) STORED) WITH (fillfactor = 10);
		INSERT INTO long SELECT id, 2 FROM generate_series(1, 20000) id`)
	check(t, m.source.widen(t.Context()))
	for _, odd := range []string{"0", "1", "30", "11111", "20000"} {
		m.exec("ALTER TABLE long ALTER half TYPE int; TRUNCATE long; INSERT INTO long SELECT id, 2 + (id = " + odd + ")::int FROM generate_series(1, 20000) id")
		m.exec("ALTER TABLE long ALTER half TYPE numeric(9,1)")
		found := must(m.source.read(t.Context(), m.computing("long", "n / 2.0")))(t)
		wantEqual(t, "the finding for an odd row at "+odd, len(found.drifted) > 0, odd != "0")
	}
}

func TestNothingIsAskedAboutColumnsThatTheLogHas(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	check(t, conn.Close(context.Background()))
	must(drift.Find(t.Context(), conn, &catalog.Table{Columns: []*catalog.Column{{Name: "logged"}, {Generated: "1", Unsupported: "its type"}}}))(t)
}

// The index has nodes compute the columns in any version.
func TestAStoredColumnIsRefusedIfItsWritersSessionBearsOnIt(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE ROLE developer; CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1; ALTER FUNCTION same OWNER TO developer;
		CREATE TABLE t (id int PRIMARY KEY, at timestamptz, zone text, f float8,
			utc timestamp GENERATED ALWAYS AS (at AT TIME ZONE 'UTC') STORED, paris date GENERATED ALWAYS AS ((at AT TIME ZONE 'Europe/Paris')::date) STORED,
			lima timestamptz GENERATED ALWAYS AS (timezone('America/Lima', timezone(interval '1 h', at))) STORED,
			short timestamp GENERATED ALWAYS AS (at AT TIME ZONE 'IST') STORED, own timestamp GENERATED ALWAYS AS (at AT TIME ZONE zone) STORED,
			f_text text GENERATED ALWAYS AS (f::text) STORED);
		CREATE INDEX ON t (same(id)); INSERT INTO t VALUES (1, now(), 'UTC', 0.5); GRANT SELECT ON t TO authenticated`)
	const served = "SELECT utc, paris, lima FROM t"
	wantEqual(t, served, outcome(m.answer(served)), outcome(m.databaseAnswer(served)))
	for _, column := range []string{"short", "own", "f_text"} {
		m.wantRefusal("SELECT "+column+" FROM t", "the writer's settings")
	}
	mixed := m.catalog().Clone()
	mixed.MixedZones = []string{"europe/paris"}
	must(planner.Live(mixed, "authenticated", "SELECT utc, lima, at AT TIME ZONE 'Europe/Paris' FROM t"))(t)
	if _, err := planner.Live(mixed, "authenticated", "SELECT paris FROM t"); err == nil || !strings.Contains(err.Error(), "until it restarts") {
		t.Errorf("while the zone's rules are mixed, got %v", err)
	}
}

func TestATsvectorIsComparedToo(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), `CREATE TABLE docs (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('simple', body)) STORED);
		INSERT INTO docs VALUES (1, 'a')`)
	check(t, m.source.widen(t.Context()))
	found := must(m.source.read(t.Context(), m.computing("docs", "to_tsvector('simple', body)")))(t)
	wantEqual(t, "the number of columns that differ", len(found.drifted), 0)

	m.exec(`ALTER TEXT SEARCH DICTIONARY simple (StopWords = english); INSERT INTO docs VALUES (2, 'the');
		ALTER TEXT SEARCH DICTIONARY simple (StopWords)`)
	found = must(m.source.read(t.Context(), m.computing("docs", "to_tsvector('simple', body)")))(t)
	wantEqual(t, "the columns that differ", found.drifted, []int{2})
}
