package fence

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// One catalog is read by a tick, one by the search for dead rows, and one by a description.
func TestARoundThatMeetsALockLetsGoAndIsMadeUpFor(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for _, locked := range []string{"pg_enum", "pg_policy", "pg_range"} {
		t.Run(locked, func(t *testing.T) {
			r := newRig(t, server, false)
			defer r.close()
			r.exec("CREATE POLICY bar ON notes USING (true)", "DROP POLICY bar ON notes", "ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS")
			r.exec("BEGIN; LOCK " + locked)
			r.hold(&decode.Commit{Entry: &entry.Entry{}})
			for range maxFailures + 1 {
				if cleared, err := r.round(t.Context()); cleared != 0 || err != nil {
					t.Fatalf("a round cleared %d commits, with the error %v", cleared, err)
				}
			}
			r.exec("SET LOCAL lock_timeout = '30s'; LOCK pg_class, pg_proc, pg_attribute; COMMIT")
			if got := r.findings(); got != "notes @auditor" {
				t.Errorf("found %q", got)
			}
		})
	}
}

func TestALookThatKeepsFailingReportsItAndKeepsItsSession(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), false)
	r.exec("DROP FUNCTION fanlight.described_relations")
	var err error
	for range maxFailures {
		_, err = r.round(t.Context())
	}
	if err == nil || !strings.Contains(err.Error(), "described_relations") || r.watch.conn.PgConn().TxStatus() != 'I' {
		t.Errorf("got %v, in the state %c", err, r.watch.conn.PgConn().TxStatus())
	}
}

func TestWhatIsDroppedDuringADescriptionIsLeftUnread(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec(`CREATE TYPE tone AS ENUM ('low'); CREATE DOMAIN quiet AS tone CHECK (VALUE::tone = 'low');
		CREATE FUNCTION hum(a tone DEFAULT 'low') RETURNS int LANGUAGE sql AS 'SELECT 1'`)
	conn := r.connect()
	_, err := conn.Exec(t.Context(), "SET search_path = pg_catalog;"+beginLook+"; SELECT")
	check(t, err)
	r.exec("DROP TYPE tone CASCADE")
	cat, err := Describe(t.Context(), conn)
	if check(t, err); cat.Doubt == nil || !strings.Contains(strings.Join(cat.Doubt.Names, " "), "quiet") {
		t.Errorf("the doubt is %+v", cat.Doubt)
	}
	if r.start(cat); r.findings() == "" || catalog.Changes(withoutMarks(r.truth()), withoutMarks(r.account.catalog)) != nil {
		t.Error("the next look did not put it right")
	}
}

// A session that falls behind a large migration in any database drops all that it has cached, as it does here.
func TestDroppedCachesDoubtOnlyRowSecurityAndOnlyAroundWrites(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), false)
	r.exec("ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS", "VACUUM FULL pg_authid")
	r.tick()
	if got := r.doubts(); got != "" {
		t.Errorf("found %q before any write", got)
	}
	if got := r.findings(); !strings.HasPrefix(got, "notes @") || strings.Contains(got, "@anon") {
		t.Errorf("found %q after a write", got)
	}
}
