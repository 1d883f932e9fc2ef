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
