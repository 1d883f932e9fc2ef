package host

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
)

const (
	// optionsInRecords followed 0.2.0, and has the same version.
	optionsInRecords = "b3c56ee2c845a43523016c5b6989de900ef856a5"
	// logicalLogOnly is 0.3.0.
	logicalLogOnly = "d8c232bde9f4a9637d93a77a50d34503e5efdbd5"
)

// withEachRecentRelease runs a test with the program of each release that nodes leave one at a time.
func withEachRecentRelease(t *testing.T, test func(t *testing.T, old string)) {
	t.Parallel()
	for _, released := range []string{optionsInSchema, optionsInRecords, logicalLogOnly} {
		t.Run(released[:8], func(t *testing.T) {
			t.Parallel()
			test(t, buildReleased(t, released))
		})
	}
}

const (
	filesQuery = "SELECT id, tenant FROM files ORDER BY id"
	cardsQuery = "SELECT id FROM cards"
	// definitions lists what is in Fanlight's schema.
	definitions = `SELECT oid::regprocedure::text, CASE WHEN proname !~ '^option_' THEN md5(pg_get_functiondef(oid)) END FROM pg_proc WHERE pronamespace = to_regnamespace('fanlight')
		UNION ALL SELECT relname::text, md5(pg_get_viewdef(oid)) FROM pg_class WHERE relnamespace = to_regnamespace('fanlight') ORDER BY 1`
)

var givenOptions = []string{"--leave-out", "public.card*", "--setting", "app.tenant=sub"}

// wantOptions checks that givenOptions hold, also for a new table.
func (s *site) wantOptions(when, files string) {
	s.t.Helper()
	s.sql("CREATE TABLE cards_new (id int PRIMARY KEY); CREATE TABLE witness (id int PRIMARY KEY)")
	s.view("TABLE witness") // The reader has published what it will.
	for query, want := range map[string]string{filesQuery: files, cardsQuery: "error 0A000"} {
		if got, _ := s.subscribe(query).reach(patience); got != want {
			s.t.Errorf("%s, %s gave %s, want %s", when, query, got, want)
		}
	}
	if got := s.sql("SELECT tablename FROM pg_publication_tables WHERE tablename ~ '^card'"); got != "" {
		s.t.Errorf("%s, these are published: %s", when, got)
	}
	s.sql("DROP TABLE cards_new, witness")
}

func TestAnUpgradeByTheChangelogsSteps(t *testing.T) {
	withEachRecentRelease(t, func(t *testing.T, old string) {
		t.Run("owner, stopped, with watch", func(t *testing.T) { upgradeInTurn(t, old, false, (*local.Process).Stop, (*site).watch) })
		t.Run("superuser, killed, with TypeScript", func(t *testing.T) {
			jstest.Require(t)
			upgradeInTurn(t, old, true, (*local.Process).Kill, (*site).watchWithTypeScript)
		})
	})
}

func upgradeInTurn(t *testing.T, old string, superuser bool, stop func(*local.Process), watch func(s *site, binary, query string) func(string)) {
	t.Parallel()
	s := newSite(t, dumpedSchema+tenantSchema+`; CREATE TYPE mood AS ENUM ('calm');
		CREATE TABLE bulk (id int PRIMARY KEY, body text, mood mood); INSERT INTO bulk SELECT i, md5(i::text), 'calm' FROM generate_series(1, 5000) i;
		CREATE FUNCTION shown(id int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT id > 0';
		ALTER TABLE bulk ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON bulk USING (shown(id))`)
	current, application := s.binary, s.owner
	s.binary = old
	if superuser {
		s.owner = s.admin
		s.sql("ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO authenticated")
	}
	s.start(3, givenOptions...)
	const slots = "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE NOT temporary"
	slot, oldClient := s.sql(slots), watch(s, old, filesQuery)
	queries := []string{"SELECT * FROM audit ORDER BY 1", "TABLE slugs", "SELECT count(*), md5(string_agg(body || mood, '' ORDER BY id)) FROM bulk"}
	var views []*view
	for _, query := range queries {
		views = append(views, s.view(query))
	}
	files, n := "1 ann", 2
	write := func() {
		n++
		s.sqlAs(application, fmt.Sprintf(`INSERT INTO files VALUES (%d, 'ann'), (-%[1]d, 'bob'); INSERT INTO cards VALUES (%[1]d);
			INSERT INTO audit VALUES ('%[1]d'); UPDATE slugs SET slug = '%[1]d'; DELETE FROM bulk WHERE id %% 100 = %[1]d`, n))
		files += fmt.Sprintf("; %d ann", n)
	}
	agree := func() {
		t.Helper()
		write()
		oldClient(files)
		for _, v := range views {
			v.agree()
		}
	}
	agree()

	s.binary = current
	s.fanlight(append([]string{"check", "--db", s.owner, filesQuery}, queries...)...)
	s.fanlight("setup", "--db", s.owner)
	agree()
	s.wantOptions("under the old nodes and the new setup", files)
	for i, node := range s.cluster.Nodes {
		stop(&node.Process)
		write()
		s.sqlAs(application, fmt.Sprintf("CREATE OR REPLACE FUNCTION shown(id int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT id > %d'", 100*(i+1)))
		node.Command[0] = current
		check(t, node.Start())
		check(t, node.WaitReady(bounded(t)))
		agree()
	}
	s.wantOptions("after the upgrade", files)

	// Each directory has all rows by itself, also when it is read again.
	s.stopNodes()
	s.startNodes()
	agree()
	all := s.cluster.Nodes
	defer func() { s.cluster.Nodes = all }()
	for i := range all {
		s.cluster.Nodes = all[i : i+1]
		for _, query := range queries {
			s.view(query)
		}
	}
	if got := s.sql(slots); got != slot {
		t.Errorf("the slot %s became %s, so all tables were copied again", slot, got)
	}
}

