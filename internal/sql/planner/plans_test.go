package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const policies = `
CREATE FUNCTION is_member(org int) RETURNS boolean LANGUAGE sql SECURITY DEFINER
  AS $$ SELECT EXISTS (SELECT 1 FROM members WHERE org_id = org AND user_id = me()) $$;
ALTER TABLE projects ENABLE ROW LEVEL SECURITY;
CREATE POLICY member ON projects USING (is_member(org_id) OR auth.jwt() ->> 'staff' = 'yes');
CREATE TABLE comments (id bigint PRIMARY KEY, project_id int NOT NULL, at timestamptz NOT NULL);
GRANT SELECT ON comments TO authenticated;
ALTER TABLE comments ENABLE ROW LEVEL SECURITY;
CREATE POLICY visible ON comments USING (project_id IN (SELECT id FROM projects));`

const helpers = `
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION belongs(org int) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
  AS $$ DECLARE who int := me(); BEGIN RETURN EXISTS (SELECT FROM members WHERE org_id = org AND user_id = who); END $$;
CREATE FUNCTION leads(org int) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
  AS $$ DECLARE held text; BEGIN SELECT role INTO held FROM members WHERE org_id = org AND user_id = me(); RETURN held = 'admin'; END $$;
CREATE FUNCTION owns(owner int) RETURNS boolean LANGUAGE plpgsql
  AS $$ DECLARE claims jsonb := auth.jwt(); who int := claims ->> 'sub'; BEGIN RETURN owner = who; END $$;
CREATE FUNCTION is_me(owner positive) RETURNS boolean LANGUAGE sql STABLE AS $$ SELECT owner = me() $$;
CREATE FUNCTION tasks_of(project int) RETURNS SETOF tasks LANGUAGE plpgsql
  AS $$ DECLARE who int := me(); BEGIN RETURN QUERY SELECT * FROM tasks WHERE project_id = project AND owner_id <> who; END $$;
CREATE FUNCTION signed_in() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE claims jsonb := auth.jwt(); BEGIN RETURN true; END $$`

func sample(t testing.TB, more ...string) *catalog.Catalog {
	return sqltest.Open(t, append([]string{read(t, "testdata/schema.sql"), policies}, more...)...).Catalog()
}

func live(t *testing.T, cat *catalog.Catalog, sql string) *plan.Query {
	t.Helper()
	q, err := planner.Live(cat, "authenticated", sql)
	if err != nil {
		t.Fatalf("%v, in: %s", err, sql)
	}
	return q
}

// A file of plans has queries on lines that start with "? ", each followed by its plan. After "?? "
// the alternatives follow too.
func TestPlans(t *testing.T) {
	tallyhouse, err := ddl.Build(read(t, "../../../workloads/tallyhouse/schema.sql"))
	if err != nil {
		t.Fatal(err)
	}
	for file, cat := range map[string]*catalog.Catalog{"testdata/plans/tallyhouse.txt": tallyhouse, "testdata/plans/shapes.txt": sample(t), "testdata/plans/helpers.txt": sample(t, helpers)} {
		var got strings.Builder
		for line := range strings.Lines(read(t, file)) {
			if strings.HasPrefix(line, "-- ") {
				got.WriteString(line)
			} else if sql, ok := strings.CutPrefix(line, "? "); ok {
				got.WriteString(line + plan.Explain(live(t, cat, sql)) + "\n")
			} else if sql, ok := strings.CutPrefix(line, "?? "); ok {
				got.WriteString(line)
				for _, way := range live(t, cat, sql).Plans() {
					got.WriteString(plan.Explain(way) + "\n")
				}
			}
		}
		if *record {
			write(t, file, got.String())
		}
		if diff := cmp.Diff(read(t, file), got.String()); diff != "" {
			t.Errorf("%s (-want +got):\n%s", file, diff)
		}
	}
}

