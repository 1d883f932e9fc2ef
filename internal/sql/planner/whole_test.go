package planner_test

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func listings(t *testing.T) *sqltest.DB {
	const definer = " RETURNS TABLE (id int, title text) STABLE SECURITY DEFINER LANGUAGE "
	return sqltest.Open(t, `
		CREATE TABLE members (org int, who int, PRIMARY KEY (org, who));
		CREATE TABLE docs (id int PRIMARY KEY, org int, owner int, title text);
		INSERT INTO members VALUES (1, 1);
		INSERT INTO docs VALUES (1, 1, 1, 'a'), (2, 2, 2, 'b');
		CREATE FUNCTION me() RETURNS int LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::int $$;
		CREATE FUNCTION my_orgs() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT org FROM members WHERE who = me() $$;
		ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
		CREATE POLICY of_org ON docs USING (title = 'open' OR org IN (SELECT my_orgs()));
		GRANT SELECT ON docs TO authenticated;
		CREATE FUNCTION owned()`+definer+`sql AS $$ SELECT id, title FROM docs WHERE title < 'a' OR owner = me() $$;
		CREATE FUNCTION of_orgs()`+definer+`sql AS $$ SELECT id, title FROM docs WHERE org IN (SELECT my_orgs()) $$;
		CREATE FUNCTION marked()`+definer+`sql AS $$ SELECT id, upper(title) || '!' FROM docs WHERE title < 'a' OR owner = 1 $$;
		CREATE FUNCTION declared()`+definer+`plpgsql AS $$ DECLARE u int := me(); BEGIN
			IF u IS NULL THEN RAISE insufficient_privilege; END IF;
			RETURN QUERY SELECT d.id, d.title FROM docs d WHERE d.owner = u; END $$;
		CREATE FUNCTION late()`+definer+`sql AS $$ SELECT id, title FROM docs WHERE CASE WHEN title = 'b' THEN org = me() ELSE true END $$;
		CREATE FUNCTION labels() RETURNS TABLE (id int, label jsonb) STABLE LANGUAGE plpgsql
			AS $$ BEGIN RETURN QUERY SELECT d.id, jsonb_build_object('title', d.title || d.id) FROM docs d; END $$`)
}

func TestEverydaySetFunctionKeepsTheCallersProbe(t *testing.T) {
	db := listings(t)
	for _, from := range []string{"owned()", "of_orgs()", "marked()", "declared()"} {
		sql := "SELECT id FROM " + from + " WHERE id = $1"
		if !slices.ContainsFunc(live(t, db.Catalog(), sql).Scans, func(s *plan.Scan) bool {
			return s.Table.Name == "docs" && len(s.Probes) == 1 && probesID(s.Probes[0])
		}) {
			t.Errorf("%s has no probe by id", sql)
		}
		if got, want := outcome(db, sql, new("1"))+outcome(db, sql, new("2")), outcome(db, "SELECT 1")+outcome(db, "SELECT 1 LIMIT 0"); got != want {
			t.Errorf("%s gives %q, want %q", sql, got, want)
		}
	}
}

func probesID(p plan.Probe) bool {
	return slices.ContainsFunc(p.Keys, func(k plan.Key) bool { return k.Column == 0 })
}

func TestNoTableIsReadToFindAValueThatIsTooLarge(t *testing.T) {
	cat := listings(t).Catalog()
	for _, sql := range []string{
		"SELECT * FROM labels() WHERE id = $1",
		"WITH d AS MATERIALIZED (SELECT id, lower(title) || '!' FROM docs) SELECT * FROM d WHERE id = $1",
	} {
		for _, s := range live(t, cat, sql).Scans {
			if s.Table.Name == "docs" && (len(s.Probes) != 1 || !probesID(s.Probes[0])) {
				t.Errorf("%s reads docs other than by id", sql)
			}
		}
	}
}

func TestBadClaimFailsAFunctionWhateverTheCallerAsks(t *testing.T) {
	db := listings(t)
	for _, from := range []string{"owned()", "of_orgs()", "declared()", "late()"} {
		for _, id := range []string{"1", "2", "3"} {
			_, err := db.Query("authenticated", `{"sub": "x"}`, "SELECT id FROM "+from+" WHERE id = $1", &id)
			if err == nil || sqlerr.From(err).Code != "22P02" {
				t.Errorf("%s, for the id %s: got %v, want 22P02", from, id, err)
			}
		}
	}
}

