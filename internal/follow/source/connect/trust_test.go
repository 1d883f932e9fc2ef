package connect

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestALaterGrantIsNoticedAndALockedCatalogFailsNothing(t *testing.T) {
	url := pgtest.Start(t).URL()
	conn, vacuum := pgtest.Connect(t, url).PgConn(), pgtest.Connect(t, url).PgConn()
	testkit.Check(t, checkSchema(t.Context(), conn, "SET lock_timeout = 100"))
	recheck := func() error {
		conn.CustomData()[trustKey] = trust{} // It was checked long ago.
		return recheckSchema(t.Context(), conn)
	}
	testkit.Check(t, execute(t.Context(), vacuum, "BEGIN; LOCK pg_default_acl"))
	testkit.Check(t, recheck())
	testkit.Check(t, execute(t.Context(), vacuum, "GRANT CREATE ON DATABASE postgres TO PUBLIC; COMMIT"))
	if recheck() == nil {
		t.Error("the session would use a schema that anyone can make")
	}
}
