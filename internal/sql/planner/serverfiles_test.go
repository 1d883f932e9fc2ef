package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

const namesakesSchema = `CREATE SCHEMA decoy; GRANT USAGE ON SCHEMA decoy TO PUBLIC; CREATE EXTENSION citext; CREATE EXTENSION pg_trgm;
	CREATE TABLE notes (id int PRIMARY KEY, body text, nick citext, label varchar, at timestamptz, ratio float8, raw bytea, span interval);
	INSERT INTO notes VALUES (1, 'cats', 'Ann', 'x', '2020-02-03 23:00Z', 0.1::float8 + 0.2, 'a', '1 day');
	CREATE TABLE guarded (id int PRIMARY KEY); INSERT INTO guarded VALUES (1); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
	CREATE FUNCTION me() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (auth.jwt() ->> 'sub')::int; END $$;
	CREATE POLICY own ON guarded USING (id = me());
	CREATE VIEW twin AS SELECT 1 AS n; CREATE VIEW decoy.twin AS SELECT 2 AS n; CREATE VIEW of_twin AS TABLE twin;
	CREATE FUNCTION loose() RETURNS int LANGUAGE sql STABLE AS 'TABLE twin';
	CREATE FUNCTION pinned() RETURNS int LANGUAGE sql STABLE SET search_path = public AS 'TABLE twin';
	CREATE FUNCTION try_claim() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN auth.jwt() ->> 'sub'; EXCEPTION WHEN others THEN RETURN 0; END $$;
	CREATE FUNCTION try_call() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN me(); EXCEPTION WHEN others THEN RETURN 0; END $$;
	CREATE FUNCTION try_read() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT max(id) FROM public.guarded); EXCEPTION WHEN others THEN RETURN 0; END $$;
	CREATE FUNCTION utc_day(at timestamptz) RETURNS date LANGUAGE sql STABLE SET timezone = 'UTC' AS 'SELECT at::date';
	CREATE FUNCTION half_styled(at timestamptz) RETURNS text LANGUAGE sql STABLE SET timezone = 'UTC' SET datestyle = 'MDY' AS 'SELECT at::text';
	CREATE FUNCTION try_operator() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 'a'::text <-> 'b'; EXCEPTION WHEN others THEN RETURN 0; END $$;
	CREATE FUNCTION unreached(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN IF n = 0 THEN RETURN 'a'::text <-> 'b'; END IF; RETURN 0; END $$;
	CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION decoy.same(int) RETURNS int IMMUTABLE RETURN 2;
	CREATE FUNCTION wide(int8) RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION decoy.wide(int) RETURNS int IMMUTABLE RETURN 2;
	CREATE FUNCTION decoy.upper(text) RETURNS text IMMUTABLE RETURN 'other'; CREATE FUNCTION decoy.uuid(text) RETURNS int IMMUTABLE RETURN 2;
	CREATE FUNCTION decoy.body(notes) RETURNS text IMMUTABLE RETURN 'other';
	CREATE OPERATOR decoy.* (leftarg = int, rightarg = int, function = int4mi);
	CREATE DOMAIN amount AS int; CREATE DOMAIN decoy.amount AS numeric; CREATE DOMAIN lone AS int; CREATE DOMAIN decoy.int2 AS numeric;
	CREATE COLLATION decoy."C" (locale = 'C.UTF-8');
	GRANT SELECT ON ALL TABLES IN SCHEMA public, decoy TO authenticated;
	CREATE ROLE staff ROLE authenticated; CREATE ROLE keeper;
	DO $$ DECLARE name text; BEGIN FOREACH name IN ARRAY '{hidden, by_column, by_group, by_owner, by_type}'::text[] LOOP
		EXECUTE format('CREATE TABLE %1$s AS SELECT 1 AS n; CREATE TABLE decoy.%1$s AS SELECT 2.5 AS n; GRANT SELECT ON %1$s TO PUBLIC', name);
	END LOOP; END $$;
	GRANT SELECT (n) ON decoy.by_column TO authenticated; GRANT SELECT ON decoy.by_group TO staff; GRANT SELECT ON decoy.by_owner TO keeper;
	GRANT INSERT ON decoy.hidden TO authenticated; GRANT SELECT ON decoy.hidden TO keeper;
	CREATE FUNCTION as_keeper() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER AS 'BEGIN RETURN (SELECT n FROM by_owner); END';
	ALTER FUNCTION as_keeper OWNER TO keeper;
	CREATE FUNCTION as_root() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER AS 'BEGIN RETURN (SELECT n FROM hidden); END';
	CREATE FUNCTION as_root_pinned() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public AS 'TABLE hidden';
	CREATE FUNCTION typed() RETURNS text LANGUAGE plpgsql STABLE AS 'DECLARE n by_type.n%TYPE := 1.5; BEGIN RETURN n; END'`

