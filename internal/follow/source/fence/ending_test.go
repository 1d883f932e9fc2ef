package fence

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// commitsOf runs each statement in a transaction that the log must show, and gives where their records lie.
func (r *rig) commitsOf(statements ...string) []*decode.Commit {
	r.exec("SET synchronous_commit = off", "SELECT pg_replication_slot_advance(current_database(), pg_current_wal_flush_lsn())")
	for i, sql := range statements {
		if i == len(statements)-1 {
			r.exec("SET synchronous_commit = on")
		}
		r.exec("SELECT pg_logical_emit_message(true, 'test', ''); " + sql)
	}
	rows, _ := r.owner.Query(r.t.Context(), `SELECT data FROM pg_logical_slot_get_binary_changes(current_database(), NULL, NULL,
		'proto_version', '1', 'publication_names', 'fanlight', 'messages', 'true') WHERE get_byte(data, 0) = ascii('C')`)
	commits, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*decode.Commit, error) {
		var data []byte
		err := row.Scan(&data)
		at := func(i int) lsn.Position { return lsn.Position(binary.BigEndian.Uint64(data[i:])) }
		return &decode.Commit{RecordAt: at(2), Entry: &entry.Entry{Position: at(10)}}, err
	})
	if check(r.t, err); len(commits) < len(statements) {
		r.t.Fatalf("the log has %d commits of %d", len(commits), len(statements))
	}
	return commits[len(commits)-len(statements):]
}

func TestEveryChangeToTheCatalogShowsInTheSizeOfItsCommitRecord(t *testing.T) {
	r := parallelRig(t)
	statements := []string{
		"CREATE POLICY bar ON notes USING (false)", "ALTER POLICY bar ON notes TO barred", "DROP POLICY bar ON notes",
		"REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT (code) ON teams TO anon", "GRANT USAGE ON SCHEMA early TO anon",
		"GRANT barred TO clerk", "REVOKE barred FROM clerk", "ALTER ROLE auditor NOBYPASSRLS", "CREATE ROLE visitor",
		"ALTER ROLE clerk SET app.x = 1", "ALTER ROLE clerk RESET ALL", "ALTER DATABASE THIS SET app.x = 1", "ALTER DATABASE THIS OWNER TO clerk",
		"COMMENT ON SCHEMA fanlight IS 'x'", "ALTER FUNCTION shown STABLE", "ALTER TYPE mood ADD VALUE 'glad'", "ALTER DOMAIN code ADD CHECK (VALUE < 'b')",
		"CREATE CAST (int AS date) WITHOUT FUNCTION", "ALTER PUBLICATION fanlight DROP TABLE teams", "TRUNCATE diary",
		"ALTER TYPE uuid RENAME TO guid", "ALTER COLLATION \"C\" RENAME TO plain", "UPDATE pg_aggregate SET agginitval = '1' WHERE aggfnoid = 2818",
		"SAVEPOINT s; ALTER ROLE clerk SET app.x = 2; RELEASE s",
	}
	for i, sql := range statements {
		statements[i] = "BEGIN; " + sql + "; COMMIT"
	}
	for i, c := range r.commitsOf(statements...) {
		if !r.gate.MayChangeCatalog(c) {
			t.Errorf("%s has a record of only %d bytes", statements[i], c.Position-c.RecordAt)
		}
	}
}

func TestARecordIsJudgedAlikeAcrossTheEndOfAPage(t *testing.T) {
	r := parallelRig(t)
	for sql, changes := range map[string]bool{"INSERT INTO private VALUES (1)": false, "COMMENT ON TABLE private IS 'x'": true} {
		var statements []string
		for i := range 3000 { // Their sizes vary, so that some records begin near the end of a page.
			statements = append(statements, sql+"; SELECT pg_logical_emit_message(true, 'test', '"+strings.Repeat("x", i%97)+"')")
		}
		commits, page := r.commitsOf(statements...), r.watch.pageBytes
		if !slices.ContainsFunc(commits, func(c *decode.Commit) bool { return c.RecordAt/page != (c.Position-1)/page }) {
			t.Fatal("no record crossed a page")
		}
		for _, c := range commits {
			const segment = 16 << 20 // Its first page has a longer header, which errs on the safe side.
			if got := r.gate.MayChangeCatalog(c); got != changes && (changes || c.RecordAt/segment == c.Position/segment) {
				t.Fatalf("%s, from %s to %s: %v", sql, c.RecordAt, c.Position, got)
			}
		}
	}
}

// A snapshot does not list a transaction that began after the last one to end.
func TestAGlanceSeesNoCommitBeforeItIsVisible(t *testing.T) {
	r := parallelRig(t)
	writer := pgtest.Connect(t, r.url)
	plain := r.commitsOf("SELECT", "SELECT")[0]
	_, err := writer.Exec(t.Context(), "BEGIN")
	check(t, err)
	check(t, writer.QueryRow(t.Context(), "SELECT pg_current_xact_id()::xid").Scan(&plain.Transaction))
	for _, step := range []struct {
		conn   *pgx.Conn
		sql    string
		passes bool
	}{{writer, "SELECT", false}, {r.owner, "INSERT INTO private VALUES (1)", false}, {writer, "COMMIT", true}} {
		_, err := step.conn.Exec(t.Context(), step.sql)
		check(t, err)
		if seen := r.glance(nil); seen.UnseenFrom == 0 || seen.Runs(plain.Transaction) == step.passes {
			t.Errorf("after %s: %+v", step.sql, seen.Activity)
		}
	}
}

func (r *rig) glance(ended []uint32) glanceAnswer {
	glances := startGlances(r.t.Context(), r.watch)
	defer glances.stop()
	check(r.t, glances.ask(r.watch.withEpochs(ended)))
	answer := <-glances.answers
	check(r.t, answer.err)
	return answer
}

func TestGlancesInFlightLeaveTheSessionReadyAfterOneFails(t *testing.T) {
	r := parallelRig(t)
	glances := startGlances(t.Context(), r.watch)
	for i := range gate.MaxInFlight {
		check(t, glances.ask([]uint64{r.watch.next - 1 + uint64(i%2)<<20})) // The status of a future transaction is an error.
	}
	glances.stop()
	for i := range gate.MaxInFlight {
		if answer := <-glances.answers; (answer.err != nil) != (i%2 == 1) {
			t.Errorf("glance %d gave %v", i, answer.err)
		}
	}
	check(t, r.nothingFound())
}
