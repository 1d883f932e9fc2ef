package host

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// A step is what the application does next. It must succeed, as it does without Fanlight.
type step struct {
	// session names a connection of the owner's, or with "admin" of a superuser's.
	session string
	sql     string
	// want is the last statement's rows, if it is set.
	want string
	// blocks is set if it waits for another session. The next step of its own session sees it end.
	blocks bool
	// later is set if, by PostgreSQL's rules for published tables, it can succeed only once a node has reacted.
	later bool
}

const (
	tags       = "CREATE TABLE tags (id int PRIMARY KEY, name text); INSERT INTO tags VALUES (1, 'red'); GRANT SELECT ON tags TO authenticated;"
	tagsQuery  = "SELECT * FROM tags ORDER BY 1"
	identityOf = "SELECT relreplident FROM pg_class WHERE relname = "
	inAny      = "SELECT count(*) FROM pg_publication_tables WHERE tablename = "
	everyTable = `DO $$ DECLARE t record; BEGIN
		FOR t IN SELECT * FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema') AND tablename <> 'pulse' LOOP
			EXECUTE format('%s %%I.%%I', t.schemaname, t.tablename);
		END LOOP; END $$`
)

var applications = map[string]struct {
	schema string
	steps  []step
	// query must have PostgreSQL's answer afterwards, like notesQuery.
	query string
	// upsets is set if subscriptions to tables that it leaves alone may be reset.
	upsets bool
}{
	"refreshes a materialized view": {
		schema: "CREATE MATERIALIZED VIEW lengths AS SELECT id, length(body) FROM notes; CREATE UNIQUE INDEX ON lengths (id); GRANT SELECT ON lengths TO authenticated",
		steps: []step{
			{sql: "UPDATE notes SET body = 'longer'"},
			{sql: "REFRESH MATERIALIZED VIEW CONCURRENTLY lengths; SELECT * FROM lengths", want: "1 6"},
			{sql: "REFRESH MATERIALIZED VIEW lengths"},
		}},
	"maintains a table": {schema: tags, query: tagsQuery, steps: []step{
		{sql: "CREATE INDEX CONCURRENTLY by_name ON tags (name)"},
		{sql: "REINDEX TABLE CONCURRENTLY tags"},
		{sql: "UPDATE tags SET name = 'green'"},
		{sql: "CLUSTER tags USING by_name"},
		{sql: "VACUUM FULL tags"},
		{sql: "DROP INDEX CONCURRENTLY by_name"},
		{sql: "INSERT INTO tags VALUES (2, 'blue')"},
	}},
	"detaches a partition concurrently": {
		schema: `CREATE TABLE tags (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF tags FOR VALUES FROM (0) TO (10);
			CREATE TABLE high PARTITION OF tags FOR VALUES FROM (10) TO (20); INSERT INTO tags VALUES (1), (11); GRANT SELECT ON tags TO authenticated`,
		query: tagsQuery, steps: []step{
			{session: "report", sql: "BEGIN; SELECT FROM tags"},
			{sql: "ALTER TABLE tags DETACH PARTITION low CONCURRENTLY", blocks: true},
			{session: "report", sql: "COMMIT"},
			{sql: "UPDATE low SET id = 2; UPDATE tags SET id = 12"},
		}},

	"keeps REPLICA IDENTITY FULL": {query: tagsQuery, steps: []step{
		{sql: "CREATE TABLE tags (id int NOT NULL); ALTER TABLE tags REPLICA IDENTITY FULL; GRANT SELECT ON tags TO authenticated; INSERT INTO tags VALUES (1)"},
		{sql: "ALTER TABLE tags ADD PRIMARY KEY (id); ALTER TABLE notes REPLICA IDENTITY FULL"},
		{sql: "UPDATE tags SET id = 2"},
		{sql: identityOf + "'tags' OR relname = 'notes'", want: "f; f"},
	}},
	"keeps REPLICA IDENTITY USING INDEX": {
		schema: tags + "ALTER TABLE tags ALTER name SET NOT NULL; CREATE UNIQUE INDEX by_name ON tags (name); ALTER TABLE tags REPLICA IDENTITY USING INDEX by_name",
		query:  tagsQuery, steps: []step{
			{sql: "UPDATE tags SET name = 'green'"},
			{sql: "UPDATE tags SET id = 2"},
			{sql: identityOf + "'tags'", want: "i"},
		}},
	"updates a table whose identity is NOTHING": {schema: tags + "ALTER TABLE tags REPLICA IDENTITY NOTHING", steps: []step{
		{sql: "UPDATE tags SET name = 'green'; DELETE FROM tags"},
	}},
	"updates a new table without a key": {query: tagsQuery, steps: []step{
		{sql: "CREATE TABLE tags (id int, shape json); GRANT SELECT ON tags TO authenticated; INSERT INTO tags VALUES (1, '{}'), (2, '[]')"},
		{sql: "UPDATE tags SET id = 3 WHERE id = 1"},
		{sql: "DELETE FROM tags WHERE id = 2"},
	}},
	"drops a primary key": {schema: tags, query: tagsQuery, steps: []step{
		{sql: "ALTER TABLE tags DROP CONSTRAINT tags_pkey"},
		{sql: "UPDATE tags SET name = 'green'", later: true},
	}},
	"drops the identity's index concurrently": {
		schema: tags + "ALTER TABLE tags ALTER name SET NOT NULL; CREATE UNIQUE INDEX by_name ON tags (name); ALTER TABLE tags REPLICA IDENTITY USING INDEX by_name",
		query:  tagsQuery, steps: []step{
			{session: "report", sql: "BEGIN; SELECT FROM tags"},
			{session: "migration", sql: "DROP INDEX CONCURRENTLY by_name", blocks: true},
			{sql: "UPDATE tags SET name = 'green'", later: true},
			{session: "report", sql: "COMMIT"},
			{session: "migration", sql: "INSERT INTO tags VALUES (2, 'blue')"},
		}},

	"runs two migrations at once": {schema: tags, query: tagsQuery, steps: []step{
		{session: "first", sql: "BEGIN; ALTER TABLE tags ADD rank int DEFAULT 3"},
		{session: "second", sql: "BEGIN; CREATE INDEX ON notes (body); CREATE VIEW titles AS SELECT body FROM notes; GRANT SELECT ON titles TO anon"},
		{session: "first", sql: "CREATE POLICY ranked ON tags USING (rank > 0)"},
		{session: "first", sql: "INSERT INTO notes VALUES (2, 'second')", blocks: true},
		{session: "second", sql: "CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1; COMMIT"},
		{session: "first", sql: "COMMIT"},
	}},
	"makes temporary tables beside a migration": {
		schema: tags + "CREATE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT * FROM notes; CREATE INDEX ON scratch (body); END $$",
		steps: []step{
			{session: "migration", sql: "BEGIN; ALTER TABLE tags DROP name"},
			{sql: "CALL report()"},
			{sql: "CREATE TEMP TABLE pulse (id int); GRANT SELECT ON pulse TO authenticated; DROP TABLE pulse"},
			{session: "migration", sql: "COMMIT"},
		}},
	"migrates at stricter isolation levels": {schema: tags + "CREATE ROLE staff", query: tagsQuery, steps: []step{
		{session: "first", sql: "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM tags"},
		{session: "second", sql: "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM notes"},
		{sql: "CREATE ROLE intern; CREATE TABLE later (id int PRIMARY KEY); GRANT SELECT ON later TO authenticated"},
		{session: "first", sql: "ALTER TABLE tags ADD rank int; UPDATE tags SET rank = 1; COMMIT"},
		{session: "second", sql: "GRANT SELECT ON notes TO staff; COMMIT"},
	}},
	"has event triggers of its own": {
		schema: `CREATE TABLE ddl_log (tag text);
			CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ddl_log VALUES (tg_event || ' ' || tg_tag); END $$`,
		query: tagsQuery, steps: []step{
			{session: "admin", sql: "CREATE EVENT TRIGGER ends ON ddl_command_end EXECUTE FUNCTION log_ddl(); CREATE EVENT TRIGGER drops ON sql_drop EXECUTE FUNCTION log_ddl()"},
			{sql: "CREATE TABLE tags (id int, name text); INSERT INTO tags VALUES (1, 'red'); GRANT SELECT ON tags TO authenticated"},
			{sql: "ALTER TABLE tags DROP name; SELECT count(*) FROM ddl_log WHERE tag IN ('ddl_command_end CREATE TABLE', 'sql_drop ALTER TABLE')", want: "2"},
		}},
	"runs DDL inside DDL": {
		schema: `CREATE FUNCTION new_shard(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('CREATE TABLE shard%s (id int); GRANT SELECT ON shard%1$s TO authenticated', n); RETURN n; END $$`,
		query: "SELECT * FROM shards, shard1", steps: []step{
			{sql: "CREATE TABLE shards AS SELECT new_shard(1); GRANT SELECT ON shards TO authenticated"},
			{sql: "ALTER TABLE notes ADD shard int DEFAULT new_shard(2); ALTER TABLE notes ALTER shard DROP DEFAULT"},
			{sql: "INSERT INTO shard1 VALUES (7)"},
		}},
	"prepares a migration, and commits it later": {schema: tags, query: tagsQuery, steps: []step{
		{sql: "BEGIN; ALTER TABLE tags ENABLE ROW LEVEL SECURITY; INSERT INTO tags VALUES (2, 'hidden'); PREPARE TRANSACTION 'migration'"},
		{sql: "CREATE ROLE intern"},
		{sql: "COMMIT PREPARED 'migration'"},
	}},

	"truncates every table that it finds": {steps: []step{
		{sql: fmt.Sprintf(everyTable, "TRUNCATE")},
		{sql: "INSERT INTO notes VALUES (2, 'second')"},
	}},
	"deletes from every table that it finds": {steps: []step{
		{session: "admin", sql: fmt.Sprintf(everyTable, "DELETE FROM")},
		{sql: "INSERT INTO notes VALUES (2, 'second')"},
	}},
	"drops a schema and makes it again": {schema: "CREATE SCHEMA shop; SET search_path = shop;" + tags + "GRANT USAGE ON SCHEMA shop TO authenticated",
		query: "SELECT * FROM shop.tags", upsets: true, steps: []step{
			{sql: "DROP SCHEMA shop CASCADE"},
			{sql: "CREATE SCHEMA shop; SET LOCAL search_path = shop;" + tags + "GRANT USAGE ON SCHEMA shop TO authenticated"},
		}},

	"changes roles and policies while a table is locked": {
		schema: tags + `ALTER TABLE tags ENABLE ROW LEVEL SECURITY; CREATE POLICY positive ON tags USING (id > 0);
			CREATE VIEW names AS SELECT name FROM tags; GRANT SELECT ON names TO authenticated; CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM tags)`,
		query: "SELECT name, total() FROM names", steps: []step{
			{session: "import", sql: "BEGIN; TRUNCATE tags"},
			{sql: "CREATE ROLE intern; GRANT intern TO anon"},
			{sql: "CREATE POLICY idle ON notes USING (id > 0)"},
			{sql: "ALTER FUNCTION total COST 7; GRANT SELECT ON names TO anon"},
			{session: "import", sql: "INSERT INTO tags VALUES (2, 'blue'); COMMIT"},
		}},
	"leaves a transaction open while it adds a table": {query: tagsQuery, steps: []step{
		{session: "import", sql: "BEGIN; INSERT INTO notes VALUES (2, 'second')"},
		{sql: tags},
		{session: "import", sql: "INSERT INTO tags VALUES (2, 'blue')"},
		{sql: "UPDATE tags SET name = 'green'"},
		{session: "import", sql: "COMMIT"},
	}},
	"grants a table that an open transaction has written": {schema: "CREATE TABLE tags (id int PRIMARY KEY)", query: tagsQuery, steps: []step{
		{session: "import", sql: "BEGIN; INSERT INTO tags VALUES (1)"},
		{sql: "GRANT SELECT ON tags TO authenticated"},
		{sql: "INSERT INTO tags VALUES (2)"},
		{session: "import", sql: "INSERT INTO tags VALUES (3)"},
		{session: "import", sql: "COMMIT"},
	}},

	"has tables that no client can reach": {
		schema: `CREATE TABLE cards (number text); CREATE SCHEMA vault; CREATE TABLE vault.keys (id int PRIMARY KEY);
			CREATE ROLE auditor; GRANT SELECT ON cards TO auditor; GRANT INSERT ON cards TO authenticated; CREATE VIEW numbers AS SELECT * FROM cards`,
		steps: []step{
			{sql: inAny + "'cards' OR tablename = 'keys'", want: "0"},
			{sql: identityOf + "'cards'", want: "d"},
			{sql: "ALTER TABLE cards SET UNLOGGED; ALTER TABLE vault.keys SET UNLOGGED"},
		}},
	"takes a table from its clients": {schema: tags, steps: []step{
		{sql: "REVOKE SELECT ON tags FROM authenticated"},
		{sql: "ALTER TABLE tags SET UNLOGGED", later: true},
	}},
	"reaches tables only through a view and a function": {
		schema: "CREATE SCHEMA vault; CREATE TABLE vault.a (id int PRIMARY KEY); CREATE TABLE vault.b (id int PRIMARY KEY)",
		query:  "SELECT id, total() FROM shown", steps: []step{
			{sql: "CREATE VIEW shown AS SELECT id FROM vault.a; GRANT SELECT ON shown TO authenticated; INSERT INTO vault.a VALUES (1)"},
			{sql: "CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = vault AS $$ BEGIN RETURN (SELECT count(*) FROM b); END $$"},
			{sql: "INSERT INTO vault.b VALUES (1), (2)"},
		}},

	"tightens a policy and a membership": {
		schema: tags + `CREATE ROLE staff; GRANT staff TO authenticated; INSERT INTO tags VALUES (2, 'green'), (3, 'blue'); ALTER TABLE tags ENABLE ROW LEVEL SECURITY;
			CREATE POLICY low ON tags USING (id <= 2); CREATE POLICY high ON tags TO staff USING (id >= 3)`,
		query: tagsQuery, upsets: true, steps: []step{
			{sql: "ALTER POLICY low ON tags USING (id = 1)"},
			{sql: "REVOKE staff FROM authenticated"},
		}},
}

