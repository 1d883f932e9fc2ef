package host

import (
	"fmt"
	"strings"
	"testing"
)

// refusedBefore18 checks that a query is refused for a generated column, or from version 18 that it is right.
func (s *site) refusedBefore18(v *view, column string) {
	s.t.Helper()
	if s.majorVersion() >= 18 {
		v.agree()
	} else if got, _ := v.reach(patience); got != "error 0A000" || !strings.Contains(v.subscription.Result().Err.Error(), "generated column "+column) {
		s.t.Errorf("%s gave %q (%v), and PostgreSQL gives %q", v.subscription.Query().SQL, got, v.subscription.Result().Err, s.answer(v.subscription.Query().SQL))
	}
}

// A change of the type converts the stored values, and does not compute them again.
func TestAGeneratedColumnIsNeverWrongAfterAChangeOfItsType(t *testing.T) {
	t.Parallel()
	cases := []struct {
		column, change string
		drifts         bool
	}{
		{"numeric(10,2) GENERATED ALWAYS AS (net * 1.19)", "numeric(12,4)", true},
		{"numeric(10,2) GENERATED ALWAYS AS (net * 1.19)", "numeric", true},
		{"numeric GENERATED ALWAYS AS (net * 1.19)", "numeric(10,2)", false},
		{"int GENERATED ALWAYS AS (net * 1.19)", "numeric", true},
		{"real GENERATED ALWAYS AS (net / 7)", "float8", true},
		{"varchar(3) GENERATED ALWAYS AS (id::text || '     ')", "text", true},
		{"int GENERATED ALWAYS AS (id * 2)", "bigint", false},
		{"varchar(9) GENERATED ALWAYS AS (nullif(id, 1)::text || '%$1')", "text", false},
		{"float8 GENERATED ALWAYS AS (sqrt(net::float8) / 3)", "float8", false},
	}
	for _, when := range []string{"before the setup", "while followed"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			var schema, changes string
			for i, c := range cases {
				schema += fmt.Sprintf(`CREATE TABLE t%d (id int PRIMARY KEY, net numeric(10,2), gross %s STORED, next int GENERATED ALWAYS AS (id + 1) STORED);
					INSERT INTO t%[1]d VALUES (1, 9.99), (2, 4.20); GRANT SELECT ON t%[1]d TO authenticated;`, i, c.column)
				changes += fmt.Sprintf("ALTER TABLE t%d ALTER gross TYPE %s;", i, c.change)
			}
			s := newSite(t, schema)
			if when == "before the setup" {
				s.sql(changes)
				changes = beat
			}
			s.start(1)
			var live []*view
			for i := range cases {
				live = append(live, s.subscribe(fmt.Sprintf("SELECT gross::text FROM t%d ORDER BY id", i)))
				live[i].reach(patience)
			}
			s.sql(changes)
			for i, c := range cases {
				s.sql(fmt.Sprintf("INSERT INTO t%d VALUES (3, 1.11)", i))
				s.view(fmt.Sprintf("SELECT id, net, next FROM t%d ORDER BY id", i)).agree()
				if c.drifts {
					s.refusedBefore18(live[i], "gross")
				} else {
					live[i].agree()
				}
			}

			// Neither another migration nor a restart forgets the finding.
			s.sql("ALTER TABLE t0 RENAME gross TO total; ALTER TABLE t0 ADD note text")
			s.stopNodes()
			s.startNodes()
			s.view("SELECT id, note FROM t0 ORDER BY id").agree()
			s.refusedBefore18(s.subscribe("SELECT sum(total) FROM t0"), "total")

			// The remedy that the manual gives.
			s.sql("UPDATE t0 SET net = net; ALTER TABLE t0 ALTER total TYPE numeric(12,4)")
			s.view("SELECT id, next FROM t0 ORDER BY id").agree()
			s.view("SELECT total FROM t0 ORDER BY id").agree()
		})
	}
}

func TestAPolicyDoesNotGoByADriftedColumnOfAPartition(t *testing.T) {
	t.Parallel()
	s := startSite(t, `CREATE TABLE parts (id int PRIMARY KEY, half int GENERATED ALWAYS AS (id / 2.0) STORED) PARTITION BY RANGE (id);
		CREATE TABLE part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (1), (3); GRANT SELECT ON parts TO authenticated;
		ALTER TABLE parts ALTER half TYPE numeric; ALTER TABLE parts ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON parts USING (half < 2)`)
	s.refusedBefore18(s.subscribe("SELECT id FROM parts ORDER BY id"), "half")
}

func TestAGeneratedColumnIsNeverWrongForAWritersSettings(t *testing.T) {
	t.Parallel()
	s := startSite(t, `CREATE TABLE marks (id int PRIMARY KEY, f float8, b bytea, f_text text GENERATED ALWAYS AS (f::text) STORED,
		b_text text GENERATED ALWAYS AS (b::text) STORED, hex text GENERATED ALWAYS AS (encode(b, 'hex') || md5(b) || f::numeric::text) STORED);
		GRANT SELECT ON marks TO authenticated`)
	rest := s.view("SELECT id, hex FROM marks")
	s.sql("SET extra_float_digits = 0; SET bytea_output = escape; INSERT INTO marks VALUES (1, 1 / 3::float8, 'a'); RESET ALL")
	rest.agree()
	s.refusedBefore18(s.subscribe("SELECT f_text FROM marks"), "f_text")
	s.refusedBefore18(s.subscribe("SELECT b_text FROM marks"), "b_text")
}

