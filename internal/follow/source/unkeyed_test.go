package source

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// The publisher is held at the start of its pass. Each try builds an index, in case a witness missed the last.
func TestUpdatesWorkAfterAKeyIsDroppedThoughThePublisherIsBusy(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "autovacuum=off").URL(), notes+"; CREATE TABLE others (id int PRIMARY KEY)")
	m.copy()
	m.source.restorers.mu.Lock()
	defer m.source.restorers.mu.Unlock()
	check(t, m.connect())
	m.awaitWitness()
	m.exec("ALTER TABLE notes DROP CONSTRAINT notes_pkey")
	conn := pgtest.Connect(t, m.ownerURL)
	eventually(t, "an update to work", func() bool {
		m.exec("CREATE INDEX spare ON others (id); DROP INDEX spare")
		m.beatAndApply()
		_, err := conn.Exec(t.Context(), "UPDATE notes SET id = id")
		return err == nil
	})
	wantEqual(t, "the tables that are still published", m.ask("SELECT string_agg(id::regclass::text, ' ') FROM fanlight.members WHERE id::regclass::text !~ '^fanlight'"), "others")
}

// In each try, a query holds the table until the publisher has either queued for longer than it usually does, or given up.
func TestATableWithoutAKeyIsPublishedAmidShortQueries(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "autovacuum=off").URL(), "CREATE TABLE busy (n int)")
	query, onlooker, p := pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL), &publisher{Source: m.source}
	eventually(t, "the table to get an identity", func() bool {
		must(query.Exec(t.Context(), "BEGIN; SELECT FROM busy"))(t)
		p.insistedAt, p.patientAt, p.holders = time.Time{}, time.Now().Add(time.Hour), holders.Seen{}
		passed := make(chan error, 1)
		go func() { _, err := p.pass(t.Context()); passed <- err }()
		for queued := false; !queued && len(passed) == 0; time.Sleep(time.Millisecond) {
			check(t, onlooker.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_locks WHERE waitstart < now() - interval '30 ms')").Scan(&queued))
		}
		must(query.Exec(t.Context(), "COMMIT"))(t)
		check(t, <-passed)
		return m.ask("SELECT relreplident FROM pg_class WHERE relname = 'busy'") == "f"
	})
}
