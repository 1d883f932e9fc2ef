-- Types, collations and grants, as the catalog document has them.

CREATE OR REPLACE FUNCTION fanlight.is_user_schema(schema_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN schema_name !~ '^pg_' AND schema_name NOT IN ('information_schema', 'fanlight');

CREATE OR REPLACE FUNCTION fanlight.in_extension(class regclass, object oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = object AND deptype = 'e');

-- Members of pg_read_all_data hold the privilege `reading` without a grant. Those of pg_write_all_data may use any schema.
CREATE OR REPLACE FUNCTION fanlight.grants(acl aclitem[], reading text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object('role', role, 'privilege', privilege) ORDER BY role, privilege) FROM (
    SELECT CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END, privilege_type FROM aclexplode(acl)
    WHERE privilege_type IN ('SELECT', 'USAGE', 'EXECUTE')
    UNION SELECT 'pg_read_all_data', reading WHERE reading IS NOT NULL
    UNION SELECT 'pg_write_all_data', reading WHERE reading = 'USAGE') grants (role, privilege));
END $$;

-- `source` is a row of pg_collation or pg_database, whose columns differ between versions.
CREATE OR REPLACE FUNCTION fanlight.describe_collation(source jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE
  RETURN jsonb_build_object(
    'provider', CASE WHEN coalesce(source ->> 'collicurules', source ->> 'daticurules') IS NOT NULL THEN 'icu with rules'
      -- It is that from version 17. Before, nothing else would tell it from "C", with which it conflicts.
      WHEN source ->> 'collname' = 'ucs_basic' AND source ->> 'collcollate' = 'C' AND oidin(textout(source ->> 'oid')) < 16384 THEN 'builtin'
      ELSE CASE coalesce(source ->> 'collprovider', source ->> 'datlocprovider')
        WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END END,
    'locale', coalesce(source ->> 'colllocale', source ->> 'colliculocale', source ->> 'collcollate',
      source ->> 'datlocale', source ->> 'daticulocale', source ->> 'datcollate'),
    'id', CASE WHEN source ? 'collname' AND oidin(textout(source ->> 'oid')) >= 16384 THEN int8in(textout(source ->> 'oid')) END,
    'ctype', CASE WHEN coalesce(source ->> 'collprovider', source ->> 'datlocprovider') = 'c'
      THEN coalesce(nullif(source ->> 'collctype', source ->> 'collcollate'), nullif(source ->> 'datctype', source ->> 'datcollate')) END);

-- Whether the text of a type's values has the names of objects in it, as that of regclass has.
CREATE OR REPLACE FUNCTION fanlight.holds_names(type_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    WITH RECURSIVE parts (id) AS (
      SELECT type_id
      UNION
      SELECT part.id FROM parts JOIN pg_type t ON t.oid = parts.id, LATERAL (
        VALUES (t.typelem), (t.typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.typtype IN ('r', 'm') AND t.oid IN (rngtypid, rngmultitypid)) part (id))
    SELECT bool_or((SELECT oid < 16384 AND typname ~ '^(reg|aclitem)' FROM pg_type WHERE oid = id)) FROM parts);
END $$;

-- Each type under the name that tells overloads apart. See Type in internal/sql/resolve.
CREATE OR REPLACE VIEW fanlight.type_names AS
SELECT t.oid, CASE WHEN nspname = 'pg_catalog' OR (coalesce(e.typname, t.typname), coalesce(e.typtype, t.typtype)) = ('citext', 'b')
    THEN '' ELSE nspname || '.' END || coalesce(e.typname || '[]', t.typname) AS name
FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace LEFT JOIN pg_type e ON e.oid = t.typelem AND e.typarray = t.oid;

-- A type as the catalog document has it. A domain is its base type.
CREATE OR REPLACE FUNCTION fanlight.type_of(type_id oid, typmod int) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  t record;
  element jsonb;
BEGIN
  SELECT typname, typtype, typbasetype, typtypmod, typcollation, typelem, typsubscript, nspname INTO t
  FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace WHERE pg_type.oid = type_id;
  -- A superuser can give one of these names to another type.
  IF t.nspname = 'pg_catalog' AND (type_id, t.typname) IN ((16, 'bool'), (21, 'int2'), (23, 'int4'), (20, 'int8'), (700, 'float4'),
      (701, 'float8'), (1700, 'numeric'), (25, 'text'), (1043, 'varchar'), (1042, 'bpchar'), (19, 'name'), (17, 'bytea'), (2950, 'uuid'),
      (1082, 'date'), (1083, 'time'), (1114, 'timestamp'), (1184, 'timestamptz'), (1186, 'interval'), (114, 'json'), (3802, 'jsonb'),
      (2249, 'record')) OR t.typname = 'citext' AND t.typtype = 'b' THEN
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
    'mod', nullif(typmod + 1, 0),
    'composite', nullif(t.typtype = 'c', false), 'naming', nullif(fanlight.holds_names(type_id), false),
    'structured', nullif(t.typtype = 'c' OR t.typsubscript = 'array_subscript_handler'::regproc
      OR EXISTS (SELECT FROM pg_cast WHERE castsource = type_id AND casttarget = 'json'::regtype), false));
END $$;

-- The name of a domain, with [] after it for an array of one. It is NULL for any other type.
CREATE OR REPLACE FUNCTION fanlight.domain_of(type_id oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT nspname || '.' || d.typname || CASE d.oid WHEN type_id THEN '' ELSE '[]' END
    FROM pg_type t JOIN pg_type d ON d.oid = CASE t.typtype WHEN 'd' THEN t.oid ELSE t.typelem END
    JOIN pg_namespace n ON n.oid = d.typnamespace WHERE t.oid = type_id AND d.typtype = 'd');
END $$;

-- Text under a nondeterministic collation is opaque, because even its equality is special.
CREATE OR REPLACE FUNCTION fanlight.column_type(type_id oid, typmod int, collation_id oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF collation_id >= 16384 AND NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = collation_id) THEN
    RETURN jsonb_build_object('base', 'opaque', 'name', format('%s COLLATE %s',
        (SELECT format_type(coalesce(nullif(typbasetype, 0), oid), NULL) FROM pg_type WHERE oid = type_id), collation_id::regcollation),
      'nondeterministic', true, 'structured', nullif((SELECT typcategory = 'A' FROM pg_type WHERE oid = type_id), false));
  END IF;
  RETURN fanlight.type_of(type_id, typmod);
END $$;
