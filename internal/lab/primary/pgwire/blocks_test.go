package pgwire_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
)

func TestALargeTransactionIsSentWhileItRuns(t *testing.T) {
	for _, end := range []string{
		"COMMIT",
		"ROLLBACK",
		"ROLLBACK TO s; UPDATE t SET b = 3 WHERE id > 100; COMMIT",
		"SAVEPOINT later; DELETE FROM t WHERE id = 1; ROLLBACK TO later; UPDATE t SET id = -id; COMMIT",
		"ALTER TABLE t DROP COLUMN a; UPDATE t SET b = 4; COMMIT",
		"TRUNCATE t; COMMIT",
		"UPDATE fanlight.control SET beat = beat; COMMIT",
	} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			server := primarytest.Start(t)
			pgtest.Exec(t, server.URL(), "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT g, g, 0 FROM generate_series(1, 5000) g")
			offered := make(chan struct{}, 100)
			replica := follow(t, server, func(*entry.Part) { offered <- struct{}{} })
			conn := pgtest.Connect(t, server.URL())
			exec(t, conn, "BEGIN; SAVEPOINT s; UPDATE t SET a = -a")
			select {
			case <-offered:
			case <-time.After(time.Minute):
				t.Fatal("nothing came before the commit")
			}
			pgtest.Exec(t, server.URL(), "CREATE TABLE other (n int); INSERT INTO other SELECT generate_series(1, 3000)")
			pgtest.Exec(t, server.URL(), "INSERT INTO other SELECT generate_series(1, 3000)")
			for _, sql := range []string{"", end, "UPDATE t SET b = b + 1"} {
				exec(t, conn, sql)
				if diff := cmp.Diff(dump(t, server.DB.Store()), dump(t, replica())); diff != "" {
					t.Fatalf("tables after %q (-primary +streamed):\n%s", sql, diff)
				}
			}
		})
	}
}
