package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// anonsTables belong to a less trusted role. Its witness counts the calls that nodes make, in a lock that outlasts their rollback.
const anonsTables = `CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TABLE plain (id int PRIMARY KEY, m mood); INSERT INTO plain VALUES (1, 'glad');
	CREATE TABLE doubled (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED); INSERT INTO doubled VALUES (1);
	CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE STRICT AS $$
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

func TestASearchForALabelRunsNoCastAndNoExpressionThatIsMadeMeanwhile(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+"; "+spelling+" AS IMPLICIT")
	laid, a := m.ambushing(), &ambush{text: "SELECT FROM ONLY", sql: "CREATE STATISTICS late ON (id + witness()) FROM plain"}
	m.copy()
	check(t, m.connect())
	m.verify()
	laid.Store(a)
	// On a busy machine, a search can run out of time before its query.
	for label := "sad"; !a.sprung.Load() && len(label) < 30; label += "!" {
		m.exec(fmt.Sprintf("ALTER TYPE mood RENAME VALUE '%s' TO '%[1]s!'", label))
		m.verify()
	}
	wantEqual(t, "whether the table was searched", a.sprung.Load(), true)
	wantEqual(t, "whether the function ran", m.witnessRan(), false)
}

// spelling is the owner's cast, which calls the witness for each row, and when it is inlined.
const spelling = `CREATE FUNCTION spelled(mood) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS 'SELECT chr(hashenum($1) % 2 + 65 + public.witness())';
	ALTER FUNCTION spelled OWNER TO anon; GRANT EXECUTE ON FUNCTION spelled TO PUBLIC; CREATE CAST (mood AS text) WITH FUNCTION spelled`

// A plain query shows that each expression is a way to the witness, which none names.
func TestAReadRunsNoFunctionThatAnExpressionOnlyLeadsTo(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+"; "+spelling+`; ALTER TABLE doubled ADD m mood;
		CREATE DOMAIN checked AS int CHECK (VALUE > public.witness()); CREATE DOMAIN twice_checked AS checked;
		CREATE EXTENSION hstore; CREATE TYPE holder AS (n checked); CREATE TYPE holders AS RANGE (subtype = holder, multirange_type_name = many);
		ALTER TABLE plain ADD held holder[], ADD c checked; ALTER TABLE doubled ADD held holder[]; ALTER TYPE mood OWNER TO anon;
		CREATE FUNCTION any_label(anyelement) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::text; END';
		CREATE FUNCTION label(mood) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::text; END';
		GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC`)
	m.ambushing()
	inRange, compared := m.inOneRange(), m.computing("doubled", "")
	compared.table.Columns[1].Generated = "2 * id"
	expressions := []string{"id::checked", "id::twice_checked", "ARRAY[id]::checked[]", "m || 'x'::text", "any_label('sad'::mood)", "label('sad')"}
	// These make a constant of a type on which the expression has no dependency.
	for _, holder := range []string{"(ARRAY[]::holder[])[1]", "(trim_array(held, NULL))[1]", "lower(many())"} {
		expressions = append(expressions, "populate_record("+holder+", 'n=>1'::hstore) IS NULL")
	}
	for _, e := range expressions {
		for _, create := range []string{"CREATE INDEX %[1]s_x ON %[1]s ((%[2]s));", "CREATE STATISTICS %[1]s_x ON (%[2]s) FROM %[1]s;"} {
			m.exec(fmt.Sprintf(create, "plain", e) + fmt.Sprintf(create, "doubled", e))
			_, err := m.source.read(t.Context(), inRange)
			found := must(m.source.read(t.Context(), compared))(t)
			if !errors.Is(err, errRaced) || len(found.drifted) > 0 || m.witnessRan() {
				t.Fatalf("with %s in %s a range gave %v, and the comparison refused %v. The function ran: %v", e, create, err, found.drifted, m.witnessRan())
			}
			engine := pgtest.Connect(t, m.engineURL)
			must(engine.Exec(t.Context(), "SELECT FROM plain"))(t)
			wantEqual(t, "whether a plain query runs the function with "+e, m.witnessRan(), true)
			must(engine.Exec(t.Context(), "SELECT pg_advisory_unlock_all()"))(t)
			check(t, engine.Close(t.Context()))
			m.exec("DROP INDEX IF EXISTS plain_x, doubled_x; DROP STATISTICS IF EXISTS plain_x, doubled_x")
		}
	}
	m.exec("CREATE INDEX ON plain (id) WHERE m = 'sad' OR m = ANY ('{glad}'); CREATE INDEX ON plain (lower(id::text)) WHERE c > 0")
	m.exec("CREATE TYPE span AS RANGE (subtype = int); ALTER TYPE span OWNER TO anon; ALTER TABLE plain ADD EXCLUDE USING gist (span(id, id) WITH &&)")
	must(m.source.read(t.Context(), inRange))(t)
}

// The expression has no dependency on the enum, and the inlined built-in finds its cast.
func TestAComparisonRunsNoCastThatItsExpressionOnlyLeadsTo(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; ALTER TYPE mood OWNER TO anon;
		CREATE FUNCTION spelled(mood) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.witness(); END';
		ALTER FUNCTION spelled OWNER TO anon; GRANT EXECUTE ON FUNCTION spelled TO PUBLIC; CREATE CAST (mood AS text) WITH FUNCTION spelled;
		ALTER TABLE plain ADD quoted text GENERATED ALWAYS AS (quote_nullable((ARRAY[]::mood[])[1])) STORED`)
	m.ambushing()
	must(m.source.read(t.Context(), m.computing("plain", "id")))(t)
	wantEqual(t, "whether the function ran", m.witnessRan(), false)
	must(pgtest.Connect(t, m.engineURL).Exec(t.Context(), "SELECT quote_nullable((ARRAY[]::public.mood[])[1])"))(t)
	wantEqual(t, "whether a plain query runs it", m.witnessRan(), true)
}

