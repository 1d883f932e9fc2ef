package planner_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// Each view has a twin with security_invoker, which has no barrier.
var viewBodies = map[string]string{
	"mine":    "SELECT * FROM tasks WHERE project_id = me()",
	"joined":  "SELECT t.*, p.name, p.org_id FROM tasks t JOIN projects p ON p.id = t.project_id WHERE p.open",
	"padded":  "SELECT t.*, u.name FROM tasks t LEFT JOIN users u ON u.id = t.owner_id WHERE points > 0",
	"totals":  "SELECT project_id, title, due, count(*) AS n FROM tasks WHERE points > 0 GROUP BY 1, 2, 3",
	"united":  "SELECT id, name FROM projects WHERE open UNION ALL SELECT id, name FROM users WHERE boss_id IS NULL",
	"flagged": "SELECT id, EXISTS (SELECT FROM tasks t WHERE t.project_id = p.id AND t.owner_id = me()) AS is_mine FROM projects p",
	"stacked": "SELECT * FROM joined WHERE points > 0",
}

func viewPlans(t *testing.T) func(sql string) (plain, invoked *plan.Query) {
	var ddl []string
	for _, name := range []string{"mine", "joined", "padded", "totals", "united", "stacked", "flagged"} {
		body := viewBodies[name]
		ddl = append(ddl, fmt.Sprintf("CREATE VIEW %s AS %s; CREATE VIEW open_%[1]s WITH (security_invoker) AS %[3]s; GRANT SELECT ON %[1]s, open_%[1]s TO authenticated",
			name, body, strings.Replace(body, "FROM joined", "FROM open_joined", 1)))
	}
	cat := sample(t, append(ddl, "ALTER TABLE projects DISABLE ROW LEVEL SECURITY")...)
	return func(sql string) (plain, invoked *plan.Query) {
		return live(t, cat, strings.ReplaceAll(sql, "~", "")), live(t, cat, strings.ReplaceAll(sql, "~", "open_"))
	}
}

func TestHarmlessQueryOnAPlainViewHasNoBarrier(t *testing.T) {
	plans := viewPlans(t)
	for _, sql := range []string{
		"SELECT upper(title), 1 / points FROM ~mine WHERE id = $1",
		"SELECT name, sum(points) FROM ~joined WHERE org_id = $1 GROUP BY name",
		"SELECT * FROM ~padded ORDER BY due DESC LIMIT 10",
		"SELECT id, count(*) OVER () FROM ~stacked WHERE org_id = $1 ORDER BY id LIMIT 10",
		"SELECT * FROM ~united ORDER BY id LIMIT 10",
		"SELECT v.id, u.name FROM ~joined v JOIN users u ON u.id = v.owner_id WHERE u.id = $1",
		"SELECT id, (SELECT count(*) FROM ~joined v WHERE v.owner_id = u.id) FROM users u",
	} {
		if plain, invoked := plans(sql); plan.Explain(plain) != plan.Explain(invoked) {
			t.Errorf("%s has the plan\n%s\nwant\n%s", sql, plan.Explain(plain), plan.Explain(invoked))
		}
	}
}

// ways says how each scan finds its rows.
func ways(q *plan.Query) (all []string) {
	for _, scan := range q.Scans {
		way := fmt.Sprint(scan.Table.Name, " ordered by ", scan.Order)
		for _, p := range scan.Probes {
			var keys []int
			for _, k := range p.Keys {
				keys = append(keys, k.Column)
			}
			slices.Sort(keys)
			way += fmt.Sprint(" keys ", keys)
			if p.Span != nil {
				way += fmt.Sprint(" span ", p.Span.Column)
			}
		}
		all = append(all, way)
	}
	return slices.Sorted(slices.Values(all))
}

