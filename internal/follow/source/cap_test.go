package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestALostCapIsReportedUnlessTheSetupAcceptedIt(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	uncapped := func() bool {
		check(t, m.source.checkCap(t.Context(), m.generation))
		return m.source.Uncapped()
	}
	eventually(t, "the setup's cap", func() bool { return !uncapped() })
	m.exec("ALTER SYSTEM SET max_slot_wal_keep_size = -1")
	m.exec("SELECT pg_reload_conf()")
	eventually(t, "the stream to notice", m.source.Uncapped)
	m.exec("SELECT pg_create_physical_replication_slot('standby')")
	must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true}))(t)
	wantEqual(t, "whether it is still reported", uncapped(), false)
}