func TestEachOtherOrderOfAnUpgradeWorksOrStopsAndChangesNothing(t *testing.T) {
	withEachRecentRelease(t, func(t *testing.T, old string) {
		t.Run("old setup first", func(t *testing.T) {
			t.Parallel()
			s := newSite(t, tenantSchema)
			current := s.binary
			s.binary = old
			s.start(1, givenOptions...).stopNodes()
			s.wantNodeToStop(current, "run this release's fanlight setup")

			s.binary = current
			s.fanlight("setup", "--db", s.owner)
			fresh := newSite(t, "")
			fresh.fanlight("setup", "--db", fresh.owner)
			if got, want := s.sql(definitions), fresh.sql(definitions); got != want {
				t.Errorf("the upgraded schema has\n%s\nand a new one\n%s", got, want)
			}
			s.binary = old
			s.startNodes()
			s.wantSetupToFail(old)
			s.wantOptions("under an old node that started after the new setup", "1 ann")

			s.stopNodes()
			s.binary = current
			s.startNodes()
			s.wantOptions("under the new node", "1 ann")
			s.stopNodes()
			s.wantNodeToStop(old, "release")
			s.wantSetupToFail(old, "--undo")

			check(t, os.RemoveAll(s.cluster.Nodes[0].Dir))
			s.fanlight("setup", "--undo", "--db", s.owner)
			s.binary = old
			s.fanlight(append([]string{"setup", "--db", s.owner}, givenOptions...)...)
			s.startNodes()
			s.wantOptions("after the way back", "1 ann")
		})
		t.Run("new setup first", func(t *testing.T) {
			t.Parallel()
			s := newSite(t, tenantSchema).start(1, givenOptions...)
			s.stopNodes()
			s.wantSetupToFail(old)
			s.wantNodeToStop(old, "release")
			check(t, os.RemoveAll(s.cluster.Nodes[0].Dir))
			s.binary = old
			s.startNodes()
			s.wantOptions("under an old node with an empty directory", "1 ann")
		})
	})
}

// wantNodeToStop starts a program as the first node.
func (s *site) wantNodeToStop(binary, advice string) {
	s.t.Helper()
	node := s.cluster.Nodes[0]
	checksums := func() map[string]uint32 {
		sums := map[string]uint32{}
		check(s.t, filepath.WalkDir(node.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			sums[path] = crc32.ChecksumIEEE(data)
			return err
		}))
		return sums
	}
	before := checksums()
	command := exec.CommandContext(bounded(s.t), binary, node.Command[1:]...)
	for name, value := range node.Env {
		command.Env = append(command.Env, name+"="+value)
	}
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), advice) {
		s.t.Fatalf("the node ended with %v, and should stop and say %q:\n%s", command.ProcessState, advice, output)
	}
	if after := checksums(); !maps.Equal(before, after) {
		s.t.Errorf("the directory had %v\nand has %v", before, after)
	}
}

func (s *site) wantSetupToFail(binary string, flags ...string) {
	s.t.Helper()
	before := s.sql(definitions)
	output, err := exec.CommandContext(bounded(s.t), binary, append([]string{"setup", "--db", s.owner}, flags...)...).CombinedOutput()
	if err == nil || s.sql(definitions) != before {
		s.t.Fatalf("the earlier release's setup %v should fail and change nothing, and gave %v:\n%s", flags, err, output)
	}
}
