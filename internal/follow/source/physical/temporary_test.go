package physical

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// In these, # stands for a table that is temporary or not, and ? for the word that makes it so.
var temporaryWorks = []string{
	"CREATE ? TABLE # (id serial PRIMARY KEY, a text DEFAULT 'a' CHECK (a <> ''), b int NOT NULL); INSERT INTO # VALUES (1, 'a', 1); ANALYZE #",
	"CREATE ? TABLE # AS SELECT 1 AS b", "CREATE ? VIEW # AS SELECT 1 AS b", "DROP TABLE #", "DROP VIEW #", "TRUNCATE #",
	"ALTER TABLE # ADD c int DEFAULT 1", "ALTER TABLE # DROP c", "CREATE INDEX ON # (b)", "ALTER TABLE # ALTER b TYPE bigint", "GRANT SELECT ON # TO PUBLIC",
	"CREATE ? TABLE passing (a text); DROP TABLE passing", "SAVEPOINT s; DROP TABLE #; ROLLBACK TO s",
	"CREATE ? TABLE # (b int); SAVEPOINT s; DROP TABLE #; ROLLBACK TO s", "SAVEPOINT s; CREATE ? TABLE # (b int); RELEASE s",
}

// lastingRows has a digest of the rows, in the catalogs that these write, of all but temporary relations.
const lastingRows = `WITH temporary AS (SELECT oid FROM pg_class WHERE relpersistence = 't') SELECT md5(string_agg(row, ',' ORDER BY row)) FROM (
	SELECT concat(oid, ' ', xmin) FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'
	UNION ALL SELECT concat(attrelid, ' ', attnum, ' ', xmin) FROM pg_attribute WHERE attrelid >= 16384 AND attrelid NOT IN (TABLE temporary)
	UNION ALL SELECT concat(indexrelid, ' ', xmin) FROM pg_index WHERE indexrelid >= 16384 AND indexrelid NOT IN (TABLE temporary)
	UNION ALL SELECT concat(oid, ' ', xmin) FROM pg_type WHERE oid >= 16384 AND typnamespace <> pg_my_temp_schema()
	UNION ALL SELECT concat(objid, ' ', xmin) FROM pg_depend WHERE deptype = 'e' AND objid NOT IN (TABLE temporary)) rows (row)`

// Checkpoints have many rows logged only within images of their pages.
func TestOnlyTemporaryRelationsAndRowsThatCameAndWentAreInert(t *testing.T) {
	t.Parallel()
	for _, compression := range []string{"off", "pglz"} {
		t.Run(compression, func(t *testing.T) {
			t.Parallel()
			judgeTemporaryWorks(t, compression)
		})
	}
}

func TestASessionsFirstTemporaryTableIsInertAndItsSchemasRenameIsNot(t *testing.T) {
	t.Parallel()
	h := &history{conn: pgtest.Connect(t, pgtest.Start(t, "autovacuum=off", "wal_keep_size=1GB").URL())}
	h.start(t)
	for _, sql := range []string{
		"CREATE TEMP TABLE first ()", "CREATE SCHEMA pg_lasting", "DO $$ BEGIN EXECUTE format('ALTER SCHEMA %s RENAME TO open', pg_my_temp_schema()::regnamespace); END $$",
	} {
		testkit.Check(t, h.conn.PgConn().Exec(t.Context(), "SET allow_system_table_mods = on;"+sql).Close())
	}
	h.to = h.flushed(t)
	if c := h.testimony(t).Changes; len(c) < 3 || !c[len(c)-3].Inert || c[len(c)-2].Inert || c[len(c)-1].Inert {
		t.Errorf("it lists %v", c)
	}
}

