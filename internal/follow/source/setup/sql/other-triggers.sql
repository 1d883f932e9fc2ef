-- The triggers on the control table that the setup did not make. Whoever may add one may also replace the guard.
SELECT tgname FROM pg_trigger WHERE tgrelid = to_regclass('fanlight.control') AND NOT tgisinternal
  AND pg_get_triggerdef(oid) <> 'CREATE TRIGGER guard BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON fanlight.control FOR EACH STATEMENT '
    'WHEN ((NOT (pg_has_role(''pg_read_all_data''::name, ''USAGE''::text) OR pg_has_role(''pg_write_all_data''::name, ''USAGE''::text)))) '
    'EXECUTE FUNCTION fanlight.guard_control()'
