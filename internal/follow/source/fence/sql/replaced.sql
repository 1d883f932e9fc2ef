-- The names, by kind, of the rows that an open transaction has updated or deleted. It is one of the $2 from the ID $1 on, and not in $3.
-- A row that is also locked has a multixact's number instead. With $4, each that may have one counts.
VERSIONED{xmax}
SELECT coalesce(json_object_agg(kind, names), '{}') FROM (
  SELECT kind, array_agg(DISTINCT name::text) AS names
  FROM rows, LATERAL (SELECT (int8in(xidout(version)) - $1::int8) & 4294967295 AS later) l
  WHERE CASE WHEN version <> '0' AND later < $2::int8 AND version <> ALL ($3::xid[]) THEN pg_xact_status(xid8in(int8out($1 + later))) = 'in progress' END
    OR $4 AND mxid_age(version) BETWEEN 1 AND (SELECT mxid_age(datminmxid) FROM pg_database WHERE datname = current_database())
  GROUP BY kind) kinds
