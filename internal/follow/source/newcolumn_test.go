package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// wantNoCopy runs each migration amid writes, also in its own transaction.
func wantNoCopy(t *testing.T, schema, write string, migrations ...string) {
	m := follow(t, pgtest.Start(t).URL(), schema)
	m.catchUp()
	for _, sql := range migrations {
		m.exec(write)
		m.exec(write + ";" + sql + ";" + write)
		m.exec(write)
		wantEqual(t, "the copies after "+sql, countOps(m.verify(), entry.Truncate), 0)
	}
}

func TestANewVirtualColumnNeedsNoCopy(t *testing.T) {
	t.Parallel()
	pgtest.NeedRelease(t, 18)
	wantNoCopy(t, "CREATE TABLE t (id serial PRIMARY KEY, a text DEFAULT 'a')", "INSERT INTO t DEFAULT VALUES",
		"ALTER TABLE t ADD v int GENERATED ALWAYS AS (id * 2)", "ALTER TABLE t ADD w int GENERATED ALWAYS AS (id * 3), ADD b int DEFAULT 7")
}

// Each write updates and deletes one of the oldest rows, which have twins.
func TestANewColumnOfATableWithoutAKeyNeedsNoCopy(t *testing.T) {
	t.Parallel()
	const oldest = " WHERE ctid = (SELECT min(ctid) FROM t WHERE n = 0)"
	wantNoCopy(t, "CREATE TABLE t (n int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t SELECT 0 FROM generate_series(1, 40)",
		"INSERT INTO t VALUES (1); UPDATE t SET n = 1"+oldest+"; DELETE FROM t"+oldest+"; UPDATE t SET n = n + 1 WHERE n > 0",
		"ALTER TABLE t ADD a text", "ALTER TABLE t ADD b numeric DEFAULT 7.50", "ALTER TABLE t ADD c text[] DEFAULT '{c}'; ALTER TABLE t ALTER c SET DEFAULT '{d}'")
}

func TestAColumnThatComesAndGoesNeedsNoCopy(t *testing.T) {
	t.Parallel()
	const write = "INSERT INTO t DEFAULT VALUES"
	const passing = "ALTER TABLE t ADD other int DEFAULT 5;" + write + "; ALTER TABLE t DROP other;" + write
	wantNoCopy(t, "CREATE TABLE t (id serial PRIMARY KEY, a int, b int DEFAULT 2)", write,
		passing, passing+"; ALTER TABLE t ADD c int", passing+"; ALTER TABLE t DROP a")
}

// Before version 18 the log has the column only once it has lost its expression, and then where no look expects it.
func TestAGeneratedColumnThatIsSentJustBeforeItGoesTakesNoOthersPlace(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, n int DEFAULT 5)")
	m.catchUp()
	m.exec("ALTER TABLE t ALTER twice DROP EXPRESSION; INSERT INTO t VALUES (1, 2); ALTER TABLE t DROP twice, ADD fresh int")
	m.verify()
}

func TestDuplicatesBetweenTwoIndexesOfAnIdentityAreNeverApplied(t *testing.T) {
	t.Parallel()
	const identify = "CREATE UNIQUE INDEX identity ON t (id); ALTER TABLE t REPLICA IDENTITY USING INDEX identity"
	m := follow(t, pgtest.Start(t).URL(), "CREATE TABLE t (id int NOT NULL, n int NOT NULL); CREATE UNIQUE INDEX other ON t (n);"+identify)
	m.catchUp()
	m.exec("ALTER TABLE t REPLICA IDENTITY USING INDEX other; DROP INDEX identity; INSERT INTO t VALUES (1, 1), (1, 2); DELETE FROM t WHERE n = 2;" + identify)
	wantEqual(t, "a new copy", countOps(m.verify(), entry.Truncate) > 0, true)
}
