-- The part of the catalog document that names in a query can refer to, apart from tables and views.

CREATE OR REPLACE FUNCTION fanlight.describe_arguments(p pg_proc, modes "char"[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT jsonb_agg(jsonb_build_object('name', name, 'type', fanlight.type_of(type, -1),
      'domain', fanlight.domain_of(type), 'position', n,
      'default', CASE WHEN p.pronargdefaults > 0 THEN nullif(fanlight.printed('default', p.oid, NULL::pg_node_tree, n::int), '') END) ORDER BY n)
    FROM unnest(coalesce(p.proallargtypes, p.proargtypes::oid[]), p.proargmodes, p.proargnames)
      WITH ORDINALITY a (type, mode, name, n)
    WHERE coalesce(mode, 'i') = ANY (modes));
END $$;

CREATE OR REPLACE FUNCTION fanlight.extension_of(class regclass, object oid) RETURNS name LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = class AND objid = object AND deptype = 'e');
END $$;

CREATE OR REPLACE FUNCTION fanlight.reference(function_id oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('schema', nspname, 'name', proname, 'id', p.oid::bigint)
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE p.oid = function_id);
END $$;

-- The aliases and column names of the subqueries, joins and functions in a tree, and the widths of its tables (kind 0)
-- and functions (kind 3). A backslash escapes a character there, and a dropped column has an empty name.
CREATE OR REPLACE FUNCTION fanlight.row_names(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  word CONSTANT text := E'((?:[^ )\\\\]|\\\\.)+)';
  escaped CONSTANT text := E'\\\\(.)';
BEGIN
  RETURN (
    SELECT jsonb_agg(DISTINCT jsonb_build_object('alias', regexp_replace(item[1], escaped, E'\\1', 'g'), 'fields', ARRAY(
      SELECT regexp_replace(field[1], escaped, E'\\1', 'g')
      FROM regexp_matches(item[2], concat('"', word, '"'), 'g') WITH ORDINALITY fields (field, n) WHERE kind <> '0' ORDER BY n),
      'width', CASE WHEN kind IN ('0', '3') THEN (SELECT count(*) FROM regexp_matches(item[2], word, 'g')) END))
    FROM string_to_table(tree, ':eref {ALIAS :aliasname ') part,
      regexp_match(split_part(part, '} :rtekind ', 1), concat('^', word, ' :colnames [(](.*)[)]$')) item,
      split_part(split_part(part, '} :rtekind ', 2), ' ', 1) kind
    WHERE item IS NOT NULL);
END $$;

-- What the names in an object's stored expression were resolved to. PostgreSQL prints no operator for
-- USING, NULLIF, IS DISTINCT FROM, a simple CASE or the later fields of rows, and no function for a cast.
-- It prints an implicit conversion as a cast, and aliases of its own that a whole row does not have. So those come from its tree.
CREATE OR REPLACE FUNCTION fanlight.bindings(class regclass, object oid, tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT jsonb_build_object('uses', jsonb_agg(id ORDER BY id), 'implies', jsonb_agg(id ORDER BY id) FILTER (
      WHERE CASE WHEN is_operator THEN
        tree ~ format('[{](DISTINCT|NULLIF)EXPR :opno %1$s |:opnos [(]o[ 0-9]* %1$s[ )]|[{]OPEXPR :opno %1$s [^}]*[{]CASETESTEXPR', id)
        OR EXISTS (
          SELECT FROM (VALUES (':usingClause (', ' :rtindex '), (':testexpr {BOOLEXPR', ' :operName ')) bounds (opening, closing),
            string_to_table(tree, opening) WITH ORDINALITY parts (part, n)
          WHERE n > 1 AND strpos(split_part(part, closing, 1), format(':opno %s ', id)) > 0) END),
      'casts', jsonb_agg((
        SELECT jsonb_build_object('name', (SELECT name FROM fanlight.type_names WHERE oid = proargtypes[0]),
          'target', (SELECT name FROM fanlight.type_names WHERE oid = prorettype), 'calls', fanlight.reference(p.oid))
        FROM pg_proc p WHERE p.oid = id::oid) ORDER BY id)
        FILTER (WHERE NOT is_operator AND tree ~ format(':funcid %s [^{]*:funcformat [12] ', id)
          AND fanlight.extension_of('pg_proc'::regclass, id::oid) IS DISTINCT FROM 'citext'),
      'rows', CASE WHEN strpos(tree, ':varattno 0 :vartype 2249 ') > 0
        OR strpos(tree, ':varattno 0 ') > 0 AND strpos(tree, '{RANGETBLFUNCTION ') > 0 THEN fanlight.row_names(tree) END,
      'coerced', CASE WHEN strpos(tree, ':coercionformat 2') > 0 THEN (
        SELECT jsonb_object_agg(name, explicit) FROM (
          SELECT name, bool_or(parts[2] = '1') AS explicit
          FROM regexp_matches(tree, ':resulttype ([0-9]+) [^{}]*:coercionformat ([12]) ', 'g') parts
          JOIN fanlight.type_names ON oid = to_number(parts[1], '9999999999')::int8::oid GROUP BY name HAVING bool_or(parts[2] = '2')) domains) END)
    FROM (SELECT DISTINCT refobjid::bigint, refclassid = 'pg_operator'::regclass FROM pg_depend
      WHERE classid = class AND objid = object AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)) used (id, is_operator));
