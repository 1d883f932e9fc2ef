-- On the event triggers' search path, another role's function or operator could win a call that is meant for a built-in one.
-- So a schema leaves that path if it has such a namesake. At a command's first try, it also does if others may create there.
DO $$
DECLARE
  usual pg_catalog.name[] := pg_catalog.current_schemas(false);
BEGIN
  SET LOCAL search_path = pg_catalog, pg_temp;
  PERFORM set_config('search_path', concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY place), 'pg_temp'), true)
  FROM unnest(usual) WITH ORDINALITY u (nspname, place) JOIN pg_namespace n USING (nspname), (
    SELECT array_prepend(0::oid, array_agg(r.oid)) FROM pg_roles r JOIN pg_database ON datname = current_database()
    WHERE NOT pg_has_role(CASE rolname WHEN 'pg_database_owner' THEN datdba ELSE r.oid END, current_user, 'MEMBER')) roles (others)
  WHERE nspname !~ '^pg_'
    AND NOT EXISTS (SELECT FROM pg_proc WHERE pronamespace = n.oid AND proowner = ANY (others) AND proname IN (SELECT proname FROM pg_proc WHERE oid < 16384)
      AND proname = ANY (string_to_array(current_setting('fanlight.calls'), ' ')))
    AND NOT EXISTS (SELECT FROM pg_operator WHERE oprnamespace = n.oid AND oprowner = ANY (others))
    AND (current_setting('fanlight.shared_path', true) IS DISTINCT FROM 'off'
      OR nspowner <> ALL (others) AND NOT EXISTS (SELECT FROM aclexplode(nspacl) WHERE privilege_type = 'CREATE' AND grantee = ANY (others)));
END $$;
