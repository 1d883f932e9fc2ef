package host

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// buildReleased leaves the release's source beside its binary.
func buildReleased(t *testing.T, released string) (binary string) {
	source, err := exec.CommandContext(t.Context(), "git", "-C", program.Root, "archive", released).Output()
	if err != nil {
		testkit.Lacks(t, "the commit "+released+" in git's history")
	}
	dir := t.TempDir()
	binary = filepath.Join(dir, "fanlight")
	unpack := exec.CommandContext(t.Context(), "tar", "-x", "-C", dir)
	unpack.Stdin = bytes.NewReader(source)
	for _, command := range []*exec.Cmd{unpack, exec.CommandContext(t.Context(), "go", "build", "-C", dir, "-trimpath", "-buildvcs=false", "-o", binary, "./cmd/fanlight")} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command.Args, err, output)
		}
	}
	return binary
}

const upgradedSchema = dumpedSchema + teamSchema + `
	CREATE TABLE cards (number text); INSERT INTO cards VALUES ('1');
	CREATE TABLE bulk (id int PRIMARY KEY, body text); INSERT INTO bulk SELECT i, md5(i::text) FROM generate_series(1, 20000) i; GRANT SELECT ON bulk TO authenticated`

// The releases, by what each put into the database.
const (
	eventTriggers = "4179e3395bb2d7a9c76627d6fa6998382d9e2ac4"
	leaseInARow   = "5b3f86966971c02ac67216119456ed217f49b2a7"
)

func TestAnUpgradeFromEventTriggers(t *testing.T) {
	upgradeFrom(t, eventTriggers, true)
}

func TestAnUpgradeFromALeaseInARow(t *testing.T) {
	t.Run("superuser", func(t *testing.T) { upgradeFrom(t, leaseInARow, true) })
	t.Run("owner", func(t *testing.T) { upgradeFrom(t, leaseInARow, false) })
}

// upgradeFrom takes the changelog's steps: check, stop the nodes, run setup, and start the new nodes as the old ones were started.
func upgradeFrom(t *testing.T, released string, superuser bool) {
	t.Parallel()
	old := buildReleased(t, released)
	for name, stop := range map[string]func(*site){
		"stopped": (*site).stopNodes,
		"killed": func(s *site) {
			for _, node := range s.cluster.Nodes {
				node.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, upgradedSchema)
			application := s.owner
			s.binary = old
			if superuser {
				s.owner = s.admin
			}
			s.start(3)
			watch := s.watch(old, eventsQuery)
			var views []*view
			for _, query := range []string{eventsQuery, notesQuery, "SELECT * FROM audit ORDER BY 1", "SELECT * FROM slugs", "SELECT count(*), max(body) FROM bulk"} {
				views = append(views, s.view(query))
			}
			write := func(n int) {
				s.sqlAs(application, fmt.Sprintf(`INSERT INTO notes VALUES (%d, 'note'); INSERT INTO audit VALUES ('%[1]d'); UPDATE slugs SET slug = '%[1]d';
					UPDATE cards SET number = '%[1]d'; DELETE FROM bulk WHERE id %% 100 = %[1]d; UPDATE events SET what = '%[1]d' WHERE id = 1`, n))
			}
			agree := func() {
				t.Helper()
				for _, v := range views {
					v.agree()
				}
				watch(s.answer(eventsQuery))
			}
			write(2)
			agree()

			s.binary = program.Path(t)
			s.fanlight("check", "--db", s.owner, eventsQuery)
			stop(s)
			write(3)
			s.fanlight("setup", "--db", s.owner)
			write(4)
			s.sqlAs(application, "ALTER POLICY joined ON events USING (team = 1);"+secret)
			s.startNodes()
			agree()
			write(5)
			s.sqlAs(application, tags)
			agree()
			s.view(tagsQuery)
			if sent, _ := views[0].history(); strings.Contains(strings.Join(sent, ""), "secret") {
				t.Errorf("the subscriber got %q", sent)
			}

			fresh := newSite(t, upgradedSchema+";"+tags)
			if superuser {
				fresh.owner = fresh.admin
			}
			fresh.start(1).view(tagsQuery)
			const published = "SELECT pubname, schemaname, tablename FROM pg_publication_tables ORDER BY 1, 2, 3"
			for _, query := range []string{additions, published, "SELECT count(*) FROM pg_replication_slots WHERE NOT temporary"} {
				if got, want := s.sql(query), fresh.sql(query); got != want {
					t.Errorf("the upgraded database has\n%s\nand a new one\n%s", got, want)
				}
			}
			s.session("").take(step{sql: "SELECT count(*) FROM pg_event_trigger", want: "0"})
		})
	}
}

// watch runs a binary's watch command, and returns what waits for it to show some rows.
func (s *site) watch(binary, query string) (await func(rows string)) {
	return s.follow(binary, "watch", "--json", "--url", strings.Join(s.cluster.URLs(), ","), "--token", s.token(), query)
}

// follow is watch for any program that prints results as that does.
func (s *site) follow(name string, args ...string) (await func(rows string)) {
	command := exec.CommandContext(s.t.Context(), name, args...)
	output, err := command.StdoutPipe()
	check(s.t, err)
	check(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // It is killed.
	v := &view{}
	go func() {
		for lines := json.NewDecoder(output); ; {
			var line struct{ Rows [][]string }
			if lines.Decode(&line) != nil {
				return
			}
			change := client.Change{Kind: client.ChangeUpdate}
			for _, cells := range line.Rows {
				change.Rows = append(change.Rows, client.Row{client.Text(strings.Join(cells, " "))})
			}
			if line.Rows != nil {
				v.observe(&client.Event{Changes: []client.Change{change}})
			}
		}
	}()
	return func(rows string) {
		s.t.Helper()
		eventually(s.t, "watch to show "+rows, func() bool {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			return len(v.sent) > 0 && v.sent[len(v.sent)-1] == rows
		})
	}
}
