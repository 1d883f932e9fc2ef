package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// wantDoubted runs transactions between two ticks, and fails unless the query is then in doubt, or is not.
func (r *rig) wantDoubted(doubted bool, query string, statements ...string) {
	r.t.Helper()
	r.exec(statements...)
	r.tick()
	if d := r.account.catalog.Doubt; (r.doubted(query) != nil) != doubted {
		r.t.Errorf("after %q, %s should be in doubt (%v), which is %+v", statements, query, doubted, d)
	}
}

func TestAGrantConcernsOnlyItsGrantee(t *testing.T) {
	r := parallelRig(t)
	r.exec("REVOKE USAGE ON SCHEMA public FROM PUBLIC; REVOKE EXECUTE ON FUNCTION shown FROM PUBLIC; REVOKE SELECT ON notes FROM authenticated")
	const query = "SELECT id FROM notes UNION SELECT id FROM recent"
	privileges := []string{"USAGE ON SCHEMA public", "SELECT ON recent", "EXECUTE ON FUNCTION shown", "SELECT (id) ON notes"}
	for _, privilege := range privileges {
		r.exec("GRANT " + privilege + " TO auditor")
	}
	r.exec("GRANT auditor TO authenticated")
	r.settle()
	for _, privilege := range privileges {
		revoke, grant := "REVOKE "+privilege+" FROM auditor", "GRANT "+privilege+" TO auditor"
		r.wantServed(true, query)
		r.wantDoubted(false, query, "GRANT "+privilege+" TO barred")
		r.wantTruth()
		r.wantDoubted(true, query, revoke, grant)
		r.wantDoubted(false, query, "REVOKE "+privilege+" FROM barred")
		r.wantDoubted(true, query, revoke)
		r.wantDoubted(true, query, grant)
	}
	for _, undone := range [][2]string{
		{"ALTER TABLE teams ENABLE ROW LEVEL SECURITY", "ALTER TABLE teams DISABLE ROW LEVEL SECURITY"},
		{"ALTER FUNCTION shown STRICT", "ALTER FUNCTION shown CALLED ON NULL INPUT"},
		{"ALTER VIEW recent RENAME id TO n", "ALTER VIEW recent RENAME n TO id"},
		{"CREATE POLICY bar ON notes USING (true)", "DROP POLICY bar ON notes"},
	} {
		r.wantDoubted(true, query, undone[0], undone[1], "GRANT USAGE ON SCHEMA public TO barred")
	}
}

func TestADroppedTenantHidesNoOtherNamesake(t *testing.T) {
	t.Parallel()
	const query, tenant = "SELECT id FROM teams", "CREATE SCHEMA leaving; CREATE TABLE leaving.teams (id int PRIMARY KEY)"
	server := pgtest.Start(t, "autovacuum=off")
	for name, steps := range map[string]func(r *rig){
		"a schema": func(r *rig) {
			r.wantDoubted(false, query, "DROP SCHEMA leaving CASCADE")
			r.wantDoubted(false, query, "CREATE TEMP TABLE scratch ()")
			r.wantDoubted(true, query, tenant, "DROP SCHEMA leaving CASCADE")
		},
		"a schema that was on the path": func(r *rig) {
			r.wantDoubted(true, query, "ALTER SCHEMA leaving RENAME TO authenticated", "DROP SCHEMA authenticated CASCADE")
		},
		"a table that had moved": func(r *rig) {
			r.wantDoubted(true, query, "ALTER TABLE leaving.teams SET SCHEMA early", "DROP TABLE early.teams")
		},
		"a table": func(r *rig) {
			r.wantDoubted(false, query, "DROP TABLE leaving.teams")
			r.wantDoubted(true, query, "CREATE TABLE leaving.teams ()", "DROP TABLE leaving.teams")
		},
		"a table whose dead row is cleared": func(r *rig) {
			r.wantDoubted(false, query, "DROP TABLE leaving.teams")
			r.letGo()
			r.wantDoubted(true, query, "VACUUM (INDEX_CLEANUP on) pg_class", "CREATE TABLE leaving.teams ()", "DROP TABLE leaving.teams")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.wantDoubted(false, query, tenant)
			steps(r)
		})
	}
}

