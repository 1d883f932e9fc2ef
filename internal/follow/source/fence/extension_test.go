package fence

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

const people = `CREATE TABLE people (id int PRIMARY KEY, u uuid, name text, nick varchar(9), mood mood, cost numeric, at timestamptz, tags text[], doc jsonb);
	ALTER TABLE people ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON people USING (u = auth.uid()); GRANT SELECT ON people TO authenticated`

var everydayQueries = []string{
	"SELECT * FROM people WHERE id = $1 AND name = $2 AND nick <> 'x' AND mood = 'sad' AND cost >= 1 ORDER BY nick, mood, at LIMIT 5",
	"SELECT id % 2, cost - 1, name || '!', replace(name, 'a', 'b'), strpos(nick, 'a'), doc -> 'a' FROM people WHERE name ILIKE $1 AND doc ? 'a'",
	"SELECT nick, max(name), min(at), count(*) FROM people JOIN teams USING (id) WHERE tags @> '{a}' AND at < now() GROUP BY nick",
}

// doubted ticks, and lists the queries that are then in doubt. It ends the doubt.
func (r *rig) doubted(queries ...string) (doubted []string) {
	r.t.Helper()
	r.tick()
	for _, sql := range queries {
		view, reads := r.account.catalog.Recording()
		if _, err := planner.Live(view, "authenticated", sql); slices.Contains(everydayQueries, sql) {
			check(r.t, err)
		}
		if view.Doubt.Touches(reads) {
			doubted = append(doubted, sql)
		}
	}
	r.doubtsAfterAWrite()
	return doubted
}

func rigWithPeople(t *testing.T, server *pgtest.Server) *rig {
	r := newRig(t, server, true)
	r.exec(people, "SELECT fanlight.add_tables(ARRAY(SELECT id FROM fanlight.chores()), true)")
	r.settle()
	return r
}

// Each extension has the queries whose answers it changes.
func TestAnExtensionDoubtsOnlyWhatCanUseIt(t *testing.T) {
	t.Parallel()
	r := rigWithPeople(t, pgtest.Start(t, "autovacuum=off"))
	for _, c := range [][]string{
		{"pg_trgm", "SELECT name % 'a' FROM people", "SELECT 'a' % 'b'"},
		{"citext", "SELECT 'a'::citext", "SELECT 'a' = 'A'", "SELECT max($1)"},
		{"btree_gist", "SELECT id <-> 1 FROM people"},
		{"hstore", "SELECT $1 -> name FROM people", "SELECT '{}' ? 'a'", "SELECT tags::hstore FROM people"},
		{"pgcrypto", "SELECT digest(name, 'sha1') FROM people"},
		{"unaccent", "SELECT unaccent(name) FROM people"},
		{"intarray", "SELECT ARRAY[id] @> '{1}' FROM people"},
		{`"uuid-ossp"`, "SELECT uuid_nil()"}, {"btree_gin"}, {"pg_stat_statements"},
	} {
		r.exec("BEGIN; CREATE EXTENSION " + c[0])
		if got := r.doubted(everydayQueries...); got != nil {
			t.Errorf("before its commit, %s doubts %q", c[0], got)
		}
		r.exec("COMMIT")
		if got := r.doubted(slices.Concat(everydayQueries, c[1:])...); !slices.Equal(got, c[1:]) {
			t.Errorf("%s doubts %q, want %q", c[0], got, c[1:])
		}
		if r.start(r.account.catalog); r.doubted(everydayQueries...) != nil {
			t.Errorf("a new fence doubts %s", c[0])
		}
		r.wantTruth()
	}
}

