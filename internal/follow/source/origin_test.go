package source

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// PostgreSQL announces an origin only with the first block of a transaction that it sends early.
func TestAnOriginThatIsSetAmidALargeTransactionIsKnown(t *testing.T) {
	for _, year := range []string{"2001", "2100"} {
		t.Run(year, func(t *testing.T) {
			t.Parallel()
			m := follow(t, pgtest.Start(t).URL(), "CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO authenticated;"+
				"SELECT pg_replication_origin_create('upstream')")
			m.verify()
			var replicated bool
			m.observe = func(e *entry.Entry) {
				if time.UnixMicro(e.CommitMicros).Format("2006") == year {
					replicated = e.Replicated
				}
			}
			m.exec(`INSERT INTO notes SELECT generate_series(1, 10000);
				SELECT pg_replication_origin_session_setup('upstream'), pg_replication_origin_xact_setup('0/1', '` + year + `-06-01')`)
			if m.verify(); !replicated {
				t.Error("the origin's time is taken for the database's")
			}
		})
	}
}
