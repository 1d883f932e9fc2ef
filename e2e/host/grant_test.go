package host

import "testing"

// The application's event trigger keeps the reader's ALTER TABLE open until the GRANT has met it.
func TestAGrantThatMeetsTheReadersChangeSucceeds(t *testing.T) {
	t.Parallel()
	s := startSite(t, "CREATE TABLE tags (id int, name text); CREATE SEQUENCE alterations")
	s.sqlAs(s.admin, `CREATE FUNCTION linger() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('public.alterations') = 1 THEN
				WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.005); END LOOP;
			END IF;
		END $$;
		CREATE EVENT TRIGGER linger ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION linger();
		ALTER EVENT TRIGGER linger ENABLE ALWAYS`)
	s.sql("GRANT SELECT ON tags TO authenticated")
	eventually(t, "the reader to alter the table", func() bool { return s.sql("SELECT is_called FROM alterations") == "t" })
	s.sql("GRANT SELECT ON tags TO anon")
	s.sql("INSERT INTO tags VALUES (1, 'red')")
	s.view(tagsQuery)
}
