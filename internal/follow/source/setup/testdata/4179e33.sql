BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;

-- The triggers run what is in the schema as a superuser, and undoing the setup drops all of it.
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_namespace JOIN pg_authid owner ON owner.oid = nspowner
             WHERE nspname = 'fanlight' AND (NOT rolsuper OR to_regclass('fanlight.state') IS NULL)) THEN
    RAISE duplicate_schema USING MESSAGE = 'the schema fanlight was not made by fanlight setup: rename it or drop it';
  END IF;
END $$;

-- While the triggers were off, a table may have been rewritten unseen.
DO $$
BEGIN
  IF to_regproc('fanlight.triggers_enabled') IS NOT NULL THEN
    PERFORM FROM fanlight.state FOR UPDATE;
    IF NOT fanlight.triggers_enabled() THEN
      TRUNCATE fanlight.recopy;
    END IF;
  END IF;
END $$;

DROP EVENT TRIGGER IF EXISTS fanlight_before_ddl;
DROP EVENT TRIGGER IF EXISTS fanlight_after_ddl;
DROP EVENT TRIGGER IF EXISTS fanlight_after_drop;
DROP EVENT TRIGGER IF EXISTS fanlight_before_rewrite;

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

-- Which tables the log can follow, and what identifies their rows.

CREATE OR REPLACE FUNCTION fanlight.is_user_schema(schema_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN schema_name !~ '^pg_' AND schema_name NOT IN ('information_schema', 'fanlight');

CREATE OR REPLACE FUNCTION fanlight.in_extension(class regclass, object oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = object AND deptype = 'e');

-- Index columns are numbered from 0 here, as in the catalog document. The result is NULL if the
-- index has an expression or a generated column, because the engine stores neither.
CREATE OR REPLACE FUNCTION fanlight.index_columns(index_id oid) RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT array_agg(a.attnum - 1 ORDER BY n)
    FROM pg_index i, generate_series(0, i.indnkeyatts - 1) n
    LEFT JOIN LATERAL (SELECT attnum, attgenerated FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[n]) a ON true
    WHERE i.indexrelid = index_id
    HAVING bool_and(a.attgenerated IS NOT DISTINCT FROM ''));
END $$;

CREATE OR REPLACE VIEW fanlight.user_tables AS
SELECT c.oid AS id, k.key, u.unsupported, c.relkind = 'r' AND u.unsupported IS NULL AS followed
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN LATERAL (
  SELECT fanlight.index_columns(i.indexrelid) AS key FROM pg_index i
  WHERE c.relkind = 'r' AND i.indrelid = c.oid AND i.indisvalid AND i.indimmediate
    AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END) k ON true,
LATERAL (SELECT CASE
  WHEN c.relkind = 'm' THEN 'it is a materialized view, whose changes are not in the log'
  WHEN c.relkind = 'f' THEN 'it is a foreign table, whose changes are not in the log'
  WHEN c.relkind = 'r' AND c.relpersistence = 'u' THEN 'it is unlogged, so its changes are not in the log'
  WHEN fanlight.in_extension('pg_class', c.oid) THEN 'it belongs to an extension'
  WHEN c.relkind = 'r' AND (k.key IS NULL OR c.relreplident IN ('f', 'n'))
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v')
    THEN 'it has a virtual generated column and no key as its replica identity, so publishing it would make updates fail'
  END AS unsupported) u
WHERE c.relkind IN ('r', 'p', 'm', 'f') AND fanlight.is_user_schema(n.nspname);

-- A type as the catalog document has it. A domain is its base type.
CREATE OR REPLACE FUNCTION fanlight.type_of(type_id oid, typmod int) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  t record;
  element jsonb;
BEGIN
  SELECT typname, typtype, typbasetype, typtypmod, typcollation, typelem, typsubscript, nspname INTO t
  FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace WHERE pg_type.oid = type_id;
  IF t.nspname = 'pg_catalog' AND t.typname IN ('bool', 'int2', 'int4', 'int8', 'float4', 'float8', 'numeric',
      'text', 'varchar', 'bpchar', 'name', 'bytea', 'uuid', 'date', 'time', 'timestamp', 'timestamptz',
      'interval', 'json', 'jsonb', 'record') OR t.typname = 'citext' AND t.typtype = 'b' THEN
    RETURN jsonb_build_object('base', t.typname, 'mod', nullif(typmod + 1, 0));
  ELSIF t.typtype = 'd' THEN
    RETURN fanlight.column_type(t.typbasetype, t.typtypmod, t.typcollation);
  ELSIF t.typtype = 'e' THEN
    RETURN jsonb_build_object('base', 'enum', 'name', t.nspname || '.' || t.typname);
  ELSIF EXISTS (SELECT FROM pg_type WHERE oid = t.typelem AND typarray = type_id) THEN
    element := fanlight.type_of(t.typelem, typmod);
    IF element ->> 'base' <> 'opaque' AND NOT element ? 'array' THEN
      RETURN element || '{"array": true}';
    END IF;
  END IF;
  RETURN jsonb_build_object('base', 'opaque', 'name', t.nspname || '.' || t.typname,
    'composite', nullif(t.typtype = 'c', false),
    'structured', nullif(t.typtype = 'c' OR t.typsubscript = 'array_subscript_handler'::regproc
      OR EXISTS (SELECT FROM pg_cast WHERE castsource = type_id AND casttarget = 'json'::regtype), false));
END $$;