func TestAValueThatIsTooLargeTellsNothingOfWithheldRows(t *testing.T) {
	for _, from := range []string{
		"(SELECT big AS v) p", "unnest(ARRAY[big]) v", "(VALUES (big), ('')) p (v)", "(SELECT max(big) AS v FROM orders) p",
	} {
		db := sqltest.Open(t, `
			CREATE TABLE orders (id int PRIMARY KEY, card int, note text);
			INSERT INTO orders VALUES (1, 1111, 'b'), (2, 7777, repeat('a', 20000));
			CREATE FUNCTION found(big text) RETURNS TABLE (id int, card int) LANGUAGE sql STABLE SECURITY DEFINER
				AS $$ SELECT id, card FROM orders, `+from+` WHERE replace(note, 'a', v) = 'b' $$`)
		const sql = "SELECT id FROM found(repeat('x', 100000)) WHERE id = 2 AND card > $1"
		if below, above := outcome(db, sql, new("7776")), outcome(db, sql, new("7777")); below != above {
			t.Errorf("%s gives %q and %q for guesses on either side of a withheld card", from, below, above)
		}
	}
}

func TestAStoredValueThatIsTooLargeTellsNothingOfWithheldRows(t *testing.T) {
	const huge = "replace(note, 'a', name)"
	for _, body := range []string{
		"SELECT orders.id, card, '' FROM orders, profiles WHERE " + huge + " = 'b'",
		"SELECT orders.id, card, " + huge + " FROM orders, profiles WHERE note = 'b'",
		"SELECT orders.id, card, " + huge + " FROM orders, profiles WHERE orders.id IN (SELECT id FROM profiles)",
		"SELECT orders.id, card, " + huge + " FROM orders, profiles WHERE orders.id NOT IN (SELECT 2 FROM profiles)",
		"SELECT * FROM (SELECT orders.id, card, " + huge + " AS made FROM orders, profiles) o WHERE made = 'b'",
	} {
		db := sqltest.Open(t, `
			CREATE TABLE orders (id int PRIMARY KEY, card int, note text);
			CREATE TABLE profiles (id int PRIMARY KEY, name text);
			INSERT INTO orders VALUES (1, 1111, 'b'), (2, 7777, repeat('a', 20000));
			INSERT INTO profiles VALUES (1, repeat('x', 100000));
			CREATE FUNCTION found() RETURNS TABLE (id int, card int, made text) LANGUAGE sql STABLE SECURITY DEFINER AS $$ `+body+` $$`)
		const sql = "SELECT id FROM found() WHERE id = 2 AND card > $1"
		if below, above := outcome(db, sql, new("7776")), outcome(db, sql, new("7777")); below != above {
			t.Errorf("%s gives %q and %q for guesses on either side of a withheld card", body, below, above)
		}
	}
}

func TestEndlessWorkTellsNothingOfWithheldRows(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE orders (id int PRIMARY KEY, card int, next int);
		INSERT INTO orders VALUES (1, 1111, NULL), (2, 7777, 2);
		CREATE FUNCTION ends(at int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN WHILE at = 2 LOOP END LOOP; RETURN true; END $$;
		CREATE FUNCTION looped() RETURNS SETOF orders LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT * FROM orders WHERE ends(next) $$;
		CREATE FUNCTION walked() RETURNS SETOF orders LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT * FROM orders WHERE EXISTS (
			WITH RECURSIVE w AS (SELECT next AS at UNION ALL SELECT at FROM w WHERE at = 2) SELECT FROM w WHERE at IS NULL) $$;
		CREATE FUNCTION asks(guess int, answer boolean) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
			AS $$ SELECT CASE WHEN EXISTS (SELECT FROM orders WHERE card > guess) THEN answer ELSE true END $$`)
	for _, sql := range []string{
		"SELECT id FROM looped() WHERE id = 2 AND card > $1",
		"SELECT id FROM walked() WHERE id = 2 AND card > $1",
		"SELECT asks($1, EXISTS (WITH RECURSIVE w AS (SELECT 1 UNION ALL TABLE w) TABLE w))",
		"SELECT asks($1, ends(2))",
	} {
		if below, above := outcome(db, sql, new("7776")), outcome(db, sql, new("7777")); below != above {
			t.Errorf("%s gives %q and %q for guesses on either side of a withheld card", sql, below, above)
		}
	}
}
