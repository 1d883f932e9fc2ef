package fence

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func (r *rig) audit() {
	r.announce()
	r.config.Lookout.auditedAt.Store(&time.Time{})
	check(r.t, r.auditIfDue(r.t.Context()))
	if r.audited.Load() == nil {
		r.t.Fatal("there was no audit")
	}
}

func TestAnAuditDoubtsEveryoneOnlyForAChangeThatNoLookFound(t *testing.T) {
	r := parallelRig(t)
	r.audit()
	check(t, r.nothingFound())

	r.exec("ALTER TABLE teams ENABLE ROW LEVEL SECURITY")
	if r.audit(); r.findings() != "teams" {
		t.Error("a change that the next tick notices counts as missed")
	}
	r.exec("CREATE TABLE passing ()")
	r.audit()
	r.exec("DROP TABLE passing")
	check(t, r.nothingFound())

	r.account.catalog.TableNamed("public", "teams").RowSecurity = false
	check(t, r.nothingFound())
	if r.audit(); r.findings() != "everyone" {
		t.Error("a wrong catalog is trusted")
	}
	r.wantTruth()
	check(t, r.nothingFound())
}

func TestAnAuditDoesNotKeepItsSnapshotBehindALock(t *testing.T) {
	r := parallelRig(t)
	r.announce()
	r.exec("BEGIN; LOCK TABLE pg_policy")
	r.config.Lookout.auditedAt.Store(&time.Time{})
	err := r.auditIfDue(t.Context())
	if refusal, refused := errors.AsType[*pgconn.PgError](err); !refused || refusal.Code != stateLockTimeout {
		t.Errorf("the audit ended with %v", err)
	}
}

func TestAnAuditAfterEverydayChangesDisturbsNoBystander(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE SEQUENCE numbers; CREATE TEXT SEARCH CONFIGURATION mine (COPY = simple); CREATE VIEW odd AS SELECT currval('numbers'), to_tsvector('mine', '')")
	for _, sql := range []string{
		"CREATE TEMP TABLE report (during tstzrange)", "ALTER SEQUENCE numbers SET SCHEMA early", "ALTER TEXT SEARCH CONFIGURATION mine RENAME TO ours", "DISCARD TEMP",
	} {
		r.findings()
		r.exec(sql)
		r.findings()
		r.audit()
		r.wantDoubted(false, "SELECT id FROM teams")
	}
}