-- Text under a nondeterministic collation is opaque, because even its equality is special.
CREATE OR REPLACE FUNCTION fanlight.column_type(type_id oid, typmod int, collation_id oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF collation_id >= 16384 AND NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = collation_id) THEN
    RETURN jsonb_build_object('base', 'opaque', 'name', format('text COLLATE %s', collation_id::regcollation),
      'nondeterministic', true, 'structured', nullif((SELECT typcategory = 'A' FROM pg_type WHERE oid = type_id), false));
  END IF;
  RETURN fanlight.type_of(type_id, typmod);
END $$;

-- What the engine's copy of a table's rows depends on. If a fact has a new value, the rows read
-- differently now although the log carried no change. Facts that only come or go, as with a new
-- column or a new enum label, leave the copy right.
CREATE OR REPLACE FUNCTION fanlight.row_facts(table_id oid, key int[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    WITH RECURSIVE columns AS (
      SELECT attnum, atttypid, attgenerated, fanlight.column_type(atttypid, -1, attcollation) AS type
      FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped
    ), user_types (id) AS (
      SELECT atttypid FROM columns WHERE atttypid >= 16384
      UNION
      SELECT part.id FROM user_types u JOIN pg_type t ON t.oid = u.id, LATERAL (
        VALUES (t.typelem), (t.typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid) part (id)
      WHERE part.id >= 16384
    )
    SELECT jsonb_object_agg(subject, fact) FROM (
      SELECT 'key', coalesce(key::text, 'all of ' || ARRAY(SELECT attnum FROM columns ORDER BY 1)::text)
      UNION ALL
      SELECT 'column ' || attnum, concat_ws(' ', attgenerated, type -> 'array',
        CASE type ->> 'base' WHEN 'varchar' THEN 'text' WHEN 'opaque' THEN atttypid::text ELSE type ->> 'base' END)
      FROM columns
      UNION ALL
      SELECT 'label ' || e.oid, e.enumlabel FROM user_types u JOIN pg_enum e ON e.enumtypid = u.id
      UNION ALL
      SELECT 'fields ' || u.id,
        ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 ORDER BY attnum)::text
      FROM user_types u JOIN pg_type t ON t.oid = u.id WHERE t.typtype = 'c'
    ) facts (subject, fact));
END $$;

-- What ALTER DATABASE and ALTER ROLE ALL have set for every session here. The database's own prevail.
CREATE OR REPLACE VIEW fanlight.settings AS
SELECT setdatabase, xmin AS version, setconfig FROM pg_db_role_setting
WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()));

-- Changes to roles, REASSIGN OWNED and ALTER DATABASE fire no trigger, and are not in the logical
-- stream. The engine finds their commits in the physical log, and then asks for a new document.

ALTER TABLE fanlight.state DROP IF EXISTS database_facts, DROP IF EXISTS owners,
  ADD IF NOT EXISTS ownership text[],      -- the facts of fanlight.ownership that the document has
  ADD IF NOT EXISTS snapshot text;         -- set only inside fanlight.log_roles

-- The engines' own roles are left out, so that setting up another database disturbs nobody.
CREATE OR REPLACE VIEW fanlight.roles AS
SELECT oid, xmin AS version, rolname, rolsuper, rolinherit, rolbypassrls FROM pg_authid
WHERE NOT (rolreplication AND starts_with(rolname, 'fanlight_'));

-- Part of a segment of the log, as far as it is on disk. Any role with REPLICATION can read as much.
CREATE OR REPLACE FUNCTION fanlight.read_log(segment pg_lsn, skip int, most int) RETURNS bytea
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bytes bigint := least(most, pg_current_wal_flush_lsn() - segment - skip);
BEGIN
  IF bytes <= 0 THEN
    RETURN '';
  END IF;
  RETURN pg_read_binary_file('pg_wal/' || pg_walfile_name(segment + 1), skip, bytes, true);
END $$;

-- Who owns each table, view, function and schema. Built-in objects have OIDs below 16384. The version
-- of the dependency on the owner also shows a change that was undone.
CREATE OR REPLACE VIEW fanlight.ownership AS
SELECT concat_ws(' ', o.id, o.owner, d.xmin) AS fact, coalesce(d.xmin, o.version) AS written_by
FROM (
  SELECT tableoid, oid, relowner, xmin FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v') AND relpersistence = 'p'
  UNION ALL SELECT tableoid, oid, proowner, xmin FROM pg_proc WHERE oid >= 16384
    AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp'))
  UNION ALL SELECT tableoid, oid, nspowner, xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')) o (class, id, owner, version)
LEFT JOIN pg_shdepend d ON d.classid = o.class AND d.objid = o.id AND d.deptype = 'o'
  AND d.dbid = (SELECT oid FROM pg_database WHERE datname = current_database());

-- A row that can be seen while its transaction is in progress is this transaction's own.
CREATE OR REPLACE FUNCTION fanlight.is_own(writer xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  own bigint := pg_current_xact_id_if_assigned()::text;
BEGIN
  RETURN pg_xact_status((own + ((writer::text::bigint - own) & 4294967295))::text::xid8) IS NOT DISTINCT FROM 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN  -- It is older than this one, and was taken for one in the future.
  RETURN false;
END $$;

-- Whether another transaction has changed an owner since the document was written.
CREATE OR REPLACE FUNCTION fanlight.owners_changed() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    WITH unknown AS MATERIALIZED (
      SELECT written_by FROM fanlight.ownership WHERE fact NOT IN (SELECT unnest(ownership) FROM fanlight.state))
    SELECT FROM unknown, fanlight.state WHERE ownership IS NOT NULL AND NOT fanlight.is_own(written_by));
END $$;

CREATE OR REPLACE FUNCTION fanlight.role_stamp() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT md5((role_epoch, (SELECT datdba FROM pg_database WHERE datname = current_database()),
    ARRAY(SELECT version FROM fanlight.settings ORDER BY setdatabase),
    ARRAY(SELECT (oid, version) FROM fanlight.roles ORDER BY oid),
    ARRAY(SELECT (member, roleid, xmin) FROM pg_auth_members ORDER BY member, roleid, xmin::text))::text) FROM fanlight.state);
