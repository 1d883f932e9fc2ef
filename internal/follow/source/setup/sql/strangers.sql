-- Names all that dropping the schema would take with it, and that the setup did not make. It is NULL if there is none.
WITH named (class, id, kind, name, row_type) AS (
  SELECT tableoid, oid, CASE relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' WHEN 'S' THEN 'sequence' END, relname, reltype
  FROM pg_class WHERE relnamespace = to_regnamespace('fanlight')
  UNION ALL SELECT tableoid, oid, 'function', proname, 0 FROM pg_proc WHERE pronamespace = to_regnamespace('fanlight')
), own AS (
  SELECT * FROM named WHERE kind || ' ' || name = ANY (string_to_array(current_setting('fanlight.own'), ','))
), dropped (class, id) AS (
  SELECT class, id FROM own
  UNION ALL SELECT 'pg_namespace'::regclass, to_regnamespace('fanlight')
  UNION ALL SELECT t.tableoid, unnest(ARRAY[t.oid, typarray]) FROM pg_type t JOIN own ON t.oid = row_type
  -- These are the parts of a relation, such as a view's rule.
  UNION ALL SELECT classid, objid FROM pg_depend JOIN own ON (refclassid, refobjid) = (class, id) WHERE deptype IN ('a', 'i')
)
SELECT string_agg(DISTINCT pg_describe_object(classid, objid, objsubid), ', ') FROM pg_depend
WHERE deptype = 'n' AND (refclassid, refobjid) IN (TABLE dropped) AND (classid, objid) NOT IN (TABLE dropped)
