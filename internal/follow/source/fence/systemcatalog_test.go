package fence

import (
	"reflect"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestEveryCatalogOfTheServerIsListed(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	var all, shared []string
	check(t, conn.QueryRow(t.Context(), `SELECT array_agg(relname::text), array_agg(relname::text) FILTER (WHERE relisshared)
		FROM pg_class WHERE relkind = 'r' AND relnamespace = 'pg_catalog'::regnamespace`).Scan(&all, &shared))
	if listed := slices.Sorted(slices.Values(namesOf(systemCatalogs))); !slices.Equal(listed, distinct(all)) {
		t.Errorf("the server has %q, and the list %q", distinct(all), listed)
	}
	for _, c := range versionedCatalogs {
		if c.shared != slices.Contains(shared, c.name) {
			t.Errorf("%s is listed as shared: %v", c.name, c.shared)
		}
	}
}

func TestEveryVersionHasAProbe(t *testing.T) {
	for _, c := range systemCatalogs {
		if c.versioned() == reflect.ValueOf(c.probe).IsZero() {
			t.Errorf("%s has only one of a version and a probe", c.name)
		}
		if c.writtenWith != "" && !slices.Contains(namesOf(versionedCatalogs), c.writtenWith) {
			t.Errorf("%s is written with %s, which has no version", c.name, c.writtenWith)
		}
		if c.versioned() && c.lasting == "" && !c.stirs() && !c.probe.byRelation {
			t.Errorf("no tick notices a row that comes and goes in %s", c.name)
		}
	}
}

// The second description is counted, since planning the first reads catalogs too.
func TestDescribingReadsNoInertCatalog(t *testing.T) {
	t.Parallel()
	r := rigWithPeople(t, pgtest.Start(t, "autovacuum=off"))
	r.exec("CREATE EXTENSION citext; CREATE EXTENSION unaccent; ALTER TABLE teams ADD twice int GENERATED ALWAYS AS (id * 2) STORED")
	conn, ctx := r.connect(), t.Context()
	_, err := conn.Exec(ctx, "SET search_path = pg_catalog; "+beginLook)
	check(t, err)
	var scans [2]map[string]int
	for i := range scans {
		var b batch
		askDescription(&b, toldSession{conn}, scope{all: true})
		check(t, b.send(ctx, conn))
		_, err = readFields(ctx, conn, settingsSQL)
		check(t, err)
		rows, _ := conn.Query(ctx, "SELECT json_object_agg(relname, seq_scan + coalesce(idx_scan, 0)) FROM pg_stat_xact_sys_tables")
		scans[i], err = pgx.CollectOneRow(rows, pgx.RowTo[map[string]int])
		check(t, err)
	}
	for _, c := range systemCatalogs {
		if read := scans[1][c.name] > scans[0][c.name]; read && c.inert != "" && c.inert != onlyPlans || !read && c.name == pgClass {
			t.Errorf("a description reads %s: %v", c.name, read)
		}
	}
}

func TestAKindWithoutARuleDoubtsEveryoneAndHasEverythingDescribed(t *testing.T) {
	f := &finding{changes: changes{"forgotten": {"x"}}}
	if d := f.changes.doubt(f, nil); d == nil || !d.Everyone || !f.scope().all {
		t.Errorf("the doubt is %+v, and the scope %+v", d, f.scope())
	}
}

// Each case has what must be found, what it needs, and then its transactions, all between two ticks.
func TestNoRowOfACatalogChangesUnseen(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][]string{
		{"totals", "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS a", "ALTER MATERIALIZED VIEW totals RENAME a TO b"},
		{"english", "SELECT", "ALTER TEXT SEARCH TEMPLATE snowball RENAME TO stemmer"},
		{"simple", "SELECT", "ALTER TEXT SEARCH CONFIGURATION simple ADD MAPPING FOR tag WITH simple", "ALTER TEXT SEARCH CONFIGURATION simple DROP MAPPING FOR tag"},
		{"english", "SELECT", "CREATE TEXT SEARCH CONFIGURATION early.english (COPY = simple)", "DROP TEXT SEARCH CONFIGURATION early.english"},
		{"unaccent", "CREATE EXTENSION unaccent", "CREATE TEXT SEARCH DICTIONARY early.unaccent (TEMPLATE = simple)", "DROP TEXT SEARCH DICTIONARY early.unaccent"},
		{"spoken", "CREATE LANGUAGE dialect HANDLER plpgsql_call_handler; CREATE FUNCTION spoken() RETURNS int LANGUAGE dialect AS ''", "ALTER LANGUAGE dialect RENAME TO slang"},

		// Nothing claims these.
		{"everyone", "SELECT", "ALTER DOMAIN information_schema.time_stamp SET NOT NULL"},
		{"everyone", "SELECT", "ALTER DOMAIN information_schema.yes_or_no DROP CONSTRAINT yes_or_no_check"},
		{"everyone", "SELECT", "ALTER VIEW pg_catalog.pg_cursors RENAME TO teams"},
	} {
		r.exec(c[1])
		r.settle()
		r.exec(c[2:]...)
		if got := r.findings(); got != c[0] {
			t.Errorf("after %q found %q, want %q", c[2:], got, c[0])
		}
		r.wantTruth()
	}
}

func TestTheWitnessIgnoresOnlyInertCatalogs(t *testing.T) {
	r := parallelRig(t)
	var files []uint32
	check(t, r.watch.conn.QueryRow(t.Context(), interestSQL, namesOf(inertCatalogs), []uint32{}).Scan(nil, &files, nil))
	var names []string
	check(t, r.owner.QueryRow(t.Context(), `SELECT array_agg(DISTINCT relname::text) FROM pg_class
		WHERE relkind = 'r' AND (pg_relation_filenode(oid) = ANY ($1) OR pg_relation_filenode(reltoastrelid) = ANY ($1))`, files).Scan(&names))
	if want := slices.Sorted(slices.Values(namesOf(inertCatalogs))); !slices.Contains(names, "pg_statistic") ||
		slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(want, name) }) {
		t.Errorf("it ignores %q, want %q", names, want)
	}
}
