-- Puts `due` in place of this database's record in the copy that the setup's login has. NULL removes it.
-- All that such a login may write outside a database is its own settings. None for template0 ever applies, since that takes no login.
--
-- The login's databases share that row, and no lock spans them. So it is claimed by a write of another setting, and then read again.
DECLARE
  records jsonb;
BEGIN
  FOR claimed IN 0..1 LOOP
    SELECT jsonb_in(textout(coalesce(min(noted), '{}'))) INTO records FROM (
-- include read-login-copy
    ) copies (login, noted) WHERE pg_get_userbyid(login) = current_user;
    IF claimed = 1 THEN
      records := CASE WHEN due IS NULL THEN records - concat(current_database()) ELSE records || jsonb_build_object(current_database(), due) END;
      EXECUTE format('ALTER ROLE CURRENT_USER IN DATABASE template0 SET search_path TO %s', CASE records WHEN '{}' THEN 'DEFAULT' ELSE quote_literal(concat(records)) END);
      ALTER ROLE CURRENT_USER IN DATABASE template0 RESET application_name;
    ELSE
      EXIT WHEN records -> concat(current_database()) IS NOT DISTINCT FROM due;
      ALTER ROLE CURRENT_USER IN DATABASE template0 SET application_name TO 'fanlight';
    END IF;
  END LOOP;
EXCEPTION
  WHEN data_exception OR invalid_catalog_name OR insufficient_privilege THEN NULL; -- A setting of the operator's stays.
  WHEN unique_violation OR internal_error THEN
    RAISE lock_not_available USING MESSAGE = format('this login is changing the setup of another database: try again (%s)', SQLERRM);
END;
