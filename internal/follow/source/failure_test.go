package source

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// fragile is a type whose output function fails on all but short values, as PostgreSQL's do on text of over 1 GB.
const fragile = `CREATE TYPE fragile;
	CREATE FUNCTION fragile_in(cstring) RETURNS fragile LANGUAGE internal STRICT IMMUTABLE AS 'int8in';
	CREATE FUNCTION fragile_out(fragile) RETURNS cstring LANGUAGE internal STRICT IMMUTABLE AS 'timestamp_out';
	CREATE TYPE fragile (INPUT = fragile_in, OUTPUT = fragile_out, LIKE = bigint);
	CREATE TABLE uploads (id int PRIMARY KEY, doc fragile);`

const unprintable = "INSERT INTO uploads VALUES (1, '-9000000000000000000')"

func TestARowThatCannotBePrintedCostsOnlyItsTable(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), fragile+notes)
	m.exec(unprintable)
	m.exec("INSERT INTO notes VALUES (2)")
	var reset error
	for range 10 {
		if _, err := m.tryBeat(t.Context()); errors.Is(err, ErrHistory) {
			reset = err
			m.stream.Close()
			m.copy()
			check(t, m.connect())
			break
		}
		m.stream.Close()
		check(t, m.connect())
	}
	wantEqual(t, "the generation", m.generation, 2)
	testkit.KnownBug(t, "postgres-4", reset)
	m.exec("INSERT INTO notes VALUES (3)")
	m.beatAndApply()
	wantEqual(t, "the other table's rows", len(m.storedRows(m.table("notes"))), 3)
	wantEqual(t, "whether the table is marked", m.table("uploads").Copying != 0, true)
	eventually(t, "the failure to be reported", func() bool { m.beatAndApply(); return m.table("uploads").CopyFailure == "22008" })
	grants := len(m.table("uploads").Grants)
	m.exec("GRANT SELECT ON uploads TO PUBLIC")
	eventually(t, "the grant", func() bool {
		m.beatAndApply()
		wantEqual(t, "the failure", m.table("uploads").CopyFailure, "22008")
		return len(m.table("uploads").Grants) > grants
	})
	m.exec("DELETE FROM uploads")
	m.verify()
	wantEqual(t, "the failure after the copy", m.table("uploads").CopyFailure, "")
}

func TestASenderThatLacksDiskOrMemoryStartsNoHistory(t *testing.T) {
	st := &Stream{source: &Source{}}
	for _, state := range []string{"53100", "53200"} {
		for range 2 * hopelessAfter {
			if err := st.checkFailure(&pgconn.PgError{SeverityUnlocalized: "ERROR", Code: state}, 1); errors.Is(err, ErrHistory) {
				t.Fatal(err)
			}
		}
	}
}

func TestARefusalThatKeepsEndingStreamsIsNamed(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.verify()
	m.stream.Close()
	m.exec("ALTER FUNCTION pg_catalog.pg_current_wal_lsn RENAME TO edited")
	m.source.StandDown() // A statement that is prepared would go on working.
	eventually(t, "the refusal to be named", func() bool {
		return m.connect() != nil && strings.Contains(strings.Join(m.source.Waits(), " "), "pg_current_wal_lsn")
	})
	m.exec("ALTER FUNCTION pg_catalog.edited RENAME TO pg_current_wal_lsn")
	check(t, m.connect())
	m.verify()
	wantEqual(t, "the waits afterwards", len(m.source.Waits()), 0)
}
