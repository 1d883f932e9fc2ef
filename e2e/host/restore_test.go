package host

import (
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// newPassword makes a second setup print a URL that nodes can log in with.
const newPassword = "--engine-password=second"

func TestADumpOfDataAloneIsRestored(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ emptied, options string }{
		"into every table emptied":      {", fanlight.control", "--single-transaction"},
		"beside the lease":              {"", "--exit-on-error"},
		"with triggers kept from it":    {"", "--exit-on-error --disable-triggers"},
		"with the lease's triggers off": {", fanlight.control", "--single-transaction --disable-triggers"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, dumpedSchema)
			view := s.view("SELECT * FROM audit")
			dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", "--data-only", s.owner))
			s.sql("TRUNCATE " + s.sql("SELECT string_agg(tablename, ', ') FROM pg_tables WHERE schemaname = 'public'") + c.emptied)
			view.agree()
			s.server.Run(t, "pg_restore", append(strings.Fields(c.options), "--dbname", s.admin, dump)...)
			s.sql("INSERT INTO audit VALUES ('later')")
			if view.agree(); s.answer("SELECT count(*) FROM audit") != "2" {
				t.Error("the dump's row is missing")
			}
		})
	}
}

func TestAPartOfADumpIsRestoredWhereFanlightIsNot(t *testing.T) {
	t.Parallel()
	s := startSite(t, dumpedSchema)
	s.view("SELECT * FROM audit")
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", "--no-acl", s.owner))
	other := s.server.NewDatabase(t)
	restore := func(options string) []string {
		return append(strings.Fields(options), "--single-transaction", "--no-owner", "--dbname", other, dump)
	}
	s.server.Run(t, "pg_restore", restore("--schema-only --schema=public --no-publications")...)
	testkit.KnownBug(t, "partial-restore", s.server.Command("pg_restore", restore("--data-only")...).Run())
	s.server.Run(t, "pg_restore", restore("--data-only --exclude-schema=fanlight")...)
	if got := s.sqlAs(other, "SELECT count(*) FROM audit"); got != "1" {
		t.Errorf("got %s rows, want the dump's one", got)
	}
}

func TestARestoreWithoutPrivilegesIsFollowed(t *testing.T) {
	t.Parallel()
	s := newSite(t, dumpedSchema)
	s.sqlAs(s.admin, "ALTER ROLE app SUPERUSER") // So nodes have a role of their own.
	s.start(1)
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))
	s.server.Run(t, "pg_restore", "--clean", "--if-exists", "--no-acl", "--no-owner", "--dbname", s.owner, dump)
	s.sql("GRANT SELECT ON audit TO authenticated; INSERT INTO audit VALUES ('later')")
	s.view("SELECT * FROM audit")
	testkit.Eventually(t, "nodes to take Fanlight's functions from everyone", func() bool {
		return s.sql("SELECT has_function_privilege('anon', 'fanlight.run(text)', 'EXECUTE')") == "f"
	})
}

// The roles and the tables that are left out are chosen after the dump.
func TestADumpFromBeforeAnOptionWasSetIsRestored(t *testing.T) {
	t.Parallel()
	s := newSite(t, dumpedSchema)
	s.fanlight("setup", "--db", s.owner)
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))
	s.start(1, newPassword, "--leave-out", "public.slugs")
	s.server.Run(t, "pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname", s.owner, dump)
	s.view("SELECT * FROM audit")
}

func TestANodeOutlastsASchemaThatNeedsTheSetup(t *testing.T) {
	t.Parallel()
	s := startSite(t, dumpedSchema)
	s.sqlAs(s.admin, "DROP VIEW fanlight.described_tables CASCADE")
	eventually(t, "the slot to be dropped", func() bool {
		_, err := s.try(s.admin, "SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
		return err == nil
	})
	s.awaitLog("copying the tables failed")
	s.fanlight("setup", "--db", s.owner)
	s.sql("INSERT INTO audit VALUES ('later')")
	s.view("SELECT * FROM audit")
}

func TestADumpFromAnEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	s := newSite(t, dumpedSchema)
	current := s.binary
	s.binary = buildReleased(t, leaseInARow)
	s.fanlight("setup", "--db", s.owner)
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))
	s.binary = current
	s.start(1, newPassword)

	restore := []string{"--clean", "--if-exists", "--single-transaction", dump}
	script := s.server.Run(t, "pg_restore", append(restore, "--file=-")...)
	drops := regexp.MustCompile(`(?m)^DROP .* fanlight\b.*;$`).FindAllString(string(script), -1)
	_, err := s.try(s.owner, "BEGIN;"+strings.Join(drops, "")+"ROLLBACK")
	testkit.KnownBug(t, "restore-across-releases", err)

	s.stopNodes()
	s.sql("DROP SCHEMA fanlight CASCADE")
	s.server.Run(t, "pg_restore", append(restore, "--dbname", s.owner)...)
	s.fanlight("setup", "--db", s.owner)
	s.startNodes()
	s.view("SELECT * FROM audit")
}

func TestARestoreWithoutCommentsKeepsTheMappedSettings(t *testing.T) {
	t.Parallel()
	const query = "SELECT id FROM files"
	s := newSite(t, `CREATE TABLE files (id int PRIMARY KEY, tenant text); INSERT INTO files VALUES (1, 'ann'), (2, 'main');
		GRANT SELECT ON files TO authenticated; ALTER TABLE files ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON files USING (tenant = current_setting('app.tenant'))`)
	s.sqlAs(s.admin, "ALTER DATABASE postgres SET app.tenant = 'main'")
	current := s.binary
	s.binary = buildReleased(t, leaseInARow)
	s.fanlight("setup", "--db", s.owner, "--setting", "app.tenant=sub")
	s.binary = current
	s.start(1, newPassword)
	expect := func(want string) {
		t.Helper()
		if got, _ := s.subscribe(query).reach(patience); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	expect("1")
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", "--no-comments", s.owner))
	s.server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname", s.owner, dump)
	expect("1")
	s.fanlight("setup", "--db", s.owner, "--setting", "none", "--fixed-setting", "app.tenant")
	expect("2")
}