END $$;

CREATE OR REPLACE FUNCTION fanlight.triggers_enabled() RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT count(*) = 4 FROM pg_event_trigger WHERE starts_with(evtname, 'fanlight_') AND evtenabled = 'A');

-- It equals the document's stamp only if the document has the current roles and owners.
CREATE OR REPLACE FUNCTION fanlight.current_stamp() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF NOT fanlight.triggers_enabled() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'Fanlight''s event triggers are disabled: run fanlight setup again';
  END IF;
  RETURN CASE WHEN fanlight.owners_changed() THEN '' ELSE fanlight.role_stamp() END;
END $$;

-- Logs a document that says which transactions it has seen, in a commit that does nothing else.
CREATE OR REPLACE FUNCTION fanlight.log_roles() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM fanlight.state FOR UPDATE;
  UPDATE fanlight.state SET snapshot = pg_current_snapshot();
  PERFORM fanlight.current_stamp();
  PERFORM fanlight.sync();
  UPDATE fanlight.state SET snapshot = NULL;
END $$;

DROP FUNCTION IF EXISTS fanlight.check_roles, fanlight.role_versions, fanlight.database_facts, fanlight.owners, fanlight.catch_up(text);

-- The catalog document. Every list is ordered, so an unchanged database gives the same text.

-- Members of pg_read_all_data hold the privilege `reading` without a grant.
CREATE OR REPLACE FUNCTION fanlight.grants(acl aclitem[], reading text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object('role', role, 'privilege', privilege) ORDER BY role, privilege) FROM (
    SELECT CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END, privilege_type FROM aclexplode(acl)
    WHERE privilege_type IN ('SELECT', 'USAGE', 'EXECUTE')
    UNION SELECT 'pg_read_all_data', reading WHERE reading IS NOT NULL) grants (role, privilege));
END $$;

-- `source` is a row of pg_collation or pg_database, whose columns differ between versions.
CREATE OR REPLACE FUNCTION fanlight.describe_collation(source jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE
  RETURN jsonb_build_object(
    'provider', CASE WHEN coalesce(source ->> 'collicurules', source ->> 'daticurules') IS NOT NULL THEN 'icu with rules'
      ELSE CASE coalesce(source ->> 'collprovider', source ->> 'datlocprovider')
        WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END END,
    'locale', coalesce(source ->> 'colllocale', source ->> 'colliculocale', source ->> 'collcollate',
      source ->> 'datlocale', source ->> 'daticulocale', source ->> 'datcollate'));

CREATE OR REPLACE FUNCTION fanlight.describe_columns(relation oid, missing jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT jsonb_agg(CASE WHEN attisdropped
      THEN jsonb_build_object('name', attname, 'type', '{"base": "opaque"}'::jsonb, 'dropped', true)
      ELSE jsonb_build_object(
        'name', attname,
        'type', fanlight.column_type(atttypid, atttypmod, attcollation),
        'not_null', nullif(attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = relation AND contype = 'n' AND NOT convalidated AND attnum = ANY (conkey)), false),
        'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
          WHERE c.oid = attcollation AND c.collprovider <> 'd'),
        'generated', (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
          WHERE attgenerated <> '' AND adrelid = relation AND adnum = attnum),
        'unsupported', (SELECT 'it is stored, and a function that it calls may have been replaced since' FROM pg_attrdef d
          WHERE attgenerated = 's' AND adrelid = relation AND adnum = attnum AND EXISTS (SELECT FROM pg_depend
            WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_proc'::regclass
              AND NOT fanlight.in_extension('pg_proc', refobjid))),
        'missing', missing -> attnum::text,
        'grants', CASE WHEN attacl IS NOT NULL THEN fanlight.grants(attacl, NULL) END)
      END ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = relation AND attnum > 0);
END $$;

CREATE OR REPLACE FUNCTION fanlight.describe_relation(c pg_class, missing jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'schema', (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace),
    'name', c.relname,
    'owner', pg_get_userbyid(c.relowner),
    'grants', fanlight.grants(coalesce(c.relacl, acldefault('r', c.relowner)), 'SELECT'),
    'columns', fanlight.describe_columns(c.oid, missing));
END $$;