func TestProbesPassAPlainViewsBarrier(t *testing.T) {
	plans := viewPlans(t)
	for _, sql := range []string{
		"SELECT id FROM ~mine WHERE due > now() - interval '1 day'",
		"SELECT id FROM ~joined WHERE due > now() - $1::interval ORDER BY due LIMIT 5",
		"SELECT id FROM ~joined WHERE org_id = $1 AND due > now() - interval '1 month'",
		"SELECT id FROM ~joined WHERE org_id = $1 AND due >= date_trunc('day', now())",
		"SELECT id FROM ~joined WHERE org_id = $1 AND due > $2::date + 1",
		"SELECT id FROM ~joined WHERE org_id = (auth.jwt() ->> 'org')::int",
		"SELECT id FROM ~joined WHERE lower(name) = $1",
		"SELECT id FROM ~stacked WHERE lower(name) = lower($1)",
		"SELECT id FROM ~joined WHERE name ILIKE $1 || '%'",
		"SELECT id FROM ~joined WHERE org_id IN (SELECT org_id FROM members WHERE user_id = me())",
		"SELECT id FROM ~joined WHERE owner_id = me() OR id = $1",
		"SELECT id FROM ~joined WHERE owner_id::text = auth.jwt() ->> 'sub' ORDER BY due LIMIT 5",
		"SELECT id FROM ~padded WHERE project_id = me() OR name = auth.jwt() ->> 'name'",
		"SELECT id FROM ~joined WHERE org_id = me() AND lower(name) = $1 ORDER BY due LIMIT 5",
		"SELECT id FROM users WHERE id IN (SELECT owner_id FROM ~joined WHERE org_id = $1) ORDER BY name LIMIT 5",
		"SELECT id FROM users WHERE id IN (SELECT owner_id FROM ~mine)",
		"SELECT id FROM users WHERE id = $1 AND id NOT IN (SELECT id FROM ~joined)",
		"SELECT id FROM ~flagged WHERE is_mine",
		"SELECT id FROM ~padded WHERE lower(name) = $1",
		"SELECT n FROM ~totals WHERE project_id = me() AND due > now()",
		"SELECT n FROM ~totals WHERE lower(title) = $1",
		"SELECT * FROM ~united WHERE name LIKE $1 ORDER BY id LIMIT 10",
		"SELECT v.id FROM users u JOIN ~joined v ON v.id = u.boss_id + 1 WHERE u.id = me()",
		"SELECT v.id FROM users u JOIN ~joined v ON lower(v.title) = u.name WHERE u.id = me()",
		"SELECT v.id FROM users u JOIN ~mine v ON md5(v.title) = u.name WHERE u.id = me()",
		"SELECT v.id FROM members m JOIN ~mine v ON v.owner_id = m.user_id WHERE m.org_id = me() ORDER BY v.due LIMIT 5",
		"SELECT id FROM users u WHERE EXISTS (SELECT FROM ~joined v WHERE v.owner_id = u.id AND v.org_id = me())",
	} {
		if plain, invoked := plans(sql); !slices.Equal(ways(plain), ways(invoked)) {
			t.Errorf("%s has the plan\n%s\nwant the probes of\n%s", sql, plan.Explain(plain), plan.Explain(invoked))
		}
	}
}

func TestUnreadSortKeyCostsNoProbe(t *testing.T) {
	cat := sample(t, "CREATE VIEW hot AS SELECT * FROM tasks ORDER BY points - id; GRANT SELECT ON hot TO authenticated")
	for _, sql := range []string{
		"SELECT count(*) FROM %s WHERE due > now() - interval '1 day'",
		"SELECT id FROM %s WHERE lower(title) = $1 ORDER BY due LIMIT 5",
		"SELECT id FROM users WHERE id = $1 AND id IN (SELECT owner_id FROM %s)",
	} {
		sorted, plain := live(t, cat, fmt.Sprintf(sql, "hot")), live(t, cat, fmt.Sprintf(sql, "tasks"))
		if !slices.Equal(ways(sorted), ways(plain)) {
			t.Errorf("%s reads %v, want %v", sql, ways(sorted), ways(plain))
		}
	}
}