func TestFingerprints(t *testing.T) {
	cat := sample(t)
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"SELECT id FROM tasks WHERE points = 1 AND owner_id = 1 LIMIT 1", "SELECT t.id AS x FROM tasks t WHERE $2 = t.owner_id AND points = $1 LIMIT $3", true},
		{"SELECT id FROM comments WHERE project_id = 1", "WITH c AS (SELECT * FROM comments) SELECT id FROM c WHERE project_id = 2", true},
		{"SELECT id FROM tasks WHERE points < 1", "SELECT id FROM tasks WHERE NOT points >= 1", true},
		{"SELECT id FROM tasks WHERE points < 1", "SELECT id FROM tasks WHERE points <= 1", false},
		{"SELECT cost::numeric(5, 1) FROM tasks", "SELECT cost::numeric(5, 2) FROM tasks", false},
		{"SELECT to_json(x) FROM (SELECT id a FROM orgs) x", "SELECT to_json(x) FROM (SELECT id b FROM orgs) x", false},
		{"SELECT id FROM tasks ORDER BY due LIMIT 2", "SELECT id FROM tasks ORDER BY due NULLS FIRST LIMIT 2", false},
		{"SELECT sum(id) OVER (ROWS 1 PRECEDING) FROM orgs", "SELECT sum(id) OVER (ROWS 2 PRECEDING) FROM orgs", false},
	} {
		if same := live(t, cat, c.a).Root.Fingerprint == live(t, cat, c.b).Root.Fingerprint; same != c.same {
			t.Errorf("same fingerprint is %v for\n%s\n%s", same, c.a, c.b)
		}
	}
}

// Supabase's helpers read a claim's own setting first, and the claims as a whole if that is empty.
func TestSupabaseHelpersCostNoMore(t *testing.T) {
	cat := sample(t, `CREATE FUNCTION their_uid() RETURNS int LANGUAGE sql STABLE AS $$ SELECT coalesce(
			nullif(current_setting('request.jwt.claim.sub', true), ''), nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'sub')::int $$`,
		`CREATE FUNCTION their_jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$ SELECT coalesce(
			nullif(current_setting('request.jwt.claim', true), ''), nullif(current_setting('request.jwt.claims', true), ''))::jsonb $$`).Clone()
	cat.SettingClaims = map[string]string{"app.user": "/ids/0~1a"}
	plain := live(t, cat, "SELECT id FROM tasks WHERE points = me()")
	for _, user := range []string{"their_uid()", "(their_jwt() ->> 'sub')::int", "current_setting('app.user')::int"} {
		q := live(t, cat, "SELECT id FROM tasks WHERE points = "+user)
		args, err := q.Bind(nil, "authenticated", `{"sub": "7", "ids": {"0/a": 7}}`, nil)
		if q.Root.Fingerprint != plain.Root.Fingerprint || q.ReadsTokenTimes || fmt.Sprint(args, err) != "[7] <nil>" {
			t.Errorf("%s gives %v, %v, reads the token's times: %v, and has the plan\n%s", user, args, err, q.ReadsTokenTimes, plan.Explain(q))
		}
	}
}

func TestNoOtherSpellingStandsInForAClaimThatSignInVets(t *testing.T) {
	const claims = `{"Sub": "a", "ſub": "a", "ISS": "a", "role": "authenticated", "Role": "a", "Aud": "a", "Org": "7"}`
	for name, want := range map[string]string{"sub": "", "Sub": "", "iss": "", "Role": "authenticated", "aud": "", "org": "7"} {
		q := live(t, sample(t), "SELECT id FROM users WHERE name = coalesce(current_setting('request.jwt.claim."+name+"', true), '')")
		if args, err := q.Bind(nil, "authenticated", claims, nil); err != nil || len(args) != 1 || args[0].Str() != want {
			t.Errorf("%s gives %v, %v, want %q", name, args, err, want)
		}
	}
}

func TestAMappingPointsIntoArrays(t *testing.T) {
	for pointer, want := range map[string]string{
		"/orgs/0/id": "a", "/orgs/1/id": "b", "/named/0": "c", "/orgs/2/id": "", "/orgs/-1/id": "", "/orgs/01/id": "", "/orgs/-": "", "/sub/0": "",
		"named.0": "c", "orgs.1.id": "b",
	} {
		cat := sample(t).Clone()
		cat.SettingClaims = map[string]string{"app.org": pointer}
		q := live(t, cat, "SELECT id FROM users WHERE name = coalesce(current_setting('app.org', true), '')")
		args, err := q.Bind(nil, "authenticated", `{"sub": "7", "orgs": [{"id": "a"}, {"id": "b"}], "named": {"0": "c"}}`, nil)
		if err != nil || len(args) != 1 || args[0].Str() != want {
			t.Errorf("%s gives %v, %v, want %q", pointer, args, err, want)
		}
	}
}

