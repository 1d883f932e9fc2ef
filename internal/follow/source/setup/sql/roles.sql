-- Roles, as the catalog document has them.

-- Before PostgreSQL 16, a membership has no inherit_option, and the member's own setting decides,
-- also for the database's owner.
CREATE OR REPLACE VIEW fanlight.described_roles AS
SELECT r.oid, jsonb_build_object(
  'id', r.oid::bigint,
  'name', r.rolname,
  'superuser', r.rolsuper,
  'bypass_rls', r.rolbypassrls,
  'inherits', ARRAY(
    SELECT pg_get_userbyid(roleid) FROM pg_auth_members m
    WHERE member = r.oid AND coalesce((to_jsonb(m) -> 'inherit_option')::boolean, r.rolinherit)
    UNION SELECT 'pg_database_owner' FROM pg_database WHERE datname = current_database() AND datdba = r.oid
      AND (r.rolinherit OR to_number(current_setting('server_version_num'), '999999') >= 160000)
    ORDER BY 1),
  'login', nullif(r.rolcanlogin, false),
  'also_member_of', (SELECT array_agg(name ORDER BY name) FROM (
    SELECT pg_get_userbyid(roleid) FROM pg_auth_members m
    WHERE member = r.oid AND NOT coalesce((to_jsonb(m) -> 'inherit_option')::boolean, r.rolinherit)
    UNION SELECT 'pg_database_owner' FROM pg_database WHERE datname = current_database() AND datdba = r.oid AND NOT r.rolinherit) others (name)),
  'may_not_become', (SELECT array_agg(name ORDER BY name) FROM (
    SELECT pg_get_userbyid(roleid) FROM pg_auth_members m WHERE member = r.oid
    GROUP BY roleid HAVING NOT bool_or((to_jsonb(m) -> 'set_option')::boolean)) barred (name))) AS description
FROM pg_roles r;

-- pg_roles does not show whether a role was changed and changed back. This does, if the caller may read
-- pg_authid, as members of pg_read_all_data may. Otherwise it gives nothing.
CREATE OR REPLACE FUNCTION fanlight.role_versions() RETURNS TABLE (id oid, version xid) LANGUAGE plpgsql STABLE ROWS 50 AS $$
BEGIN
  RETURN QUERY SELECT oid, xmin FROM pg_authid;
EXCEPTION WHEN insufficient_privilege THEN
END $$;
