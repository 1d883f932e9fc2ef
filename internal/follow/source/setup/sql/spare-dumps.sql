-- A dump lists objects by its snapshot, and prints them as they are now. So none may be dropped or redefined until it has come to the rows.
-- It is known by its snapshot and by its lock on the list of extensions, which it reads first.
DECLARE
  dump int;
BEGIN
  PERFORM pg_stat_clear_snapshot();
  dump := (SELECT min(pid) FROM pg_stat_get_activity(NULL) a
    WHERE datid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid <> pg_backend_pid() AND backend_xmin IS NOT NULL
      AND application_name !~ '^fanlight (node|seat|private) ' AND pid NOT IN (SELECT pid FROM pg_stat_progress_copy)
      AND (application_name = 'pg_dump' OR pid IN (SELECT pid FROM pg_locks WHERE relation = 'pg_extension'::regclass)));
  IF dump IS NOT NULL THEN
    RAISE lock_not_available USING MESSAGE = format('this would spoil the dump that process %s is taking: try again when it has ended', dump);
  END IF;
END;
