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