// A statement that waited for Fanlight or for another session's transaction would wait for ever here.
// When the application is patient, a commit to another table is delivered after each of its steps.
func TestTheApplicationWorksAsItDidWithoutFanlight(t *testing.T) {
	t.Parallel()
	for name, application := range applications {
		for pace, patient := range map[string]bool{"patiently": true, "hastily": false} {
			t.Run(name+"/"+pace, func(t *testing.T) {
				t.Parallel()
				s := startSite(t, application.schema, "max_prepared_transactions=2")
				notes, pulse := s.view(notesQuery), s.view(pulseQuery)
				sessions := map[string]*session{}
				for _, step := range application.steps {
					if sessions[step.session] == nil {
						sessions[step.session] = s.session(step.session)
					}
					sessions[step.session].take(step)
					if s.sql(beat); patient {
						pulse.agree()
					}
				}
				s.sql("INSERT INTO notes (id, body) VALUES (9, 'last')")
				s.view(cmp.Or(application.query, notesQuery))
				notes.agree()
				pulse.agree()
				if sent, resets := pulse.history(); !application.upsets && (len(resets) > 0 || len(sent) != 1+len(application.steps)) {
					t.Errorf("a subscription to another table got %q, with the resets %q", sent, resets)
				}
			})
		}
	}
}

