package source

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func wantEqual[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("%s (-want +got):\n%s", what, diff)
	}
}

func selectBy(roles ...string) (grants []catalog.Grant) {
	for _, role := range roles {
		grants = append(grants, catalog.Grant{Role: role, Privilege: "SELECT"})
	}
	return grants
}

func TestCatalogDescribesTables(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), "")
	m.exec(`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN code AS varchar(3);
		CREATE TABLE jobs (gone int, id int, region int, name code COLLATE "C", moods mood[], ip inet,
			twice int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (region, id));
		ALTER TABLE jobs DROP gone, ADD done boolean NOT NULL DEFAULT false, ENABLE ROW LEVEL SECURITY;
		CREATE INDEX open ON jobs (name DESC NULLS LAST, id) WHERE NOT done;
		CREATE INDEX ON jobs (lower(name)); CREATE INDEX ON jobs USING hash (id);
		GRANT SELECT, INSERT ON jobs TO authenticated; GRANT SELECT (id) ON jobs TO anon;
		CREATE POLICY mine ON jobs AS RESTRICTIVE TO anon USING (name = auth.role());
		CREATE POLICY writes ON jobs FOR DELETE USING (true);
		CREATE TABLE visits (yr int) PARTITION BY LIST (yr); CREATE TABLE visits_30 PARTITION OF visits FOR VALUES IN (2030);
		CREATE UNLOGGED TABLE cache ()`)
	m.catchUp()
	jobs, integer, missing := m.table("jobs"), value.Of(value.BaseInt4), "f"
	twice := &catalog.Column{Name: "twice", Type: integer, Generated: "(id * 2)", Bindings: &catalog.Bindings{}}
	if m.catalog().Release >= 18 { // The log has its values.
		twice.Generated, twice.Bindings = "", nil
	}
	wantEqual(t, "jobs", jobs, &catalog.Table{
		Object: catalog.Object{Schema: "public", Name: "jobs", Owner: "postgres",
			Grants: selectBy("authenticated", "pg_read_all_data", "postgres")},
		ID: jobs.ID, Publication: jobs.Publication,
		Columns: []*catalog.Column{
			{Name: jobs.Columns[0].Name, Type: value.Of(value.BaseOpaque), Dropped: true},
			{Name: "id", Type: integer, NotNull: true, Grants: selectBy("anon")},
			{Name: "region", Type: integer, NotNull: true},
			{Name: "name", Type: must(value.LookupType("varchar", []int32{3}))(t), Domain: "public.code", Collation: &catalog.Collation{Provider: "libc", Locale: "C"}},
			{Name: "moods", Type: value.Type{Base: value.BaseEnum, Array: true, Name: "public.mood"}},
			{Name: "ip", Type: value.Type{Base: value.BaseOpaque, Name: "pg_catalog.inet"}},
			twice,
			{Name: "done", Type: value.Of(value.BaseBool), NotNull: true, Missing: &missing},
		},
		Key: []int{2, 1},
		Indexes: []*catalog.Index{
			{Name: "jobs_pkey", Unique: true, Columns: []value.Order{{Column: 2}, {Column: 1}}},
			{Name: "open", Where: "(NOT done)", Columns: []value.Order{{Column: 3, Descending: true}, {Column: 1}}},
		},
		RowSecurity: true,
		Policies: []*catalog.Policy{
			{
				Name: "mine", Command: "ALL", Restrictive: true, Roles: []string{"anon"}, Using: "((name)::text = auth.role())",
				Bindings: &catalog.Bindings{Uses: []uint32{m.catalog().Overloads("auth", "role")[0].ID}},
			},
		},
	})
	wantEqual(t, "collation", m.catalog().Collation, catalog.Collation{Provider: "libc", Locale: "C.UTF-8"})
	wantEqual(t, "enums", m.catalog().Enums, []*catalog.Enum{{Schema: "public", Name: "mood", Labels: []string{"sad", "glad"}}})
	wantEqual(t, "partitions", m.table("visits").Children, []catalog.TableID{m.table("visits_30").ID})
	if !m.table("visits").Partitioned || !strings.Contains(m.table("cache").Unsupported, "unlogged") {
		t.Errorf("visits is %+v and cache is %+v", m.table("visits"), m.table("cache"))
	}
}

func TestCatalogDescribesViewsAndFunctions(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), "CREATE EXTENSION citext; CREATE TABLE jobs (id int)")
	m.exec(`CREATE VIEW ids WITH (security_invoker = on) AS SELECT id + 1 AS next FROM jobs;
		CREATE FUNCTION near(origin int, reach int DEFAULT 5) RETURNS TABLE (id int) LANGUAGE sql STABLE STRICT
			SECURITY DEFINER SET search_path = public AS 'SELECT origin + reach';
		REVOKE EXECUTE ON FUNCTION near FROM PUBLIC`)
	m.catchUp()
	view, integer := m.catalog().View("public", "ids"), value.Of(value.BaseInt4)
	if !view.SecurityInvoker || view.Columns[0].Name != "next" || !strings.HasSuffix(view.Query, "FROM public.jobs") {
		t.Errorf("the view is %+v", view)
	}
	public := slices.DeleteFunc(slices.Clone(m.catalog().Functions), func(f *catalog.Function) bool { return f.Schema != "public" })
	wantEqual(t, "functions", public, []*catalog.Function{{
		Object: catalog.Object{Schema: "public", Name: "near", Owner: "postgres", Grants: []catalog.Grant{{Role: "postgres", Privilege: "EXECUTE"}}},
		ID:     public[0].ID, Bindings: &catalog.Bindings{},
		Args:   []catalog.Argument{{Name: "origin", Position: 1, Type: integer}, {Name: "reach", Position: 2, Type: integer, Default: "5"}},
		Result: integer, ReturnsSet: true, Columns: []catalog.Argument{{Name: "id", Position: 3, Type: integer}},
		Language: "sql", Body: "SELECT origin + reach", Volatility: "stable", Strict: true, SecurityDefiner: true,
		Settings: map[string]string{"search_path": "public"},
	}})
}