func TestReadsTokenTimes(t *testing.T) {
	cat := sample(t, helpers).Clone()
	cat.SettingClaims = map[string]string{"app.user": "sub", "app.session": "jti", "jwt.claims.*": "*"}
	for sql, want := range map[string]bool{
		"SELECT signed_in()":                                                                   false,
		"SELECT id FROM comments":                                                              false,
		"SELECT auth.uid(), auth.jwt() #>> '{app,exp}'":                                        false,
		"SELECT id FROM users WHERE auth.jwt() -> 'names' ? name":                              false,
		"SELECT coalesce(auth.jwt(), '{}') ->> 'a', auth.jwt() IS NULL":                        false,
		"SELECT current_setting('request.jwt.claims')::json ->> 'email'":                       false,
		"SELECT current_setting('request.jwt.claim.sub', true)":                                false,
		"SELECT current_setting('app.user'), current_setting('jwt.claims.org')":                false,
		"SELECT current_setting('request.jwt.claim', true)::jsonb ->> 'sub'":                   false,
		"SELECT current_setting('request.jwt.claim.EXP', true) IS NULL":                        true,
		"SELECT current_setting('request.jwt.claim')":                                          true,
		"SELECT current_setting('app.session', true) = ''":                                     true,
		"SELECT current_setting('jwt.claims.iat')":                                             true,
		"SELECT auth.jwt() ->> 'exp'":                                                          true,
		"SELECT auth.jwt() #> '{iat}'":                                                         true,
		`SELECT auth.jwt() @> '{"app": {"exp": 1}}'`:                                           false,
		`SELECT '{"app": 1}' <@ auth.jwt()`:                                                    false,
		"SELECT auth.jwt() ?| '{a,b}', auth.jwt() ?& ARRAY['a', 'b']":                          false,
		`SELECT auth.jwt() @> '{"app": 1, "\u0065xp": 1}'`:                                     true,
		`SELECT auth.jwt() <@ '{"app": 1}'`:                                                    true,
		`SELECT '{"app": 1}' @> auth.jwt()`:                                                    true,
		"SELECT auth.jwt() ?| '{a,jti}'":                                                       true,
		"SELECT auth.jwt() ?& ARRAY['a', $1]":                                                  true,
		"SELECT id FROM users WHERE auth.jwt() @> jsonb_build_object('org', name, 'exp2', id)": false,
		"SELECT id FROM users WHERE jsonb_build_object('org', name) <@ auth.jwt()":             false,
		"SELECT id FROM users WHERE jsonb_build_object('org', name) @> auth.jwt()":             true,
		"SELECT id FROM users WHERE auth.jwt() @> jsonb_build_object('org', name, 'exp', id)":  true,
		"SELECT id FROM users WHERE auth.jwt() @> jsonb_build_object(name, id)":                true,
		"SELECT auth.jwt() @> jsonb_build_object('a', auth.jwt() -> 'iat')":                    true,
		"SELECT auth.jwt() <> '{}', '{}' = auth.jwt(), jsonb_typeof(auth.jwt())":               false,
		"SELECT jsonb_typeof(auth.jwt() -> 'exp')":                                             true,
		"SELECT auth.jwt() - 'sub' = '{}'":                                                     true,
		`SELECT auth.jwt() = '{"sub": "ann"}'`:                                                 true,

		"SELECT auth.jwt() @> $1":                              true,
		"SELECT auth.jwt() #> '{}'":                            true,
		"SELECT auth.jwt() ->> $1":                             true,
		"SELECT auth.jwt() ->> name FROM users":                true,
		"SELECT auth.jwt()":                                    true,
		"SELECT length(current_setting('Request.JWT.Claims'))": true,
	} {
		if got := live(t, cat, sql).ReadsTokenTimes; got != want {
			t.Errorf("ReadsTokenTimes is %v for %s", got, sql)
		}
	}
}

