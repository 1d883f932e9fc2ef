package setup

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestASlotThatCannotBeCappedStopsTheSetup(t *testing.T) {
	t.Parallel()
	superuser, owner := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, superuser, "SELECT pg_create_physical_replication_slot('standby')")
	for _, login := range []string{superuser, owner} {
		if _, err := Install(t.Context(), login, Options{RequireCap: true}); err == nil || !strings.Contains(err.Error(), "max_slot_wal_keep_size") {
			t.Errorf("got %v", err)
		}
	}
	if installed, err := Installed(t.Context(), owner); installed || err != nil {
		t.Errorf("the database was prepared all the same: %v", err)
	}
	install(t, owner, Options{})
	pgtest.Exec(t, superuser, "ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'")
	pgtest.Exec(t, superuser, "SELECT pg_reload_conf()")
	testkit.Eventually(t, "the setup to see the cap", func() bool {
		_, err := Install(t.Context(), owner, Options{RequireCap: true})
		return err == nil
	})
}