END $$;

-- The application's functions, with their bodies.
CREATE OR REPLACE VIEW fanlight.described_functions AS
SELECT p.oid, jsonb_build_object(
  'schema', n.nspname,
  'name', p.proname,
  'id', p.oid::bigint,
  'bindings', CASE WHEN p.prosqlbody IS NOT NULL OR p.pronargdefaults > 0
    THEN fanlight.bindings('pg_proc'::regclass, p.oid, concat(p.prosqlbody, p.proargdefaults)) END,
  'owner', pg_get_userbyid(p.proowner),
  'grants', fanlight.grants(coalesce(p.proacl, acldefault('f', p.proowner)), NULL),
  'args', fanlight.describe_arguments(p, '{i,b,v}'::"char"[]),
  'result', fanlight.type_of(CASE t.typtype WHEN 'c' THEN 'record'::regtype ELSE t.oid END, -1),
  'result_domain', fanlight.domain_of(t.oid),
  'result_row', (SELECT nspname || '.' || t.typname FROM pg_namespace WHERE oid = t.typnamespace AND t.typtype = 'c'),
  'returns_set', p.proretset,
  'dropped_columns', (SELECT nullif(count(*), 0) FROM pg_attribute WHERE attrelid = t.typrelid AND attisdropped),
  'columns', CASE t.typtype
    WHEN 'c' THEN (SELECT jsonb_agg(jsonb_build_object('name', attname,
                     'type', fanlight.column_type(atttypid, atttypmod, attcollation), 'domain', fanlight.domain_of(atttypid),
                     'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
                       WHERE c.oid = attcollation AND c.collprovider <> 'd')) ORDER BY attnum)
                   FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped)
    ELSE fanlight.describe_arguments(p, '{o,b,t}'::"char"[]) END,
  'language', l.lanname,
  'body', CASE WHEN p.prosqlbody IS NULL THEN p.prosrc ELSE fanlight.printed('function', p.oid, NULL::pg_node_tree) END,
  'volatility', CASE p.provolatile WHEN 'i' THEN 'immutable' WHEN 's' THEN 'stable' ELSE 'volatile' END,
  'strict', p.proisstrict,
  'variadic', p.provariadic <> 0,
  'security_definer', p.prosecdef,
  'settings', (SELECT jsonb_object_agg(option_name, option_value) FROM pg_options_to_table(p.proconfig))) AS description
FROM pg_proc p
JOIN pg_namespace n ON n.oid = p.pronamespace
JOIN pg_language l ON l.oid = p.prolang
JOIN pg_type t ON t.oid = p.prorettype
WHERE p.oid >= 16384 AND p.prokind = 'f' AND t.oid NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
  AND fanlight.is_user_schema(n.nspname) AND NOT fanlight.in_extension('pg_proc'::regclass, p.oid);

-- Every other routine that can win a call, or whose privileges count. Extensions bring thousands, so this
-- calls a function for few. A built-in function counts as replaced if its body is text, which only
-- polymorphic ones need.
CREATE OR REPLACE VIEW fanlight.described_signatures AS
WITH types AS MATERIALIZED (
  SELECT jsonb_object_agg(oid, name) AS names FROM fanlight.type_names
  WHERE oid IN (SELECT unnest(proargtypes) FROM pg_proc WHERE oid >= 16384 OR proacl IS NOT NULL OR prolang NOT IN (12, 13)))