type session struct {
	*site
	conn    *pgconn.PgConn
	blocked *pgconn.MultiResultReader
}

func (s *site) session(name string) *session {
	if name == "admin" {
		return &session{site: s, conn: s.connect(s.admin)}
	}
	return &session{site: s, conn: s.connect(s.owner)}
}

func (s *session) take(step step) {
	s.t.Helper()
	if s.blocked != nil {
		check(s.t, s.blocked.Close())
		s.blocked = nil
	}
	if step.blocks {
		s.blocked = s.conn.Exec(bounded(s.t), step.sql)
		s.awaitWait("Lock")
		return
	}
	run := func() (string, error) { return lastRows(s.conn.Exec(bounded(s.t), step.sql)) }
	if step.later {
		eventually(s.t, step.sql, func() bool { _, err := run(); return err == nil })
	} else if got, err := run(); err != nil || step.want != "" && got != step.want {
		s.t.Fatalf("%s gave %q and %v, want %q", step.sql, got, err, step.want)
	}
}

// waitsFor reports whether the session waits for an event, or for one of a type.
func (s *session) waitsFor(event string) bool {
	return s.sqlAs(s.admin, fmt.Sprintf("SELECT '%s' IN (wait_event, wait_event_type) FROM pg_stat_activity WHERE pid = %d", event, s.conn.PID())) == "t"
}

func (s *session) awaitWait(event string) {
	s.t.Helper()
	eventually(s.t, "a wait for "+event, func() bool { return s.waitsFor(event) })
}
