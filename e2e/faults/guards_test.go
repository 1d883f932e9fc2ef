package faults

// A guard is a way to take the table docs from the role authenticated, and to give it back.
type guard struct {
	name string
	// setup follows guardedSchema, and leaves every row of docs readable.
	setup           string
	forbid, restore string
	// query is the subscriber's, if it is not guardedQuery.
	query string
	// since and before bound the major versions of PostgreSQL that have it, if they are set.
	since, before int
	// upsets says whose subscriptions to other tables depend on the change too.
	upsets circle
	// reason is that of the resets, if it is not schema. recopies is set if the table is also copied again,
	// although it stays published.
	reason   string
	recopies bool
	// lingers is set for a change whose grave has no OID, which promises-2 names, and revokes for one whose grave has none on version 15.
	lingers, revokes bool
	// managed sets Fanlight up without a superuser, so that it cannot read pg_authid.
	managed bool
}

type circle int

const (
	nobodyElse circle = iota
	sameRole
	everyone
)

const (
	guardedSchema = `
		CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs VALUES (1, '0');
		GRANT SELECT ON docs TO authenticated;
		CREATE SCHEMA aside; CREATE TABLE aside.counter (id int PRIMARY KEY, n int); INSERT INTO aside.counter VALUES (1, 0);
		GRANT USAGE ON SCHEMA aside TO anon, authenticated; GRANT SELECT ON aside.counter TO anon, authenticated;
		CREATE TABLE aside.noise (id int PRIMARY KEY, n int); INSERT INTO aside.noise VALUES (1, 0); GRANT SELECT ON aside.noise TO anon;
		CREATE ROLE staff; CREATE ROLE other;`
	guardedQuery   = "SELECT body FROM docs ORDER BY id"
	bystanderQuery = "SELECT n FROM aside.counter"

	secured    = "ALTER TABLE docs ENABLE ROW LEVEL SECURITY;"
	openToAll  = secured + "CREATE POLICY open ON docs USING (true);"
	forStaff   = secured + "CREATE POLICY open ON docs TO staff USING (true); GRANT staff TO authenticated;"
	barsOther  = openToAll + "CREATE POLICY bar ON docs AS RESTRICTIVE TO other USING (false);"
	staffOwns  = secured + "ALTER TABLE docs OWNER TO staff; GRANT staff TO authenticated;"
	asksAllows = secured + "CREATE POLICY open ON docs USING (allows(id));"
	allowsAll  = "CREATE OR REPLACE FUNCTION allows(int) RETURNS bool LANGUAGE sql STABLE RETURN $1 > 0;"
	// No catalog records what the body of this function names.
	allowsBy = "CREATE FUNCTION allows(id int) RETURNS bool LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN "
	gate     = "CREATE TABLE gate (id int PRIMARY KEY, open bool, shut bool); INSERT INTO gate VALUES (1, true, false); GRANT SELECT ON gate TO PUBLIC;"
	asksGate = gate + allowsBy + "(SELECT open FROM gate); END $$;" + asksAllows

	// These read docs as staff.
	staffReads    = secured + "ALTER ROLE staff BYPASSRLS; GRANT SELECT ON docs TO staff, other;"
	staffView     = staffReads + "CREATE VIEW shown AS SELECT * FROM docs; ALTER VIEW shown OWNER TO staff; GRANT SELECT ON shown TO authenticated;"
	viewQuery     = "SELECT body FROM shown ORDER BY id"
	staffFunction = staffReads + `CREATE FUNCTION shown() RETURNS TABLE (id int, body text) LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT id, body FROM docs';
		ALTER FUNCTION shown OWNER TO staff;`
	functionQuery = "SELECT body FROM shown() ORDER BY id"

	// The schema front comes first on the path, and decoy is not on it.
	front = "CREATE SCHEMA front; GRANT USAGE ON SCHEMA front TO PUBLIC; ALTER DATABASE postgres SET search_path = front, public;"
	decoy = `CREATE SCHEMA decoy; GRANT USAGE ON SCHEMA decoy TO PUBLIC;
		CREATE VIEW decoy.docs AS SELECT 1 AS id, 'decoy' AS body; GRANT SELECT ON decoy.docs TO PUBLIC;`

	// These could blind a node that learns of changes from its own plans and scans.
	unusualSettings = `ALTER DATABASE postgres SET enable_indexscan = off; ALTER DATABASE postgres SET enable_indexonlyscan = off;
		ALTER DATABASE postgres SET plan_cache_mode = force_custom_plan; ALTER DATABASE postgres SET default_transaction_isolation = serializable;`

	swapColumns = "ALTER TABLE gate RENAME open TO x; ALTER TABLE gate RENAME shut TO open; ALTER TABLE gate RENAME x TO shut"
	swapTables  = "ALTER TABLE gate RENAME TO x; ALTER TABLE spare RENAME TO gate; ALTER TABLE x RENAME TO spare"
	swapRoles   = "ALTER ROLE staff RENAME TO x; ALTER ROLE other RENAME TO staff; ALTER ROLE x RENAME TO other"
)

