package source

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
)

// A record that names a table's page is what a standby's queries can conflict with.
func TestHeartbeatsLogNoRowAndNoPublicationHasThem(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	m := prepare(t, server.URL(), "CREATE EXTENSION pg_walinspect; CREATE PUBLICATION everything FOR ALL TABLES")
	wantEqual(t, "published tables", m.ask("SELECT count(*) FROM pg_publication_tables WHERE pubname = 'everything'"), "0")
	from := m.ask("pg_current_wal_insert_lsn()")
	for range 3 {
		m.beat.Number++
		must(m.source.Heartbeat(t.Context(), m.beat))(t)
	}
	wantEqual(t, "records of rows", m.ask("SELECT count(*) FROM pg_get_wal_records_info('"+from+"', pg_current_wal_flush_lsn()) WHERE resource_manager = 'Heap'"), "0")
}

func TestHeartbeatsDoNotLogALongDocumentAgain(t *testing.T) {
	t.Parallel()
	for name, url := range map[string]string{"PostgreSQL": pgtest.Start(t, "autovacuum=off").URL(), "the stand-in": primarytest.Start(t).URL()} {
		m := prepare(t, url, notes)
		position := func() lsn.Position { return must(lsn.Parse(m.ask("pg_current_wal_lsn()")))(t) }
		for range 2 {
			var long strings.Builder
			for long.Len() < 1<<20 {
				long.WriteString(rand.Text())
			}
			must(m.source.Swap(t.Context(), must(m.source.Control(t.Context()))(t), long.String()))(t)
			from := position()
			for range 5 {
				m.beat.Number++
				if must(m.source.Heartbeat(t.Context(), m.beat))(t).Document != long.String() {
					t.Fatalf("%s: a heartbeat gave another document", name)
				}
			}
			if logged := int(position() - from); logged > long.Len() {
				t.Errorf("%s: five heartbeats logged %d bytes", name, logged)
			}
		}
	}
}

func TestTheLeaseOutlastsACrash(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := prepare(t, server.URL(), notes)
	want := must(m.source.Swap(t.Context(), must(m.source.Control(t.Context()))(t), "it's\n\\ two lines"))(t)
	server.Crash(t)
	server.Restart(t)
	wantEqual(t, "the row", must(open(t, Config{URL: m.engineURL}).Control(t.Context()))(t), want)
}

func TestTheSetupKeepsTheLeaseOfALoggedTable(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.URL(), `CREATE SCHEMA fanlight; CREATE FUNCTION fanlight.mark_restart_point(slot name) RETURNS void LANGUAGE sql AS '';
		CREATE TABLE fanlight.control (id int PRIMARY KEY, version bigint NOT NULL, term bigint NOT NULL, beat bigint NOT NULL, document text NOT NULL);
		INSERT INTO fanlight.control VALUES (1, 4, 5, 6, 'earlier')`)
	engineURL := must(setup.Install(t.Context(), server.URL(), setup.Options{}))(t)
	server.Crash(t)
	server.Restart(t)
	wantEqual(t, "the row", must(open(t, Config{URL: engineURL}).Control(t.Context()))(t), Control{Version: 4, Beat: entry.Beat{Term: 5}, Document: "earlier"})
}
