package host

import (
	"testing"
	"time"
)

// While the primary is down, the promoted standby is the only one, and cannot be told from its successor.
func TestADrillDuringACleanStopIsStaleOnceThePrimaryIsBack(t *testing.T) {
	const promised, slack = 2 * time.Second, 3 * time.Second // The slack is for busy cores.
	t.Parallel()
	s := newSite(t, "").start(1)
	primary, drilled := s.server, s.listStandby()
	notes := s.view(notesQuery)
	primary.Stop(t)
	s.promote(drilled)
	s.sql("UPDATE notes SET body = 'drill'")
	notes.awaitAnswer("1 drill")
	notes.awaitMark(false)

	primary.Restart(t)
	back := time.Now()
	if notes.awaitMark(true); time.Since(back) > promised+slack {
		t.Errorf("the drill's rows were live for %v", time.Since(back))
	}
	t.Log("stale after", time.Since(back))
	s.awaitAdvice(primary)
}

func TestNodesDoNotHoldUpASmartShutdown(t *testing.T) {
	t.Parallel()
	s := newSite(t, "").start(2)
	notes := s.view(notesQuery)
	// The test's own sessions would hold it up too.
	s.sqlAs(s.admin, "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name !~ '^fanlight' AND pid <> pg_backend_pid()")
	s.server.Run(t, "pg_ctl", "stop", "--pgdata=data", "--mode=smart", "--timeout=90")
	notes.awaitMark(true)
}
