-- Whether the row of settings of the role $1 and the database $2, which is at $3, is the only version that there has lately
-- been. One in another page, or one that was deleted, has left a dead row. No page of 32 kB has more than 1,200 rows.
SELECT DEAD_ROWS{pg_db_role_setting_databaseid_rol_index: SELECT count(*) FROM pg_db_role_setting WHERE setrole = $1::oid AND setdatabase = $2::oid} = 0
  AND (SELECT count(*) FROM generate_series(1, 1200) item
    WHERE currtid2('pg_db_role_setting', tidin(textout(format('(%s,%s)', (point_in(tidout($3::tid)))[0], item)))) = $3) = 1
  AND currtid2('pg_db_role_setting', $3) = $3