CREATE OR REPLACE VIEW fanlight.described_tables AS
SELECT c.oid, fanlight.describe_relation(c, t.missing) || jsonb_build_object(
  'id', c.oid::bigint,
  'key', u.key,
  'unsupported', u.unsupported,
  'copying', t.copying,
  'partitioned', c.relkind = 'p',
  'children', (SELECT jsonb_agg(inhrelid::bigint ORDER BY inhrelid) FROM pg_inherits
    WHERE inhparent = c.oid AND NOT inhdetachpending
      AND (SELECT relpersistence <> 't' FROM pg_class WHERE oid = inhrelid)),
  'row_security', c.relrowsecurity,
  'force_row_security', c.relforcerowsecurity,
  'indexes', (
    SELECT jsonb_agg(jsonb_build_object(
      'name', x.relname,
      'unique', i.indisunique,
      'where', pg_get_expr(i.indpred, i.indrelid),
      'columns', (SELECT jsonb_agg(jsonb_build_object('column', number,
          'descending', i.indoption[n - 1] & 1 > 0, 'nulls_first', i.indoption[n - 1] & 2 > 0) ORDER BY n)
        FROM unnest(numbers) WITH ORDINALITY k (number, n))) ORDER BY x.oid)
    FROM pg_index i JOIN pg_class x ON x.oid = i.indexrelid, fanlight.index_columns(i.indexrelid) numbers
    WHERE u.followed AND i.indrelid = c.oid AND i.indisvalid AND numbers IS NOT NULL
      AND x.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')),
  'policies', (
    SELECT jsonb_agg(jsonb_build_object(
      'name', polname,
      'command', CASE polcmd WHEN 'r' THEN 'SELECT' ELSE 'ALL' END,
      'restrictive', NOT polpermissive,
      'roles', ARRAY(SELECT CASE role WHEN 0 THEN 'public' ELSE pg_get_userbyid(role) END FROM unnest(polroles) role),
      'using', pg_get_expr(polqual, polrelid)) ORDER BY polname)
    FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*'))) AS description
FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id LEFT JOIN fanlight.tables t ON t.id = u.id;

CREATE OR REPLACE VIEW fanlight.described_views AS
SELECT c.oid, fanlight.describe_relation(c, NULL) || jsonb_build_object('query', rtrim(pg_get_viewdef(c.oid), ';'))
  || coalesce((SELECT jsonb_object_agg(option_name, option_value::boolean) FROM pg_options_to_table(c.reloptions)
               WHERE option_name IN ('security_invoker', 'security_barrier')), '{}') AS description
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v' AND fanlight.is_user_schema(n.nspname) AND NOT fanlight.in_extension('pg_class', c.oid);

CREATE OR REPLACE FUNCTION fanlight.describe_arguments(p pg_proc, modes "char"[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT jsonb_agg(jsonb_build_object('name', name, 'type', fanlight.type_of(type, -1),
      'default', pg_get_function_arg_default(p.oid, n::int)) ORDER BY n)
    FROM unnest(coalesce(p.proallargtypes, p.proargtypes::oid[]), p.proargmodes, p.proargnames)
      WITH ORDINALITY a (type, mode, name, n)
    WHERE coalesce(mode, 'i') = ANY (modes));
END $$;

-- An extension's functions are left out: the engine has its own for citext, and cannot run others.
CREATE OR REPLACE VIEW fanlight.described_functions AS
SELECT p.oid, jsonb_build_object(
  'schema', n.nspname,
  'name', p.proname,
  'owner', pg_get_userbyid(p.proowner),
  'grants', fanlight.grants(coalesce(p.proacl, acldefault('f', p.proowner)), NULL),
  'args', fanlight.describe_arguments(p, '{i,b}'),
  'result', fanlight.type_of(CASE t.typtype WHEN 'c' THEN 'record'::regtype ELSE t.oid END, -1),
  'returns_set', p.proretset,
  'columns', CASE t.typtype
    WHEN 'c' THEN (SELECT jsonb_agg(jsonb_build_object('name', attname, 'type', fanlight.type_of(atttypid, atttypmod)) ORDER BY attnum)
                   FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped)
    ELSE fanlight.describe_arguments(p, '{o,b,t}') END,
  'language', l.lanname,
  'body', CASE WHEN p.prosqlbody IS NULL THEN p.prosrc ELSE pg_get_function_sqlbody(p.oid) END,
  'volatility', CASE p.provolatile WHEN 'i' THEN 'immutable' WHEN 's' THEN 'stable' ELSE 'volatile' END,
  'strict', p.proisstrict,
  'variadic', p.provariadic <> 0,
  'security_definer', p.prosecdef,
  'settings', (SELECT jsonb_object_agg(option_name, option_value) FROM pg_options_to_table(p.proconfig))) AS description
FROM pg_proc p
JOIN pg_namespace n ON n.oid = p.pronamespace
JOIN pg_language l ON l.oid = p.prolang
JOIN pg_type t ON t.oid = p.prorettype
WHERE p.oid >= 16384 AND p.prokind = 'f' AND t.typname NOT IN ('trigger', 'event_trigger')
  AND fanlight.is_user_schema(n.nspname) AND NOT fanlight.in_extension('pg_proc', p.oid);

-- Before PostgreSQL 16, a membership has no inherit_option, and the member's own setting decides.
CREATE OR REPLACE VIEW fanlight.described_roles AS
SELECT r.oid, jsonb_build_object(
  'id', r.oid::bigint,
  'name', r.rolname,
  'superuser', r.rolsuper,
  'bypass_rls', r.rolbypassrls,
  'inherits', ARRAY(
    SELECT pg_get_userbyid(roleid) FROM pg_auth_members m
    WHERE member = r.oid AND coalesce((to_jsonb(m) -> 'inherit_option')::boolean, r.rolinherit)
    UNION SELECT 'pg_database_owner' FROM pg_database WHERE datname = current_database() AND datdba = r.oid
    ORDER BY 1)) AS description
FROM fanlight.roles r;

-- A custom setting often holds a secret, so only an empty value is given.
CREATE OR REPLACE VIEW fanlight.described_settings AS
SELECT DISTINCT ON (name) name, CASE WHEN name = 'search_path' OR option_value = ''
  THEN jsonb_build_object('value', option_value) ELSE '{"withheld": true}' END AS description
FROM fanlight.settings, pg_options_to_table(setconfig), lower(option_name) name
WHERE name = 'search_path' OR strpos(name, '.') > 0
ORDER BY name, setdatabase DESC;

CREATE OR REPLACE FUNCTION fanlight.document() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN json_strip_nulls(jsonb_build_object(
    'version', 1,
    'trigger', jsonb_build_object('role_stamp', fanlight.role_stamp(), 'role_epoch', (SELECT role_epoch FROM fanlight.state),
      'settings_stamp', (SELECT string_agg(version::text, ' ' ORDER BY setdatabase) FROM fanlight.settings),
      'snapshot', (SELECT snapshot FROM fanlight.state)),
    'collation', (SELECT fanlight.describe_collation(to_jsonb(d)) FROM pg_database d WHERE datname = current_database()),
    'roles', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_roles),
    'tables', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_tables),
    'views', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_views),
    'functions', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_functions),
    'settings', (SELECT jsonb_object_agg(name, description) FROM fanlight.described_settings),
    'citext_schema', (SELECT nspname FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace WHERE extname = 'citext'),
    'operators', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', oprname,
        'left', CASE WHEN oprleft <> 0 THEN fanlight.type_of(oprleft, -1) END, 'right', fanlight.type_of(oprright, -1)) ORDER BY o.oid)
      FROM pg_operator o JOIN pg_namespace n ON n.oid = oprnamespace
      WHERE o.oid >= 16384 AND oprright <> 0 AND NOT fanlight.in_extension('pg_operator', o.oid)),
    'casts', (
      SELECT jsonb_agg(jsonb_build_object('from', fanlight.type_of(castsource, -1), 'to', fanlight.type_of(casttarget, -1)) ORDER BY oid)
      FROM pg_cast c WHERE oid >= 16384 AND castmethod = 'f' AND NOT fanlight.in_extension('pg_cast', oid)
        AND NOT EXISTS (SELECT FROM pg_type WHERE oid IN (castsource, casttarget) AND typtype IN ('d', 'm'))),
    'schemas', (
      SELECT jsonb_agg(jsonb_build_object('name', nspname, 'owner', pg_get_userbyid(nspowner),
        'grants', fanlight.grants(coalesce(nspacl, acldefault('n', nspowner)), 'USAGE')) ORDER BY oid)
      FROM pg_namespace WHERE fanlight.is_user_schema(nspname)),
    'enums', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', typname,
        'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)) ORDER BY t.oid)
      FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typtype = 'e' AND fanlight.is_user_schema(nspname)),
    'domains', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', typname, 'type', fanlight.type_of(t.oid, -1),
        'not_null', typnotnull,
        'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
          WHERE c.oid = typcollation AND c.collprovider <> 'd'),
        'checks', (SELECT jsonb_agg(jsonb_build_object('name', conname, 'expr', pg_get_expr(conbin, 0)) ORDER BY conname)
                   FROM pg_constraint WHERE contypid = t.oid AND contype = 'c')) ORDER BY t.oid)
      FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typtype = 'd' AND fanlight.is_user_schema(nspname))
  )::json);
