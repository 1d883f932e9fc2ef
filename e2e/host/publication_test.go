package host

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Ann reads the events of the teams that she is a member of.
const (
	teamSchema = `
		CREATE TABLE members (id int PRIMARY KEY, team int, person text); INSERT INTO members VALUES (1, 1, 'ann'), (200, 2, 'ann');
		CREATE TABLE events (id int PRIMARY KEY, team int, what text) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF events DEFAULT;
		INSERT INTO events VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c');
		GRANT SELECT ON members, events TO authenticated; ALTER TABLE events ENABLE ROW LEVEL SECURITY;
		CREATE POLICY joined ON events USING (team IN (SELECT team FROM members WHERE person = auth.jwt() ->> 'sub'));`
	eventsQuery = "SELECT id, what FROM events ORDER BY id"

	secret     = "INSERT INTO events VALUES (9, 2, 'secret')"
	leaveTeam  = "DELETE FROM members WHERE team = 2"
	handOver   = "UPDATE members SET person = 'bob' WHERE team = 2"
	allActions = "ALTER PUBLICATION fanlight SET (publish = 'insert, update, delete, truncate')"
	rejoin     = "ALTER PUBLICATION fanlight DROP TABLE members; ALTER PUBLICATION fanlight ADD TABLE members"
)

// Each edit hides the write from the stream. The write takes team 2 from ann, and a secret for that team follows.
var publicationEdits = map[string]struct{ edit, write, undo string }{
	"no deletes":       {"ALTER PUBLICATION fanlight SET (publish = 'insert, update, truncate')", leaveTeam, allActions},
	"no updates":       {"ALTER PUBLICATION fanlight SET (publish = 'insert, delete, truncate')", handOver, allActions},
	"no truncates":     {"ALTER PUBLICATION fanlight SET (publish = 'insert, update, delete')", "TRUNCATE members", allActions},
	"nothing":          {"ALTER PUBLICATION fanlight SET (publish = '')", leaveTeam, allActions},
	"a row filter":     {rejoin + " WHERE (id < 100)", handOver, rejoin},
	"a column list":    {rejoin + " (id, team)", handOver, rejoin},
	"a dropped table":  {"ALTER PUBLICATION fanlight DROP TABLE members", leaveTeam, "ALTER PUBLICATION fanlight ADD TABLE members"},
	"only one table":   {"ALTER PUBLICATION fanlight SET TABLE early", "ALTER POLICY joined ON events USING (team = 1)", ""},
	"another name":     {"ALTER PUBLICATION fanlight RENAME TO other", leaveTeam, "ALTER PUBLICATION other RENAME TO fanlight"},
	"no publication":   {"DROP PUBLICATION fanlight", leaveTeam, ""},
	"a new one":        {"DROP PUBLICATION fanlight; CREATE PUBLICATION fanlight FOR TABLE early", leaveTeam, ""},
	"partitions' root": {"ALTER PUBLICATION fanlight SET (publish_via_partition_root = true); ALTER PUBLICATION fanlight ADD TABLE events", leaveTeam + "; INSERT INTO events VALUES (4, 1, 'd')", "ALTER PUBLICATION fanlight SET (publish_via_partition_root = false)"},
}

// The subscriber may be stale until setup runs again, but it is never told that wrong rows hold.
func TestAnEditedPublicationGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range publicationEdits {
		for _, manner := range []string{"kept", "undone at once", "undone in the same transaction", "undone while the nodes are down"} {
			if manner != "kept" && test.undo == "" {
				continue
			}
			t.Run(name+"/"+manner, func(t *testing.T) {
				t.Parallel()
				s := startSite(t, teamSchema)
				events := s.view(eventsQuery)
				script := []string{test.edit, test.write, secret}
				if manner != "kept" {
					script = slices.Insert(script, 2, unlessMended(test.undo))
				}
				separator := "; COMMIT; BEGIN;"
				if manner == "undone in the same transaction" {
					separator = ";"
				}
				down := manner == "undone while the nodes are down"
				if down {
					s.stopNodes()
				}
				s.sql("BEGIN;" + strings.Join(script, separator) + "; COMMIT")
				if down {
					s.startNodes()
				}
				s.expectEvents(events)
			})
		}
	}
}

// unlessMended lets a statement fail because a node has made the same repair, earlier or at the same moment.
// PostgreSQL takes no lock to set a publication's options or its name.
func unlessMended(statement string) string {
	return "DO $$ BEGIN " + statement + `; EXCEPTION WHEN duplicate_object OR undefined_object OR unique_violation THEN
		WHEN internal_error THEN IF SQLERRM <> 'tuple concurrently updated' THEN RAISE; END IF; END $$`
}

func (s *site) expectEvents(events *view) {
	s.t.Helper()
	if _, reached := events.reach(10 * time.Second); !reached {
		s.t.Log("it stayed stale until setup ran again")
		s.fanlight("setup", "--db", s.owner)
	}
	events.agree()
	s.sql("INSERT INTO members VALUES (300, 3, 'ann'); UPDATE events SET what = 'changed' WHERE id = 1")
	events.agree()
	if sent, _ := events.history(); slices.ContainsFunc(sent, func(rows string) bool { return strings.Contains(rows, "secret") }) {
		s.t.Errorf("the subscriber got %q", sent)
	}
}