func TestAPartitionThatWasDroppedIsDoubtedOnceButNotOneThatWasDetached(t *testing.T) {
	r := parallelRig(t)
	const query, detach = "SELECT yr FROM visits", "ALTER TABLE visits DETACH PARTITION b"
	r.exec("CREATE TABLE a PARTITION OF visits FOR VALUES IN (1); CREATE TABLE b PARTITION OF visits FOR VALUES IN (2); INSERT INTO visits VALUES (1), (2)")
	r.settle()
	r.wantDoubted(true, query, "DROP TABLE a")
	r.wantDoubted(false, query, "ALTER TABLE visits ADD note text")
	r.wantDoubted(false, query, "GRANT SELECT ON visits TO barred")
	r.wantDoubted(true, query, detach)
	r.wantDoubted(true, query, "ALTER TABLE visits ATTACH PARTITION b FOR VALUES IN (2)", detach)
}

func TestARevokedMembershipIsDoubtedOnce(t *testing.T) {
	r := parallelRig(t)
	const query, grant, revoke = "SELECT id FROM teams", "GRANT staff TO authenticated", "REVOKE staff FROM authenticated"
	r.wantDoubted(true, query, grant)
	r.wantDoubted(true, query, revoke)
	r.wantDoubted(false, query, "GRANT staff TO barred", "REVOKE staff FROM barred")
	r.wantDoubted(true, query, grant, revoke)
}

func TestUpdatesAreCountedAcrossARewriteOfTheCatalogs(t *testing.T) {
	r := parallelRig(t)
	const query, vacuum = "SELECT id FROM teams", "VACUUM FULL teams, pg_attribute, pg_class"
	const revoke, grant = "REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"
	for _, undone := range [][]string{{revoke, grant, "VACUUM FULL pg_class"}, {revoke, "VACUUM FULL pg_class", grant}, {"VACUUM FULL pg_class", revoke, grant}} {
		for _, cleared := range []bool{false, true} {
			r.letGo()
			r.settle()
			r.wantDoubted(false, query, vacuum)
			r.wantDoubted(false, query, vacuum)
			if cleared {
				r.letGo()
			}
			r.wantDoubted(true, query, undone...)
		}
	}
	r.wantDoubted(false, query, "VACUUM FULL pg_namespace")
	r.wantDoubted(false, query, "GRANT USAGE ON SCHEMA public TO barred")
}

// The slot lets go of what transactions deleted since the last round, but not of the table's replaced row.
func TestARowThatTheSlotOnlyJustKeepsIsCountedAcrossARewrite(t *testing.T) {
	r := parallelRig(t)
	const query = "SELECT id FROM teams"
	r.settle()
	r.letGo()
	r.wantDoubted(false, query, "VACUUM FULL teams")
	r.wantDoubted(false, query, "VACUUM FULL teams, pg_class")
	r.wantDoubted(true, query, "REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated", "VACUUM FULL pg_class")
}

func TestANewNamesakeOfASequenceHasNoOtherTableDescribed(t *testing.T) {
	r, ctx := parallelRig(t), t.Context()
	r.exec("CREATE TABLE orders (id serial PRIMARY KEY); GRANT SELECT ON orders TO authenticated",
		"CREATE POLICY counted ON orders USING ('orders_id_seq'::regclass IS NOT NULL)")
	r.settle()
	for _, c := range []struct {
		sql       string
		described bool
	}{{"CREATE TABLE early.orders (id serial PRIMARY KEY)", false}, {"ALTER SEQUENCE orders_id_seq RENAME TO numbers", true}} {
		r.exec(c.sql)
		seen, err := r.watch.tick(ctx)
		check(t, err)
		found, err := r.find(ctx, &seen.alarm, false)
		check(t, err)
		check(t, r.learn(ctx, found, false))
		r.inventory = found.inventory
		if got := found.scope().has(r.account.catalog.TableNamed("public", "orders").Place()); got != c.described {
			t.Errorf("after %s, the older table is described: %v", c.sql, got)
		}
		r.findings()
		r.wantTruth()
	}
}