SELECT p.oid, jsonb_build_object(
  'schema', nspname,
  'name', proname,
  'id', p.oid::bigint,
  'kind', CASE prokind WHEN 'f' THEN 'function' WHEN 'w' THEN 'window' WHEN 'p' THEN 'procedure'
    ELSE (SELECT CASE aggkind WHEN 'n' THEN 'aggregate' ELSE 'ordered-set' END FROM pg_aggregate WHERE aggfnoid = p.oid) END,
  'args', ARRAY(SELECT names ->> concat(type) FROM unnest(proargtypes) type),
  'labels', CASE WHEN proargnames IS NOT NULL THEN
    ARRAY(SELECT label FROM unnest(proargnames, proargmodes) a (label, mode) WHERE coalesce(mode, 'i') IN ('i', 'b', 'v')) END,
  'defaults', nullif(pronargdefaults, 0),
  'variadic', nullif(provariadic <> 0, false),
  'aggregate', CASE WHEN prokind = 'a' AND p.oid >= 16384 AND extname IS NULL THEN (
    SELECT jsonb_build_object('step', fanlight.reference(aggtransfn::oid), 'final', fanlight.reference(aggfinalfn::oid), 'initial', agginitval,
      'state', (SELECT name FROM fanlight.type_names WHERE oid = aggtranstype))
    FROM pg_aggregate WHERE aggfnoid::oid = p.oid AND NOT aggfinalextra) END,
  'origin', CASE WHEN p.oid < 16384 AND NOT replaced THEN 'pg_catalog' ELSE extname END,
  'membership', CASE WHEN extname IS NOT NULL THEN jsonb_build_object('version', extversion, 'untouched', p.xmin = e.xmin,
    'definition', concat_ws(',', least(prolang, 15), prokind, proisstrict, prosecdef, proretset, (SELECT typname FROM pg_type WHERE oid = prorettype),
      regexp_replace(probin, '^.*/|-[0-9.]+$', '', 'g'), CASE WHEN prolang IN (12, 13) THEN prosrc END, pg_get_expr(proargdefaults, 0),
      -- A search path means nothing to a body that is no string, nor to one that it leaves only the function's own schema.
      (SELECT min(setting) FROM unnest(proconfig) setting WHERE NOT starts_with(setting, 'search_path=') OR prolang = 14 AND prosqlbody IS NULL
        AND array_ne(array_remove(array_remove(string_to_array(substr(setting, 13), ', '), 'pg_catalog'), 'pg_temp'), ARRAY[quote_ident(nspname)]))),
    'body', CASE WHEN prosqlbody IS NOT NULL THEN fanlight.printed('function', p.oid, NULL::pg_node_tree) WHEN prolang = 14 THEN prosrc
      WHEN prokind = 'a' THEN (SELECT concat_ws(',', aggtransfn, aggfinalfn) FROM pg_aggregate WHERE aggfnoid = p.oid) END) END,
  'restricted', nullif(restricted, false),
  'grants', CASE WHEN restricted THEN fanlight.grants(proacl, NULL) END) AS description
FROM types, pg_proc p
JOIN pg_namespace n ON n.oid = pronamespace
LEFT JOIN pg_depend d ON classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'
LEFT JOIN pg_extension e ON e.oid = refobjid,
LATERAL (SELECT
  proacl IS NOT NULL AND NOT EXISTS (SELECT FROM aclexplode(proacl) WHERE grantee = 0) AS restricted,
  prolang NOT IN (12, 13) AND prosqlbody IS NULL AND NOT arrayoverlap(proargtypes::oid[], '{anyelement,anynonarray,anyarray}'::regtype[]::oid[]) AS replaced) f
WHERE CASE WHEN p.oid < 16384 THEN nspname = 'pg_catalog' AND (restricted OR replaced)
  WHEN fanlight.is_user_schema(nspname)
  THEN extname IS NOT NULL OR prokind <> 'f' OR prorettype IN ('trigger'::regtype, 'event_trigger'::regtype)
  ELSE nspname IN ('pg_catalog', 'information_schema') END;

-- The schemas that lasting objects of the application's or an extension's can be in.
CREATE OR REPLACE VIEW fanlight.named_schemas AS
SELECT oid, nspname, fanlight.is_user_schema(nspname) AS is_users FROM pg_namespace
WHERE fanlight.is_user_schema(nspname) OR nspname IN ('pg_catalog', 'information_schema');

-- The collations that the server came with, and that still have the names which say what they are.
CREATE OR REPLACE VIEW fanlight.builtin_collations AS
SELECT oid, collname FROM pg_collation c
WHERE oid < 16384 AND collnamespace = 'pg_catalog'::regnamespace AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding())) AND CASE
  WHEN oid < 10000 AND xmin = '1'::xid THEN true
  WHEN collprovider = 'c' THEN collname IN (collcollate, regexp_replace(collcollate, '\.[^@]*', '')) OR (collname, collcollate) = ('ucs_basic', 'C')
  ELSE (fanlight.describe_collation(to_jsonb(c)) ->> 'locale') = CASE collname WHEN 'unicode' THEN 'und' ELSE substring(collname FROM '^(.*)-x-icu$') END END;

