package primary_test

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL has this order since its minor releases of November 2026.
func TestAnUpsertsConditionSeesNoHiddenRow(t *testing.T) {
	db, err := primary.Open(vfs.NewMemory(), primary.Options{})
	testkit.Check(t, err)
	defer db.Close()
	session, err := db.Connect(primary.Client{User: primary.Superuser})
	testkit.Check(t, err)
	defer session.Close()
	_, err = session.Exec(`CREATE TABLE t (id int PRIMARY KEY, secret text); INSERT INTO t VALUES (1, 'hidden');
		ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (secret = 'mine'); GRANT ALL ON t TO authenticated;
		SET ROLE authenticated`)
	testkit.Check(t, err)
	for _, guess := range []string{"t.secret = 'hidden'", "t.secret = 'other'", "t.secret::int = 1"} {
		_, err := session.Exec("INSERT INTO t VALUES (1, 'mine') ON CONFLICT (id) DO UPDATE SET secret = 'mine' WHERE " + guess)
		if err == nil || sqlerr.From(err).Code != sqlerr.InsufficientPrivilege {
			t.Errorf("%s gives %v", guess, err)
		}
	}
}