// theirs is a stranger's function, which fails if the engine runs it.
const theirs = `CREATE FUNCTION theirs(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS
	$$ BEGIN ASSERT session_user = 'app' OR current_user = 'authenticated'; RETURN n; END $$; ALTER FUNCTION theirs OWNER TO anon`

// Beside an index on a stranger's function, nodes compute the columns in any version.
func TestGeneratedColumnsBesideAStrangersIndex(t *testing.T) {
	t.Parallel()
	const (
		half   = "half int GENERATED ALWAYS AS (id / 2.0) STORED"
		index  = "CREATE INDEX ON @ (theirs(id))"
		change = "ALTER TABLE @ ALTER half TYPE numeric"
	)
	s := newSite(t, "")
	s.sqlAs(s.admin, theirs)
	migrate := func(table string, steps ...string) {
		for _, step := range steps {
			s.sql(strings.ReplaceAll(step, "@", table))
		}
	}
	create := func(columns string) string {
		return "CREATE TABLE @ (id int PRIMARY KEY, " + columns + "); INSERT INTO @ VALUES (1); GRANT SELECT ON @ TO authenticated"
	}
	refused := func(table string) {
		t.Helper()
		s.view("SELECT id FROM " + table).agree()
		if got, _ := s.subscribe("SELECT half FROM " + table).reach(patience); got != "error 0A000" {
			t.Errorf("the column of %s gave %q", table, got)
		}
	}
	migrate("kept", create(half), index)
	migrate("added", create("n int"), "ALTER TABLE @ ADD "+half, "ALTER TABLE @ ADD later int", index)
	migrate("indexed_live", create("n int"), "ALTER TABLE @ ADD "+half)
	migrate("added_live", create("n int"), index)
	migrate("changed", create(half+", later int DEFAULT 0"), index, change)
	migrate("widened", create(strings.Replace(half, "int", "numeric(9,0)", 1)), index, change)
	migrate("changed_live", create(half), index)
	migrate("changed_first", create(half))
	migrate("unseen", create(half), index, change)
	migrate("at_once", create(half)+"; "+index+"; "+change)
	migrate("unchecked", create(half), "CREATE INDEX planning_runs_it ON @ ((id + theirs(1)))")
	s.start(1)
	s.view("SELECT half FROM indexed_live").agree()
	migrate("indexed_live", index)
	migrate("added_live", "ALTER TABLE @ ADD "+half)
	migrate("changed_live", change)
	migrate("changed_first", change)
	s.view("SELECT id FROM changed_first").agree()
	migrate("changed_first", index)
	for range 2 { // Neither another copy nor a restart changes a verdict.
		for _, table := range []string{"kept", "added", "indexed_live", "added_live"} {
			s.view("SELECT * FROM " + table).agree()
		}
		for _, table := range []string{"changed", "widened", "changed_live", "changed_first", "unseen", "at_once", "unchecked"} {
			refused(table)
		}
		s.stopNodes()
		for _, table := range []string{"added", "widened", "changed_live", "changed_first"} {
			migrate(table, "ALTER TABLE @ ADD noise float8 DEFAULT random()", "ALTER TABLE @ DROP noise")
		}
		s.startNodes()
	}

	// The remedy that the manual gives.
	s.sqlAs(s.admin, "DO $$ BEGIN EXECUTE format('ALTER FUNCTION theirs OWNER TO %s', fanlight.publisher()::regrole); END $$")
	s.sqlAs(s.admin, "CREATE OR REPLACE FUNCTION theirs(n int) RETURNS int IMMUTABLE RETURN n")
	s.sql("ALTER TABLE unchecked ALTER half TYPE int")
	s.view("SELECT id FROM unchecked").agree()
	s.view("SELECT half FROM unchecked").agree()
}

func TestAStrangersDomainDoesNotStopTheComparisonOfOtherColumns(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.sqlAs(s.admin, theirs)
	s.sql(`CREATE DOMAIN checked AS int CHECK (theirs(VALUE) > 0); CREATE TYPE mood AS ENUM ('sad');
		CREATE TABLE t (id int PRIMARY KEY, m mood, c checked); INSERT INTO t VALUES (1, 'sad', 1); GRANT SELECT ON t TO authenticated`)
	s.sql(`ALTER TABLE t ADD twice int GENERATED ALWAYS AS (c * 2) STORED, ADD half int GENERATED ALWAYS AS (CASE WHEN m = 'sad' THEN id / 2.0 END) STORED`)
	s.sql("ALTER TABLE t ALTER half TYPE numeric")
	s.start(1)
	s.view("SELECT twice FROM t").agree()
	s.refusedBefore18(s.subscribe("SELECT half FROM t"), "half")
}