-- The text search configurations and the dictionary that nodes know, where each is alone with its name and as it was shipped.
CREATE OR REPLACE VIEW fanlight.standard_searches AS
WITH dictionaries AS (
  SELECT d.oid, dictname, dictnamespace, concat(tmplname, ': ', dictinitoption) AS definition, d.oid < 16384 AND dictname IN ('simple', 'english_stem') AS built_in
  FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate)
SELECT cfgname AS name, cfgnamespace AS schema FROM pg_ts_config c
WHERE cfgname IN ('simple', 'english') AND oid < 16384 AND cfgnamespace = 'pg_catalog'::regnamespace
  AND NOT EXISTS (SELECT FROM pg_ts_config WHERE cfgname = c.cfgname AND oid <> c.oid)
  AND array_eq(ARRAY(
    SELECT CASE WHEN built_in AND definition = CASE WHEN cfgname = 'english' AND maptokentype IN (1, 2, 10, 11, 16, 17)
      THEN $$snowball: language = 'english', stopwords = 'english'$$ ELSE 'simple: ' END THEN maptokentype END
    FROM pg_ts_config_map JOIN dictionaries d ON d.oid = mapdict WHERE mapcfg = c.oid ORDER BY maptokentype
  ), '{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 15, 16, 17, 18, 19, 20, 21, 22}')
UNION ALL
SELECT dictname, dictnamespace FROM dictionaries d JOIN pg_extension ON (extname, extnamespace) = (dictname, dictnamespace)
WHERE dictname = 'unaccent' AND definition = $$unaccent: rules = 'unaccent'$$
  AND NOT EXISTS (SELECT FROM pg_ts_dict WHERE dictname = d.dictname AND oid <> d.oid);

