package source

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// anonsTables belong to a less trusted role. Its witness counts the calls that nodes make, in a lock that outlasts their rollback.
const anonsTables = `CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TABLE plain (id int PRIMARY KEY, m mood); INSERT INTO plain VALUES (1, 'glad');
	CREATE TABLE doubled (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED); INSERT INTO doubled VALUES (1);
	CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
		BEGIN PERFORM pg_advisory_lock_shared(77) WHERE current_user ~ '^fanlight'; RETURN 0; END $$;
	GRANT EXECUTE ON FUNCTION witness TO PUBLIC; ALTER FUNCTION witness OWNER TO anon; ALTER TABLE plain OWNER TO anon; ALTER TABLE doubled OWNER TO anon`

// ambush runs a statement of the owner's just before some text reaches the server.
type ambush struct {
	text, sql string
	sprung    atomic.Bool
}

type ambushed struct {
	net.Conn
	before func(data []byte)
}

func (c ambushed) Write(data []byte) (int, error) {
	c.before(data)
	return c.Conn.Write(data)
}

// ambushing gives the mirror a new source, whose statements pass whatever ambush is laid. The owner does not wait for locks.
func (m *mirror) ambushing() *atomic.Pointer[ambush] {
	t, laid := m.t, new(atomic.Pointer[ambush])
	owner, mu := pgtest.Connect(t, m.ownerURL+"?lock_timeout=1"), new(sync.Mutex)
	before := func(data []byte) {
		if a := laid.Load(); a != nil && bytes.Contains(data, []byte(a.text)) && !a.sprung.Swap(true) {
			mu.Lock()
			defer mu.Unlock()
			if _, err := owner.Exec(t.Context(), a.sql); err != nil && sqlstate.Of(err) != sqlstate.LockTimeout {
				t.Errorf("%s: %v", a.sql, err)
			}
		}
	}
	link := linkThrough(t, hostOf(t, m.engineURL), func(server net.Conn) net.Conn { return ambushed{server, before} })
	m.source.Close()
	m.source = open(t, Config{URL: withHosts(t, m.engineURL, link), Node: "first", Roles: []string{"postgres"}})
	check(t, m.source.widen(t.Context()))
	return laid
}

func (m *mirror) witnessRan() (ran bool) {
	const sql = "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 77)"
	check(m.t, pgtest.Connect(m.t, m.ownerURL).QueryRow(m.t.Context(), sql).Scan(&ran))
	return ran
}

// inOneRange reads the first page of plain.
func (m *mirror) inOneRange() tableRead {
	table := must(setup.Describe(m.t.Context(), m.ownerURL))(m.t).TableNamed("public", "plain")
	only := &pageRange{copy: &catalog.CopyProgress{}, end: 1}
	accept := func(_ context.Context, _ *pgx.Conn, facts tableFacts) error {
		only.copy.Since, _ = snapshotBounds(facts.snapshot)
		only.copy.File = facts.file
		return nil
	}
	return tableRead{table: table, only: only, accept: accept, Chunking: copytext.Chunking{ChunkBytes: 1, Goroutines: 1}, take: func([]value.Row) {}}
}

func TestAReadRunsNoExpressionThatIsMadeAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables)
	laid, logged := m.ambushing(), m.computing("doubled", "")
	for _, c := range []struct {
		read  tableRead
		query string
	}{{m.inOneRange(), "COPY (SELECT"}, {logged, "COPY (SELECT"}, {m.computing("doubled", "2 * id"), "SAVEPOINT comparing"}} {
		if c.read.table == logged.table && pgtest.Release(t) < 18 {
			continue
		}
		for _, create := range []string{"CREATE INDEX late ON " + c.read.table.Name + " ((id + witness()))", "CREATE STATISTICS late ON (id + witness()) FROM " + c.read.table.Name} {
			for _, early := range []bool{true, false} {
				read, a := c.read, &ambush{text: c.query, sql: create}
				if early {
					read.accept = func(ctx context.Context, conn *pgx.Conn, facts tableFacts) error {
						if m.exec(create); c.read.accept != nil {
							return c.read.accept(ctx, conn, facts)
						}
						return nil
					}
				} else {
					laid.Store(a)
				}
				_, err := m.source.read(t.Context(), read)
				if err != nil && !errors.Is(err, errRaced) || early && err == nil || !early && !a.sprung.Load() || m.witnessRan() {
					t.Fatalf("with %s (early: %v) before %s, the read ended with %v. The function ran: %v", create, early, c.query, err, m.witnessRan())
				}
				m.exec("DROP INDEX IF EXISTS late; DROP STATISTICS IF EXISTS late")
			}
		}
	}
}

