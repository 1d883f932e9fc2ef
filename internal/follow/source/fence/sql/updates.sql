-- At most how many updates led from the row's version at $2 in the catalog $1 to that at $3. It is 0 if they do not lead to the same latest one.
--
-- currtid2 follows a row's versions, and asks for a page for each. Anything else that it reads only adds to the count,
-- and it does so at most the first time. If $3 has been replaced before the count, at least one of those updates came after it.
SELECT CASE WHEN (point_in(tidout($2::tid)))[0] >= pg_relation_size($1::text::regclass) / int4in(textout(current_setting('block_size'))) THEN 0
  WHEN currtid2($1, $2) <> currtid2($1, $3::tid) THEN 0
  ELSE CASE WHEN currtid2($1, $3) = $3 THEN -1 ELSE -2 END
    - pg_stat_get_xact_blocks_fetched($1::regclass) + 0 * num_nulls(currtid2($1, $2)) + pg_stat_get_xact_blocks_fetched($1::regclass) END
