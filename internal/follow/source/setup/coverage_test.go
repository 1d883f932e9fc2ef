package setup

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Each case has the tables a and b, which are not granted.
func TestOnlyWhatClientsCanReachIsWanted(t *testing.T) {
	t.Parallel()
	_, db := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE a (n int); CREATE TABLE b (n int); CREATE ROLE staff")
	install(t, db, Options{})
	conn := pgtest.Connect(t, db)
	const tooLong = "a_name_that_is_longer_than_the_sixty_three_bytes_which_postgresql_keeps"
	const definer = "CREATE FUNCTION f() RETURNS int SECURITY DEFINER "
	for sql, want := range map[string]string{
		"SELECT":                                          "",
		"GRANT SELECT ON a TO anon":                       "a",
		"GRANT SELECT (n) ON a TO authenticated":          "a",
		"GRANT SELECT ON a TO PUBLIC":                     "a",
		"GRANT INSERT, DELETE ON a TO anon":               "",
		"GRANT SELECT ON a TO staff":                      "",
		"GRANT SELECT ON a TO staff; GRANT staff TO anon": "a",
		"GRANT SELECT ON a TO staff; GRANT SELECT ON b TO anon; SELECT fanlight.serve_roles('{staff}')": "a",
		"CREATE VIEW v AS TABLE a": "",
		"CREATE VIEW v AS TABLE a; CREATE VIEW w AS TABLE v; GRANT SELECT ON w TO anon":                                     "a",
		"GRANT SELECT ON a TO anon; CREATE POLICY p ON a USING (n IN (TABLE b)); ALTER TABLE a ENABLE ROW LEVEL SECURITY":   "a b",
		"GRANT SELECT ON a TO anon; ALTER TABLE a ADD UNIQUE (n); ALTER TABLE b ADD FOREIGN KEY (n) REFERENCES a (n)":       "a",
		"ALTER TABLE b INHERIT a; GRANT SELECT ON a TO anon":                                                                "a b",
		"ALTER TABLE b INHERIT a; GRANT SELECT ON b TO anon":                                                                "b",
		"CREATE TABLE p (n int) PARTITION BY LIST (n); ALTER TABLE p ATTACH PARTITION a DEFAULT; GRANT SELECT ON p TO anon": "a p",
		definer + "LANGUAGE sql AS 'SELECT n FROM public.A'":                                                                "a",
		"CREATE VIEW " + tooLong + " AS TABLE a;" + definer + "LANGUAGE sql AS 'TABLE " + tooLong + "'":                     "a",
		definer + "RETURN (TABLE a)":                                                                                                          "a",
		definer + "RETURN (TABLE a); REVOKE ALL ON FUNCTION f FROM PUBLIC":                                                                    "",
		`ALTER TABLE b RENAME TO "Größe ""b""";` + definer + `LANGUAGE sql AS 'TABLE "Größe ""b"""'`:                                          `Größe "b"`,
		"CREATE FUNCTION g() RETURNS int RETURN (TABLE b)":                                                                                    "",
		"CREATE FUNCTION g() RETURNS int RETURN (TABLE b);" + definer + "LANGUAGE plpgsql AS 'BEGIN RETURN g(); END'":                         "b",
		"CREATE FUNCTION t() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN DELETE FROM a; END'":                                 "",
		"ALTER TABLE b INHERIT a; GRANT SELECT ON a, b TO anon; SELECT fanlight.choose(jsonb_build_object('left_out', '{public.a}'::text[]))": "",
		"GRANT SELECT ON a, b TO anon; SELECT fanlight.choose(jsonb_build_object('left_out', '{pub*.b,public._}'::text[]))":                   "a",
	} {
		if _, err := conn.Exec(t.Context(), "BEGIN;"+sql); err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
		const wanted = "SELECT coalesce(string_agg(relname, ' ' ORDER BY relname), '') FROM fanlight.coverage JOIN pg_class ON oid = id WHERE refusal IS NULL"
		if got := queryText(t, conn, wanted); got != want {
			t.Errorf("%s: the tables are %q, want %q", sql, got, want)
		}
		if _, err := conn.Exec(t.Context(), "ROLLBACK"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestATableIsWantedThatAPolicyNamesForAnExecute(t *testing.T) {
	t.Parallel()
	_, db := pgtest.Start(t).NewOwnedDatabase(t)
	install(t, db, Options{})
	pgtest.Exec(t, db, `CREATE TABLE teams (n int); CREATE TABLE docs (n int); GRANT SELECT ON docs TO anon;
		CREATE FUNCTION first_in(t text) RETURNS int STABLE SECURITY DEFINER LANGUAGE plpgsql
			AS $$ DECLARE x int; BEGIN EXECUTE format('SELECT n FROM %I', t) INTO x; RETURN x; END $$;
		ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON docs USING (n = first_in('teams'))`)
	var refused error
	if why := queryText(t, pgtest.Connect(t, db), "SELECT coalesce(max(refusal), '') FROM fanlight.coverage WHERE id = 'teams'::regclass"); why != "" {
		refused = errors.New(why)
	}
	testkit.KnownBug(t, "query-execute-table-not-reached", refused)
}

func TestRefusalsGiveTheirReason(t *testing.T) {
	t.Parallel()
	superuser, db := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, superuser, "ALTER ROLE app NOBYPASSRLS; CREATE TABLE theirs (id int PRIMARY KEY); GRANT SELECT ON theirs TO PUBLIC")
	pgtest.Exec(t, db, `ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO anon;
		CREATE UNLOGGED TABLE unlogged (); CREATE MATERIALIZED VIEW stored AS SELECT 1; CREATE TABLE secret ();
		CREATE TABLE guarded (); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
		CREATE TABLE forced (); ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE TABLE keyed (n int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * n) STORED);
		CREATE TABLE keyless (n int, twice int GENERATED ALWAYS AS (2 * n) STORED);
		CREATE TABLE computed_key (n int, twice int GENERATED ALWAYS AS (2 * n) STORED PRIMARY KEY)`)
	install(t, db, Options{LeaveOut: []string{"public.secret"}})
	conn := pgtest.Connect(t, db)
	beforeUpgrade := queryText(t, conn, "CASE WHEN current_setting('server_version_num')::int < 180000 THEN 'twice' ELSE 'none' END")
	for table, want := range map[string]string{
		"theirs": "only its owner", "unlogged": "unlogged", "stored": "materialized", "secret": "--leave-out", "forced": "BYPASSRLS",
		"guarded": "none", "keyed": "none", "keyless": beforeUpgrade, "computed_key": beforeUpgrade,
	} {
		if got := queryText(t, conn, "SELECT coalesce(refusal, 'none') FROM fanlight.coverage WHERE id = '"+table+"'::regclass"); !strings.Contains(got, want) {
			t.Errorf("%s: the reason is %q, want it to have %q", table, got, want)
		}
	}
}