CREATE OR REPLACE FUNCTION fanlight.described_names() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (WITH builtin AS MATERIALIZED (SELECT * FROM fanlight.builtin_collations) SELECT jsonb_build_object(
    'builtin_collations', ARRAY(SELECT DISTINCT collname FROM builtin ORDER BY 1),
    'functions', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_functions),
    'signatures', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_signatures),
    'release', to_number(current_setting('server_version_num'), '999999')::int / 10000,
    'citext_schema', (SELECT nspname FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace WHERE extname = 'citext'),
    'ctype', (SELECT datctype FROM pg_database WHERE datname = current_database()),
    'searches', (SELECT jsonb_object_agg(name, nspname) FROM fanlight.standard_searches JOIN pg_namespace n ON n.oid = schema),
    'search_version', (SELECT concat(count(*), ' ', sum(int8in(xidout(xmin)))) FROM (
      SELECT m.xmin FROM pg_ts_config c JOIN pg_ts_config_map m ON mapcfg = c.oid WHERE cfgname IN ('simple', 'english')
      UNION ALL SELECT xmin FROM pg_ts_dict WHERE dictname IN ('simple', 'english_stem')) parts),
    'operators', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', oprname, 'id', o.oid::bigint,
        'args', array_remove(ARRAY[(SELECT name FROM fanlight.type_names WHERE oid = oprleft),
          (SELECT name FROM fanlight.type_names WHERE oid = oprright)], NULL),
        'calls', fanlight.reference(oprcode::oid),
        'origin', extname,
        'membership', CASE WHEN extname IS NOT NULL THEN jsonb_build_object('version', extversion, 'untouched', o.xmin = e.xmin,
          'definition', (SELECT proname FROM pg_proc WHERE oid = oprcode)) END) ORDER BY o.oid)
      FROM pg_operator o JOIN fanlight.named_schemas n ON n.oid = oprnamespace
      LEFT JOIN pg_depend ON classid = 'pg_operator'::regclass AND objid = o.oid AND deptype = 'e' LEFT JOIN pg_extension e ON e.oid = refobjid
      WHERE o.oid >= 16384 AND oprright <> 0),
    -- PostgreSQL ignores a cast from or to a domain.
    'casts', (
      SELECT jsonb_agg(jsonb_build_object('name', (SELECT name FROM fanlight.type_names WHERE oid = castsource),
        'target', (SELECT name FROM fanlight.type_names WHERE oid = casttarget), 'context', castcontext, 'method', castmethod,
        'calls', fanlight.reference(castfunc)) ORDER BY oid)
      FROM pg_cast WHERE (oid >= 16384 OR xmin <> '1'::xid) AND NOT EXISTS (SELECT FROM pg_type WHERE oid IN (castsource, casttarget)
        AND (typtype = 'd' OR typname = 'citext' AND fanlight.extension_of('pg_cast'::regclass, pg_cast.oid) = 'citext'
          OR typnamespace NOT IN (SELECT oid FROM fanlight.named_schemas)))),
    'types', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', typname, 'kind', typtype, 'category', typcategory,
        'preferred', nullif(typispreferred, false), 'over', CASE WHEN typtype IN ('d', 'r', 'm') THEN (
          SELECT name FROM fanlight.type_names WHERE oid = coalesce(nullif(typbasetype, 0),
            (SELECT CASE typtype WHEN 'r' THEN rngsubtype ELSE rngtypid END FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)))) END,
        'fields', CASE WHEN relkind = 'c' THEN fanlight.describe_columns(typrelid) END,
        'continuous', CASE WHEN typtype = 'r' THEN (SELECT true FROM pg_range JOIN pg_opclass o ON o.oid = rngsubopc
          WHERE rngtypid = t.oid AND rngcanonical::oid = 0 AND opcdefault AND o.oid < 16384) END
      ) ORDER BY t.oid)
      FROM pg_type t JOIN fanlight.named_schemas n ON n.oid = typnamespace LEFT JOIN pg_class c ON c.oid = typrelid
      WHERE t.oid >= 16384 AND typarray <> 0 AND (NOT is_users OR typtype IN ('b', 'r', 'm') OR relkind = 'c')),
    -- An index is listed only if it has the name of something that can be read.
    'relations', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', relname, 'kind', CASE
        WHEN relkind = 'S' THEN 'sequence' WHEN relkind = 'c' THEN 'composite type' WHEN relkind IN ('i', 'I') THEN 'index'
        ELSE 'system relation' END) ORDER BY c.oid)
      FROM pg_class c JOIN fanlight.named_schemas n ON n.oid = relnamespace
      WHERE c.oid >= 16384 AND CASE
        WHEN relkind IN ('i', 'I') THEN relname IN (SELECT relname FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't')
        ELSE NOT is_users OR relkind IN ('S', 'c') END),
    'collations', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', collname, 'nondeterministic', nullif(NOT collisdeterministic, false),
        'rules', CASE WHEN collprovider <> 'd' THEN fanlight.describe_collation(to_jsonb(c)) END) ORDER BY c.oid)
      FROM pg_collation c JOIN fanlight.named_schemas n ON n.oid = collnamespace
      WHERE collname IN (SELECT collname FROM pg_collation WHERE oid NOT IN (SELECT oid FROM builtin)
          AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding())))
        AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding()))),
    'orders', (
      SELECT jsonb_agg(jsonb_build_object('name', (SELECT name FROM fanlight.type_names WHERE oid = opcintype), 'class', opcname) ORDER BY c.oid)
      FROM pg_opclass c JOIN pg_am m ON m.oid = opcmethod
      WHERE c.oid >= 16384 AND opcdefault AND amname IN ('btree', 'hash') AND opcname <> 'citext_ops'),
    -- pg_catalog is listed only if not everyone may use it.
    'schemas', (
      SELECT jsonb_agg(jsonb_build_object('name', nspname, 'owner', pg_get_userbyid(nspowner),
        'grants', fanlight.grants(coalesce(nspacl, acldefault('n', nspowner)), 'USAGE')) ORDER BY oid)
      FROM pg_namespace WHERE fanlight.is_user_schema(nspname)
        OR nspname = 'pg_catalog' AND NOT EXISTS (SELECT FROM aclexplode(nspacl) WHERE grantee = 0 AND privilege_type = 'USAGE')),
    'enums', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', typname,
        'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)) ORDER BY t.oid)
      FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typtype = 'e' AND fanlight.is_user_schema(nspname)),
    'domains', (
      SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'name', typname, 'type', fanlight.type_of(t.oid, -1),
        'over', fanlight.domain_of(typbasetype), 'not_null', typnotnull,
        'collation', (SELECT fanlight.describe_collation(to_jsonb(c)) FROM pg_collation c
          WHERE c.oid = typcollation AND c.collprovider <> 'd'),
        'checks', (SELECT jsonb_agg(jsonb_build_object('name', conname, 'expr', fanlight.printed('expression', 0::oid, conbin),
                     'bindings', fanlight.bindings('pg_constraint'::regclass, oid, conbin::text)) ORDER BY conname)
                   FROM pg_constraint WHERE contypid = t.oid AND contype = 'c')) ORDER BY t.oid)
      FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
      WHERE typtype = 'd' AND (fanlight.is_user_schema(nspname) OR nspname = 'information_schema'))
  ));
END $$;