func TestSubqueryInAHiddenRowsColumnIsNotComputed(t *testing.T) {
	const (
		secret = "SELECT id, (SELECT code FROM vault) AS code FROM t WHERE id > 5"
		union  = secret + " UNION ALL SELECT 7, '7'"
	)
	db := sqltest.Open(t, `
		CREATE TABLE t (id int PRIMARY KEY);
		CREATE TABLE vault (code text);
		INSERT INTO t VALUES (1);
		INSERT INTO vault VALUES ('hunter2');
		CREATE VIEW plain AS `+secret+`;
		CREATE VIEW limited AS `+secret+` LIMIT 5;
		CREATE VIEW barrier WITH (security_barrier) AS `+secret+`;
		CREATE VIEW united AS `+union+`;
		CREATE VIEW nested AS SELECT * FROM united WHERE id > 0;
		CREATE VIEW grouped AS SELECT DISTINCT * FROM (`+union+`) x;
		CREATE VIEW gated AS SELECT 1 AS id, (SELECT code FROM vault) AS code WHERE EXISTS (SELECT FROM t WHERE id > 5);
		CREATE FUNCTION listed() RETURNS TABLE (id int, code text) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT id, (SELECT max(code) FROM vault) FROM t WHERE id > 5 $$;
		GRANT SELECT ON t, plain, limited, barrier, united, nested, grouped, gated TO authenticated`)
	for _, from := range []string{"plain", "limited", "barrier", "united", "nested", "grouped", "gated", "listed()"} {
		for _, form := range []string{
			"SELECT id FROM %s WHERE code::int = 1",
			"SELECT id FROM %s WHERE id = code::int ORDER BY id LIMIT 1",
			"SELECT v.id FROM t, %s v WHERE t.id = 1 AND code::int = 1",
			"SELECT v.id FROM t, %s v WHERE t.id = code::int",
			"SELECT v.id FROM %s v WHERE EXISTS (SELECT FROM t WHERE t.id = v.id AND t.id = code::int)",
			"SELECT id FROM t WHERE id IN (SELECT code::int FROM %s)",
			"SELECT g FROM generate_series(1, 2) g, %s v, generate_series(1, code::int) h",
		} {
			sql := fmt.Sprintf(form, from)
			q := live(t, db.Catalog(), sql)
			for _, way := range q.Plans() {
				if _, err := run(t, db, q, way, sqlgen.User{Role: "authenticated", Claims: "{}"}, nil); err != nil {
					t.Errorf("%s gives %v", sql, err)
				}
			}
		}
	}
}

// A probe's keys may come from another table. Its hidden rows must not decide whether a visible row raises an error.
func TestHiddenRowsGiveAProbeNoKeys(t *testing.T) {
	const views = `
		CREATE VIEW padded AS SELECT doc AS id, code FROM shares s LEFT JOIN raw r ON r.id = doc AND who = '1';
		CREATE VIEW masked AS SELECT doc AS id, (SELECT code FROM raw WHERE id = doc AND who = '1') AS code FROM shares;
		CREATE VIEW computed AS SELECT id, code FROM raw JOIN shares ON doc = id WHERE who::int = 1;
		CREATE VIEW ranged AS SELECT doc AS id, code FROM shares JOIN raw ON id = doc WHERE who < '2';
		CREATE VIEW siblings AS SELECT doc AS id, code FROM shares s JOIN raw r ON r.note = s.note AND r.id < doc AND r.id % 2 = 1 + doc - doc;
		CREATE VIEW branched AS SELECT doc AS id, (SELECT code FROM raw WHERE id = doc AND who = '1') AS code FROM shares UNION ALL SELECT 9, '9';
		GRANT SELECT ON padded, masked, branched, computed, ranged, siblings TO authenticated`
	without, with := unseen(t, false), unseen(t, true)
	without.Exec(views)
	with.Exec(views)
	for _, from := range []string{"padded", "masked", "branched", "computed", "ranged", "siblings"} {
		for _, form := range []string{
			"SELECT id FROM %s WHERE id = 2 AND code::int IN (SELECT doc FROM shares) OR code = '7'",
			"SELECT id FROM %s WHERE code = 'secret' AND code::int IN (SELECT doc FROM shares) OR id = 7",
			"SELECT id FROM %s WHERE 6 / (id - 2) > 0 AND code = 'secret' OR id = 7",
			"SELECT id FROM %s WHERE 6 / (id - 2) > 0 AND code = 'secret'",
			"SELECT id FROM %s WHERE 6 / (id - 2) > 0 AND lower(code) = 'secret' ORDER BY id LIMIT 1",
			"SELECT doc FROM shares WHERE 6 / (doc - 2) > 0 AND doc IN (SELECT id FROM %s WHERE code = 'secret')",
			"SELECT doc FROM shares WHERE 6 / (doc - 2) = (SELECT id FROM %s WHERE id = doc AND code = 'secret')",
		} {
			sql := fmt.Sprintf(form, from)
			if a, b := observe(t, without, sql), observe(t, with, sql); a != b {
				t.Errorf("%s\nalone:  %s\nbeside: %s", sql, a, b)
			}
		}
	}
}
