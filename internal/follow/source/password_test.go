package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAReaderGoesOnAfterItsPasswordIsReplaced(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.verify()
	m.beatAndApply() // The fence's first look has closed the pool's sessions.
	// A node's heartbeats keep one session from going idle. This test's may come too seldom for that.
	go func() {
		for wait.Sleep(t.Context(), releasePoll) == nil {
			_, _ = m.source.Control(t.Context())
		}
	}()
	for _, sql := range []string{
		"ALTER ROLE fanlight_postgres PASSWORD 'another'",
		"ALTER TABLE notes ADD extra int",
		"ALTER SYSTEM SET work_mem = '5MB'",
		"SELECT pg_reload_conf()",
		"CREATE TABLE later AS SELECT 1 AS n",
	} {
		m.exec(sql)
		m.exec("UPDATE notes SET id = id + 1")
		m.verify()
	}
	if _, err := open(t, Config{URL: m.engineURL}).Control(t.Context()); sqlState(err) != stateBadPassword {
		t.Errorf("a new login gave %v", err)
	}
}
