package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestTheOtherPublicationHidesNoChangeOfAPartition(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), "CREATE TABLE jobs (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF jobs DEFAULT")
	for _, writes := range []string{"INSERT INTO jobs VALUES (1)", "TRUNCATE part", "INSERT INTO jobs VALUES (2); ALTER TABLE jobs DETACH PARTITION part"} {
		m.verify()
		m.stream.Close()
		m.exec("ALTER PUBLICATION fanlight DROP TABLE part")
		m.copy() // No earlier edit shows any more.
		m.exec("ALTER PUBLICATION fanlight_by_index SET (publish_via_partition_root); ALTER PUBLICATION fanlight_by_index ADD TABLE jobs")
		m.exec(writes)
		m.exec("ALTER PUBLICATION fanlight_by_index SET (publish_via_partition_root = false); ALTER PUBLICATION fanlight_by_index DROP TABLE jobs")
		check(t, m.connect())
	}
	m.verify()
}
