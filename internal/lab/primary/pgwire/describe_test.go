package pgwire_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// libpq rejects a row that comes before its description.
func TestRowsWithoutColumnsAreDescribed(t *testing.T) {
	conn := pgtest.Connect(t, primarytest.StartIn(t, vfs.NewMemory(), primary.Options{}).URL()).PgConn()
	conn.Frontend().Send(&pgproto3.Query{String: "SELECT FROM generate_series(1, 2)"})
	testkit.Check(t, conn.Frontend().Flush())
	first, err := conn.ReceiveMessage(t.Context())
	testkit.Check(t, err)
	if _, described := first.(*pgproto3.RowDescription); !described {
		t.Errorf("the first message is %T", first)
	}
}
