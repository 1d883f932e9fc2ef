SELECT 'name', name FROM (SELECT DISTINCT oprname AS name FROM pg_operator OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator WHERE oprname = name} <> 0 THEN
  DEAD_ROWS{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator WHERE oprname = name} <> (
    SELECT sum(DEAD_ROWS{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator
      WHERE oprname = o.oprname AND oprleft = o.oprleft AND oprright = o.oprright AND oprnamespace = o.oprnamespace})
    FROM pg_operator o WHERE oprname = name) END
UNION ALL SELECT 'missing', name FROM (SOUGHT{pg_operator_oprname_l_r_n_index: pg_operator.oprname: TABLE words}) dead
WHERE (SELECT count(*) FROM pg_operator WHERE oprname = name) = 0
