package host

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// withStandby starts three nodes and a standby. From version 17 that keeps a copy of their slot.
func (s *site) withStandby(awaited bool, settings ...string) *pgtest.Server {
	s.t.Helper()
	syncs := s.majorVersion() >= 17
	if syncs {
		settings = append(settings, "sync_replication_slots=on", "hot_standby_feedback=on")
	} else if awaited {
		s.t.Skip("failover slots need PostgreSQL 17")
	}
	standby := s.server.StartStandby(s.t, "standby", settings...)
	if awaited {
		s.sqlAs(s.admin, "ALTER SYSTEM SET synchronized_standby_slots = standby")
		s.sqlAs(s.admin, "SELECT pg_reload_conf()")
	}
	s.owner, s.admin = standby.Beside(s.t, s.owner), standby.Beside(s.t, s.admin)
	s.start(3)
	eventually(s.t, "the standby to have the slot", func() bool {
		// The slot must first pass where the standby began. A reload wakes the process that copies it.
		s.sqlAs(s.admin, "CHECKPOINT")
		s.sqlAs(standby.URL(), "SELECT pg_reload_conf()")
		return !syncs || s.sqlAs(standby.URL(), "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary") == "1"
	})
	return standby
}

func TestAPromotionUnderLoadResetsNobodyIfTheStandbyWasAwaited(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*pgtest.Server, testing.TB){"crash": (*pgtest.Server).Crash, "stop": (*pgtest.Server).Stop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newVouchedSite(t, guardedPulse)
			standby := s.withStandby(true)
			pulse := s.view(pulseQuery)
			stop := s.keepBeating()
			pulse.awaitSteps()
			end(s.server, t)
			standby.Promote(t)
			pulse.awaitSteps()
			s.sql(tags)
			s.view(tagsQuery)
			stop()
			pulse.wantEveryBeat()
		})
	}
}

// The standby read its configuration before the primary last did, and has another.
func TestAPromotedStandbysOwnSettingsAreFollowed(t *testing.T) {
	t.Parallel()
	s := newVouchedSite(t, "")
	standby := s.withStandby(true, "bytea_output=escape")
	s.sqlAs(s.admin, "SELECT pg_reload_conf(), pg_sleep(1)")
	bytes := s.view("SELECT convert_to(body, 'UTF8')::text FROM notes")
	s.server.Crash(t)
	standby.Promote(t)
	bytes.agree()
	if sent, resets := bytes.history(); len(sent) != 2 || !slices.Equal(resets, []string{"settings"}) {
		t.Errorf("the results were %q, with the resets %q", sent, resets)
	}
}

func TestAnyOtherPromotionStartsANewHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ awaited, loses bool }{
		"not awaited": {}, "not awaited, and behind": {loses: true}, "another was awaited": {awaited: true, loses: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newVouchedSite(t, "")
			standby := s.withStandby(test.awaited)
			if test.awaited {
				s.server.StartStandby(t, "other")
				s.sqlAs(s.admin, "ALTER SYSTEM SET synchronized_standby_slots = other")
				s.sqlAs(s.admin, "SELECT pg_reload_conf()")
			}
			notes := s.view(notesQuery)
			if test.loses {
				standby.Stop(t)
			}
			s.sql("INSERT INTO notes VALUES (2, 'last')")
			notes.agree()
			if s.server.Stop(t); test.loses {
				standby.Restart(t)
			}
			standby.Promote(t)
			s.sql("INSERT INTO notes VALUES (3, 'promoted')")
			eventually(t, "the reset", func() bool { _, resets := notes.history(); return slices.Contains(resets, "history") })
			notes.agree()
		})
	}
}
