package source

import (
	"context"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestMaintenanceOfTheCatalogsEndsBesideAStream(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).NewDatabase(t)
	m := follow(t, url, "CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO authenticated")
	owner := pgtest.Connect(t, url)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for range 2 {
		for _, sql := range []string{"VACUUM FULL", "REINDEX SYSTEM " + owner.Config().Database} {
			must(owner.Exec(ctx, sql))(t)
		}
	}
	m.exec("INSERT INTO notes VALUES (1)")
	m.verify()
}

func TestTheServerBoundsWhatANodeCanHoldUp(t *testing.T) {
	t.Parallel()
	s := open(t, Config{URL: pgtest.Start(t, "deadlock_timeout=200ms").URL()})
	var wait, idle string
	const sql = "SELECT current_setting('lock_timeout'), current_setting('idle_in_transaction_session_timeout')"
	if err := s.pool.QueryRow(t.Context(), sql).Scan(&wait, &idle); err != nil || wait != "50ms" || idle != "5s" {
		t.Errorf("a session waits for %s and idles for %s: %v", wait, idle, err)
	}
}
