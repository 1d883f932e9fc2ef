-- The oldest transaction that the snapshot may not see, and the relations whose columns or schemas were written from
-- the transaction $1 on. Such a row is deleted only with its relation.
SELECT int8in(xid8out(pg_snapshot_xmin(pg_current_snapshot()))), int8in(xid8out(pg_snapshot_xmax(pg_current_snapshot()))), ARRAY(
  SELECT attrelid FROM pg_attribute WHERE age(xmin) <= (SELECT age($1::xid))
  UNION SELECT unnest(ARRAY(SELECT oid FROM pg_class WHERE relnamespace = ANY (ids))) FROM (
    SELECT array_agg(oid) AS ids FROM pg_namespace WHERE age(xmin) <= age($1)) schemas WHERE ids IS NOT NULL)
