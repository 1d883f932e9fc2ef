package host

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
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

// The nodes may not query these tables, since that would run a stranger's function. So they compute the columns in any version.
func TestGeneratedColumnsThatCannotBeCompared(t *testing.T) {
	t.Parallel()
	const table = `CREATE TABLE @ (id int PRIMARY KEY, half int GENERATED ALWAYS AS (id / 2.0) STORED); INSERT INTO @ VALUES (1);
		CREATE INDEX ON @ ((id + theirs(1))); GRANT SELECT ON @ TO authenticated;`
	const change = "ALTER TABLE @ ALTER half TYPE numeric;"
	s := newSite(t, "")
	s.sqlAs(s.admin, `CREATE FUNCTION theirs(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS
		$$ BEGIN ASSERT session_user = 'app' OR current_user = 'authenticated'; RETURN n; END $$; ALTER FUNCTION theirs OWNER TO anon`)
	s.sql(strings.ReplaceAll(table, "@", "kept") + strings.ReplaceAll(table, "@", "changed") + strings.ReplaceAll(table+change, "@", "at_once"))
	s.sql(strings.ReplaceAll(change, "@", "changed"))
	s.start(1)
	s.view("SELECT half FROM kept").agree()
	s.view("SELECT id FROM changed").agree()
	if got, _ := s.subscribe("SELECT half FROM changed").reach(patience); got != "error 0A000" {
		t.Errorf("a column whose type was changed gave %q", got)
	}
	const query = "SELECT half FROM at_once"
	var wrong error
	if got, _ := s.subscribe(query).reach(patience); got != "error 0A000" && got != s.answer(query) {
		wrong = fmt.Errorf("%s gave %q, and PostgreSQL gives %q", query, got, s.answer(query))
	}
	testkit.KnownBug(t, "generated-drift", wrong)
}