END $$;

-- Keeping the publication, the catalog document and the engine's copy of the rows exact.

-- PostgreSQL refuses updates of a published table that has no replica identity, so a table
-- without a key gets FULL. It gets its old identity back when it gains a key.
CREATE OR REPLACE FUNCTION fanlight.fix_identities() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT u.id, u.followed, u.key, c.relreplident, known.old_identity
           FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id LEFT JOIN fanlight.tables known ON known.id = u.id
  LOOP
    IF t.followed AND t.relreplident <> 'f' AND (t.key IS NULL OR t.relreplident = 'n') THEN
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', t.id::regclass);
      INSERT INTO fanlight.tables (id, old_identity) VALUES (t.id, t.relreplident)
      ON CONFLICT (id) DO UPDATE SET old_identity = excluded.old_identity;
    ELSIF t.old_identity = 'd' AND t.relreplident = 'f' AND (t.key IS NOT NULL OR NOT t.followed) THEN
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT', t.id::regclass);
      UPDATE fanlight.tables SET old_identity = NULL WHERE id = t.id;
    END IF;
  END LOOP;
END $$;

-- Publishes every table that the log can follow, and lets the engine read it. The result lists
-- the tables of which the engine has no copy, or one that is no longer right.
CREATE OR REPLACE FUNCTION fanlight.publish_tables(engine name) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  t record;
  outdated oid[] := '{}';
  changed boolean;
