-- How many versions the catalog $2 has of each row whose latest is at a place in $1. It asks about every place that a page can have,
-- and so gives only zeros if there are more than 500 pages.
WITH counts AS MATERIALIZED (
  SELECT latest, count(*) AS versions FROM (
    SELECT currtid2($2::text, tidin(textout(format('(%s,%s)', page, item)))) AS latest
    FROM int4in(textout(current_setting('block_size'))) bytes, pg_relation_size($2::text::regclass) size,
      generate_series(0, CASE WHEN size / bytes <= 500 THEN size / bytes - 1 END) page, generate_series(1, bytes / 28) item OFFSET 0) places
  WHERE latest = ANY ($1::tid[]) GROUP BY latest)
SELECT coalesce(versions, 0) FROM unnest($1) WITH ORDINALITY asked (latest, n) LEFT JOIN counts USING (latest) ORDER BY n