var otherSettings = []string{
	"search_path = decoy", "search_path = decoy, public", "search_path = public, decoy", "search_path = decoy, public, pg_catalog", "search_path = ''",
	"timezone = 'Asia/Tokyo'", "datestyle = 'German'", "intervalstyle = iso_8601", "extra_float_digits = -3", "bytea_output = escape",
	"array_nulls = off", "row_security = off", "transform_null_equals = on", "standard_conforming_strings = off",
	"default_text_search_config = simple", "plpgsql.variable_conflict = use_column", "pg_trgm.similarity_threshold = 0.9",
}

func TestAReloadConcernsJustThoseWhomAnotherSettingGivesOtherRows(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t, "timezone=UTC", "default_text_search_config=pg_catalog.english").NewDatabase(t)
	conn := pgtest.Connect(t, url).PgConn()
	postgres{t, conn}.exec(namesakesSchema + `; SET request.jwt.claims = '{"sub": "1"}'`)
	cat, err := setup.Describe(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	under := func(setting, sql string) (rows string, err error) {
		postgres{t, conn}.exec("BEGIN; SET LOCAL " + setting + "; SET LOCAL ROLE authenticated")
		defer postgres{t, conn}.exec("ROLLBACK")
		result := conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
		return fmt.Sprintf("%q", result.Rows), result.Err
	}
	concerned := func(cat *catalog.Catalog, sql string) bool {
		view, reads := cat.Recording()
		if _, err := planner.Live(view, "authenticated", sql); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
		return catalog.DoubtOfServerSettings(cat).Join(catalog.DoubtOfZones()).Touches(reads)
	}
	for item := range strings.SplitSeq(`id; body = 'cats'; label = 'x'; nick = 'ann'; max(id); max(body); (SELECT count(*) FROM guarded); lower(body); upper(body); id + 2; id * 2;
		id::text; at IS NULL; at::date - (at AT TIME ZONE 'UTC')::date; utc_day(at) - utc_day(at); utc_day(at)::text; span::text; ratio::text; raw::text;
		(TABLE twin); (TABLE public.twin); (TABLE of_twin); loose(); pinned(); same(1); public.same(1); wide(1); wide(1::int8); body(notes);
		(TABLE hidden); (TABLE by_column); (TABLE by_group); (TABLE by_owner); public.as_keeper(); public.as_root(); (TABLE hidden) + public.as_root_pinned();
		uuid(md5(body)); 1.5::amount; 1.5::lone; 1.5::int2; 1.5::smallint; lower('É' COLLATE "C"); lower('É' COLLATE "POSIX");
		('{NULL}'::text[])[1]; id = NULL; 'a\b'; to_tsvector(body)::text; body % 'cat'; public.try_claim(); public.try_call(); public.try_read();
		public.unreached(id) + public.try_operator(); half_styled(at); (SELECT a[1] FROM json_to_record('{"a": "{NULL}"}') r (a text[]))`, ";") {
		sql := "SELECT " + strings.TrimSpace(item) + " FROM public.notes"
		usual, err := under("jit = off", sql)
		if err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
		var causes []string
		for _, setting := range otherSettings {
			if rows, err := under(setting, sql); err == nil && rows != usual {
				causes = append(causes, setting)
			}
		}
		if got := concerned(cat, sql); got != (len(causes) > 0) {
			t.Errorf("%s: concerned is %v, and it has other rows under %q", sql, got, causes)
		}
	}

	if !concerned(cat, "SELECT public.typed()") { // A session keeps the type that it first found, so this one cannot show that.
		t.Error("a type that takes no privilege is spared")
	}

	cat.RoleSettings = map[string]map[string]catalog.Setting{"authenticated": {"search_path": {Value: "public"}, "timezone": {Value: "UTC"}}}
	if concerned(cat, "SELECT at::date, same(1), nick = 'ann' FROM notes, twin") {
		t.Error("a reload concerns a role that has settings of its own")
	}
}
