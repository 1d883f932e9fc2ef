-- The part of the catalog document that names in a query can refer to, apart from tables and views.

CREATE OR REPLACE FUNCTION fanlight.describe_arguments(p pg_proc, modes "char"[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT jsonb_agg(jsonb_build_object('name', name, 'type', fanlight.type_of(type, -1),
      'domain', fanlight.domain_of(type), 'position', n, 'default', pg_get_function_arg_default(p.oid, n::int)) ORDER BY n)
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
  'result_domain', fanlight.domain_of(t.oid),
  'result_row', (SELECT nspname || '.' || t.typname FROM pg_namespace WHERE oid = t.typnamespace AND t.typtype = 'c'),
  'returns_set', p.proretset,
  'columns', CASE t.typtype
    WHEN 'c' THEN (SELECT jsonb_agg(jsonb_build_object('name', attname,
                     'type', fanlight.column_type(atttypid, atttypmod, attcollation), 'domain', fanlight.domain_of(atttypid),
                     'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
                       WHERE c.oid = attcollation AND c.collprovider <> 'd')) ORDER BY attnum)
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

CREATE OR REPLACE FUNCTION fanlight.described_names() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'functions', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_functions),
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
        'over', fanlight.domain_of(typbasetype), 'not_null', typnotnull,
        'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
          WHERE c.oid = typcollation AND c.collprovider <> 'd'),
        'checks', (SELECT jsonb_agg(jsonb_build_object('name', conname, 'expr', pg_get_expr(conbin, 0)) ORDER BY conname)
                   FROM pg_constraint WHERE contypid = t.oid AND contype = 'c')) ORDER BY t.oid)
      FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
      WHERE typtype = 'd' AND (fanlight.is_user_schema(nspname) OR nspname = 'information_schema'))
  );
END $$;