func TestASearchForALabelRunsNoExpressionThatIsMadeMeanwhile(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables)
	laid, a := m.ambushing(), &ambush{text: "SELECT EXISTS (SELECT FROM ONLY", sql: "CREATE STATISTICS late ON (id + witness()) FROM plain"}
	m.copy()
	check(t, m.connect())
	m.verify()
	laid.Store(a)
	m.exec("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'")
	m.verify()
	wantEqual(t, "whether the table was searched", a.sprung.Load(), true)
	wantEqual(t, "whether the function ran", m.witnessRan(), false)
}

// No lock keeps a function as it is.
func TestAComparisonRunsNoBodyThatIsReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; CREATE FUNCTION same(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1';
		GRANT EXECUTE ON FUNCTION same TO PUBLIC; ALTER FUNCTION same OWNER TO anon; CREATE INDEX ON doubled (same(id))`)
	m.ambushing().Store(&ambush{text: "SAVEPOINT comparing", sql: "CREATE OR REPLACE FUNCTION same(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + public.witness()'"})
	must(m.source.read(t.Context(), m.computing("doubled", "2 * id")))(t)
	var wrong error
	if m.witnessRan() {
		wrong = errors.New("the new body ran as the nodes' role")
	}
	testkit.KnownBug(t, "copy-runs-late-expression", wrong)
}

func TestAReadThatHoldsExpressionsGivesWayToDDL(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; CREATE FUNCTION slow(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
		$$ BEGIN PERFORM pg_sleep(4) WHERE current_setting('transaction_read_only')::bool; RETURN n; END $$;
		GRANT EXECUTE ON FUNCTION slow TO PUBLIC; ALTER TABLE doubled ADD same int GENERATED ALWAYS AS (slow(id)) STORED`)
	owner := pgtest.Connect(t, m.ownerURL)
	for _, sql := range []string{"CREATE INDEX ON doubled (id)", "ANALYZE doubled"} {
		read, ended := m.computing("doubled", "slow(id)"), make(chan error, 1)
		go func() {
			_, err := m.source.read(t.Context(), read)
			ended <- err
		}()
		eventually(t, "the comparison", func() (sleeps bool) {
			check(t, owner.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')").Scan(&sleeps))
			return sleeps
		})
		must(owner.Exec(t.Context(), sql))(t)
		if err := <-ended; !errors.Is(err, errRaced) {
			t.Errorf("beside %s, the read ended with %v", sql, err)
		}
	}
}

func TestAReadThatHoldsExpressionsGetsPastAutovacuum(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "autovacuum=on", "autovacuum_naptime=1").URL(), anonsTables)
	m.exec(`ALTER TABLE plain SET (fillfactor = 10, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO plain SELECT generate_series(2, 30000)`)
	read, owner := m.inOneRange(), pgtest.Connect(t, m.ownerURL)
	eventually(t, "autovacuum", func() (runs bool) {
		check(t, owner.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_stat_progress_vacuum WHERE relid = 'plain'::regclass)").Scan(&runs))
		return runs
	})
	_, err := m.source.read(t.Context(), read)
	wantEqual(t, "whether the first read was kept out", errors.Is(err, errHeld), true)
	for tries := 0; errors.Is(err, errHeld) && tries < maxInterruptions; tries++ {
		_, err = m.source.read(t.Context(), read)
	}
	check(t, err)
}
