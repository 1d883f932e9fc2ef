-- What may have been added and removed again, which leaves no version behind. It does leave a dead row,
-- which the slot preserves, even through VACUUM FULL, until it is confirmed past it.
--
-- $1 lists the tables to search, and $2 the other kinds of thing. $3 has the place of each dead row that buried.go
-- has counted. Each row has the catalog that the dead row is in, and the kind and name of what it bears on.
-- counters.go explains DEAD_ROWS.

-- The OIDs that a schema may have had, unless it is temporary: those hide nothing from other sessions. A session's
-- first temporary table comes with a schema that cannot be seen yet, so unseen ones count only if another has a dead row.
WITH lasting AS MATERIALIZED (
  SELECT CASE WHEN DEAD_ROWS{pg_namespace_nspname_index: SELECT count(*) FROM pg_namespace WHERE nspname < 'pg_'}
      + DEAD_ROWS{pg_namespace_nspname_index: SELECT count(*) FROM pg_namespace WHERE nspname >= 'pg`'} = 0 THEN present
    ELSE int8multirange(int8range(1, 1::int8 << 32)) - coalesce(temporary, '{}') END AS ids
  FROM (SELECT range_agg(id) FILTER (WHERE NOT starts_with(nspname, 'pg_temp')) AS present, range_agg(id) FILTER (WHERE starts_with(nspname, 'pg_temp')) AS temporary
    FROM pg_namespace, int8range(oid::int8, oid::int8 + 1) id WHERE oid > 0) schemas)

SELECT 'pg_policy', 'relation', relname::text FROM pg_class c WHERE c.oid = ANY ($1::oid[])
  AND DEAD_ROWS{pg_policy_polrelid_polname_index: SELECT count(*) FROM pg_policy WHERE polrelid = c.oid} <> 0

UNION ALL
SELECT 'pg_inherits', 'relation', relname::text FROM pg_class c WHERE c.oid = ANY ($1)
  AND DEAD_ROWS{pg_inherits_parent_index: SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid} <> 0

UNION ALL
SELECT 'pg_auth_members', 'role', rolname FROM pg_roles r WHERE 'memberships' = ANY ($2::text[])
  AND DEAD_ROWS{pg_auth_members_member_role_index pg_auth_members_role_member_index: SELECT count(*) FROM pg_auth_members WHERE member = r.oid}
    <> cardinality(array_positions($3::text[], concat('member ', r.oid)))

-- Where a row is, its version shows all that happened.
UNION ALL
SELECT 'pg_db_role_setting', 'settings', rolname FROM (SELECT oid, rolname FROM pg_roles UNION ALL SELECT 0, '') r,
  unnest(ARRAY[0, (SELECT oid FROM pg_database WHERE datname = current_database())]) database
WHERE 'settings' = ANY ($2)
  AND DEAD_ROWS{pg_db_role_setting_databaseid_rol_index: SELECT count(*) FROM pg_db_role_setting WHERE setrole = r.oid AND setdatabase = database}
    <> cardinality(array_positions($3, concat('setting ', r.oid, ' ', database)))
  AND (SELECT count(*) FROM pg_db_role_setting WHERE setrole = r.oid AND setdatabase = database) = 0

-- No query can have used a cast from or to a type that came and went with it.
UNION ALL
SELECT 'pg_cast', 'cast', coalesce((SELECT typname FROM pg_type WHERE oid = t.typelem AND typarray = t.oid), typname) FROM (
  SELECT oid FROM pg_type s WHERE 'casts' = ANY ($2)
    AND (SELECT DEAD_ROWS{pg_cast_oid_index: SELECT count(*) FROM pg_cast WHERE oid >= 16384} <> 0)
    AND DEAD_ROWS{pg_cast_source_target_index: SELECT count(*) FROM pg_cast WHERE castsource = s.oid} <> 0 OFFSET 0) source,
  LATERAL (SELECT greatest(source.oid, oid) AS newer FROM pg_type target
    WHERE DEAD_ROWS{pg_cast_source_target_index: SELECT count(*) FROM pg_cast WHERE castsource = source.oid AND casttarget = target.oid} <> 0 OFFSET 0) pair
JOIN pg_type t ON t.oid = newer

UNION ALL
SELECT 'pg_opclass', 'order', 'ANY_ORDER' FROM unnest(ARRAY[ORDERING]::oid[]) method WHERE 'orders' = ANY ($2)
  AND DEAD_ROWS{pg_opclass_am_name_nsp_index: SELECT count(*) FROM pg_opclass WHERE opcmethod = method} <> 0

UNION ALL
SELECT 'pg_constraint', 'name', typname FROM pg_type t WHERE 'checks' = ANY ($2) AND t.oid >= 16384 AND CASE WHEN typtype = 'd' THEN
  DEAD_ROWS{pg_constraint_contypid_index pg_constraint_conrelid_contypid_conname_index: SELECT count(*) FROM pg_constraint WHERE contypid = t.oid} <> 0 END

-- Another object of the same name may have hidden one for a while. Dead rows that lie where a present
-- object is are its old versions.
UNION ALL
SELECT 'pg_class', 'name', name FROM (
  SELECT relname AS name, range_agg(int8range(relnamespace::int8, relnamespace::int8 + 1)) AS own
  FROM pg_class WHERE 'relations' = ANY ($2) AND oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm') AND relpersistence <> 't' GROUP BY 1 OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname = name} <> 0 THEN EXISTS (
  SELECT FROM unnest((SELECT ids FROM lasting) - own) other WHERE DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class
    WHERE relname = name AND relnamespace BETWEEN lower(other)::oid AND (upper(other) - 1)::oid} <> 0) END

UNION ALL
SELECT 'pg_type', 'name', name FROM (
  SELECT typname AS name, range_agg(int8range(typnamespace::int8, typnamespace::int8 + 1)) AS own
  FROM pg_type WHERE 'types' = ANY ($2) AND oid > 0 AND typrelid = 0 AND typarray <> 0 GROUP BY 1 OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname = name} <> 0 THEN EXISTS (
  SELECT FROM unnest((SELECT ids FROM lasting) - own) other WHERE DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type
    WHERE typname = name AND typnamespace BETWEEN lower(other)::oid AND (upper(other) - 1)::oid} <> 0) END

UNION ALL
SELECT 'pg_proc', 'name', name FROM (SELECT DISTINCT proname AS name FROM pg_proc WHERE 'functions' = ANY ($2) OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> 0 THEN
  DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> (
    SELECT sum(DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc
      WHERE proname = p.proname AND proargtypes = p.proargtypes AND pronamespace = p.pronamespace})
    FROM pg_proc p WHERE proname = name) END

UNION ALL
SELECT 'pg_operator', 'name', name FROM (SELECT DISTINCT oprname AS name FROM pg_operator WHERE 'operators' = ANY ($2) OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator WHERE oprname = name} <> 0 THEN
  DEAD_ROWS{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator WHERE oprname = name} <> (
    SELECT sum(DEAD_ROWS{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator
      WHERE oprname = o.oprname AND oprleft = o.oprleft AND oprright = o.oprright AND oprnamespace = o.oprnamespace})
    FROM pg_operator o WHERE oprname = name) END

UNION ALL
SELECT 'pg_collation', 'name', name FROM (SELECT DISTINCT collname AS name FROM pg_collation WHERE 'collations' = ANY ($2) OFFSET 0) n
WHERE DEAD_ROWS{pg_collation_name_enc_nsp_index: SELECT count(*) FROM pg_collation WHERE collname = name} <> 0
