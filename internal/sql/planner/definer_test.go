package planner_test

import (
	"slices"
	"strings"
	"testing"
)

// A definer's function reads rows that the user may not. They must not decide whether a visible row raises an error.
func TestRowsThatAFunctionHidesGiveAProbeNoKeys(t *testing.T) {
	const definer = " STABLE SECURITY DEFINER AS "
	bodies := []string{
		"FROM raw WHERE id = d AND code = guess AND n > 0",
		"FROM raw WHERE id = d AND code = guess AND 1 = id % 2",
		"FROM raw WHERE id = d AND code = guess AND n >= d",
		"FROM raw WHERE id = d AND code = guess AND n = d",
		"FROM raw WHERE id = d AND code = guess AND n::text::int + 0 > 0",
		"FROM raw JOIN shares ON doc = d WHERE id = d AND code = guess AND who = '1'",
		"FROM raw JOIN shares ON doc = id WHERE id = d AND code = guess AND who = auth.jwt() ->> 'sub'",
		"FROM raw LEFT JOIN shares ON doc = id WHERE id = d AND code = guess AND coalesce(who, '1') = '1'",
		"FROM raw WHERE id = d AND code = guess AND EXISTS (SELECT FROM shares WHERE doc = d AND who = '1')",
		"FROM raw WHERE id = d AND code = guess AND EXISTS (SELECT FROM shares WHERE who = '9')",
		"FROM raw, shares WHERE id = d AND code = guess AND who = '9'",
	}
	for _, body := range bodies {
		ddl := `
			CREATE FUNCTION has(d int, guess text) RETURNS bool LANGUAGE sql` + definer + `$$ SELECT EXISTS (SELECT ` + body + `) $$;
			CREATE FUNCTION has_pl(d int, guess text) RETURNS bool LANGUAGE plpgsql` + definer + `$$ BEGIN RETURN EXISTS (SELECT ` + body + `); END $$;
			CREATE FUNCTION note_of(d int, guess text) RETURNS text LANGUAGE sql` + definer + `$$ SELECT raw.note ` + body + ` $$;
			CREATE FUNCTION notes(d int, guess text) RETURNS SETOF text LANGUAGE sql` + definer + `$$ SELECT raw.note ` + body + ` $$;
			CREATE FUNCTION is_positive(d int) RETURNS bool LANGUAGE sql` + definer + `$$ SELECT coalesce((SELECT n > 0 FROM raw WHERE id = d AND code = 'secret'), false) $$;
			CREATE FUNCTION wrapped(d int) RETURNS bool LANGUAGE sql STABLE AS $$ SELECT has(d, 'secret') $$;
			CREATE TABLE guarded (doc int PRIMARY KEY);
			INSERT INTO guarded VALUES (1), (2), (3);
			ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
			CREATE POLICY p ON guarded USING (has(doc, 'secret'));
			CREATE TABLE direct (d int PRIMARY KEY, guess text);
			INSERT INTO direct VALUES (1, '1'), (2, 'secret'), (3, '30');
			ALTER TABLE direct ENABLE ROW LEVEL SECURITY;
			GRANT SELECT ON guarded, direct TO authenticated;
			CREATE POLICY p ON direct USING (EXISTS (SELECT FROM docs WHERE id = d AND code = 'secret'))`
		without, with := unseen(t, false), unseen(t, true)
		without.Exec(ddl)
		with.Exec(ddl)
		var queries []string
		for _, call := range []string{
			"has(doc, 'secret')", "has_pl(doc, 'secret')", "wrapped(doc)", "is_positive(doc)", "note_of(doc, 'secret') = 'a'", "(has(doc, 'secret') OR doc = 7)",
			"EXISTS (SELECT FROM notes(doc, 'secret'))",
			"doc IN (SELECT doc FROM guarded)", "doc IN (SELECT d FROM direct)", "doc IN (SELECT id FROM docs WHERE code = 'secret')",
			"EXISTS (SELECT FROM shares x WHERE x.doc = s.doc AND has(x.doc, 'secret'))",
			"EXISTS (SELECT FROM shares x WHERE x.doc = s.doc AND 6 / (x.doc - 2) > 0 AND has(s.doc, 'secret'))",
		} {
			queries = append(queries, "SELECT doc FROM shares s WHERE 6 / (doc - 2) > 0 AND "+call)
		}
		queries = append(queries, "SELECT doc FROM guarded WHERE 6 / (doc - 2) > 0", "SELECT d FROM direct WHERE 6 / (d - 2) > 0",
			"SELECT doc FROM shares JOIN guarded USING (doc) WHERE 6 / (shares.doc - 2) > 0")
		for _, condition := range []string{
			"has(doc, 'secret') AND note = current_user::text::int::text",
			"note > current_user::text::int::text AND has(doc, 'secret')",
			"note <> current_user::text::int::text AND has(doc, 'secret')",
			"has((SELECT x.doc FROM shares x WHERE x.doc > s.doc), '1') AND has(doc, 'secret')",
			"has(doc, 'secret') AND has(6 / (doc - 2), '1')",
			"has(doc, current_user::text::int::text) AND has(doc, 'secret')",
			"(SELECT x.doc FROM shares x WHERE x.doc > s.doc) > 0 AND has(doc, 'secret')",
			"6 / (doc - 2) > 0 AND has(doc, 'secret') OR doc = 7",
			"has(doc, CASE WHEN 6 / (doc - 2) > 0 THEN note END) AND has(doc, 'secret')",
		} {
			queries = append(queries, "SELECT doc FROM shares s WHERE "+condition)
		}
		for _, sql := range queries {
			if a, b := observe(t, without, sql), observe(t, with, sql); a != b {
				t.Errorf("%s\nwith %s\nalone:  %s\nbeside: %s", sql, body, a, b)
			}
		}
	}
}

