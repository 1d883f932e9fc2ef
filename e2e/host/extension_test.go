package host

import (
	"fmt"
	"testing"
)

func TestAnExtensionResetsNoQueryThatCannotUseIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, "ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (body <> 'secret')")
	s.sqlAs(s.admin, "GRANT pg_read_all_data TO app WITH ADMIN OPTION") // Nodes can then vouch for the roles too.
	notes := s.start(1).view("SELECT id % 2, count(*), max(replace(body, 'a', 'b')) FROM notes WHERE id >= 1 AND body ILIKE '%' GROUP BY 1 ORDER BY 1")
	extensions := []string{"pg_trgm", "btree_gist", "citext", "hstore"}
	for i, name := range extensions {
		s.sqlAs(s.admin, fmt.Sprintf("CREATE EXTENSION %s; INSERT INTO notes VALUES (%d, 'with it')", name, 2+i))
		notes.agree()
	}
	if sent, resets := notes.history(); len(sent) != 1+len(extensions) || len(resets) > 0 {
		t.Errorf("the results were %q, with the resets %q", sent, resets)
	}
	s.view("SELECT id, body::citext = 'FIRST' FROM notes ORDER BY id")
}
