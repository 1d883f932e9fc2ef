-- The catalog document. Every list is ordered, so an unchanged database gives the same text.

CREATE OR REPLACE FUNCTION fanlight.describe_columns(relation oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  root CONSTANT oid := pg_partition_root(relation);
BEGIN
  RETURN (
    SELECT jsonb_agg(CASE WHEN attisdropped
      THEN jsonb_build_object('name', attname, 'type', '{"base": "opaque"}'::jsonb, 'dropped', true)
      ELSE jsonb_build_object(
        'name', attname,
        'type', fanlight.column_type(atttypid, atttypmod, attcollation),
        'domain', fanlight.domain_of(atttypid),
        -- A description can come before the commits that filled in a column. Its readers are in doubt until then, but not
        -- those of a partition's ancestors. So a partition's own constraint does not count.
        'not_null', nullif(attnotnull AND NOT EXISTS (SELECT FROM pg_attribute own
          WHERE own.attrelid IN (relation, root) AND own.attname = a.attname AND (NOT own.attnotnull OR EXISTS (SELECT FROM pg_constraint
            WHERE conrelid = own.attrelid AND contype = 'n' AND NOT convalidated AND own.attnum = ANY (conkey)))), false),
        'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
          WHERE c.oid = attcollation AND c.collprovider <> 'd'),
        'generated', (SELECT fanlight.printed('expression', adrelid, adbin) FROM pg_attrdef
          WHERE computed AND adrelid = relation AND adnum = attnum),
        'bindings', (SELECT fanlight.bindings('pg_attrdef'::regclass, oid, adbin::text) FROM pg_attrdef
          WHERE computed AND adrelid = relation AND adnum = attnum),
        'unsupported', (SELECT 'it is stored, and a function that it calls may have been replaced since' FROM pg_attrdef d
          WHERE computed AND attgenerated = 's' AND adrelid = relation AND adnum = attnum AND EXISTS (SELECT FROM pg_depend
            WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
              AND NOT fanlight.in_extension(refclassid::regclass, refobjid))),
        'missing', CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END,
        'grants', CASE WHEN attacl IS NOT NULL THEN fanlight.grants(attacl, NULL) END)
      END ORDER BY attnum)
    FROM pg_attribute a, fanlight.is_computed(attrelid, attgenerated) computed WHERE attrelid = relation AND attnum > 0);
END $$;

CREATE OR REPLACE FUNCTION fanlight.describe_relation(c pg_class) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'schema', (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace),
    'name', c.relname,
    'owner', pg_get_userbyid(c.relowner),
    'grants', fanlight.grants(coalesce(c.relacl, acldefault('r', c.relowner)), 'SELECT'),
    'columns', fanlight.describe_columns(c.oid));
END $$;

CREATE OR REPLACE VIEW fanlight.described_tables AS
SELECT c.oid, c.relname AS name, fanlight.describe_relation(c) || jsonb_build_object(
  'id', c.oid::bigint,
  'key', (SELECT fanlight.index_columns(indexrelid) FROM pg_index
    WHERE c.relkind = 'r' AND indrelid = c.oid AND indisvalid AND indimmediate
      AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END),
  'primary', CASE WHEN c.relkind = 'p' OR c.relreplident = 'i' THEN jsonb_build_object('columns',
    (SELECT fanlight.index_columns(indexrelid) FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)) END,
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
      'where', CASE WHEN i.indpred IS NOT NULL THEN fanlight.printed('expression', i.indrelid, i.indpred) END,
      'columns', (SELECT jsonb_agg(jsonb_build_object('column', number,
          'descending', i.indoption[n - 1] & 1 > 0, 'nulls_first', i.indoption[n - 1] & 2 > 0) ORDER BY n)
        FROM unnest(numbers) WITH ORDINALITY k (number, n))) ORDER BY x.oid)
    FROM pg_index i JOIN pg_class x ON x.oid = i.indexrelid, fanlight.index_columns(i.indexrelid) numbers
    WHERE c.relkind = 'r' AND i.indrelid = c.oid AND i.indisvalid AND numbers IS NOT NULL
      AND x.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')),
  'policies', (
    SELECT jsonb_agg(jsonb_build_object(
      'name', polname,
      'command', CASE polcmd WHEN 'r' THEN 'SELECT' ELSE 'ALL' END,
      'restrictive', NOT polpermissive,
      'roles', ARRAY(SELECT CASE role WHEN 0 THEN 'public' ELSE pg_get_userbyid(role) END FROM unnest(polroles) role),
      'bindings', fanlight.bindings('pg_policy'::regclass, oid, polqual::text),
      'using', CASE WHEN polqual IS NOT NULL THEN fanlight.printed('expression', polrelid, polqual) END) ORDER BY polname)
    FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*'))) AS description
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.oid >= 16384 AND c.relkind IN ('r', 'p', 'm', 'f') AND fanlight.is_user_schema(n.nspname);

CREATE OR REPLACE VIEW fanlight.described_views AS
SELECT c.oid, c.relname AS name, fanlight.describe_relation(c) || jsonb_build_object('query', rtrim(fanlight.printed('view', c.oid, NULL::pg_node_tree), ';'),
    'bindings', (SELECT fanlight.bindings('pg_rewrite'::regclass, oid, ev_action::text) FROM pg_rewrite WHERE ev_class = c.oid AND ev_type = '1'))
  || coalesce((SELECT jsonb_object_agg(option_name, boolin(textout(option_value))) FROM pg_options_to_table(c.reloptions)
               WHERE option_name IN ('security_invoker', 'security_barrier')), '{}') AS description
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v' AND fanlight.is_user_schema(n.nspname);

-- The document's fields for the tables and views with some names, or with NULL for all, and the fields that
-- are cheap. The caller adds what fanlight.coverage says of each table.
CREATE OR REPLACE FUNCTION fanlight.described_relations(names text[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'version', 2,
    'collation', (SELECT fanlight.describe_collation(to_jsonb(d)) FROM pg_database d WHERE datname = current_database()),
    'roles', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_roles),
    'tables', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_tables WHERE names IS NULL OR name IN (SELECT unnest(names))),
    'views', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_views WHERE names IS NULL OR name IN (SELECT unnest(names))));
END $$;

-- The whole document, for those who do not follow the database.
CREATE OR REPLACE FUNCTION fanlight.document() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  document jsonb := fanlight.described_relations(NULL::text[]) || fanlight.described_names() || fanlight.described_settings();
BEGIN
  IF strpos(concat(document), fanlight.unprinted()) > 0 THEN
    RAISE lock_not_available USING MESSAGE = 'a migration has locked a table: try again when it has ended';
  END IF;
  RETURN jsonb_strip_nulls(document || jsonb_build_object('unread_searches', fanlight.unread_searches(), 'tables', (
    SELECT jsonb_agg(t || jsonb_build_object('unsupported', refusal) ORDER BY id)
    FROM jsonb_array_elements(nullif(document -> 'tables', 'null')) t JOIN fanlight.coverage ON id = oidin(textout(t ->> 'id')))));
END $$;