func TestQueryThatCannotFailOnARowKeepsAFunctionsKeys(t *testing.T) {
	cat := sample(t, `ALTER TABLE projects DISABLE ROW LEVEL SECURITY;
		CREATE FUNCTION role_in(org int) RETURNS text LANGUAGE sql STABLE SECURITY DEFINER
		AS $$ SELECT role FROM members WHERE org_id = org AND user_id = me() $$`)
	whole := ways(live(t, cat, "SELECT id FROM projects"))[0]
	for _, sql := range []string{
		"SELECT 6 / id FROM projects WHERE role_in(org_id) = 'admin'",
		"SELECT id FROM projects WHERE role_in(org_id) = 'admin' AND id <> 7",
	} {
		if got := ways(live(t, cat, sql)); slices.Contains(got, whole) {
			t.Errorf("%s reads all projects: %q", sql, got)
		}
	}
}

// The same holds for a definer's function that returns a set, and for one that a view calls.
func TestSetFunctionsAndViewsGiveAProbeNoHiddenKeys(t *testing.T) {
	const definer = " STABLE SECURITY DEFINER AS "
	for _, body := range []string{
		"FROM raw WHERE code = guess AND n > 0",
		"FROM raw WHERE code = guess AND 1 = id % 2",
		"FROM raw JOIN shares ON doc = id WHERE code = guess AND who = auth.jwt() ->> 'sub'",
		"FROM raw LEFT JOIN shares ON doc = id WHERE code = guess AND coalesce(who, '1') = '1'",
		"FROM raw, shares WHERE code = guess AND who = '9'",
	} {
		ddl := `
			CREATE FUNCTION ids(guess text) RETURNS SETOF int LANGUAGE sql` + definer + `$$ SELECT id ` + body + ` $$;
			CREATE FUNCTION ids_pl(guess text) RETURNS SETOF int LANGUAGE plpgsql` + definer + `$$ BEGIN RETURN QUERY SELECT id ` + body + `; END $$;
			CREATE FUNCTION id_array(guess text) RETURNS int[] LANGUAGE sql` + definer + `$$ SELECT array(SELECT id ` + body + `) $$;
			CREATE FUNCTION has(d int, guess text) RETURNS bool LANGUAGE sql` + definer + `$$ SELECT EXISTS (SELECT ` + body + ` AND id = d) $$;
			CREATE VIEW by_call AS SELECT doc FROM shares WHERE has(doc, 'secret');
			CREATE VIEW by_set AS SELECT doc FROM shares WHERE doc IN (SELECT ids('secret'));
			CREATE VIEW by_column AS SELECT doc, has(doc, 'secret') AS ok FROM shares;
			CREATE VIEW invoked_call WITH (security_invoker) AS SELECT doc FROM shares WHERE has(doc, 'secret');
			CREATE VIEW invoked_set WITH (security_invoker) AS SELECT doc FROM shares WHERE doc IN (SELECT ids('secret'));
			CREATE VIEW invoked_column WITH (security_invoker) AS SELECT doc, has(doc, 'secret') AS ok FROM shares;
			GRANT SELECT ON by_call, by_set, by_column, invoked_call, invoked_set, invoked_column TO authenticated`
		without, with := unseen(t, false), unseen(t, true)
		without.Exec(ddl)
		with.Exec(ddl)
		for _, rows := range []string{
			"shares WHERE doc IN (SELECT ids('secret')) AND", "shares WHERE doc IN (SELECT * FROM ids_pl('secret')) AND",
			"shares WHERE doc = ANY (id_array('secret')) AND", "shares WHERE EXISTS (SELECT FROM ids('secret') i WHERE i = doc) AND",
			"shares JOIN ids('secret') i ON i = doc WHERE", "shares WHERE doc IN (SELECT doc FROM by_call) AND",
			"shares WHERE doc IN (SELECT doc FROM invoked_call) AND", "by_call WHERE", "by_set WHERE", "by_column WHERE ok AND",
			"invoked_call WHERE", "invoked_set WHERE", "invoked_column WHERE ok AND",
		} {
			sql := "SELECT doc FROM " + rows + " 6 / (doc - 2) > 0"
			if a, b := observe(t, without, sql), observe(t, with, sql); a != b {
				t.Errorf("%s\nwith %s\nalone:  %s\nbeside: %s", sql, body, a, b)
			}
			sql = "SELECT doc FROM " + strings.Replace(rows, "WHERE", "WHERE 6 / (doc - 2) > 0 AND", 1) + " true"
			if a, b := observe(t, without, sql), observe(t, with, sql); a != b {
				t.Errorf("%s\nwith %s\nalone:  %s\nbeside: %s", sql, body, a, b)
			}
		}
	}
}
