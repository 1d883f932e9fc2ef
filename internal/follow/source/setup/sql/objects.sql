-- The schema fanlight, the engine's role and the publication.

CREATE SCHEMA IF NOT EXISTS fanlight;

-- The description of this database. It is published, so each change to it reaches the engine
-- at its exact place in the log.
CREATE TABLE IF NOT EXISTS fanlight.catalog (id int PRIMARY KEY, document text NOT NULL);
INSERT INTO fanlight.catalog VALUES (1, '') ON CONFLICT DO NOTHING;

-- The lease of the node that reads the log, and its heartbeat.
CREATE TABLE IF NOT EXISTS fanlight.control (
  id int PRIMARY KEY, version bigint NOT NULL, term bigint NOT NULL, beat bigint NOT NULL, document text NOT NULL);
INSERT INTO fanlight.control VALUES (1, 0, 0, 0, '') ON CONFLICT DO NOTHING;

-- Always empty. Truncating it makes the engine copy every table again.
CREATE TABLE IF NOT EXISTS fanlight.recopy ();

-- Empty between statements. Rows that DDL changed without logging them pass through here, as
-- batches of lines in COPY's text format, or as ops that the engine has packed. A row with neither
-- says that the table's old rows are void.
CREATE TABLE IF NOT EXISTS fanlight.resend (
  table_id oid NOT NULL, lines text, n bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
ALTER TABLE fanlight.resend ADD IF NOT EXISTS ops bytea;
ALTER TABLE fanlight.resend ALTER lines SET STORAGE EXTERNAL, ALTER ops SET STORAGE EXTERNAL;

-- What the triggers remember. Whoever rewrites the catalog locks this row first.
CREATE TABLE IF NOT EXISTS fanlight.state (
  id int PRIMARY KEY,
  engine name NOT NULL,                    -- the engine's role
  syncing boolean NOT NULL DEFAULT false,  -- true only inside fanlight.sync, whose own DDL is ignored
  role_epoch int NOT NULL DEFAULT 0        -- rises when the document catches up with a change of owners
);
-- One statement sends the rows of this many bytes of tables itself. Larger tables are copied after it.
ALTER TABLE fanlight.state ADD IF NOT EXISTS resend_bytes bigint NOT NULL DEFAULT 4194304;
-- A renamed database keeps its role. A copy of another database on this server gets its own.
INSERT INTO fanlight.state (id, engine) VALUES (1, 'fanlight_' || current_database())
ON CONFLICT (id) DO UPDATE SET engine = excluded.engine
WHERE state.engine IN (SELECT ('fanlight_' || datname)::name FROM pg_database);

-- What the triggers remember of each published table.
CREATE TABLE IF NOT EXISTS fanlight.tables (
  id oid PRIMARY KEY,
  facts jsonb,                             -- see fanlight.row_facts; NULL after a rewrite
  missing jsonb NOT NULL DEFAULT '{}',     -- by column number, the value in rows older than the column
  old_identity "char"                      -- the replica identity that Fanlight replaced with FULL
);
ALTER TABLE fanlight.tables
  ADD IF NOT EXISTS copying bigint,        -- set, to a new number each time, until the table has been copied again
  ADD IF NOT EXISTS attempt bigint;        -- the one attempt at that copy that may send steps

DO $$
DECLARE
  engine name := (SELECT engine FROM fanlight.state);
BEGIN
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = engine) THEN
    -- The engine reads rows unfiltered, and applies the policies itself. The limit does not stop
    -- a replication connection, so it leaves room in 8 for the reader's and a deposed reader's.
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION BYPASSRLS CONNECTION LIMIT 6', engine);
  ELSIF NOT (SELECT rolreplication AND rolbypassrls FROM pg_roles WHERE rolname = engine) THEN
    RAISE duplicate_object USING MESSAGE = format('the role %s lacks REPLICATION or BYPASSRLS: if it is not Fanlight''s, rename it', engine);
  END IF;
  -- The engine lifts the other timeouts when it connects. Servers before 17 would refuse this one.
  IF current_setting('server_version_num')::int >= 170000 THEN
    EXECUTE format('ALTER ROLE %I SET transaction_timeout = 0', engine);
  END IF;
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'fanlight') THEN
    CREATE PUBLICATION fanlight FOR TABLE fanlight.catalog, fanlight.control, fanlight.recopy, fanlight.resend;
    -- Without this, PostgreSQL 18 refuses updates of a keyless table that has generated columns.
    IF current_setting('server_version_num')::int >= 180000 THEN
      ALTER PUBLICATION fanlight SET (publish_generated_columns = 'stored');
    END IF;
  ELSIF NOT EXISTS (SELECT FROM pg_publication_tables WHERE (pubname, schemaname, tablename) = ('fanlight', 'fanlight', 'catalog')) THEN
    RAISE duplicate_object USING MESSAGE = 'the publication fanlight was not made by fanlight setup: rename it or drop it';
  END IF;
END $$;
