-- What may have changed among the roles since this session last asked, by a probe like those of probes.sql.
-- No role can have the names on either side, so those fire only if the session has dropped all that it had
-- cached. It does so when it falls behind a large migration, in any database.
SELECT SCANS{pg_authid_rolname_index: to_regrole('pg_fanlight_before')} > 0,
  ARRAY(SELECT rolname::text FROM pg_roles WHERE SCANS{pg_authid_rolname_index: to_regrole(quote_ident(rolname))} > 0),
  SCANS{pg_authid_rolname_index: to_regrole('pg_fanlight_after')} > 0