func TestRefusals(t *testing.T) {
	cat := sample(t,
		`CREATE FUNCTION loops() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN LOOP EXECUTE auth.role(); END LOOP; END $$`,
		`CREATE FUNCTION aliased(a int, b int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a ALIAS FOR $2; BEGIN RETURN a; END $$`,
		`CREATE FUNCTION collated() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE a text COLLATE "en-x-icu" := 'a'; BEGIN RETURN a < 'B'; END $$`,
		`CREATE FUNCTION preset() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE r record := ROW(1); BEGIN RETURN r IS NULL; END $$`,
		`CREATE FUNCTION logs() RETURNS int LANGUAGE sql AS $$ INSERT INTO notes VALUES (1) RETURNING 1 $$`,
		`ALTER TABLE notes ENABLE ROW LEVEL SECURITY`, `CREATE POLICY odd ON notes USING (loops())`)
	for sql, named := range map[string]string{
		"DELETE FROM users": "DELETE",
		"WITH gone AS (DELETE FROM users RETURNING id) SELECT 1": "DELETE",
		"SET ROLE postgres":                                                    "SET",
		"SELECT id FROM users FOR UPDATE":                                      "FOR UPDATE",
		"SELECT id INTO copied FROM users":                                     "INTO",
		"SELECT random()":                                                      "random",
		"SELECT set_config('role', 'postgres', true)":                          "set_config",
		"SELECT current_setting('TimeZone')":                                   "timezone",
		"SELECT session_user":                                                  "SESSION_USER",
		"SELECT aliased(1, 2)":                                                 "ALIAS",
		"SELECT collated()":                                                    "COLLATE",
		"SELECT preset()":                                                      "record variable",
		"SELECT mode() WITHIN GROUP (ORDER BY tags) FROM users":                "array",
		"SELECT logs()":                                                        "function public.logs",
		"SELECT 1 FROM notes":                                                  `EXECUTE of a text that depends on a parameter, a claim or a row, other than through USING or %L, is not supported, in function public.loops, in policy "odd" on table notes`,
		"SELECT 1 FROM users TABLESAMPLE system (1)":                           "SAMPLE",
		"SELECT id FROM users ORDER BY id USING >":                             "USING",
		"SELECT rank(1) WITHIN GROUP (ORDER BY id) FROM users":                 "WITHIN GROUP",
		"SELECT (SELECT max(u.id)) FROM users u":                               "outer query",
		"SELECT sum(id) OVER (ORDER BY id::real RANGE 1 PRECEDING) FROM users": "RANGE",
		"WITH RECURSIVE r AS (SELECT 1 UNION (TABLE r LIMIT 1)) TABLE r":       "LIMIT or OFFSET over the recursive reference",
		"SELECT generate_series(1, 2), generate_series(1, 3) GROUP BY 1":       "several set-returning",
	} {
		_, err := planner.Live(cat, "authenticated", sql)
		if err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported || !strings.Contains(err.Error(), named) {
			t.Errorf("%s: got %v, want a refusal that names %s", sql, err, named)
		}
	}
}

// These would show what only PostgreSQL knows: its own message, and how far its plan had come.
func TestRefusalsThatWaitForAnError(t *testing.T) {
	db := sqltest.Open(t,
		`CREATE FUNCTION told(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 1 / n; EXCEPTION WHEN OTHERS THEN RETURN SQLERRM; END $$`,
		`CREATE FUNCTION cut(n int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
			RETURN QUERY SELECT 1 / i FROM generate_series(2, n, -1) i; EXCEPTION WHEN OTHERS THEN RETURN; END $$`)
	for sql, named := range map[string]string{"SELECT told($1)": "message or details of a caught error", "SELECT * FROM cut($1)": "amid the rows"} {
		if _, err := db.Query("authenticated", "{}", sql, new("1")); err != nil {
			t.Errorf("%s without an error: %v", sql, err)
		}
		if _, err := db.Query("authenticated", "{}", sql, new("0")); err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported || !strings.Contains(err.Error(), named) {
			t.Errorf("%s: got %v, want a refusal that names %s", sql, err, named)
		}
	}
}