BEGIN
  DELETE FROM fanlight.tables WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id);
  FOR t IN SELECT u.id, u.followed, c.relnamespace, known.facts AS old_facts, fanlight.row_facts(u.id, u.key) AS facts,
             EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                     WHERE prrelid = u.id AND pubname = 'fanlight') AS published,
             (SELECT coalesce(jsonb_object_agg(attnum, array_to_string(attmissingval, '')), '{}')
              FROM pg_attribute WHERE attrelid = u.id AND atthasmissing AND NOT attisdropped) AS missing
           FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id LEFT JOIN fanlight.tables known ON known.id = u.id
           ORDER BY u.id
  LOOP
    IF t.published <> t.followed THEN
      EXECUTE format('ALTER PUBLICATION fanlight %s TABLE ONLY %s', CASE WHEN t.followed THEN 'ADD' ELSE 'DROP' END, t.id::regclass);
      UPDATE fanlight.tables SET copying = NULL, attempt = NULL WHERE id = t.id AND copying IS NOT NULL;
    END IF;
    CONTINUE WHEN NOT t.followed;
    IF NOT has_schema_privilege(engine, t.relnamespace, 'USAGE') THEN
      EXECUTE format('GRANT USAGE ON SCHEMA %s TO %I', t.relnamespace::regnamespace, engine);
    END IF;
    IF NOT has_table_privilege(engine, t.id, 'SELECT') THEN
      EXECUTE format('GRANT SELECT ON %s TO %I', t.id::regclass, engine);
    END IF;
    changed := NOT t.published OR t.old_facts IS NULL
      OR t.old_facts <> t.facts AND EXISTS (SELECT FROM jsonb_each(t.old_facts) WHERE t.facts -> key <> value);
    IF changed THEN
      outdated := outdated || t.id;
    END IF;
    -- VACUUM FULL makes PostgreSQL forget a missing value, but the engine's rows still lack the column.
    IF changed OR t.old_facts <> t.facts THEN
      INSERT INTO fanlight.tables AS known (id, facts, missing) VALUES (t.id, t.facts, t.missing)
      ON CONFLICT (id) DO UPDATE SET facts = t.facts, missing = CASE WHEN changed THEN '{}' ELSE known.missing END || t.missing;
    END IF;
  END LOOP;
  RETURN outdated;
END $$;

