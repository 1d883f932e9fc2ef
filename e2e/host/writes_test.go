package host

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const guardedPulse = `ALTER TABLE pulse ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON pulse USING (auth.jwt() ->> 'sub' = 'ann');`

// keepBeating commits without a pause until stop is called, also across a restart.
func (s *site) keepBeating() (stop func()) {
	var running sync.WaitGroup
	stopped := make(chan struct{})
	running.Go(func() {
		var conn *pgconn.PgConn
		for {
			select {
			case <-stopped:
				if conn != nil {
					conn.Close(s.t.Context())
				}
				return
			default:
			}
			if conn == nil {
				if conn, _ = pgconn.Connect(s.t.Context(), s.owner); conn == nil {
					time.Sleep(10 * time.Millisecond)
				}
			} else if conn.Exec(s.t.Context(), beat).Close() != nil {
				conn.Close(s.t.Context())
				conn = nil
			}
		}
	})
	stop = sync.OnceFunc(func() { close(stopped); running.Wait() })
	s.t.Cleanup(stop)
	return stop
}

// awaitSteps returns once a view has had some more results.
func (v *view) awaitSteps() {
	v.site.t.Helper()
	count := func() int { sent, _ := v.history(); return len(sent) }
	before := count()
	eventually(v.site.t, "more steps", func() bool { return count() > before+20 })
	if _, reached := v.reach(patience); !reached {
		v.site.t.Fatalf("the view is stuck at %+v", v.subscription.Result())
	}
}

// wantEveryBeat checks that a view of the pulse has counted up by ones, with no reset.
func (v *view) wantEveryBeat() {
	v.site.t.Helper()
	v.agree()
	sent, resets := v.history()
	if len(resets) > 0 {
		v.site.t.Fatalf("the subscriber was reset for %q", resets)
	}
	first, err := strconv.Atoi(sent[0])
	check(v.site.t, err)
	for i, got := range sent {
		if got != strconv.Itoa(first+i) {
			v.site.t.Fatalf("after %s came %s", sent[i-1], got)
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.site.t.Logf("%d steps, at most %v apart", len(sent), v.longestPause)
}

// newVouchedSite has nodes that can read the roles' versions, and so need no session to vouch for those.
func newVouchedSite(t *testing.T, schema string, settings ...string) *site {
	s := newSite(t, schema, settings...)
	s.sqlAs(s.admin, "GRANT pg_read_all_data TO app WITH ADMIN OPTION")
	return s
}

func TestUpkeepAmidWritesResetsNobody(t *testing.T) {
	t.Parallel()
	repeat := func(times int, sql string) func(*site, *view) {
		return func(s *site, pulse *view) {
			for range times {
				s.sqlAs(s.admin, sql)
				pulse.awaitSteps()
			}
		}
	}
	for name, upkeep := range map[string]func(*site, *view){
		"nothing":          repeat(20, "SELECT pg_sleep(0.05)"),
		"reloads":          repeat(5, "SELECT pg_reload_conf(), pg_sleep(0.3)"),
		"a restart":        func(s *site, _ *view) { s.server.Restart(s.t) },
		"ANALYZE":          repeat(10, "ANALYZE"),
		"temporary tables": repeat(30, "CREATE TEMP TABLE pulse (id serial PRIMARY KEY, note text); ANALYZE pulse; DROP TABLE pulse; CHECKPOINT"),
		"autovacuum": func(s *site, _ *view) {
			eventually(s.t, "autovacuum", func() bool {
				return s.sql("SELECT autovacuum_count > 1 AND autoanalyze_count > 1 FROM pg_stat_user_tables WHERE relname = 'pulse'") == "t"
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newVouchedSite(t, guardedPulse, "autovacuum_naptime=1", "autovacuum_vacuum_threshold=0").start(1)
			s.sql("ALTER POLICY own ON pulse RENAME TO anns") // The old row stays in the catalog's indexes for a while.
			s.view(pulseQuery)
			s.sql(beat)
			pulse := s.view(pulseQuery)
			stop := s.keepBeating()
			pulse.awaitSteps()
			upkeep(s, pulse)
			pulse.awaitSteps()
			stop()
			pulse.wantEveryBeat()
		})
	}
}

// The stream is also opened again when a large transaction was open during a migration.
func TestANewStreamSoonAfterAMigrationResetsNobody(t *testing.T) {
	t.Parallel()
	for name, reopen := range map[string]func(*site){
		"a takeover": func(s *site) { s.cluster.Nodes[slices.IndexFunc(s.cluster.Nodes, s.reads)].Kill() },
		"the same reader": func(s *site) {
			s.sqlAs(s.admin, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, guardedPulse+"CREATE POLICY bar ON pulse AS RESTRICTIVE USING (true); CREATE ROLE staff ROLE authenticated").start(3)
			s.awaitLookouts()
			s.session("").take(step{sql: "BEGIN; SELECT pg_current_xact_id()"}) // It keeps the old rows.
			s.sql("DROP POLICY bar ON pulse; ALTER POLICY own ON pulse RENAME TO anns")
			if s.majorVersion() >= 16 {
				s.sql("REVOKE staff FROM authenticated")
			}
			s.view(pulseQuery)
			s.sql(beat)
			pulse := s.view(pulseQuery)
			stop := s.keepBeating()
			pulse.awaitSteps()
			reopen(s)
			pulse.awaitSteps()
			stop()
			pulse.wantEveryBeat()
		})
	}
}