// Each case has a query whose answer was or is another, and then its transactions, all between two ticks.
func TestANewOverloadHidesNoOtherChangeToItsName(t *testing.T) {
	t.Parallel()
	const (
		byNick  = "SELECT id FROM people WHERE nick = nick"
		differs = "CREATE FUNCTION differs(a varchar, b varchar) RETURNS bool RETURN false"
		equals  = "CREATE OPERATOR = (leftarg = varchar, rightarg = varchar, function = differs)"
		install = "CREATE EXTENSION citext"
	)
	server := pgtest.Start(t, "autovacuum=off")
	for _, c := range [][]string{
		{byNick, "", equals},
		{byNick, "", equals, install},
		{byNick, "", install, equals, "DROP OPERATOR public.= (varchar, varchar)"},
		{byNick, equals, "DROP OPERATOR public.= (varchar, varchar)", install},
		{byNick, equals, "DROP OPERATOR public.= (varchar, varchar)", equals},
		{byNick, equals, "ALTER OPERATOR public.= (varchar, varchar) SET SCHEMA early", "ALTER OPERATOR early.= (varchar, varchar) SET SCHEMA public", install},
		{"SELECT replace(nick, 'a', 'b') FROM people", "", install, "CREATE FUNCTION replace(varchar, text, text) RETURNS text RETURN ''"},
		{"SELECT replace(nick, 'a', 'b') FROM people", "", install, "CREATE FUNCTION replace(varchar, text, text) RETURNS text RETURN ''", "DROP FUNCTION replace(varchar, text, text)"},
		{"SELECT id FROM people WHERE u = nick", "", "CREATE EXTENSION ltree", "CREATE CAST (uuid AS ltree) WITH INOUT AS IMPLICIT; CREATE CAST (varchar AS ltree) WITH INOUT AS IMPLICIT"},
		{"SELECT nlevel(u) FROM people", "", "CREATE EXTENSION ltree", "CREATE CAST (uuid AS ltree) WITH INOUT AS IMPLICIT", "DROP CAST (uuid AS ltree)"},
		{"SELECT id FROM people ORDER BY nick", "", "CREATE OPERATOR CLASS own DEFAULT FOR TYPE varchar USING btree AS OPERATOR 1 ~<~ (text, text)", "DROP OPERATOR FAMILY own USING btree"},
	} {
		t.Run(strings.Join(c[1:], ";"), func(t *testing.T) {
			r := rigWithPeople(t, server)
			defer r.close()
			r.exec(differs, c[1])
			r.settle()
			if r.exec(c[2:]...); r.doubted(c[0]) == nil {
				t.Errorf("%s is trusted", c[0])
			}
		})
	}
}

func TestFixedOrdersHaveTheirOwnDefaultClasses(t *testing.T) {
	t.Parallel()
	rows, _ := pgtest.Connect(t, pgtest.Start(t).URL()).Query(t.Context(), `SELECT name FROM unnest($1::text[]) name WHERE 2 <> (
		SELECT count(*) FROM pg_opclass WHERE opcintype = name::regtype AND opcdefault AND opcmethod IN (403, 405) AND oid < 12000)`, catalog.FixedOrders)
	open, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if check(t, err); len(open) > 0 {
		t.Errorf("%q can be given a default class", open)
	}
}

// The second extension is installed, and not yet committed, when the look for the first begins. That look is not lone.
func TestALookWaitsForAnExtensionThatIsBeingInstalled(t *testing.T) {
	t.Parallel()
	r := rigWithPeople(t, pgtest.Start(t, "autovacuum=off"))
	r.exec("CREATE EXTENSION pg_trgm", "COMMENT ON EXTENSION pg_trgm IS NULL", "BEGIN; CREATE EXTENSION citext")
	seen, err := r.watch.tick(t.Context())
	check(t, err)
	var passing [][]string
	found, err := r.findSettled(t.Context(), func() (*finding, error) {
		found, err := r.find(t.Context(), &seen.alarm, false)
		check(t, err)
		if passing = append(passing, found.passingNames()); len(passing) == 1 {
			r.exec("COMMIT")
		}
		return found, nil
	})
	if check(t, err); !slices.Contains(passing[0], "=") {
		t.Errorf("the first dead rows are those of %q", passing[0])
	}
	check(t, r.learn(t.Context(), found, false))
	if got := r.doubted(everydayQueries...); got != nil {
		t.Errorf("%q are in doubt", got)
	}
}
