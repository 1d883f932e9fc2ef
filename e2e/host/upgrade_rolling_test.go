package host

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// Release 0.2.0 kept and sent its checkpoint as one stream.
func TestARollingUpgradeCopiesNothingFromTheDatabase(t *testing.T) {
	t.Parallel()
	s := newSite(t, `CREATE TABLE bulk (id int PRIMARY KEY, body text); GRANT SELECT ON bulk TO authenticated;
		INSERT INTO bulk SELECT i, md5(i::text) FROM generate_series(1, 5000) i;
		CREATE MATERIALIZED VIEW kept AS TABLE notes; GRANT SELECT ON kept TO authenticated`)
	current := s.binary
	s.binary = buildReleased(t, optionsInSchema)
	s.start(3)
	const slots = "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE NOT temporary"
	bulk, slot := s.view("SELECT count(*), md5(string_agg(body, '' ORDER BY id)) FROM bulk"), s.sql(slots)
	s.binary = current
	s.fanlight("setup", "--db", s.owner)
	for i, node := range s.cluster.Nodes {
		node.Stop()
		check(t, os.Remove(node.Log))
		emptied := i == 0 // Its peers are both of the earlier release.
		if emptied {
			check(t, os.RemoveAll(node.Dir))
		}
		s.sql(fmt.Sprint("DELETE FROM bulk WHERE id % 100 = ", i))
		node.Command[0] = current
		check(t, node.Start())
		check(t, node.WaitReady(bounded(t)))
		bulk.agree()
		log, err := os.ReadFile(node.Log)
		if check(t, err); strings.Contains(string(log), "taking a checkpoint from a peer") != emptied {
			t.Errorf("%s should take a checkpoint only for an empty directory:\n%s", node.Name, log)
		}
	}
	s.view("TABLE kept") // The earlier reader saw the new setup, and kept only the fields that it knew.
	if got := s.sql(slots); got != slot {
		t.Errorf("the slot %s became %s", slot, got)
	}
}
