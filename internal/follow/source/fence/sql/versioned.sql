-- Each row of the catalogs that a description reads, with the kind and bare name of what it bears on. A row's xmin changes with every
-- update, also one that restores it. VACUUM, ANALYZE and CREATE INDEX write to pg_class in place.
WITH relations AS MATERIALIZED (
  SELECT oid, xmin, relname, relkind, relnamespace FROM pg_class
  WHERE oid >= 16384 AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
    -- No query can name the setup's own.
    AND (relnamespace IS DISTINCT FROM to_regnamespace('fanlight') OR oid IN (SELECT inhrelid FROM pg_inherits))
), readable AS MATERIALIZED (
  SELECT relname FROM relations WHERE relkind IN ('r', 'p', 'v')
), types AS MATERIALIZED (
  SELECT oid, xmin, typname, typnamespace FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND (typarray <> 0 OR typelem = 0)
    AND typnamespace NOT IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp'))
), edited (name, oid, xmin) AS MATERIALIZED (
  SELECT proname, oid, xmin FROM pg_proc p WHERE oid < 10000 AND EDITED{p}
  UNION ALL SELECT oprname, oid, xmin FROM pg_operator o WHERE oid < 10000 AND EDITED{o}
), database AS (
  SELECT oid, xmin FROM pg_database WHERE datname = current_database()
), shares (kind, name, relation, id, version) AS (
  -- An index or a sequence can hide something of its name.
  SELECT CASE WHEN relkind IN ('r', 'p', 'v', 'm', 'f') THEN 'relation' WHEN relkind = 'c' OR relname IN (SELECT relname FROM readable) THEN 'name' ELSE 'other' END,
    relname, oid, oid::int8, xmin FROM relations
  UNION ALL SELECT CASE relkind WHEN 'c' THEN 'name' ELSE 'relation' END, relname, r.oid, (r.oid::int8 << 16) + attnum, a.xmin
    FROM relations r JOIN pg_attribute a ON attrelid = r.oid WHERE attrelid >= 16384 AND attnum > 0 AND relkind IN ('r', 'p', 'v', 'c')
  -- A policy's command never changes, and no query is under one for writes.
  UNION ALL SELECT CASE WHEN polcmd IN ('r', '*') THEN 'relation' ELSE 'detail' END, relname, r.oid, p.oid::int8, p.xmin
    FROM relations r JOIN pg_policy p ON polrelid = r.oid
  UNION ALL SELECT 'relation', relname, r.oid, w.oid::int8, w.xmin FROM relations r JOIN pg_rewrite w ON ev_class = r.oid WHERE ev_type = '1'
  UNION ALL SELECT 'relation', r.relname, r.oid, child.oid::int8, i.xmin FROM relations r JOIN pg_inherits i ON inhparent = r.oid
    JOIN relations child ON child.oid = inhrelid WHERE r.relkind <> 'I'
  UNION ALL SELECT 'detail', relname, r.oid, indexrelid::int8, i.xmin FROM relations r JOIN pg_index i ON indrelid = r.oid
  UNION ALL SELECT 'detail', r.relname, r.oid, -x.oid::int8, x.xmin FROM relations r JOIN pg_index ON indrelid = r.oid JOIN relations x ON x.oid = indexrelid
  UNION ALL SELECT 'detail', relname, r.oid, c.oid::int8, c.xmin FROM relations r JOIN pg_constraint c ON conrelid = r.oid WHERE contype = 'n'
  UNION ALL SELECT 'detail', relname, r.oid, s.oid::int8, s.xmin FROM relations r JOIN pg_statistic_ext s ON stxrelid = r.oid
  -- A schema that had another name for a while may have put all that is in it on a search path.
  UNION ALL SELECT CASE WHEN relkind IN ('r', 'p', 'v', 'm', 'f') THEN 'relation' ELSE 'name' END, relname, r.oid, -r.oid::int8, n.xmin
    FROM relations r JOIN pg_namespace n ON n.oid = relnamespace
    WHERE (relkind IN ('r', 'p', 'v', 'm', 'f', 'c') OR (relname IN (SELECT relname FROM readable)) IS TRUE)
      AND nspname <> 'fanlight' AND NOT starts_with(nspname, 'pg_')
), rows (kind, name, id, version) AS (
  SELECT 'name', typname, oid::int8, xmin FROM types
  UNION ALL SELECT 'name', typname, e.oid::int8, e.xmin FROM types t JOIN pg_enum e ON enumtypid = t.oid
  UNION ALL SELECT 'name', typname, c.oid::int8, c.xmin FROM types t JOIN pg_constraint c ON contypid = t.oid
  UNION ALL SELECT CASE WHEN nspname = 'fanlight' THEN 'setup' ELSE 'name' END, CASE WHEN nspname = 'fanlight' THEN '' ELSE proname END, p.oid::int8, p.xmin
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE (p.oid >= 16384 OR proacl IS NOT NULL OR prolang NOT IN (12, 13) AND prosqlbody IS NULL) AND NOT starts_with(nspname, 'pg_temp')
  UNION ALL SELECT 'name', oprname, oid::int8, xmin FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT 'name', collname, oid::int8, xmin FROM pg_collation WHERE oid >= 16384
  UNION ALL SELECT 'name', nspname, oid::int8, xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_') OR nspname = 'pg_catalog'
  UNION ALL SELECT 'name', cfgname, oid::int8, xmin FROM pg_ts_config WHERE cfgname IN ('simple', 'english')
  UNION ALL SELECT 'name', cfgname, (mapcfg::int8 << 16) + (maptokentype << 8) + mapseqno, m.xmin
    FROM pg_ts_config c JOIN pg_ts_config_map m ON mapcfg = c.oid WHERE cfgname IN ('simple', 'english')
  UNION ALL SELECT 'name', used_by, d.oid::int8, d.xmin FROM pg_ts_dict d JOIN (VALUES ('simple'::name, 'simple'::name),
    ('simple', 'english'), ('english_stem', 'english'), ('unaccent', 'unaccent')) uses (dictname, used_by) USING (dictname)
  -- These count their schema's version as relations do.
  UNION ALL SELECT kind, name, -id::int8, n.xmin FROM pg_namespace n JOIN (
    SELECT 'name', typname, oid, typnamespace FROM types
    UNION ALL SELECT 'name', proname, oid, pronamespace FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT 'name', oprname, oid, oprnamespace FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT 'name', collname, oid, collnamespace FROM pg_collation WHERE oid >= 16384) inside (kind, name, id, schema) ON n.oid = schema
    WHERE nspname <> 'fanlight' AND NOT starts_with(nspname, 'pg_')
  -- With another ID than above, since two equal rows would cancel out.
  UNION ALL SELECT 'name', name, oid::int8 << 32, xmin FROM edited
  UNION ALL SELECT 'edited', '', oid::int8, xmin FROM edited
  UNION ALL SELECT 'builtin', '', oid::int8, xmin FROM pg_collation WHERE oid < 16384
  UNION ALL SELECT 'builtin', '', oid::int8, xmin FROM pg_type WHERE oid < 10000
  UNION ALL SELECT 'builtin', '', oid::int8, xmin FROM pg_cast WHERE oid < 16384
  UNION ALL SELECT 'builtin', '', aggfnoid::int8, xmin FROM pg_aggregate WHERE aggfnoid::oid < 10000
  UNION ALL SELECT 'builtin', '', -(SELECT count(*) FROM pg_proc WHERE oid < 10000) - (SELECT count(*) FROM pg_operator WHERE oid < 10000), '0'
  -- Casts and orders count for the type that they came with, which is the newer one.
  UNION ALL SELECT 'cast', coalesce(e.typname, t.typname), c.oid::int8, c.xmin FROM pg_cast c JOIN pg_type t ON t.oid = greatest(castsource, casttarget)
    LEFT JOIN pg_type e ON e.oid = t.typelem AND e.typarray = t.oid WHERE c.oid >= 16384
  UNION ALL SELECT 'order', typname, c.oid::int8, c.xmin FROM pg_opclass c JOIN pg_type t ON t.oid = opcintype
    WHERE c.oid >= 16384 AND opcmethod IN (ORDERING)

  UNION ALL SELECT 'role', rolname, hashtext((r.oid, rolsuper, rolinherit, rolbypassrls)::text), coalesce(v.version, '0')
    FROM pg_roles r LEFT JOIN fanlight.role_versions() v ON v.id = r.oid
  UNION ALL SELECT 'role', rolname, (roleid::int8 << 32) + grantor::int8, m.xmin FROM pg_roles r JOIN pg_auth_members m ON member = r.oid
  UNION ALL SELECT 'rolename', rolname, oid::int8, '0' FROM pg_roles
  UNION ALL SELECT 'owner', '', oid::int8, xmin FROM database
  UNION ALL SELECT 'settings', coalesce(rolname, ''), (setrole::int8 << 32) + setdatabase::int8, s.xmin FROM pg_db_role_setting s LEFT JOIN pg_roles r ON r.oid = setrole
    WHERE setdatabase IN (0, (SELECT oid FROM database))
  UNION ALL SELECT 'row', concat('setting ', setrole, ' ', setdatabase, '/'), 0, '0' FROM pg_db_role_setting WHERE setdatabase IN (0, (SELECT oid FROM database))
  UNION ALL SELECT 'row', concat('member ', member, '/', roleid), 0, '0' FROM pg_auth_members
    WHERE int4in(textout(current_setting('server_version_num'))) < 160000
  UNION ALL SELECT 'setup', '', oid::int8, xmin FROM pg_class WHERE relnamespace = to_regnamespace('fanlight')
  UNION ALL SELECT 'setup', '', 0, xmin FROM pg_description WHERE (objoid, classoid) = (to_regnamespace('fanlight'), 'pg_namespace'::regclass)
  UNION ALL SELECT 'extension', '', oid::int8, xmin FROM pg_extension
  UNION ALL SELECT 'extension', '', (classid::int8 << 32) + objid::int8, xmin FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e'
  UNION ALL SELECT 'publication', '', oid::int8, xmin FROM pg_publication
  UNION ALL SELECT 'publication', '', oid::int8, xmin FROM pg_publication_rel
)
