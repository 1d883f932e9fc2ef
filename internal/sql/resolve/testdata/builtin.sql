-- The lines of builtin.txt for this server, without their releases.
CREATE SCHEMA "*";
CREATE EXTENSION citext SCHEMA "*";
CREATE EXTENSION pg_trgm SCHEMA "*";
CREATE EXTENSION unaccent SCHEMA "*";
-- These stand for the ones of uuid-ossp and pgcrypto, which not every installation has.
CREATE FUNCTION "*".uuid_generate_v4() RETURNS uuid RETURN NULL::uuid;
CREATE FUNCTION "*".gen_random_uuid() RETURNS uuid RETURN NULL::uuid;

WITH schemas AS (
  SELECT oid, nspname FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema', '*')
), types AS (
  SELECT t.oid, CASE nspname WHEN 'information_schema' THEN nspname || '.' ELSE '' END
    || coalesce(e.typname || '[]', t.typname) AS type, nspname, e.oid IS NOT NULL AS is_array
  FROM pg_type t JOIN schemas n ON n.oid = t.typnamespace LEFT JOIN pg_type e ON e.typarray = t.oid
)
SELECT concat_ws(' ', 'relation', nspname, relname) FROM pg_class JOIN schemas n ON n.oid = relnamespace
UNION ALL
SELECT concat_ws(' ', 'type', nspname, typname, type, typtype, typcategory, typispreferred, format('(%s)', (
  SELECT type FROM types WHERE oid IN (typbasetype,
    (SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid), (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid)))))
FROM pg_type t JOIN types USING (oid) WHERE NOT is_array
UNION ALL
SELECT concat_ws(' ', 'mutable', n.nspname, proname, format('(%s)', (
  SELECT string_agg(type, ',' ORDER BY place) FROM unnest(proargtypes::oid[]) WITH ORDINALITY a (oid, place) JOIN types USING (oid))))
FROM pg_proc JOIN schemas n ON n.oid = pronamespace WHERE provolatile <> 'i' AND NOT 'internal'::regtype = ANY (proargtypes)
UNION ALL
SELECT concat_ws(' ', 'cast', s.type, t.type, castcontext, castmethod, format('(%s)', (SELECT proname FROM pg_proc WHERE oid = castfunc)))
FROM pg_cast JOIN types s ON s.oid = castsource JOIN types t ON t.oid = casttarget
UNION ALL
SELECT concat_ws(' ', 'operator', n.nspname, oprname, format('(%s)', concat_ws(',', l.type, r.type)), result.type, proname)
FROM pg_operator JOIN schemas n ON n.oid = oprnamespace JOIN pg_proc p ON p.oid = oprcode
LEFT JOIN types l ON l.oid = oprleft JOIN types r ON r.oid = oprright JOIN types result ON result.oid = oprresult
UNION ALL
SELECT concat_ws(' ',
  CASE WHEN aggkind <> 'n' THEN 'ordered-set' WHEN prokind = 'a' THEN 'aggregate' WHEN prokind = 'w' THEN 'window' ELSE 'function' END,
  n.nspname, proname, format('(%s)', args), result.type, pronargdefaults, provariadic <> 0, format('(%s)', labels),
  (SELECT string_agg(DISTINCT called[1], ' ' ORDER BY called[1]) FROM regexp_matches(pg_get_function_sqlbody(p.oid), '(\w+)"?\(', 'g') called
   WHERE n.nspname = 'pg_catalog' AND called[1] IN (SELECT proname FROM pg_proc)))
FROM pg_proc p JOIN schemas n ON n.oid = pronamespace JOIN types result ON result.oid = prorettype
LEFT JOIN pg_aggregate ON aggfnoid = p.oid, LATERAL (
  SELECT string_agg(type, ',' ORDER BY place) AS args, string_agg(label, ',' ORDER BY place) AS labels
  FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargmodes, proargnames) WITH ORDINALITY a (oid, mode, label, place)
  JOIN types USING (oid) WHERE coalesce(mode, 'i') IN ('i', 'b', 'v')) a
-- No query can call these.
WHERE NOT 'internal'::regtype = ANY (proargtypes);
