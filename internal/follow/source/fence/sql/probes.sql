-- What may have changed since this session last asked. It locks none of the application's tables.
--
-- A probe looks up something that the session has cached, and that nothing else looks up. If that scans
-- an index, PostgreSQL has dropped it from the cache. Operands are evaluated from left to right.
WITH settings AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(xmin::text::int8, setrole::int8 + setdatabase::int8)) AS digest
  FROM pg_db_role_setting WHERE setdatabase = ANY (ARRAY[0, (SELECT oid FROM pg_database WHERE datname = current_database())])
), types AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(xmin::text::int8, oid::int8)) FILTER (WHERE typrelid = 0 AND typarray <> 0) AS digest
  FROM pg_type WHERE oid >= 16384
), casts AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(xmin::text::int8, oid::int8)) AS digest FROM pg_cast WHERE oid >= 16384
), checks AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(xmin::text::int8, oid::int8)) AS digest FROM (
    SELECT xmin, oid FROM pg_constraint WHERE contypid >= 16384 ORDER BY contypid) c
)
SELECT
  current_setting('track_counts')::boolean,
  -- That no relation has this file is forgotten at a change to any relation.
  pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass) + 0 * num_nulls(pg_filenode_relation(0, 1))
    < pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass),
  -- A cached list is forgotten at a change to any row of its catalog.
  pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass) + 0 * num_nulls(to_regproc('fanlight_probe'))
    < pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass),
  pg_stat_get_xact_numscans('pg_operator_oprname_l_r_n_index'::regclass) + 0 * num_nulls(to_regoper('#@#@#'))
    < pg_stat_get_xact_numscans('pg_operator_oprname_l_r_n_index'::regclass),
  pg_stat_get_xact_numscans('pg_auth_members_member_role_index'::regclass) + 0 * num_nulls(pg_has_role(1::oid, 2::oid, 'MEMBER'))
    < pg_stat_get_xact_numscans('pg_auth_members_member_role_index'::regclass),
  ARRAY(SELECT rolname::text FROM pg_roles WHERE
    pg_stat_get_xact_numscans('pg_authid_rolname_index'::regclass) + 0 * num_nulls(to_regrole(quote_ident(rolname)))
      < pg_stat_get_xact_numscans('pg_authid_rolname_index'::regclass)),

  -- The other catalogs have no such cache, and are read. Index entries beyond their rows are graves.
  -pg_stat_get_xact_tuples_returned('pg_db_role_setting_databaseid_rol_index'::regclass) - (SELECT rows FROM settings)
    + pg_stat_get_xact_tuples_returned('pg_db_role_setting_databaseid_rol_index'::regclass),
  -pg_stat_get_xact_tuples_returned('pg_type_oid_index'::regclass) - (SELECT rows FROM types)
    + pg_stat_get_xact_tuples_returned('pg_type_oid_index'::regclass),
  -pg_stat_get_xact_tuples_returned('pg_cast_oid_index'::regclass) - (SELECT rows FROM casts)
    + pg_stat_get_xact_tuples_returned('pg_cast_oid_index'::regclass),
  -pg_stat_get_xact_tuples_returned('pg_constraint_contypid_index'::regclass) - (SELECT rows FROM checks)
    + pg_stat_get_xact_tuples_returned('pg_constraint_contypid_index'::regclass),
  concat_ws(' ', (SELECT digest FROM settings), (SELECT digest FROM types), (SELECT digest FROM casts), (SELECT digest FROM checks),
    (SELECT count(*) FROM pg_roles),
    (SELECT xmin FROM pg_database WHERE datname = current_database()),
    (SELECT xmin FROM pg_description WHERE (objoid, classoid, objsubid) = (to_regnamespace('fanlight'), 'pg_namespace'::regclass, 0)),
    (SELECT bit_xor(hashint8extended(xmin::text::int8, oid::int8)) FROM (
      SELECT xmin, oid FROM pg_namespace WHERE nspname < 'pg_'
      UNION ALL SELECT xmin, oid FROM pg_namespace WHERE nspname >= 'pg`'
      UNION ALL SELECT xmin, oid FROM pg_enum WHERE oid > 0
      UNION ALL SELECT xmin, oid FROM pg_collation WHERE oid >= 16384
      UNION ALL SELECT xmin, oid FROM pg_opclass WHERE oid >= 16384
      UNION ALL SELECT xmin, oid FROM pg_publication WHERE oid > 0) rows)),
  (extract(epoch FROM pg_conf_load_time()) * 1000000)::int8
