package host

import (
	"os"
	"strings"
	"testing"
)

// optionsInSchema is release 0.2.0, which kept the options where a restore replaces them.
const optionsInSchema = "ea833c500a2fd62f028f1601def627daaf1fe69f"

const tenantSchema = `CREATE TABLE files (id int PRIMARY KEY, tenant text); INSERT INTO files VALUES (1, 'ann'), (2, 'main');
	ALTER TABLE files ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON files USING (tenant = current_setting('app.tenant'));
	CREATE TABLE cards (id int PRIMARY KEY); CREATE TABLE keys (id int PRIMARY KEY); GRANT SELECT ON files, cards, keys TO authenticated;
	ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO authenticated`

func TestOptionsOutlastAnUpgradeRenamesAndARestore(t *testing.T) {
	t.Parallel()
	s := newSite(t, tenantSchema)
	s.sqlAs(s.admin, "ALTER DATABASE postgres SET app.tenant = 'main'")
	current := s.binary
	s.binary = buildReleased(t, optionsInSchema)
	s.fanlight("setup", "--db", s.owner, "--setting", "app.tenant=sub", "--leave-out", "public.card*")
	s.binary = current
	s.start(1, newPassword)
	expect := func(when, published string) {
		t.Helper()
		s.sql("CREATE TABLE IF NOT EXISTS " + when + " (id int PRIMARY KEY)")
		s.view("SELECT * FROM " + when) // The reader has published what it will.
		if got, _ := s.subscribe("SELECT id FROM files").reach(patience); got != "1" {
			t.Errorf("when %s, a subscriber got %s, want 1", when, got)
		}
		s.sql("DROP TABLE " + when)
		got := s.sql("SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables WHERE tablename NOT IN ('notes', 'pulse')")
		if got != published {
			t.Errorf("when %s, the published tables are %s, want %s", when, got, published)
		}
	}
	expect("upgraded", "files keys")
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))

	s.sql("CREATE TABLE cards_new (id int PRIMARY KEY)")
	expect("created", "files keys")
	s.sql("ALTER TABLE cards_new RENAME TO wallets")
	expect("renamed", "files keys")

	s.fanlight("setup", "--db", s.owner, "--leave-out", "public.card*,public.keys")
	s.server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname", s.owner, dump)
	eventually(t, "the dump's publication to be put right", func() bool { return s.sql(inAny+"'keys'") == "0" })
	expect("restored", "files")
}

func TestADumpOfTheLastReleaseTakesBackNoOption(t *testing.T) {
	t.Parallel()
	s := newSite(t, tenantSchema)
	current := s.binary
	s.binary = buildReleased(t, optionsInSchema)
	s.fanlight("setup", "--db", s.owner, "--setting", "app.tenant=role", "--leave-out", "public.cards")
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))
	s.binary = current
	s.fanlight("setup", "--db", s.owner, "--setting", "app.tenant=sub")
	s.start(1, newPassword)

	// As psql does by default, this goes on after the errors that the newer objects cause.
	script := s.server.Run(t, "pg_restore", "--clean", "--if-exists", "--file=-", dump)
	s.server.Run(t, "psql", "--no-psqlrc", "--file", s.server.WriteFile(t, "script", script), s.owner)
	s.awaitLog("an earlier release has replaced parts of the schema")
	s.fanlight("setup", "--db", s.owner, "--setting", "app.tenant=sub")
	s.sql("CREATE TABLE later (id int PRIMARY KEY)")
	s.view("SELECT * FROM later")
	if got, _ := s.subscribe("SELECT id FROM files").reach(patience); got != "1" {
		t.Errorf("a subscriber got %s, want 1", got)
	}
}

func TestAnUpgradeInTheWrongOrderStopsAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, tenantSchema)
	current, earlier := s.binary, buildReleased(t, optionsInSchema)
	s.binary = earlier
	s.start(1, "--leave-out", "public.cards")
	s.stopNodes()

	s.wantNodeToStop(current, "run this release's fanlight setup")
	s.startNodes() // The directory is still the earlier release's.

	s.binary = current
	s.fanlight("setup", "--db", s.owner)
	s.wantSetupToFail(earlier)
	s.sql("CREATE TABLE later (id int PRIMARY KEY)")
	s.view("SELECT * FROM later")
	if s.sql(inAny+"'cards'") != "0" {
		t.Error("the table that is left out is published")
	}
}

func TestAnyNodeBringsBackTheOptionsOfADatabaseThatIsMadeAnew(t *testing.T) {
	t.Parallel()
	s := newSite(t, tenantSchema).start(2)
	dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))
	s.fanlight("setup", "--db", s.owner, "--leave-out", "public.cards")
	for _, node := range s.cluster.Nodes {
		eventually(t, "each node to remember the options", func() bool {
			remembered, _ := os.ReadFile(node.Dir + "/options") // It is replaced by a rename.
			return strings.Contains(string(remembered), "public.cards")
		})
	}
	s.stopNodes()
	elsewhere := strings.TrimSuffix(s.admin, "/postgres") + "/template1"
	eventually(t, "the database to be dropped", func() bool {
		_, err := s.try(elsewhere, "DROP DATABASE postgres WITH (FORCE)")
		return err == nil
	})
	s.server.Run(t, "pg_restore", "--create", "--dbname", elsewhere, dump)
	s.startNodes()
	eventually(t, "the dump's publication to be put right", func() bool { return s.sql(inAny+"'cards'") == "0" })
}