-- Puts a table's rows into the log. They go in batches, because PostgreSQL takes several times as
-- long to send a message for each row. concat prints a value as COPY does, and runs no user's cast.
CREATE OR REPLACE FUNCTION fanlight.resend_rows(id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  fields text := (
    SELECT string_agg(format(CASE WHEN atttypid < 16384 AND typcategory IN ('B', 'D', 'N', 'T')
        THEN 'CASE num_nulls(%I) WHEN 0 THEN concat(%1$I) END'
        ELSE $f$CASE num_nulls(%I) WHEN 0 THEN replace(replace(replace(concat(%1$I) COLLATE "C", '\', '\\'), E'\t', '\t'), E'\n', '\n') END$f$
      END, attname), ', ' ORDER BY attnum)
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = id AND attnum > 0 AND attgenerated = '');
  line text;
  batch text[];
  bytes int := 0;
BEGIN
  FOR line IN EXECUTE format($f$SELECT array_to_string(ARRAY[%s]::text[], E'\t', '\N') || E'\n' FROM ONLY %s$f$, fields, id::regclass)
  LOOP
    batch := batch || line;
    bytes := bytes + octet_length(line);
    IF bytes >= 256 * 1024 THEN
      INSERT INTO fanlight.resend VALUES (id, array_to_string(batch, ''));
      batch := NULL;
      bytes := 0;
    END IF;
  END LOOP;
  INSERT INTO fanlight.resend SELECT id, array_to_string(batch, '') WHERE bytes > 0;
END $$;

-- Planning a query computes the constant parts of its table's index and statistics expressions, as
-- the current user. Here that is a superuser, who must not run another role's code. The answer
-- lasts, because creating either waits for this transaction.
CREATE OR REPLACE FUNCTION fanlight.plans_run_user_code(ids oid[]) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (
    SELECT FROM pg_depend d
    LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
    JOIN pg_proc p ON p.oid = CASE d.refclassid WHEN 'pg_proc'::regclass THEN d.refobjid ELSE o.oprcode::oid END
    JOIN pg_authid owner ON owner.oid = p.proowner
    WHERE NOT owner.rolsuper AND (d.classid, d.objid) IN (
      SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = ANY (ids)
      UNION ALL SELECT 'pg_statistic_ext'::regclass::oid, oid FROM pg_statistic_ext WHERE stxrelid = ANY (ids)));

-- The settings fix the text of values, which the document holds in expressions and missing values.
CREATE OR REPLACE FUNCTION fanlight.sync() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET row_security = off SET client_min_messages = warning
SET DateStyle = 'ISO, MDY' SET IntervalStyle = postgres SET TimeZone = 'UTC' SET extra_float_digits = 3
SET bytea_output = hex SET lc_monetary = 'C' SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
DECLARE
  engine_role name;
  outdated oid[];
  had_rows oid[];
  small oid[];
  latest text;
BEGIN
  UPDATE fanlight.state SET syncing = true RETURNING engine INTO engine_role;
  had_rows := ARRAY(SELECT id FROM fanlight.tables WHERE facts IS NOT NULL);
  PERFORM fanlight.fix_identities();
  outdated := fanlight.publish_tables(engine_role);
  IF NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, 'fanlight_')) THEN
    -- Nobody holds a copy. A slot that is created now waits for this transaction.
    outdated := '{}';
  ELSIF outdated <> '{}' THEN
    small := fanlight.mark_copies(outdated, had_rows);
  END IF;

  INSERT INTO fanlight.resend SELECT id, NULL FROM unnest(outdated) id;
  UPDATE fanlight.state SET role_epoch = role_epoch + fanlight.owners_changed()::int, ownership = ARRAY(SELECT fact FROM fanlight.ownership);
  latest := fanlight.document();
  UPDATE fanlight.catalog SET document = latest WHERE document <> latest;
  PERFORM fanlight.resend_rows(id) FROM unnest(small) id;
  DELETE FROM fanlight.resend;  -- TRUNCATE would wait for a running pg_dump.
  UPDATE fanlight.state SET syncing = false;
END $$;

-- Brings the document up to date with changes that fired no trigger.
CREATE OR REPLACE FUNCTION fanlight.catch_up() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.sync();
END $$;

-- A copy reads at an old snapshot, to which a truncated or rewritten table looks empty. This locks
-- the tables, and tells whether each still has the name and the file that it has in the snapshot.
CREATE OR REPLACE FUNCTION fanlight.hold_tables() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT u.id, c.relfilenode, format('%I.%I', n.nspname, c.relname) AS name
           FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id JOIN pg_namespace n ON n.oid = c.relnamespace
           WHERE u.followed
  LOOP
    EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', t.name);
    IF t.name::regclass <> t.id OR pg_relation_filenode(t.id) <> t.relfilenode THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
  RETURN false;
END $$;

-- A slot keeps the log from a record of running transactions on, and a new reader must read all of
-- that again. PostgreSQL writes such a record every 15 s. From version 16 it can be asked for more.
CREATE OR REPLACE FUNCTION fanlight.mark_restart_point(slot name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 160000 AND EXISTS (
      SELECT FROM pg_replication_slots WHERE slot_name = slot AND confirmed_flush_lsn - restart_lsn > 4 * 1024 * 1024) THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;

-- Tables that are copied again after the migration that voided them, while the others go on.

-- Decides how the rows of voided tables reach the engine. Those in the result are small, and the
-- caller sends them in this transaction. The others are marked, and the engine copies them afterwards.
-- `kept_rows` lists tables that the transaction did not rewrite. Its snapshot may be too old for them.
CREATE OR REPLACE FUNCTION fanlight.mark_copies(voided oid[], kept_rows oid[]) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  room bigint := (SELECT resend_bytes FROM fanlight.state);
  small oid[] := '{}';
  t record;
  marked boolean;
BEGIN
  -- An open transaction's changes would be logged as the table was when they were made.
  FOR t IN SELECT id FROM unnest(voided) id LOOP
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', t.id::regclass);
  END LOOP;
  FOR t IN SELECT id, CASE WHEN pg_relation_size(id) > 0 THEN pg_table_size(id) ELSE 0 END AS bytes
           FROM unnest(voided) id ORDER BY bytes, id
  LOOP
    marked := t.bytes > 0 AND (t.bytes > room OR fanlight.plans_run_user_code(ARRAY[t.id])
      OR t.id = ANY (kept_rows) AND current_setting('transaction_isolation') <> 'read committed');
    UPDATE fanlight.tables SET copying = CASE WHEN marked THEN nextval('fanlight.resend_n_seq') END, attempt = NULL WHERE id = t.id;
    IF t.bytes > 0 AND NOT marked THEN
      small := small || t.id;
      room := room - t.bytes;
    END IF;
  END LOOP;
  RETURN small;
END $$;

-- Starts an attempt at copying a marked table, and ends any other. The result is NULL if the table is
-- not marked. Like the next function, it gives up on a lock before a deadlock could abort a migration.
CREATE OR REPLACE FUNCTION fanlight.begin_copy(table_id oid) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
  UPDATE fanlight.tables SET attempt = nextval('fanlight.resend_n_seq') WHERE id = table_id AND copying IS NOT NULL RETURNING attempt
$$;

-- Logs a step of an attempt, which the engine has packed. The last one clears the mark. The result is a
-- position before the step's commit, or NULL if the attempt is over. The row lock puts every step in
-- the log before whatever ends its attempt.
CREATE OR REPLACE FUNCTION fanlight.send_copy(table_id oid, attempt bigint, ops bytea, last boolean) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
DECLARE
  step bigint;
BEGIN
  IF last THEN
    PERFORM FROM fanlight.state FOR UPDATE;
  END IF;
  PERFORM FROM fanlight.tables t WHERE t.id = table_id AND t.attempt = send_copy.attempt FOR SHARE;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  INSERT INTO fanlight.resend (table_id, ops) VALUES (table_id, ops) RETURNING n INTO step;
  DELETE FROM fanlight.resend WHERE n = step;
  IF last THEN
    UPDATE fanlight.tables SET copying = NULL, attempt = NULL WHERE id = table_id;
    PERFORM fanlight.catch_up();
  END IF;
  RETURN pg_current_wal_insert_lsn();
END $$;

-- Clears all marks, for a copy of every table. Whoever still follows the log must make one too.
CREATE OR REPLACE FUNCTION fanlight.abandon_copies() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM fanlight.state FOR UPDATE;
  IF EXISTS (SELECT FROM fanlight.tables WHERE copying IS NOT NULL) THEN
    TRUNCATE fanlight.recopy;
    UPDATE fanlight.tables SET copying = NULL, attempt = NULL WHERE copying IS NOT NULL;
    PERFORM fanlight.catch_up();
  END IF;
END $$;

-- The event triggers. They fire in every session, also under session_replication_role = replica.

-- Commands that change nothing in the document, and must not wait for other DDL. In a database
-- that was restored without its rows or without the engine's role, every command is ignored.
CREATE OR REPLACE FUNCTION fanlight.is_ignored(tag text) RETURNS boolean LANGUAGE sql STABLE
  RETURN tag IN ('COMMENT', 'SECURITY LABEL', 'REFRESH MATERIALIZED VIEW', 'REINDEX')
    OR tag ~ ' (SEQUENCE|TRIGGER|SUBSCRIPTION)$' AND tag <> 'DROP SEQUENCE'
    OR NOT EXISTS (SELECT FROM fanlight.state JOIN pg_roles ON rolname = engine WHERE NOT syncing);

-- Commands that applications run on temporary tables, where they must not wait for other DDL either.
CREATE OR REPLACE FUNCTION fanlight.may_be_temporary(tag text) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN tag IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE INDEX', 'DROP TABLE');

-- Locking before the command takes its own locks keeps two DDL transactions from deadlocking.
-- It is only an ordering: fanlight.sync locks in any case.
CREATE OR REPLACE FUNCTION fanlight.before_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- DROP INDEX CONCURRENTLY fails if its transaction has written, and a row lock is a write.
  IF fanlight.is_ignored(tg_tag) OR tg_tag = 'DROP INDEX' AND current_query() ~* 'concurrently' THEN
    RETURN;
  END IF;
  IF tg_tag <> 'CREATE INDEX' AND NOT (fanlight.may_be_temporary(tg_tag)
      AND (pg_my_temp_schema() <> 0 OR current_query() ~* '\m(pg_)?temp(orary)?\M')) THEN
    PERFORM FROM fanlight.state FOR UPDATE;
  END IF;
  IF fanlight.owners_changed() THEN  -- This command may hide that.
    PERFORM fanlight.catch_up();
  END IF;
  IF tg_tag = 'ALTER TABLE' AND current_query() ~* 'concurrently' THEN
    UPDATE fanlight.state SET id = id;
  END IF;
END $$;

-- DETACH PARTITION CONCURRENTLY acts at a commit of its own, before its event trigger fires.
CREATE OR REPLACE FUNCTION fanlight.before_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.sync();
  RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS before_commit ON fanlight.state;
CREATE CONSTRAINT TRIGGER before_commit AFTER UPDATE OF id ON fanlight.state INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION fanlight.before_commit();
ALTER TABLE fanlight.state ENABLE ALWAYS TRIGGER before_commit;

CREATE OR REPLACE FUNCTION fanlight.after_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF fanlight.is_ignored(tg_tag) THEN
    RETURN;
  ELSIF tg_event = 'sql_drop' THEN
    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary) THEN
      PERFORM fanlight.sync();
    END IF;
  ELSIF tg_tag = 'DROP INDEX' THEN
    PERFORM fanlight.catch_up();
  ELSIF NOT fanlight.may_be_temporary(tg_tag) THEN
    PERFORM fanlight.sync();
  ELSIF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
    PERFORM fanlight.sync();
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fanlight.before_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE fanlight.tables SET facts = NULL WHERE id = pg_event_trigger_table_rewrite_oid();
END $$;

-- Only the engine may use the schema, whatever default privileges the database has. The database's
-- owner may read the tables, because pg_dump fails without that.
DO $$
DECLARE
  engine name := (SELECT engine FROM fanlight.state);
  others text := (SELECT concat_ws(', ', 'PUBLIC', string_agg(DISTINCT grantee::regrole::text, ', '))
                  FROM pg_default_acl, aclexplode(defaclacl) WHERE grantee <> 0 AND grantee <> current_user::text::regrole);
BEGIN
  EXECUTE format('REVOKE ALL ON SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL TABLES IN SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL FUNCTIONS IN SCHEMA fanlight FROM %s', others);
  EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), engine);
  EXECUTE format('GRANT USAGE ON SCHEMA fanlight TO %I', engine);
  EXECUTE format('GRANT SELECT ON fanlight.catalog TO %I', engine);
  EXECUTE format('GRANT SELECT, UPDATE ON fanlight.control TO %I', engine);
  EXECUTE format('GRANT EXECUTE ON FUNCTION fanlight.read_log, fanlight.current_stamp, fanlight.log_roles, '
    'fanlight.catch_up, fanlight.hold_tables, '
    'fanlight.mark_restart_point, fanlight.begin_copy, fanlight.send_copy, fanlight.abandon_copies TO %I', engine);
  GRANT USAGE ON SCHEMA fanlight TO pg_database_owner;
  GRANT SELECT ON fanlight.catalog, fanlight.control, fanlight.recopy, fanlight.resend, fanlight.resend_n_seq,
    fanlight.state, fanlight.tables TO pg_database_owner;
END $$;

CREATE EVENT TRIGGER fanlight_before_ddl ON ddl_command_start EXECUTE FUNCTION fanlight.before_ddl();
CREATE EVENT TRIGGER fanlight_after_ddl ON ddl_command_end EXECUTE FUNCTION fanlight.after_ddl();
CREATE EVENT TRIGGER fanlight_after_drop ON sql_drop WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION fanlight.after_ddl();
CREATE EVENT TRIGGER fanlight_before_rewrite ON table_rewrite EXECUTE FUNCTION fanlight.before_rewrite();
ALTER EVENT TRIGGER fanlight_before_ddl ENABLE ALWAYS;
ALTER EVENT TRIGGER fanlight_after_ddl ENABLE ALWAYS;
ALTER EVENT TRIGGER fanlight_after_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER fanlight_before_rewrite ENABLE ALWAYS;

SELECT fanlight.sync();

COMMIT;
