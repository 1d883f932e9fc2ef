package host

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

var migrationRounds = flag.Int("migration-rounds", 20, "the number of tables in each test of a running migration")

// Nodes publish, alter and copy each table while the migration is still at work on it.
func TestMigrationsNeverFailBecauseANodeReacts(t *testing.T) {
	t.Parallel()
	s := startSite(t, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated")
	pulse := s.view(pulseQuery)
	const migrators = 3
	var migrating sync.WaitGroup
	for migrator := range migrators {
		conn, random := s.connect(s.owner), rand.New(rand.NewPCG(1, uint64(migrator)))
		migrating.Go(func() {
			for round := range *migrationRounds {
				for _, format := range []string{
					"CREATE TABLE %s (id int, n int)",
					"INSERT INTO %s SELECT i, 0 FROM generate_series(1, 100) i",
					"BEGIN; GRANT INSERT ON %s TO anon; SELECT pg_sleep(0.01); COMMIT",
					"REVOKE INSERT ON %s FROM anon",
					"UPDATE %s SET n = 1",
					"GRANT UPDATE (n) ON %s TO anon",
					"CREATE UNIQUE INDEX CONCURRENTLY %[1]s_key ON %[1]s (id)",
					"ALTER TABLE %[1]s ADD PRIMARY KEY USING INDEX %[1]s_key",
					"BEGIN; UPDATE %[1]s SET n = 2; ALTER TABLE %[1]s ALTER n TYPE bigint USING n + 1; COMMIT",
					"DELETE FROM %s WHERE id > 2",
					"CREATE TABLE %[1]s_passing (id int PRIMARY KEY REFERENCES %[1]s)",
					"DROP TABLE %s_passing",
					"ALTER TABLE %[1]s RENAME TO %[1]s_done",
				} {
					sql := fmt.Sprintf(format, fmt.Sprintf("t%d_%d", migrator, round))
					if err := conn.Exec(bounded(t), sql).Close(); err != nil {
						t.Errorf("%s: %v", sql, err)
						return
					}
					time.Sleep(time.Duration(random.IntN(1+round%4*10)) * time.Millisecond)
				}
			}
		})
	}
	migrating.Wait()
	for round := 0; round < *migrationRounds && !t.Failed(); round += 3 {
		s.view(fmt.Sprintf("SELECT * FROM t0_%[1]d_done UNION ALL SELECT * FROM t1_%[1]d_done UNION ALL SELECT * FROM t2_%[1]d_done ORDER BY 1, 2", round))
	}
	pulse.agree()
	if _, resets := pulse.history(); len(resets) > 0 {
		t.Errorf("a subscription to another table got the resets %q", resets)
	}
}

// A subscription that names the position after a migration finds what that made, and nothing that it removed.
func TestAPositionIncludesTheMigrationsBeforeIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ change, query string }{
		"a table":    {"CREATE TABLE t%[1]d AS SELECT %[1]d AS id; GRANT SELECT ON t%[1]d TO authenticated", "SELECT * FROM t%d"},
		"a view":     {"CREATE VIEW v%[1]d AS SELECT %[1]d FROM pulse; GRANT SELECT ON v%[1]d TO authenticated", "SELECT * FROM v%d"},
		"a function": {"CREATE FUNCTION f%[1]d() RETURNS int LANGUAGE sql STABLE RETURN %[1]d", "SELECT f%d()"},
		"a type":     {"CREATE TYPE e%[1]d AS ENUM ('a')", "SELECT 'a'::e%d"},
		"a label":    {"ALTER TYPE label ADD VALUE 'l%d'", "SELECT 'l%d'::label"},
		"a column":   {"ALTER TABLE notes ADD c%[1]d int DEFAULT %[1]d", "SELECT c%d FROM notes"},
		"a grant":    {"GRANT SELECT ON hidden%d TO authenticated", "SELECT * FROM hidden%d"},
		"a member":   {"GRANT reader%d TO authenticated", "SELECT * FROM hidden%d"},
		"a drop":     {"DROP VIEW shown%d", "SELECT * FROM shown%d"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schema := "CREATE TYPE label AS ENUM ();"
			for round := range *migrationRounds / 2 {
				schema += fmt.Sprintf(`CREATE TABLE hidden%[1]d (id int PRIMARY KEY); INSERT INTO hidden%[1]d VALUES (%[1]d); CREATE ROLE reader%[1]d;
					GRANT SELECT ON hidden%[1]d TO reader%[1]d; CREATE VIEW shown%[1]d AS SELECT 1; GRANT SELECT ON shown%[1]d TO authenticated;`, round)
			}
			s := startSite(t, schema)
			for round := range *migrationRounds / 2 {
				s.sql(fmt.Sprintf(test.change, round))
				s.view(fmt.Sprintf(test.query, round))
			}
		})
	}
}

// None of these changes what a query gives.
func TestHousekeepingResetsNobody(t *testing.T) {
	t.Parallel()
	for _, chore := range []string{
		"ANALYZE", "VACUUM (FREEZE)", "CREATE INDEX CONCURRENTLY ON notes (body)", "REINDEX TABLE CONCURRENTLY notes", "COMMENT ON TABLE notes IS 'kept'",
		"CREATE TEMP TABLE notes (id int PRIMARY KEY); DROP TABLE notes", "REFRESH MATERIALIZED VIEW lengths", "CREATE DATABASE other",
		"BEGIN; CREATE POLICY bar ON notes AS RESTRICTIVE USING (false); ROLLBACK; ANALYZE notes",
	} {
		t.Run(chore, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, `ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (auth.jwt() ->> 'sub' = 'ann');
				CREATE MATERIALIZED VIEW lengths AS SELECT length(body) FROM notes`)
			notes := s.view(notesQuery)
			s.sql(chore)
			s.sql("INSERT INTO notes VALUES (2, 'second')")
			notes.agree()
			if _, resets := notes.history(); len(resets) > 0 {
				t.Errorf("the subscription got the resets %q", resets)
			}
		})
	}
}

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
