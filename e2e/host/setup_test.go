package host

import (
	"context"
	"sync"
	"testing"
	"time"
)

// The report keeps Fanlight from altering the table. Its writers must not queue behind that attempt.
func TestStartingBesideALongTransactionHoldsUpNoWriter(t *testing.T) {
	t.Parallel()
	for name, held := range map[string]string{
		"a report":             "SELECT FROM audit",
		"a lock of rows":       "LOCK audit IN ROW SHARE MODE",
		"a vacuum's long lock": "LOCK audit, notes IN SHARE UPDATE EXCLUSIVE MODE",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "CREATE TABLE audit (line int); INSERT INTO audit VALUES (0); GRANT SELECT ON audit TO authenticated")
			report, writer := s.session("report"), s.connect(s.owner)
			report.take(step{sql: "BEGIN;" + held})
			ctx, stop := context.WithCancel(t.Context())
			var writing sync.WaitGroup
			defer writing.Wait()
			defer stop()
			writing.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					if err := writer.Exec(t.Context(), "SET lock_timeout = '10s'; UPDATE audit SET line = line + 1").Close(); err != nil {
						t.Errorf("a writer failed: %v", err)
						return
					}
				}
			})
			s.start(1).view(pulseQuery)
			time.Sleep(2 * time.Second)
			report.take(step{sql: "COMMIT"})
			audit := s.subscribe("SELECT line FROM audit")
			_, err := audit.subscription.Wait(bounded(t))
			check(t, err)
			stop()
			writing.Wait()
			audit.agree()
		})
	}
}

// additions lists what setup and the nodes may have added to the server.
const additions = `SELECT string_agg(what, ', ' ORDER BY what) FROM (
	SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname !~ '^pg_'
	UNION ALL SELECT 'relation ' || oid::regclass FROM pg_class WHERE oid >= 16384 AND relkind NOT IN ('t', 'i')
	UNION ALL SELECT 'function ' || oid::regprocedure FROM pg_proc WHERE oid >= 16384
	UNION ALL SELECT 'trigger ' || tgname FROM pg_trigger WHERE NOT tgisinternal
	UNION ALL SELECT 'event trigger ' || evtname FROM pg_event_trigger
	UNION ALL SELECT 'publication ' || pubname FROM pg_publication
	UNION ALL SELECT 'role ' || rolname FROM pg_roles
	UNION SELECT 'grant on ' || relname || ' to ' || grantee::regrole FROM pg_class, aclexplode(relacl) WHERE relnamespace = 'public'::regnamespace AND grantee <> relowner
	) AS found (what)`

func TestUndoLeavesWhatTheApplicationHad(t *testing.T) {
	t.Parallel()
	s := newSite(t, "CREATE TABLE audit (line text); ALTER TABLE audit REPLICA IDENTITY FULL; ALTER TABLE notes REPLICA IDENTITY FULL; GRANT SELECT ON audit TO authenticated")
	before := s.sql(additions)
	s.start(1).view("SELECT * FROM audit")
	if triggers := s.sql("SELECT (SELECT count(*) FROM pg_event_trigger) + count(*) FROM pg_trigger WHERE NOT tgisinternal AND (tgrelid <> 'fanlight.control'::regclass OR tgname <> 'guard')"); triggers != "0" {
		t.Errorf("the database has %s triggers", triggers)
	}
	s.stopNodes()
	s.fanlight("setup", "--undo", "--db", s.owner)
	if after := s.sql(additions); after != before {
		t.Errorf("the database has\n%s\nand had\n%s", after, before)
	}
	s.session("").take(step{sql: identityOf + "'audit' OR relname = 'notes'", want: "f; f"})
	s.session("").take(step{sql: "SELECT count(*) FROM pg_replication_slots", want: "0"})
}

func TestTheOperatorLeavesOutTables(t *testing.T) {
	t.Parallel()
	s := newSite(t, teamSchema+tags)
	s.start(1, "--leave-out", "public.mem*").view(tagsQuery)
	s.session("").take(step{sql: inAny + "'members'", want: "0"})
	for _, query := range []string{"SELECT * FROM members", eventsQuery} {
		if got, _ := s.subscribe(query).reach(patience); got != "error 0A000" {
			t.Errorf("%s gave %q", query, got)
		}
	}
}

// Before version 18 the log does not carry generated columns, so one that Fanlight cannot compute may be refused.
func TestGeneratedColumnsAreRightOrRefused(t *testing.T) {
	t.Parallel()
	for name, column := range map[string]string{
		"weighted words": "tsvector GENERATED ALWAYS AS (setweight(to_tsvector('simple', body), 'A')) STORED",
		"a point":        "point GENERATED ALWAYS AS (point(id, length(body))) STORED",
		"a loop":         "text GENERATED ALWAYS AS (stutter(body)) STORED",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, `CREATE FUNCTION stutter(word text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
				BEGIN FOR i IN 1..2 LOOP word := left(word, 1) || word; END LOOP; RETURN word; END $$;
				ALTER TABLE notes ADD derived `+column)
			whole, rest := s.subscribe("SELECT * FROM notes ORDER BY id"), s.view(notesQuery)
			s.sql("INSERT INTO notes VALUES (2, 'leaking boilers'); UPDATE notes SET body = 'new pipes' WHERE id = 1")
			rest.agree()
			if got, _ := whole.reach(patience); got != "error 0A000" || s.majorVersion() >= 18 {
				whole.agree()
			}
		})
	}
}

// Version 18 refuses updates of such a table if a publication from an older version has it.
func TestATableThatAnUpgradeWouldBreakIsNotPublished(t *testing.T) {
	t.Parallel()
	for name, identity := range map[string]string{"no key": "DEFAULT", "the application's FULL": "FULL"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, `CREATE TABLE lines (net int, gross int GENERATED ALWAYS AS (net * 2) STORED); INSERT INTO lines VALUES (1);
				GRANT SELECT ON lines TO authenticated; ALTER TABLE lines REPLICA IDENTITY `+identity)
			lines := s.subscribe("SELECT * FROM lines")
			s.sql("UPDATE lines SET net = 2")
			if s.majorVersion() >= 18 {
				lines.agree()
			} else if got, _ := lines.reach(patience); got != "error 0A000" || s.sql(inAny+"'lines'") != "0" {
				t.Errorf("the query gave %q, and the table is in %s publications", got, s.sql(inAny+"'lines'"))
			}
		})
	}
}
