package host

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestNodesFollowWhateverTheSessionDefaults(t *testing.T) {
	t.Parallel()
	for _, change := range []string{
		"ALTER DATABASE postgres SET default_transaction_read_only = on",
		"ALTER ROLE ALL SET default_transaction_read_only = on",
		"ALTER SYSTEM SET default_transaction_read_only = on",
		"ALTER DATABASE postgres SET default_transaction_isolation = serializable",
		"ALTER DATABASE postgres SET statement_timeout = '1ms'",
		"ALTER DATABASE postgres SET idle_session_timeout = '50ms'",
		"ALTER DATABASE postgres SET synchronous_commit = off",
		"ALTER DATABASE postgres SET client_encoding = LATIN1",
	} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, "")
			notes := s.view(notesQuery)
			s.sqlAs(s.admin, change)
			s.sqlAs(s.admin, "SELECT pg_reload_conf(); SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'fanlight%'")
			s.sql("SET synchronous_commit = on; INSERT INTO notes VALUES (2, 'second');" + tags)
			notes.agree()
			s.view(tagsQuery)
		})
	}
}

const decoyNotes = "CREATE SCHEMA decoy; GRANT USAGE ON SCHEMA decoy TO PUBLIC; CREATE VIEW decoy.notes AS SELECT 0 AS id, '' AS body; GRANT SELECT ON decoy.notes TO PUBLIC"

// setServersPath needs a superuser. A reload has no position, but it has acted once a new session shows it.
func (s *session) setServersPath(path string) {
	s.take(step{sql: "ALTER SYSTEM SET search_path = " + path})
	s.take(step{sql: "SELECT pg_reload_conf()"})
	eventually(s.t, "the reload", func() bool { return s.sql("SHOW search_path") == path })
}

func TestAServerSettingThatIsChangedAndChangedBackLeaksNothing(t *testing.T) {
	t.Parallel()
	for _, manner := range []string{"running", "paused", "down"} {
		t.Run(manner, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, decoyNotes)
			notes, admin := s.view(notesQuery), s.session("admin")
			for range 5 {
				resume := s.interrupt(manner)
				admin.setServersPath("decoy")
				admin.take(step{sql: "INSERT INTO public.notes VALUES (2, 'secret')"})
				admin.take(step{sql: "DELETE FROM public.notes WHERE id = 2"})
				admin.setServersPath("public")
				if manner == "running" { // The subscriber may have reached the log's end while the decoy was right.
					s.sql(beat)
				}
				resume()
				notes.agree()
			}
			if sent, _ := notes.history(); strings.Contains(strings.Join(sent, ""), "secret") {
				t.Errorf("the subscriber got %q", sent)
			}
		})
	}
}

// Each reload finds the subscriber at the log's end, and most come while the zones are surveyed for the one before.
func TestAReloadHoldsFromTheNextWriteAndArrivesWithoutOne(t *testing.T) {
	t.Parallel()
	s := startSite(t, decoyNotes)
	notes, admin := s.view(notesQuery), s.session("admin")
	for _, path := range []string{"decoy", "public", "decoy"} {
		admin.setServersPath(path)
		admin.take(step{sql: "UPDATE public.pulse SET n = n + 1"})
		notes.agree()
	}
	admin.take(step{sql: "INSERT INTO public.notes VALUES (2, 'secret')"})
	admin.take(step{sql: "DELETE FROM public.notes WHERE id = 2"})
	notes.agree()
	admin.setServersPath("public")
	eventually(t, "the real notes", func() bool { return render(notes.subscription.Result().Rows) == "1 first" })
	if sent, _ := notes.history(); strings.Contains(strings.Join(sent, ""), "secret") {
		t.Errorf("the subscriber got %q", sent)
	}
}