var guards = []guard{
	{name: "a restrictive policy", setup: openToAll,
		forbid: "CREATE POLICY bar ON docs AS RESTRICTIVE USING (false)", restore: "DROP POLICY bar ON docs"},
	{name: "a restrictive policy, under unusual settings", setup: openToAll + unusualSettings,
		forbid: "CREATE POLICY bar ON docs AS RESTRICTIVE USING (false)", restore: "DROP POLICY bar ON docs"},
	{name: "a policy's condition", setup: openToAll,
		forbid: "ALTER POLICY open ON docs USING (id < 0)", restore: "ALTER POLICY open ON docs USING (true)"},
	{name: "a dropped policy", setup: openToAll,
		forbid: "DROP POLICY open ON docs", restore: "CREATE POLICY open ON docs USING (true)"},
	{name: "a policy on a table that a policy reads", setup: asksGate + "ALTER TABLE gate ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON gate USING (true)",
		forbid: "CREATE POLICY bar ON gate AS RESTRICTIVE USING (false)", restore: "DROP POLICY bar ON gate"},
	{name: "row security",
		forbid: secured, restore: "ALTER TABLE docs DISABLE ROW LEVEL SECURITY"},
	{name: "forced row security", setup: staffOwns,
		forbid: "ALTER TABLE docs FORCE ROW LEVEL SECURITY", restore: "ALTER TABLE docs NO FORCE ROW LEVEL SECURITY"},

	{name: "a table's grant",
		forbid: "REVOKE SELECT ON docs FROM authenticated", restore: "GRANT SELECT ON docs TO authenticated"},
	{name: "a column's grant", setup: "REVOKE SELECT ON docs FROM authenticated; GRANT SELECT (id, body) ON docs TO authenticated",
		forbid: "REVOKE SELECT (body) ON docs FROM authenticated", restore: "GRANT SELECT (body) ON docs TO authenticated"},
	{name: "a schema's grant", query: "SELECT body FROM public.docs ORDER BY id",
		forbid: "REVOKE USAGE ON SCHEMA public FROM PUBLIC", restore: "GRANT USAGE ON SCHEMA public TO PUBLIC"},
	{name: "a function's grant", setup: allowsAll + asksAllows,
		forbid: "REVOKE EXECUTE ON FUNCTION allows FROM PUBLIC", restore: "GRANT EXECUTE ON FUNCTION allows TO PUBLIC"},

	{name: "a built-in function's grant", query: "SELECT body FROM docs WHERE md5(body) <> '' ORDER BY id",
		forbid: "REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC", restore: "GRANT EXECUTE ON FUNCTION md5(text) TO PUBLIC"},

	{name: "a revoked membership", reason: "roles", revokes: true, setup: forStaff, upsets: sameRole,
		forbid: "REVOKE staff FROM authenticated", restore: "GRANT staff TO authenticated"},
	{name: "an added membership", reason: "roles", revokes: true, setup: barsOther, upsets: sameRole,
		forbid: "GRANT other TO authenticated", restore: "REVOKE other FROM authenticated"},
	{name: "an added membership, under unusual settings", reason: "roles", revokes: true, setup: barsOther + unusualSettings, upsets: sameRole,
		forbid: "GRANT other TO authenticated", restore: "REVOKE other FROM authenticated"},
	{name: "a membership of a membership", reason: "roles", revokes: true, setup: barsOther + "GRANT staff TO authenticated", upsets: sameRole,
		forbid: "GRANT other TO staff", restore: "REVOKE other FROM staff"},
	{name: "a membership through a passing role", reason: "roles", revokes: true, setup: barsOther, upsets: sameRole,
		forbid: "CREATE ROLE passing IN ROLE other ROLE authenticated", restore: "DROP ROLE passing"},
	{name: "a membership's inheritance", reason: "roles", setup: forStaff, since: 16, upsets: sameRole,
		forbid: "GRANT staff TO authenticated WITH INHERIT FALSE", restore: "GRANT staff TO authenticated WITH INHERIT TRUE"},
	{name: "a membership that gives the grant", reason: "roles", revokes: true, setup: "REVOKE SELECT ON docs FROM authenticated; GRANT SELECT ON docs TO staff; GRANT staff TO authenticated", upsets: sameRole,
		forbid: "REVOKE staff FROM authenticated", restore: "GRANT staff TO authenticated"},

	{name: "a table's owner", setup: staffOwns,
		forbid: "ALTER TABLE docs OWNER TO other", restore: "ALTER TABLE docs OWNER TO staff"},
	{name: "reassigned objects", setup: staffOwns,
		forbid: "REASSIGN OWNED BY staff TO other", restore: "REASSIGN OWNED BY other TO staff"},
	{name: "the database's owner", reason: "roles", upsets: sameRole,
		setup:  secured + "CREATE POLICY open ON docs TO pg_database_owner USING (true); GRANT staff TO authenticated; ALTER DATABASE postgres OWNER TO staff",
		forbid: "ALTER DATABASE postgres OWNER TO other", restore: "ALTER DATABASE postgres OWNER TO staff"},

	{name: "BYPASSRLS", reason: "roles", setup: secured + "ALTER ROLE authenticated BYPASSRLS", upsets: sameRole,
		forbid: "ALTER ROLE authenticated NOBYPASSRLS", restore: "ALTER ROLE authenticated BYPASSRLS"},
	{name: "BYPASSRLS, on a managed service", reason: "roles", setup: secured + "ALTER ROLE authenticated BYPASSRLS", upsets: sameRole, managed: true,
		forbid: "ALTER ROLE authenticated NOBYPASSRLS", restore: "ALTER ROLE authenticated BYPASSRLS"},
	{name: "BYPASSRLS of a view's owner, on a managed service", reason: "roles", setup: staffView, query: viewQuery, managed: true,
		forbid: "ALTER ROLE staff NOBYPASSRLS", restore: "ALTER ROLE staff BYPASSRLS"},
	{name: "SUPERUSER, on a managed service", reason: "roles", query: functionQuery, managed: true,
		setup:  staffFunction + "ALTER TABLE docs DISABLE ROW LEVEL SECURITY; REVOKE SELECT ON docs FROM staff; ALTER ROLE staff SUPERUSER",
		forbid: "ALTER ROLE staff NOSUPERUSER", restore: "ALTER ROLE staff SUPERUSER"},
	{name: "INHERIT, on a managed service", reason: "roles", before: 16, upsets: sameRole, managed: true,
		setup:  "REVOKE SELECT ON docs FROM authenticated; GRANT SELECT ON docs TO staff; GRANT staff TO authenticated",
		forbid: "ALTER ROLE authenticated NOINHERIT", restore: "ALTER ROLE authenticated INHERIT"},
	{name: "INHERIT", reason: "roles", setup: "REVOKE SELECT ON docs FROM authenticated; GRANT SELECT ON docs TO staff; GRANT staff TO authenticated", before: 16, upsets: sameRole,
		forbid: "ALTER ROLE authenticated NOINHERIT", restore: "ALTER ROLE authenticated INHERIT"},
	{name: "BYPASSRLS of a view's owner", reason: "roles", setup: staffView, query: viewQuery,
		forbid: "ALTER ROLE staff NOBYPASSRLS", restore: "ALTER ROLE staff BYPASSRLS"},
	{name: "SUPERUSER of a function's owner", reason: "roles", query: functionQuery,
		setup:  staffFunction + "ALTER TABLE docs DISABLE ROW LEVEL SECURITY; REVOKE SELECT ON docs FROM staff, authenticated; ALTER ROLE staff SUPERUSER",
		forbid: "ALTER ROLE staff NOSUPERUSER", restore: "ALTER ROLE staff SUPERUSER"},
	{name: "a role's name", reason: "roles", query: functionQuery,
		setup:  staffFunction + "ALTER ROLE staff NOBYPASSRLS; CREATE POLICY open ON docs USING (current_user = 'staff')",
		forbid: swapRoles, restore: swapRoles},

	{name: "a function's body", setup: allowsAll + asksAllows,
		forbid: "CREATE OR REPLACE FUNCTION allows(int) RETURNS bool LANGUAGE sql STABLE RETURN $1 < 0", restore: allowsAll},
	{name: "a function that a function calls", setup: "CREATE FUNCTION least_id() RETURNS int LANGUAGE sql STABLE RETURN 0;" + allowsBy + "id > least_id(); END $$;" + asksAllows,
		forbid: "CREATE OR REPLACE FUNCTION least_id() RETURNS int LANGUAGE sql STABLE RETURN 9", restore: "CREATE OR REPLACE FUNCTION least_id() RETURNS int LANGUAGE sql STABLE RETURN 0"},
	{name: "SECURITY DEFINER", setup: staffFunction, query: functionQuery,
		forbid: "ALTER FUNCTION shown SECURITY INVOKER", restore: "ALTER FUNCTION shown SECURITY DEFINER"},
	{name: "a function's path", setup: staffFunction + decoy, query: functionQuery,
		forbid: "ALTER FUNCTION shown SET search_path = decoy", restore: "ALTER FUNCTION shown RESET ALL"},
	{name: "a domain's constraint", setup: "CREATE DOMAIN doc_id AS int;" + secured + "CREATE POLICY open ON docs USING (id::doc_id > 0)",
		forbid: "ALTER DOMAIN doc_id ADD CONSTRAINT bar CHECK (VALUE < 0)", restore: "ALTER DOMAIN doc_id DROP CONSTRAINT bar"},
	{name: "an enum's label", recopies: true,
		setup:  "CREATE TYPE access AS ENUM ('open'); ALTER TABLE docs ADD access access DEFAULT 'open';" + secured + "CREATE POLICY open ON docs USING (access::text = 'open')",
		forbid: "ALTER TYPE access RENAME VALUE 'open' TO 'shut'", restore: "ALTER TYPE access RENAME VALUE 'shut' TO 'open'"},
	{name: "swapped columns", setup: asksGate, forbid: swapColumns, restore: swapColumns},
	{name: "swapped tables", setup: asksGate + "CREATE TABLE spare (LIKE gate INCLUDING ALL); GRANT SELECT ON spare TO PUBLIC", forbid: swapTables, restore: swapTables},

	{name: "a view's query", setup: staffView, query: viewQuery,
		forbid: "CREATE OR REPLACE VIEW shown AS SELECT * FROM docs WHERE id < 0", restore: "CREATE OR REPLACE VIEW shown AS SELECT * FROM docs"},
	{name: "a view's owner", setup: staffView, query: viewQuery,
		forbid: "ALTER VIEW shown OWNER TO other", restore: "ALTER VIEW shown OWNER TO staff"},
	{name: "security_invoker", setup: staffView, query: viewQuery,
		forbid: "ALTER VIEW shown SET (security_invoker)", restore: "ALTER VIEW shown RESET (security_invoker)"},
	{name: "a partition", query: viewQuery,
		setup: `REVOKE SELECT ON docs FROM authenticated; CREATE TABLE shown (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
			ALTER TABLE shown ATTACH PARTITION docs DEFAULT; GRANT SELECT ON shown TO authenticated`,
		forbid: "ALTER TABLE shown DETACH PARTITION docs", restore: "ALTER TABLE shown ATTACH PARTITION docs DEFAULT"},
	{name: "an heir", query: viewQuery,
		setup:  "REVOKE SELECT ON docs FROM authenticated; CREATE TABLE shown (id int PRIMARY KEY, body text); ALTER TABLE docs INHERIT shown; GRANT SELECT ON shown TO authenticated",
		forbid: "ALTER TABLE docs NO INHERIT shown", restore: "ALTER TABLE docs INHERIT shown"},
	{name: "a passing heir",
		setup: `CREATE TABLE bans (id int PRIMARY KEY); CREATE TABLE more_bans (id int PRIMARY KEY); INSERT INTO more_bans VALUES (1); GRANT SELECT ON bans TO PUBLIC;` +
			secured + "CREATE POLICY open ON docs USING (NOT EXISTS (SELECT FROM bans))",
		forbid: "ALTER TABLE more_bans INHERIT bans", restore: "ALTER TABLE more_bans NO INHERIT bans"},

	{name: "the database's path", reason: "settings", lingers: true, setup: decoy, upsets: everyone,
		forbid: "ALTER DATABASE postgres SET search_path = decoy", restore: "ALTER DATABASE postgres RESET search_path"},
	{name: "a role's path", reason: "roles", lingers: true, setup: decoy, upsets: sameRole,
		forbid: "ALTER ROLE authenticated SET search_path = decoy", restore: "ALTER ROLE authenticated RESET search_path"},
	{name: "the time zone", reason: "settings", lingers: true, upsets: everyone,
		setup:  "ALTER TABLE docs ADD due timestamptz DEFAULT '2030-01-01 00:30+00';" + secured + "CREATE POLICY open ON docs USING (due::date = '2030-01-01')",
		forbid: "ALTER DATABASE postgres SET TimeZone = 'America/Lima'", restore: "ALTER DATABASE postgres RESET TimeZone"},

	{name: "a table that shadows", lingers: true, setup: front,
		forbid: "CREATE TABLE front.docs (id int PRIMARY KEY, body text)", restore: "DROP TABLE front.docs"},
	{name: "a view that is moved in front", lingers: true, setup: front + decoy,
		forbid: "ALTER VIEW decoy.docs SET SCHEMA front", restore: "ALTER VIEW front.docs SET SCHEMA decoy"},
	{name: "a table that is renamed in front", lingers: true, setup: front + "CREATE TABLE front.idle (id int PRIMARY KEY, body text)",
		forbid: "ALTER TABLE front.idle RENAME TO docs", restore: "ALTER TABLE front.docs RENAME TO idle"},
	{name: "a schema that shadows", lingers: true,
		forbid: "CREATE SCHEMA AUTHORIZATION authenticated CREATE VIEW docs AS SELECT 1 AS id, 'decoy' AS body", restore: "DROP SCHEMA authenticated CASCADE"},
	{name: "a schema that is renamed in front", setup: decoy + "ALTER DATABASE postgres SET search_path = front, public",
		forbid: "ALTER SCHEMA decoy RENAME TO front", restore: "ALTER SCHEMA front RENAME TO decoy"},
	{name: "a type that shadows", lingers: true, setup: front + "CREATE DOMAIN label AS text", query: "SELECT body FROM docs WHERE 'ab'::label = 'ab' ORDER BY id",
		forbid: "CREATE DOMAIN front.label AS varchar(1)", restore: "DROP DOMAIN front.label"},
	{name: "a cast", upsets: everyone, query: "SELECT body FROM docs WHERE access::text = 'open' ORDER BY id",
		setup: `CREATE TYPE access AS ENUM ('open'); ALTER TABLE docs ADD access access DEFAULT 'open';
			CREATE FUNCTION shut(access) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'shut'`,
		forbid: "CREATE CAST (access AS text) WITH FUNCTION shut", restore: "DROP CAST (access AS text)"},
	{name: "an overload that fits better", setup: "CREATE FUNCTION fits(bigint) RETURNS bool LANGUAGE sql STABLE RETURN true;" + allowsBy + "fits(id); END $$;" + asksAllows,
		forbid: "CREATE FUNCTION fits(int) RETURNS bool LANGUAGE sql STABLE RETURN false", restore: "DROP FUNCTION fits(int)"},
	{name: "an overload of a built-in function", setup: "ALTER TABLE docs ADD tag varchar DEFAULT 'A'", query: "SELECT body FROM docs WHERE lower(tag) = 'a' ORDER BY id",
		forbid: "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'b'", restore: "DROP FUNCTION public.lower(varchar)"},
	{name: "an operator that fits better", query: "SELECT body FROM docs WHERE id > 0.5 ORDER BY id",
		setup:  "CREATE FUNCTION never(int, numeric) RETURNS bool LANGUAGE sql IMMUTABLE RETURN false",
		forbid: "CREATE OPERATOR > (LEFTARG = int, RIGHTARG = numeric, FUNCTION = never)", restore: "DROP OPERATOR public.> (int, numeric)"},
}
