-- Puts `due` in place of this database's record in the copy that the setup's login has. NULL removes it.
-- All that such a login may write outside a database is its own settings. None for template0 ever applies, since that takes no login.
DECLARE
  noted text := (
-- include read-login-copy
  );
  records jsonb;
BEGIN
  records := jsonb_in(textout(coalesce(noted, '{}')));
  IF records -> concat(current_database()) IS DISTINCT FROM due THEN
    records := CASE WHEN due IS NULL THEN records - concat(current_database()) ELSE records || jsonb_build_object(current_database(), due) END;
    EXECUTE format('ALTER ROLE CURRENT_USER IN DATABASE template0 SET search_path TO %s', CASE records WHEN '{}' THEN 'DEFAULT' ELSE quote_literal(concat(records)) END);
  END IF;
EXCEPTION WHEN data_exception OR invalid_catalog_name OR insufficient_privilege THEN NULL; -- A setting of the operator's stays.
END;
