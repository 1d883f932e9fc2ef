SELECT 'role', rolname FROM pg_roles r
WHERE DEAD_ROWS{pg_auth_members_member_role_index pg_auth_members_role_member_index: SELECT count(*) FROM pg_auth_members WHERE member = r.oid}
    <> cardinality(array_positions($3::text[], concat('member ', r.oid)))
