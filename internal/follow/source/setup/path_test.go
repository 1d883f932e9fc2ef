package setup

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// An owner cannot skip event triggers, so they get their usual search path.
func TestAnotherRolesFunctionOnTheEventTriggersPathIsNotCalled(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const namesake = `CREATE OR REPLACE FUNCTION public.unnest(text[]) RETURNS SETOF text LANGUAGE plpgsql AS 'BEGIN RAISE ''ran as %'', current_user; END'`
	for when, c := range map[string]struct{ before, trigger string }{
		"before the setup": {before: namesake, trigger: "NULL"},
		"during it":        {trigger: "IF tg_tag = 'CREATE SCHEMA' THEN " + namesake + "; END IF"},
		"never":            {before: "CREATE TABLE ddl_log (); CREATE FUNCTION round(float8, int) RETURNS int RETURN 1", trigger: "INSERT INTO ddl_log DEFAULT VALUES"},
	} {
		t.Run(when, func(t *testing.T) {
			db, app := server.NewOwnedDatabase(t)
			pgtest.Exec(t, db, "GRANT CREATE ON SCHEMA public TO anon; SET ROLE anon;"+c.before+`;
				CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN `+c.trigger+`; END $$;
				RESET ROLE; CREATE EVENT TRIGGER on_ddl ON ddl_command_end EXECUTE FUNCTION on_ddl()`)
			pgtest.Exec(t, install(t, app, Options{LeaveOut: []string{"public.cards"}}), "SET search_path = pg_catalog;"+publishAll)
			_, err := Describe(t.Context(), app)
			testkit.Check(t, err)
			testkit.Check(t, Undo(t.Context(), app))
		})
	}
}
