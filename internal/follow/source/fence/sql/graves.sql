-- What may have been added and removed again, which leaves no version behind. It does leave a grave: an
-- index entry without a row. The slot preserves those, even through VACUUM FULL, until it is confirmed
-- past them. A scan counts the entries that it reads, and operands are evaluated from left to right.
--
-- $1 lists the tables to search, and $2 the other kinds of thing.

SELECT 'relation', relname::text FROM pg_class c WHERE c.oid = ANY ($1::oid[]) AND (
  pg_stat_get_xact_tuples_returned('pg_policy_polrelid_polname_index'::regclass) + (SELECT count(*) FROM pg_policy WHERE polrelid = c.oid)
    <> pg_stat_get_xact_tuples_returned('pg_policy_polrelid_polname_index'::regclass)
  OR pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass) + (SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid)
    <> pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass))

UNION ALL
SELECT 'role', rolname FROM pg_roles r WHERE 'memberships' = ANY ($2::text[]) AND
  pg_stat_get_xact_tuples_returned('pg_auth_members_member_role_index'::regclass)
    + (SELECT count(*) FROM (SELECT FROM pg_auth_members WHERE member = r.oid ORDER BY member, roleid) m)
    <> pg_stat_get_xact_tuples_returned('pg_auth_members_member_role_index'::regclass)

UNION ALL
SELECT 'settings', rolname FROM (SELECT oid, rolname FROM pg_roles UNION ALL SELECT 0, '') r WHERE 'settings' = ANY ($2) AND
  pg_stat_get_xact_tuples_returned('pg_db_role_setting_databaseid_rol_index'::regclass)
    + (SELECT count(*) FROM pg_db_role_setting WHERE setrole = r.oid
       AND setdatabase = ANY (ARRAY[0, (SELECT oid FROM pg_database WHERE datname = current_database())]))
    <> pg_stat_get_xact_tuples_returned('pg_db_role_setting_databaseid_rol_index'::regclass)

UNION ALL
SELECT 'cast', '' WHERE 'casts' = ANY ($2) AND
  pg_stat_get_xact_tuples_returned('pg_cast_oid_index'::regclass) + (SELECT count(*) FROM pg_cast WHERE oid >= 16384)
    <> pg_stat_get_xact_tuples_returned('pg_cast_oid_index'::regclass)

UNION ALL
SELECT 'name', typname FROM pg_type t WHERE 'checks' = ANY ($2) AND t.oid >= 16384 AND CASE WHEN typtype = 'd' THEN
  pg_stat_get_xact_tuples_returned('pg_constraint_contypid_index'::regclass) + (SELECT count(*) FROM pg_constraint WHERE contypid = t.oid)
    <> pg_stat_get_xact_tuples_returned('pg_constraint_contypid_index'::regclass) END

-- Another object of the same name may have hidden one for a while. Entries that are where a present
-- object is are its old versions, and temporary tables hide nothing from other sessions.
UNION ALL
SELECT 'name', name FROM (
  SELECT relname AS name, array_agg(relnamespace) AS schemas FROM pg_class
  WHERE 'relations' = ANY ($2) AND oid >= 16384 AND relkind IN ('r', 'p', 'v') AND relpersistence = 'p' GROUP BY 1 OFFSET 0) n
WHERE -pg_stat_get_xact_tuples_returned('pg_class_relname_nsp_index'::regclass)
    + 0 * (SELECT count(*) FROM pg_class WHERE relname = name) + pg_stat_get_xact_tuples_returned('pg_class_relname_nsp_index'::regclass)
  > -pg_stat_get_xact_tuples_returned('pg_class_relname_nsp_index'::regclass)
    + 0 * (SELECT count(*) FROM pg_class WHERE relname = name
           AND relnamespace = ANY (schemas || ARRAY(SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp'))))
    + pg_stat_get_xact_tuples_returned('pg_class_relname_nsp_index'::regclass)

UNION ALL
SELECT 'name', name FROM (
  SELECT typname AS name, array_agg(typnamespace) AS schemas FROM pg_type
  WHERE 'types' = ANY ($2) AND oid > 0 AND typrelid = 0 AND typarray <> 0 GROUP BY 1 OFFSET 0) n
WHERE -pg_stat_get_xact_tuples_returned('pg_type_typname_nsp_index'::regclass)
    + 0 * (SELECT count(*) FROM pg_type WHERE typname = name) + pg_stat_get_xact_tuples_returned('pg_type_typname_nsp_index'::regclass)
  > -pg_stat_get_xact_tuples_returned('pg_type_typname_nsp_index'::regclass)
    + 0 * (SELECT count(*) FROM pg_type WHERE typname = name
           AND typnamespace = ANY (schemas || ARRAY(SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp'))))
    + pg_stat_get_xact_tuples_returned('pg_type_typname_nsp_index'::regclass)

UNION ALL
SELECT 'name', name FROM (SELECT DISTINCT proname AS name FROM pg_proc WHERE 'functions' = ANY ($2) OFFSET 0) n
WHERE CASE WHEN pg_stat_get_xact_tuples_returned('pg_proc_proname_args_nsp_index'::regclass) + (SELECT count(*) FROM pg_proc WHERE proname = name)
    <> pg_stat_get_xact_tuples_returned('pg_proc_proname_args_nsp_index'::regclass)
  -- The second count reads every entry once, and those of present functions again.
  THEN 2 * (-pg_stat_get_xact_tuples_returned('pg_proc_proname_args_nsp_index'::regclass)
      + 0 * (SELECT count(*) FROM pg_proc WHERE proname = name) + pg_stat_get_xact_tuples_returned('pg_proc_proname_args_nsp_index'::regclass))
    > -pg_stat_get_xact_tuples_returned('pg_proc_proname_args_nsp_index'::regclass)
      + 0 * (SELECT sum((SELECT count(*) FROM pg_proc WHERE (proname, proargtypes, pronamespace) = (p.proname, p.proargtypes, p.pronamespace)))
             FROM pg_proc p WHERE proname = name)
      + pg_stat_get_xact_tuples_returned('pg_proc_proname_args_nsp_index'::regclass) END

UNION ALL
SELECT 'name', name FROM (SELECT DISTINCT oprname AS name FROM pg_operator WHERE 'operators' = ANY ($2) OFFSET 0) n
WHERE pg_stat_get_xact_tuples_returned('pg_operator_oprname_l_r_n_index'::regclass) + (SELECT count(*) FROM pg_operator WHERE oprname = name)
  <> pg_stat_get_xact_tuples_returned('pg_operator_oprname_l_r_n_index'::regclass)