// start gives the history its beginning, and an interest in temporary relations.
func (h *history) start(t *testing.T) {
	testkit.Check(t, h.conn.QueryRow(t.Context(), `SELECT oid, '{1214,2224,2619}'::oid[], (SELECT json_object_agg(pg_relation_filenode(id), id::int8) FROM unnest($1::oid[]) id)
		FROM pg_database WHERE datname = current_database()`, TemporaryCatalogs).Scan(&h.interest.Database, &h.interest.InertFiles, &h.interest.CatalogsByFile))
	h.from = h.flushed(t)
}

func judgeTemporaryWorks(t *testing.T, compression string) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(3, 0))
	h := &history{conn: pgtest.Connect(t, pgtest.Start(t, "autovacuum=off", "wal_keep_size=1GB", "full_page_writes=on", "wal_compression="+compression).URL())}
	exec := func(sql string) error { return h.conn.PgConn().Exec(ctx, sql).Close() }
	testkit.Check(t, exec("CREATE TEMP TABLE first (); CREATE TABLE member ()"))
	testkit.Check(t, exec("VACUUM FULL pg_class"))
	h.start(t)
	type outcome struct {
		sql                string
		changed, temporary bool
	}
	outcomes, digest := map[uint32]outcome{}, ""
	for i := range 900 {
		o := outcome{temporary: true}
		for range 1 + random.IntN(2) {
			words := strings.NewReplacer("?", "TEMP", "#", fmt.Sprint("t", random.IntN(3)))
			if random.IntN(4) == 0 {
				words, o.temporary = strings.NewReplacer("?", "", "#", fmt.Sprint("p", random.IntN(2))), false
			}
			o.sql += words.Replace(temporaryWorks[random.IntN(len(temporaryWorks))]) + ";"
		}
		if random.IntN(40) == 0 {
			o.sql, o.temporary = o.sql+"ALTER EXTENSION plpgsql "+[]string{"ADD", "DROP"}[random.IntN(2)]+" TABLE member;", false
		}
		var id uint32
		before := digest
		testkit.Check(t, exec("BEGIN"))
		testkit.Check(t, h.conn.QueryRow(ctx, "SELECT pg_current_xact_id()::xid").Scan(&id))
		if exec(o.sql+"COMMIT") != nil { // Many name something that is not there.
			testkit.Check(t, exec("ROLLBACK"))
		}
		testkit.Check(t, h.conn.QueryRow(ctx, lastingRows).Scan(&digest))
		o.changed = i > 0 && digest != before
		outcomes[id] = o
		if i%60 == 0 {
			testkit.Check(t, exec("VACUUM pg_class, pg_attribute, pg_type, pg_depend"))
			testkit.Check(t, exec("CHECKPOINT"))
		}
	}
	testkit.Check(t, exec("INSERT INTO member DEFAULT VALUES"))
	h.to = h.flushed(t)
	changes := h.testimony(t).Changes
	var temporary, inert int
	for id, o := range outcomes {
		i := slices.IndexFunc(changes, func(c Change) bool { return c.Transaction == id })
		if o.changed && (i < 0 || changes[i].Inert) {
			t.Errorf("%s is taken to have changed nothing", o.sql)
		}
		if o.temporary && i >= 0 {
			temporary++
			if changes[i].Inert {
				inert++
			}
		}
	}
	// A compressed image leaves its rows unknown.
	if t.Logf("%d of %d with only temporary relations are inert", inert, temporary); inert < temporary*map[string]int{"off": 9, "pglz": 4}[compression]/10 || temporary < 100 {
		t.Error("that is too few")
	}
}

func TestARowThatTakesThePlaceOfOneThatWasRolledBackIsNotTakenForIt(t *testing.T) {
	all := newCatalogWriters(Interest{})
	write := func(transaction, by uint32, adds bool) {
		all.note(CatalogWrite{Transaction: transaction, File: pgClass, adds: adds, line: 1}, by)
	}
	write(7, 8, true)
	write(9, 9, true)
	all.end(&Ending{Transaction: 9, Committed: true})
	write(7, 7, false)
	if !all.end(&Ending{Transaction: 7, Committed: true}).matters {
		t.Error("deleting the other's row is inert")
	}
}
