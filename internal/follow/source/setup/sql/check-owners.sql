-- Whoever owns something in the schema can have its code run by the setup and by nodes: as an overload of a function,
-- or as a rule, default, constraint or policy of the table. This calls nothing that is in the schema.
DECLARE
  planted text := (
    SELECT string_agg(format('%s (owned by %I)', pg_describe_object(d.classid, d.objid, 0), pg_get_userbyid(s.refobjid)), ', ')
    FROM pg_namespace n JOIN pg_depend d ON (d.refclassid, d.refobjid) = (n.tableoid, n.oid), LATERAL (
      SELECT refobjid FROM pg_shdepend WHERE (classid, objid, deptype) = (d.classid, d.objid, 'o')
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) OFFSET 0) s
    WHERE nspname = 'fanlight' AND d.deptype = 'n' AND NOT pg_has_role(s.refobjid, nspowner, 'MEMBER'));
BEGIN
  IF planted IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'the schema fanlight has objects of other roles, which must not run as this one: drop them, or give Fanlight''s own back to the schema''s owner: %s', planted);
  END IF;
END;
