package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each makes a row of the role clerk come and go.
var rowsWithoutOIDs = [][2]string{
	{"ALTER ROLE clerk SET app.x = 1", "ALTER ROLE clerk RESET ALL"},
	{"GRANT barred TO clerk", "REVOKE barred FROM clerk"},
}

func TestACountedDeadRowHidesNoOther(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for _, c := range rowsWithoutOIDs {
		for name, meanwhile := range map[string]func(r *rig){
			"kept":    func(*rig) {},
			"cleared": func(r *rig) { r.letGo(); r.exec("VACUUM (INDEX_CLEANUP on) pg_db_role_setting, pg_auth_members") },
		} {
			t.Run(c[0]+" "+name, func(t *testing.T) {
				r := newRig(t, server, true)
				defer r.close()
				for _, change := range c {
					r.exec(change)
					r.settle()
				}
				if r.start(r.account.catalog); r.findings() != "" {
					t.Error("a new fence doubts the dead row again")
				}
				meanwhile(r)
				r.exec(c[:]...)
				if r.start(r.account.catalog); r.findings() != "@clerk" {
					t.Error("an old dead row explained a new one")
				}
			})
		}
	}
}

// A row that a crash has lost leaves no dead row.
func TestALostRowExplainsNoDeadRow(t *testing.T) {
	r := parallelRig(t)
	r.exec(rowsWithoutOIDs[0][0])
	r.settle()
	r.exec(rowsWithoutOIDs[0][1])
	r.settle()
	cat := r.account.catalog.Clone()
	cat.Stamp.Server.StartedMicros--
	if r.start(cat); r.findings() != "@clerk" {
		t.Error("dead rows were counted across a restart")
	}
}
