package host

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The owner cannot read pg_authid, so only the session of the next in line can vouch for the roles.
func TestATakeoverResetsNobodyThoughRolesHaveNoVersions(t *testing.T) {
	t.Parallel()
	s := newSite(t, "ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (id > 0)").start(3)
	notes := s.view(notesQuery)
	testkit.Eventually(t, "the reader and the next in line to watch", func() bool {
		return s.sqlAs(s.admin, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '-- What may have changed%'") == "2"
	})
	s.sql("INSERT INTO notes VALUES (2, 'before')")
	notes.agree()
	s.cluster.Nodes[slices.IndexFunc(s.cluster.Nodes, s.reads)].Kill()
	s.sql("INSERT INTO notes VALUES (3, 'meanwhile')")
	notes.agree()
	if sent, resets := notes.history(); len(sent) != 3 || len(resets) > 0 {
		t.Errorf("the results were %q, with the resets %q", sent, resets)
	}
}

func (s *site) reads(node *local.Node) bool {
	response, err := http.Get(node.Admin + "/status")
	check(s.t, err)
	defer response.Body.Close()
	var status struct{ Role string }
	check(s.t, json.NewDecoder(response.Body).Decode(&status))
	return status.Role == "reader"
}

// Nobody watches the roles meanwhile, but only the nodes themselves commit.
func TestARestartOnAnIdleServerResetsNobodyThoughRolesHaveNoVersions(t *testing.T) {
	t.Parallel()
	s := newSite(t, "ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (id > 0)")
	s.sqlAs(s.admin, "ALTER SYSTEM SET autovacuum = off")
	s.sqlAs(s.admin, "SELECT pg_reload_conf()")
	notes := s.start(1).view(notesQuery)
	notes.agree()
	for range 3 {
		s.stopNodes()
		s.startNodes()
		notes.agree()
	}
	if _, resets := notes.history(); len(resets) > 0 {
		t.Errorf("the resets were %q", resets)
	}
}

// Only the physical log can vouch for the roles.
func TestAnOutageAmidWritesResetsNobodyThoughRolesHaveNoVersions(t *testing.T) {
	t.Parallel()
	s := startSite(t, "ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (id > 0)")
	notes := s.view(notesQuery)
	s.stopNodes()
	s.sql("INSERT INTO notes VALUES (2, 'meanwhile')")
	s.startNodes()
	notes.agree()
	if _, resets := notes.history(); len(resets) > 0 {
		t.Errorf("the resets were %q", resets)
	}
}
