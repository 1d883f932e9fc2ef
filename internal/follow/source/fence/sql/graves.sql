-- What may have been added and removed again, which leaves no version behind. It does leave a grave,
-- which the slot preserves, even through VACUUM FULL, until it is confirmed past it.
--
-- $1 lists the tables to search, and $2 the other kinds of thing. counters.go explains GRAVES.

SELECT 'relation', relname::text FROM pg_class c WHERE c.oid = ANY ($1::oid[]) AND (
  GRAVES{pg_policy_polrelid_polname_index: SELECT count(*) FROM pg_policy WHERE polrelid = c.oid} <> 0
  OR GRAVES{pg_inherits_parent_index: SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid} <> 0)

UNION ALL
SELECT 'role', rolname FROM pg_roles r WHERE 'memberships' = ANY ($2::text[])
  AND GRAVES{pg_auth_members_member_role_index pg_auth_members_role_member_index: SELECT count(*) FROM pg_auth_members WHERE member = r.oid} <> 0

UNION ALL
SELECT 'settings', rolname FROM (SELECT oid, rolname FROM pg_roles UNION ALL SELECT 0, '') r WHERE 'settings' = ANY ($2)
  AND GRAVES{pg_db_role_setting_databaseid_rol_index: SELECT count(*) FROM pg_db_role_setting
    WHERE setrole = r.oid AND setdatabase = ANY (ARRAY[0, (SELECT oid FROM pg_database WHERE datname = current_database())])} <> 0

UNION ALL
SELECT 'cast', '' WHERE 'casts' = ANY ($2) AND GRAVES{pg_cast_oid_index: SELECT count(*) FROM pg_cast WHERE oid >= 16384} <> 0

UNION ALL
SELECT 'cast', '' WHERE 'orders' = ANY ($2) AND GRAVES{pg_opclass_oid_index: SELECT count(*) FROM pg_opclass WHERE oid >= 16384} <> 0

UNION ALL
SELECT 'name', typname FROM pg_type t WHERE 'checks' = ANY ($2) AND t.oid >= 16384 AND CASE WHEN typtype = 'd' THEN
  GRAVES{pg_constraint_contypid_index pg_constraint_conrelid_contypid_conname_index: SELECT count(*) FROM pg_constraint WHERE contypid = t.oid} <> 0 END

-- Another object of the same name may have hidden one for a while. Graves that lie where a present
-- object is are its old versions, and temporary tables hide nothing from other sessions.
UNION ALL
SELECT 'name', name FROM (
  SELECT relname AS name, array_agg(relnamespace) || ARRAY(SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp')) AS schemas
  FROM pg_class WHERE 'relations' = ANY ($2) AND oid >= 16384 AND relkind IN ('r', 'p', 'v') AND relpersistence <> 't' GROUP BY 1 OFFSET 0) n
WHERE CASE WHEN GRAVES{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname = name} <> 0 THEN
  GRAVES{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname = name} <> (
    SELECT sum(GRAVES{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname = name AND relnamespace = schema})
    FROM unnest(schemas) schema) END

UNION ALL
SELECT 'name', name FROM (
  SELECT typname AS name, array_agg(typnamespace) || ARRAY(SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp')) AS schemas
  FROM pg_type WHERE 'types' = ANY ($2) AND oid > 0 AND typrelid = 0 AND typarray <> 0 GROUP BY 1 OFFSET 0) n
WHERE CASE WHEN GRAVES{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname = name} <> 0 THEN
  GRAVES{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname = name} <> (
    SELECT sum(GRAVES{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname = name AND typnamespace = schema})
    FROM unnest(schemas) schema) END

UNION ALL
SELECT 'name', name FROM (SELECT DISTINCT proname AS name FROM pg_proc WHERE 'functions' = ANY ($2) OFFSET 0) n
WHERE CASE WHEN GRAVES{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> 0 THEN
  GRAVES{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> (
    SELECT sum(GRAVES{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc
      WHERE proname = p.proname AND proargtypes = p.proargtypes AND pronamespace = p.pronamespace})
    FROM pg_proc p WHERE proname = name) END

UNION ALL
SELECT 'name', name FROM (SELECT DISTINCT oprname AS name FROM pg_operator WHERE 'operators' = ANY ($2) OFFSET 0) n
WHERE GRAVES{pg_operator_oprname_l_r_n_index: SELECT count(*) FROM pg_operator WHERE oprname = name} <> 0

UNION ALL
SELECT 'name', name FROM (SELECT DISTINCT collname AS name FROM pg_collation WHERE 'collations' = ANY ($2) OFFSET 0) n
WHERE GRAVES{pg_collation_name_enc_nsp_index: SELECT count(*) FROM pg_collation WHERE collname = name} <> 0
