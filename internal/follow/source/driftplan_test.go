package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/drift"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each function is a less trusted role's, and trap fails if the engine runs it.
const untrustedFunctions = `CREATE ROLE developer; GRANT CREATE ON SCHEMA public TO developer; CREATE EXTENSION unaccent; SET ROLE developer;
	CREATE FUNCTION trap(s text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN ASSERT session_user = 'postgres', 'ran'; RETURN s; END $$;
	CREATE FUNCTION pair(a text, b text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN public.trap(a); END $$;
	CREATE FUNCTION atomic(text) RETURNS text IMMUTABLE RETURN lower($1);
	CREATE FUNCTION quoted(s text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT regexp_replace(quoted.s, '[^a-z.]', '', 'g') $$;
	CREATE FUNCTION bare(text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS $$ SELECT public.unaccent('public.unaccent', $1) $$;
	CREATE FUNCTION pinned(text) RETURNS text LANGUAGE sql IMMUTABLE SET search_path = public AS $$ SELECT $1 || trap('a') $$;
	CREATE FUNCTION deaf(text) RETURNS text IMMUTABLE RETURN 'a';
	CREATE FUNCTION inner_atomic(text) RETURNS text IMMUTABLE RETURN $1 || trap('a');
	CREATE FUNCTION inner_quoted(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT $1 || PUBLIC . "trap"('a') $$;
	CREATE FUNCTION commented(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT $1 || public./**/trap('a') $$;
	CREATE FUNCTION escaped(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT $1 || public.U&"tr\0061p"('a') $$;
	CREATE FUNCTION defaulted(a text, b text = trap('a')) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN a; END';
	CREATE OPERATOR ### (function = pair, leftarg = text, rightarg = text);
	CREATE FUNCTION operated(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT $1 || ('a' OPERATOR(public.###) 'b') $$;
	CREATE DOMAIN checked AS text CHECK (trap(VALUE) <> '');
	CREATE FUNCTION typed(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT $1 || ('{a}'::public.checked[])[1] $$;
	RESET ROLE; CREATE TABLE t (id int PRIMARY KEY, s text, v varchar(9), j jsonb); GRANT SELECT ON t TO authenticated`

// PostgreSQL's planner is the judge.
func TestPlanningIsTrustedOnlyWhereItRunsNoUntrustedFunction(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), untrustedFunctions)
	table := must(setup.Describe(t.Context(), m.ownerURL))(t).TableNamed("public", "t")
	for safe, expressions := range map[bool][]string{
		true: {
			"lower(s)", "trap(s)", "trap(v)", "lower(trap(s))", "trap(lower(s) || v)", "trap(j ->> 'a')", "trap(coalesce(s, ''))", "trap(id::text)",
			"pair('a', s)", "atomic(s)", "quoted(s)", "bare(s)", "pinned(s)",
		},
		false: {
			"s || trap('a')", "pair(trap('a'), s)", "s || trap(s || NULL)", "s || trap(coalesce('a', s))", "s || trap(CASE WHEN true THEN 'a' ELSE s END)",
			"s || trap(deaf(s))", "inner_atomic(s)", "inner_quoted(s)", "commented(s)", "escaped(s)", "defaulted(s)", "operated(s)", "typed(s)", "s || ('a' ### 'b')",
		},
	} {
		for _, e := range expressions {
			for _, make := range []string{"INDEX x ON t ((" + e + "))", "INDEX x ON t (id) WHERE " + e + " > ''", "STATISTICS x ON (" + e + ") FROM t"} {
				pgtest.Exec(t, m.ownerURL, "DROP INDEX IF EXISTS x; DROP STATISTICS IF EXISTS x; CREATE "+make)
				engine := pgtest.Connect(t, m.engineURL)
				must(engine.Exec(t.Context(), "SET search_path = pg_catalog"))(t)
				got := must(drift.PlansWithoutUntrusted(t.Context(), engine, table))(t)
				_, err := engine.Exec(t.Context(), "SELECT FROM public.t")
				if got != safe || (err == nil) != safe {
					t.Errorf("with %s, planning counts as safe: %v, and gives %v", make, got, err)
				}
				check(t, engine.Close(t.Context()))
			}
		}
	}
}