func TestAReloadOrARestartBetweenWritesResetsNobody(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.sqlAs(s.admin, "GRANT pg_read_all_data TO app WITH ADMIN OPTION") // Nodes can then vouch for the roles too.
	notes := s.start(1).view(notesQuery)
	for i, event := range []func(){func() { s.sqlAs(s.admin, "SELECT pg_reload_conf(), pg_sleep(1)") }, func() { s.server.Restart(t) }} {
		event()
		s.sql(fmt.Sprintf("INSERT INTO notes VALUES (%d, 'later')", 2+i))
		notes.agree()
	}
	if _, resets := notes.history(); slices.ContainsFunc(resets, func(reason string) bool { return reason != "initial" }) {
		t.Errorf("the subscriber was reset for %q", resets)
	}
}

// No standby exists, so a commit must wait, and nobody may see it, until the setting is taken back.
func TestANodeIsNoSynchronousStandbyAndWaitsForOne(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"*", "ANY 1 (absent, *)", `FIRST 1 ("*")`, "absent"} {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, "")
			notes, writer := s.view(notesQuery), s.session("")
			configure := func(names string) {
				s.sqlAs(s.admin, "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'")
				s.sqlAs(s.admin, "SELECT pg_reload_conf()")
				time.Sleep(time.Second) // The checkpointer tells the other processes.
			}
			configure(names)
			commit := writer.conn.Exec(bounded(t), "INSERT INTO notes VALUES (2, 'unconfirmed')")
			writer.awaitWait("SyncRep")
			time.Sleep(3 * time.Second)
			if !writer.waitsFor("SyncRep") {
				t.Error("the commit was acknowledged")
			}
			if sent, _ := notes.history(); slices.ContainsFunc(sent, func(rows string) bool { return strings.Contains(rows, "unconfirmed") }) {
				t.Errorf("the subscriber got %q while the commit waited", sent)
			}
			configure("")
			check(t, commit.Close())
			notes.agree()
		})
	}
}

// A logical subscription gives its commits the time of the server that they came from.
func TestAnOriginsClockDoesNotMoveNow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offset, write string
		nodesDown     bool
	}{
		"ahead":                        {offset: "2 hours", write: beat},
		"far ahead, in the same table": {offset: "100 years", write: "INSERT INTO releases VALUES (4, now() - interval '1 hour')"},
		"ahead, in a large commit":     {offset: "2 hours", write: "INSERT INTO notes SELECT i, 'bulk' FROM generate_series(2, 30000) i"},
		"ahead, with a migration":      {offset: "2 hours", write: "ALTER TABLE releases ADD note text;" + beat},
		"ahead, while nodes are down":  {offset: "2 hours", write: beat, nodesDown: true},
		"behind":                       {offset: "-2 days", write: beat},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, `CREATE TABLE releases (id int PRIMARY KEY, public_from timestamptz); GRANT SELECT ON releases TO authenticated;
				INSERT INTO releases VALUES (1, now() - interval '1 day'), (2, now() + interval '1 hour');
				ALTER TABLE releases ENABLE ROW LEVEL SECURITY; CREATE POLICY embargo ON releases USING (public_from <= now())`)
			const query = "SELECT id FROM releases ORDER BY id"
			releases := s.view(query)
			if test.nodesDown {
				s.stopNodes()
			}
			s.sqlAs(s.admin, "SELECT pg_replication_origin_create('branch')")
			s.sqlAs(s.admin, "SELECT pg_replication_origin_session_setup('branch'); SELECT pg_replication_origin_xact_setup('0/1', now() + interval '"+test.offset+"');"+test.write)
			if test.nodesDown {
				s.startNodes()
			}
			releases.agree()
			s.sql("INSERT INTO releases VALUES (3, now() - interval '1 second')")
			releases.agree()
			s.view(query)
			if sent, _ := releases.history(); slices.ContainsFunc(sent, func(ids string) bool { return strings.Contains(ids, "2") || !strings.HasPrefix(ids, "1") }) {
				t.Errorf("the subscriber got %q", sent)
			}
		})
	}
}
