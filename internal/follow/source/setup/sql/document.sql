-- The catalog document. Every list is ordered, so an unchanged database gives the same text.

CREATE OR REPLACE FUNCTION fanlight.describe_columns(relation oid, missing jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT jsonb_agg(CASE WHEN attisdropped
      THEN jsonb_build_object('name', attname, 'type', '{"base": "opaque"}'::jsonb, 'dropped', true)
      ELSE jsonb_build_object(
        'name', attname,
        'type', fanlight.column_type(atttypid, atttypmod, attcollation),
        'domain', fanlight.domain_of(atttypid),
        'not_null', nullif(attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = relation AND contype = 'n' AND NOT convalidated AND attnum = ANY (conkey)), false),
        'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
          WHERE c.oid = attcollation AND c.collprovider <> 'd'),
        'generated', (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
          WHERE attgenerated <> '' AND adrelid = relation AND adnum = attnum),
        'bindings', (SELECT fanlight.bindings('pg_attrdef', oid, adbin) FROM pg_attrdef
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
      'bindings', fanlight.bindings('pg_policy', oid, polqual),
      'using', pg_get_expr(polqual, polrelid)) ORDER BY polname)
    FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*'))) AS description
FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id LEFT JOIN fanlight.tables t ON t.id = u.id;

CREATE OR REPLACE VIEW fanlight.described_views AS
SELECT c.oid, fanlight.describe_relation(c, NULL) || jsonb_build_object('query', rtrim(pg_get_viewdef(c.oid), ';'),
    'bindings', (SELECT fanlight.bindings('pg_rewrite', oid, ev_action) FROM pg_rewrite WHERE ev_class = c.oid AND ev_type = '1'))
  || coalesce((SELECT jsonb_object_agg(option_name, option_value::boolean) FROM pg_options_to_table(c.reloptions)
               WHERE option_name IN ('security_invoker', 'security_barrier')), '{}') AS description
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v' AND fanlight.is_user_schema(n.nspname) AND NOT fanlight.in_extension('pg_class', c.oid);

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

CREATE OR REPLACE FUNCTION fanlight.document() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN json_strip_nulls((jsonb_build_object(
    'version', 1,
    'trigger', jsonb_build_object('role_stamp', fanlight.role_stamp(), 'role_epoch', (SELECT role_epoch FROM fanlight.state),
      'settings_stamp', fanlight.settings_stamp(),
      'snapshot', (SELECT snapshot FROM fanlight.state)),
    'collation', (SELECT fanlight.describe_collation(to_jsonb(d)) FROM pg_database d WHERE datname = current_database()),
    'roles', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_roles),
    'tables', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_tables),
    'views', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_views)
  ) || fanlight.described_settings() || fanlight.described_names())::json);
END $$;
