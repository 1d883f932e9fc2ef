package fence

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// COMMIT PREPARED removes the files of dropped tables after it has become visible, and before it tells the sessions.
func TestAMigrationThatIsSlowToEndIsDescribedAsItLeftThings(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=1", "max_locks_per_transaction=256"), true)
	ender := pgtest.Connect(t, r.url)
	for least := 1; least <= 2; least++ {
		r.exec("ALTER FUNCTION shown STABLE")
		r.settle() // The session now has the function in its cache.
		r.exec("BEGIN", fmt.Sprintf("CREATE OR REPLACE FUNCTION shown(id int) RETURNS boolean RETURN id > %d", least),
			"DO $$ BEGIN FOR i IN 1..3000 LOOP CREATE SEQUENCE passing; DROP SEQUENCE passing; END LOOP; END $$", "PREPARE TRANSACTION 'slow'")
		ended := make(chan error, 1)
		go func() {
			_, err := ender.Exec(t.Context(), "COMMIT PREPARED 'slow'")
			ended <- err
		}()
		for visible := false; !visible; {
			check(t, r.owner.QueryRow(t.Context(), "SELECT provolatile = 'v' FROM pg_proc WHERE proname = 'shown'").Scan(&visible))
		}
		r.owed.other = true
		r.findings()
		check(t, <-ended)
		r.findings()
		if body := r.account.catalog.Overloads("public", "shown")[0].Body; !strings.Contains(body, fmt.Sprint("> ", least)) {
			t.Fatalf("after migration %d, the body is %s", least, body)
		}
	}
}
