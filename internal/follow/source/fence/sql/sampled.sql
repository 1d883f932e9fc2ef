-- The OID of each function in $1 whose extension is installed, or that is built in. It is 0 unless this role may call the function,
-- and only a role with the rights of the setup's can change it.
SELECT coalesce(json_agg(json_build_object('sample', sample, 'id', coalesce((
  SELECT min(p.oid::int8) FROM pg_proc p JOIN pg_type t ON t.oid = proargtypes[0] JOIN pg_language l ON l.oid = prolang
  WHERE proname = wanted.name AND typname = takes AND pg_has_role(proowner, fanlight.publisher(), 'USAGE')
    AND has_function_privilege(p.oid, 'EXECUTE') AND has_schema_privilege(pronamespace, 'USAGE')
    AND CASE WHEN e.oid IS NULL THEN p.oid < 16384 ELSE lanname = 'c' AND EXISTS (
      SELECT FROM pg_depend WHERE (classid, objid, refobjid, deptype) = (p.tableoid, p.oid, e.oid, 'e')) END), 0)) ORDER BY place), '[]')
FROM ROWS FROM (json_to_recordset($1) AS (sample text, extension name, name name, takes name)) WITH ORDINALITY wanted (sample, extension, name, takes, place)
LEFT JOIN pg_extension e ON extname = extension
WHERE extension = '' OR e.oid IS NOT NULL
