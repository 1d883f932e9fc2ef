package host

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Release 0.2.0 kept and sent its checkpoint as one stream.
func TestARollingUpgradeCopiesNothingFromTheDatabase(t *testing.T) {
	withEachRecentRelease(t, upgradeUnnoticed)
}

func upgradeUnnoticed(t *testing.T, old string) {
	s := newSite(t, `CREATE TABLE bulk (id int PRIMARY KEY, body text); GRANT SELECT ON bulk TO authenticated;
		INSERT INTO bulk SELECT i, md5(i::text) FROM generate_series(1, 5000) i`)
	current := s.binary
	s.binary = old
	s.start(3)
	const slots = "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE NOT temporary"
	bulk, slot := s.view("SELECT count(*), md5(string_agg(body, '' ORDER BY id)) FROM bulk"), s.sql(slots)
	s.binary = current
	s.fanlight("setup", "--db", s.owner)
	var waits sync.WaitGroup
	defer waits.Wait()
	for i, node := range s.cluster.Nodes {
		node.Stop()
		check(t, os.Remove(node.Log))
		emptied := i == 0 // Its peers are both of the earlier release.
		if emptied {
			check(t, os.RemoveAll(node.Dir))
		}
		for _, statement := range []string{fmt.Sprint("DELETE FROM bulk WHERE id % 100 = ", i), ""} {
			receipt := s.takeReceipt(statement, "COMMIT")
			waits.Go(func() {
				// The client's node or the reader may be one that knows no receipts.
				if err := bulk.client.WaitForWrite(bounded(t), receipt); err != nil && !errors.Is(err, client.ErrUnknownWrite) {
					t.Errorf("a wait for a write gave %v", err)
				}
			})
		}
		node.Command[0] = current
		check(t, node.Start())
		check(t, node.WaitReady(bounded(t)))
		bulk.agree()
		log, err := os.ReadFile(node.Log)
		if check(t, err); strings.Contains(string(log), "taking a checkpoint from a peer") != emptied {
			t.Errorf("%s should take a checkpoint only for an empty directory:\n%s", node.Name, log)
		}
	}
	check(t, bulk.client.WaitForWrite(bounded(t), s.takeReceipt("", "COMMIT")))
	if sent, resets := bulk.history(); slices.Equal(resets, []string{"schema"}) && s.majorVersion() == 15 && strings.HasSuffix(t.Name(), optionsInSchema[:8]) {
		testkit.KnownBug(t, "upgrade-on-15-resets", fmt.Errorf("the subscriber got the resets %q", resets))
	} else if len(resets) > 0 || len(sent) != 1+len(s.cluster.Nodes) {
		t.Errorf("the subscriber got %q, with the resets %q", sent, resets)
	}
	if got := s.sql(slots); got != slot {
		t.Errorf("the slot %s became %s", slot, got)
	}
}
