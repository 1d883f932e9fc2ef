-- What may have changed since this session last asked. It locks none of the application's tables.
-- counters.go explains SCANS and DEAD_ROWS.
WITH settings AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(int8in(xidout(xmin)), (setrole::int8 << 32) + setdatabase::int8)) AS digest
  FROM pg_db_role_setting WHERE setdatabase = ANY (ARRAY[0, (SELECT oid FROM pg_database WHERE datname = current_database())])
), types AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(int8in(xidout(xmin)), oid::int8)) FILTER (WHERE typrelid = 0 AND typarray <> 0) AS digest
  FROM pg_type WHERE oid >= 16384
), casts AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(int8in(xidout(xmin)), oid::int8)) AS digest FROM pg_cast WHERE oid >= 16384
), checks AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(int8in(xidout(xmin)), oid::int8)) AS digest FROM pg_constraint WHERE contypid >= 16384
), collations AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(int8in(xidout(xmin)), oid::int8)) AS digest FROM pg_collation WHERE oid >= 16384
), imported AS MATERIALIZED (
  -- The server comes with about 800. To drop one changes their number, and to rename one leaves a dead row.
  SELECT count(*) AS rows FROM pg_collation WHERE oid < 16384
), orders AS MATERIALIZED (
  SELECT count(*) AS rows, bit_xor(hashint8extended(int8in(xidout(xmin)), oid::int8)) AS digest FROM pg_opclass WHERE oid >= 16384
)
SELECT
  current_setting('track_counts') = 'on',

  -- A probe looks up something that the session has cached, and that nothing else in it looks up. If that
  -- scans an index, PostgreSQL has dropped it from the cache. That no relation has some file is dropped at
  -- a change to any relation, and a list at a change to any row of its catalog.
  SCANS{pg_class_tblspc_relfilenode_index: pg_filenode_relation(0, 1)} > 0,
  SCANS{pg_proc_proname_args_nsp_index: to_regproc('fanlight_probe')} > 0,
  SCANS{pg_operator_oprname_l_r_n_index: to_regoper('#@#@#')} > 0,
  SCANS{pg_auth_members_member_role_index: pg_has_role(1::oid, 2::oid, 'MEMBER')} > 0,

  -- The other catalogs have no such cache, and are read. The two lists are in the order of readKinds.
  ARRAY[
    DEAD_ROWS{pg_db_role_setting_databaseid_rol_index: SELECT rows FROM settings},
    DEAD_ROWS{pg_type_oid_index: SELECT rows FROM types},
    DEAD_ROWS{pg_cast_oid_index: SELECT rows FROM casts},
    DEAD_ROWS{pg_constraint_contypid_index pg_constraint_conrelid_contypid_conname_index: SELECT rows FROM checks},
    DEAD_ROWS{pg_collation_oid_index: SELECT collations.rows + imported.rows FROM collations, imported},
    DEAD_ROWS{pg_opclass_oid_index: SELECT rows FROM orders}],
  array_replace(ARRAY[(SELECT digest FROM settings), (SELECT digest FROM types), (SELECT digest FROM casts), (SELECT digest FROM checks),
    (SELECT coalesce(digest, 0) # imported.rows FROM collations, imported), (SELECT digest FROM orders)], NULL, 0),
  -- Nothing that comes and goes in these matters by itself.
  concat_ws(' ',
    (SELECT concat(count(*), ' ', bit_xor(hashtextextended(rolname, oid::int8))) FROM pg_roles),
    -- To take an heir from a parent without columns invalidates nothing. $1 lists the parents that are not partitioned.
    $1::oid[], (SELECT bit_xor(hashint8extended(int8in(xidout(xmin)), (inhparent::int8 << 32) + inhrelid::int8)) FROM pg_inherits WHERE inhparent = ANY ($1)),
    (SELECT bit_xor(hashint8extended(int8in(xidout(xmin)), (classid::int8 << 32) + objid::int8)) FROM pg_depend
      WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e'),
    (SELECT xmin FROM pg_database WHERE datname = current_database()),
    (SELECT xmin FROM pg_description WHERE (objoid, classoid, objsubid) = (to_regnamespace('fanlight'), 'pg_namespace'::regclass, 0)),
    (SELECT bit_xor(hashint8extended(int8in(xidout(xmin)), oid::int8)) FROM (
      SELECT xmin, oid FROM pg_namespace WHERE nspname < 'pg_'
      UNION ALL SELECT xmin, oid FROM pg_namespace WHERE nspname >= 'pg`'
      UNION ALL SELECT xmin, oid FROM pg_namespace WHERE nspname = 'pg_catalog'
      UNION ALL SELECT xmin, oid FROM pg_type WHERE oid < 10000
      UNION ALL SELECT xmin, oid FROM pg_cast WHERE oid < 16384
      UNION ALL SELECT xmin, aggfnoid::oid FROM pg_aggregate WHERE aggfnoid::oid < 10000
      UNION ALL SELECT xmin, oid FROM pg_ts_config WHERE cfgname IN ('simple', 'english')
      UNION ALL SELECT xmin, oid FROM pg_ts_dict WHERE dictname IN ('simple', 'english_stem', 'unaccent')
      UNION ALL SELECT xmin, ((mapcfg::int8 << 16) + (maptokentype << 8) + mapseqno & 4294967295)::oid FROM pg_ts_config_map
        WHERE mapcfg = ANY (ARRAY(SELECT oid FROM pg_ts_config WHERE cfgname IN ('simple', 'english')))
      UNION ALL SELECT xmin, oid FROM pg_enum WHERE oid > 0
      UNION ALL SELECT xmin, oid FROM pg_publication WHERE oid > 0) rows)),
  pg_conf_load_time(), pg_snapshot_xmin(pg_current_snapshot())::xid