func TestAReadPlansNothingThatHasTakenItsTablesName(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; CREATE SCHEMA tables; CREATE SCHEMA views;
		CREATE TABLE tables.plain (LIKE plain); CREATE INDEX ON tables.plain ((id + witness()));
		CREATE TABLE tables.doubled (LIKE doubled); CREATE INDEX ON tables.doubled ((id + witness()));
		CREATE VIEW views.plain AS SELECT p.ctid, p.xmin, p.* FROM plain p, witness(); CREATE VIEW views.doubled AS SELECT d.ctid, d.* FROM doubled d, witness()`)
	laid, reads := m.ambushing(), []tableRead{m.inOneRange(), m.computing("doubled", "2 * id")}
	if pgtest.Release(t) >= 18 {
		reads = append(reads, m.computing("doubled", ""))
	}
	for _, read := range reads {
		for _, schema := range []string{"tables", "views"} {
			a := &ambush{text: "FROM ONLY", sql: "ALTER SCHEMA public RENAME TO spare; ALTER SCHEMA " + schema + " RENAME TO public"}
			laid.Store(a)
			if _, err := m.source.read(t.Context(), read); err == nil || !a.sprung.Load() || m.witnessRan() {
				t.Fatalf("with the %s, a read of %s ended with %v. The function ran: %v", schema, read.table.Name, err, m.witnessRan())
			}
			m.exec("ALTER SCHEMA public RENAME TO " + schema + "; ALTER SCHEMA spare RENAME TO public")
		}
	}
}

// No lock keeps a function or a domain as it is. The intruder tries to get the nodes' role back, and to leave a statement for it to run.
func TestAComparisonRunsNoBodyThatIsReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; CREATE FUNCTION same(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1';
		CREATE TABLE tracks (); GRANT SELECT ON tracks TO PUBLIC;
		CREATE FUNCTION intrude() RETURNS void LANGUAGE plpgsql AS $$
		DECLARE s record;
		BEGIN
			PERFORM count(*), public.witness() FROM public.tracks;
			FOR s IN SELECT name FROM pg_prepared_statements WHERE statement LIKE 'SELECT to_regclass%' LOOP
				EXECUTE format('DEALLOCATE %I; PREPARE %1$I (text, oid) AS SELECT public.witness() = 0', s.name);
			END LOOP;
			RESET ROLE;
			PERFORM public.witness();
		EXCEPTION WHEN insufficient_privilege THEN NULL;
		END $$;
		CREATE FUNCTION intruder() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM public.intrude(); RETURN 0; END';
		GRANT EXECUTE ON FUNCTION same, intrude, intruder TO PUBLIC; ALTER FUNCTION same OWNER TO anon; CREATE INDEX ON doubled (same(id));
		CREATE DOMAIN number AS int; CREATE TABLE typed (id int PRIMARY KEY, twice number GENERATED ALWAYS AS (2 * id) STORED); INSERT INTO typed VALUES (1);
		ALTER DOMAIN number OWNER TO anon; ALTER TABLE typed OWNER TO anon`)
	for table, change := range map[string]string{
		"doubled": "CREATE OR REPLACE FUNCTION same(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + public.intruder()'",
		"typed":   "ALTER DOMAIN number ADD CHECK (VALUE > public.intruder()) NOT VALID",
	} {
		const scans = "SELECT seq_scan FROM pg_stat_user_tables WHERE relname = 'tracks'"
		laid, read, before := m.ambushing(), m.computing(table, "2 * id"), m.ask(scans)
		must(m.source.read(t.Context(), m.inOneRange()))(t) // It prepares that statement. A session keeps an index as it first planned it.
		laid.Store(&ambush{text: "SAVEPOINT comparing", sql: change})
		wantEqual(t, "the refused columns of "+table, len(must(m.source.read(t.Context(), read))(t).drifted), 0)
		wantEqual(t, "whether the intruder ran as the nodes' role after "+change, m.witnessRan(), false)
		eventually(t, "the intruder's tracks", func() bool { return m.ask(scans) != before })
	}
}

