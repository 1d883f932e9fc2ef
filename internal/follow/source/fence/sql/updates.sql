-- At most how many updates led from a row's version at $2 in the catalog $1 to that at $3. It is 0 if that is not known.
--
-- currtid2 follows a row's versions to the latest, and asks for a page for each. The next migration may have added some
-- since $3, so those are counted too, and taken off. Anything else that it reads adds to a count, at most the first time.
-- The two counts alternate, so that versions which come or go meanwhile only widen the difference.
SELECT CASE WHEN (point_in(tidout($2::tid)))[0] >= pg_relation_size($1::text::regclass) / int4in(textout(current_setting('block_size'))) THEN 0
  WHEN currtid2($1, $2) <> currtid2($1, $3::tid) AND currtid2($1, $2) <> currtid2($1, $3) THEN 0
  ELSE (SELECT max(pages) FILTER (WHERE turn % 2 = 1) - min(pages) FILTER (WHERE turn % 2 = 0) FROM (
    SELECT turn, -pg_stat_get_xact_blocks_fetched($1::regclass) + 0 * num_nulls(currtid2($1, start)) + pg_stat_get_xact_blocks_fetched($1::regclass) AS pages
    FROM unnest(ARRAY[$2, $3, $2, $3, $2, $3]) WITH ORDINALITY turns (start, turn) OFFSET 0) counts) END
