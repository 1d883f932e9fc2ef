package fence

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"
)

//go:embed testdata/tenants.txt
var tenantForms string

func TestATenantsFunctionsAndTypesConcernNoOtherTenant(t *testing.T) {
	r := parallelRig(t)
	const tenant = `CREATE SCHEMA #; GRANT USAGE ON SCHEMA # TO PUBLIC; CREATE TYPE #.state AS ENUM ('open'); CREATE DOMAIN #.code AS text CHECK (VALUE <> '');
		CREATE FUNCTION #.shown(id int) RETURNS bool RETURN id > 1; CREATE TABLE #.tasks (id int PRIMARY KEY, state #.state)`
	for i := range 4 {
		r.exec(strings.ReplaceAll(tenant, "#", fmt.Sprint("tenant", i)))
	}
	r.settle()
	const query = "SELECT shown(1), 'open'::tenant0.state, 'x'::code, tenant0.shown(id) FROM notes"
	r.wantServed(true, query)
	for _, change := range []string{
		tenant, "CREATE OR REPLACE FUNCTION #.shown(id int) RETURNS bool RETURN id > 2", "REVOKE EXECUTE ON FUNCTION #.shown FROM PUBLIC",
		"ALTER TYPE #.state ADD VALUE 'shut'", "DROP SCHEMA # CASCADE",
	} {
		r.wantDoubted(false, query, strings.ReplaceAll(change, "#", "other"))
	}
	r.wantDoubted(true, query, "ALTER TYPE tenant0.state ADD VALUE 'shut'")
	r.wantDoubted(true, query, "CREATE OR REPLACE FUNCTION tenant0.shown(id int) RETURNS bool RETURN id > 2")
	r.wantDoubted(true, query, "ALTER FUNCTION public.shown STRICT", "ALTER FUNCTION public.shown CALLED ON NULL INPUT")
	r.wantTruth()
}

func TestAmongNamesakesOfFunctionsAndTypesEachChangedAnswerIsDoubted(t *testing.T) {
	t.Parallel()
	m := newMigrator(t, *migrationSeed)
	m.exec("CREATE SCHEMA apart; CREATE SCHEMA aside; GRANT USAGE ON SCHEMA apart, aside TO PUBLIC; ALTER ROLE authenticated SET search_path = first, early, late")
	m.forms, m.queries, m.readsLog = formsIn(tenantForms), nil, true
	for _, schema := range []string{"", "late.", "apart."} {
		for _, shape := range []string{"SELECT %sf(1)", "SELECT %sg(1)", "SELECT %sf('x'::text)", "SELECT 'x'::%st", "SELECT '1'::%sf", "SELECT '{x}'::%st[]"} {
			m.queries = append(m.queries, fmt.Sprintf(shape, schema))
		}
	}
	changed := 0
	for range *migrationLooks / 3 {
		m.migrate(m.forms[:2], func() {})
		changed += m.checkOneLook(m.forms, 1+m.random.IntN(2))
		if t.Failed() {
			t.Fatalf("that was after\n%s", strings.Join(m.history, "\n"))
		}
	}
	if changed == 0 {
		t.Error("no answer changed")
	}
}