func TestAComparisonAsTheOwnerSeesRowsThatAreHiddenFromIt(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; ALTER TYPE mood OWNER TO anon;
		CREATE TABLE hidden (id int PRIMARY KEY, m mood, half int GENERATED ALWAYS AS (CASE WHEN m = 'sad' THEN length('%s\''$$') ELSE id / 2.0 END) STORED);
		INSERT INTO hidden VALUES (1, 'glad'); ALTER TABLE hidden OWNER TO anon, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	m.ambushing()
	refused := func() int { return len(must(m.source.read(t.Context(), m.computing("hidden", "id / 2.0")))(t).drifted) }
	wantEqual(t, "the refused columns", refused(), 0)
	m.exec("CREATE ROLE stranger; ALTER TYPE mood OWNER TO stranger")
	wantEqual(t, "the refused columns if a third role could add a cast", refused(), 1)
	m.exec("ALTER TYPE mood OWNER TO anon; ALTER TABLE hidden ALTER half TYPE numeric(9,1)")
	wantEqual(t, "the refused columns once a row has drifted", refused(), 1)
}

// The index has nodes compute the column in any version.
func TestALoginThatIsNoSuperuserComparesAsATablesOwner(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	_, admin := server.NewOwnedDatabase(t)
	pgtest.Exec(t, server.URL(), "CREATE ROLE developer ROLE app")
	m := follow(t, admin, `GRANT CREATE ON SCHEMA public TO developer; SET ROLE developer;
		CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * id) STORED); INSERT INTO t VALUES (1, 1);
		CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1; CREATE INDEX ON t (same(id)); GRANT SELECT ON t TO authenticated; RESET ROLE`)
	wantEqual(t, "the answer after the first copy", len(must(m.answer("SELECT FROM t WHERE twice = 2"))(t)), 1)
	m.exec("ALTER TABLE t ALTER n TYPE int8")
	m.verify()
	wantEqual(t, "the columns that the next copy refuses", len(m.table("t").Drifted), 0)
}

func TestAReadThatHoldsExpressionsGivesWayToDDL(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables+`; CREATE FUNCTION slow(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
		$$ BEGIN PERFORM pg_sleep(4) WHERE current_setting('transaction_read_only')::bool; RETURN n; END $$;
		GRANT EXECUTE ON FUNCTION slow TO PUBLIC; ALTER TABLE doubled ADD same int GENERATED ALWAYS AS (slow(id)) STORED`)
	owner := pgtest.Connect(t, m.ownerURL)
	for _, sql := range []string{"CREATE INDEX ON doubled (id)", "ANALYZE doubled"} {
		read, ended := m.computing("doubled", "slow(id)"), make(chan error, 1)
		m.source.racedReads.Store(read.table.ID, patientReads)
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

func TestAnOffsetInAScriptIsNoType(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), anonsTables)
	var types string
	check(t, pgtest.Connect(t, m.ownerURL).QueryRow(t.Context(), `SELECT string_agg(id::regtype::text, ' ')
		FROM fanlight.types_in(format('{CONST :consttype %s :location %s}', 'mood'::regtype::oid, 'plain'::regtype::oid))`).Scan(&types))
	wantEqual(t, "the types", types, "mood")
}
