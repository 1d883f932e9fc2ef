-- Those of some names under which a catalog has a dead row. They are tried a run at a time, since few have one. counters.go fills it in.
SELECT name FROM (SELECT ARRAY(SELECT DISTINCT name FROM (NAMES) given (name) ORDER BY 1) AS sorted OFFSET 0) sought,
  LATERAL (SELECT sorted[i:i + 31] AS run, sorted[i] AS low, sorted[least(i + 31, cardinality(sorted))] AS high
    FROM generate_series(1, cardinality(sorted), 32) i OFFSET 0) runs,
  unnest(CASE WHEN DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE COLUMN BETWEEN low AND high} <> 0 THEN run END) name
WHERE DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE COLUMN = name} <> 0 OFFSET 0
