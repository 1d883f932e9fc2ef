package setup

import (
	"context"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// hashRefuser is a server that answers a hashed password with an error.
type hashRefuser struct {
	*pgx.Conn
	message string
}

func (r hashRefuser) Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error) {
	if strings.Contains(sql, "SCRAM-SHA-256$") {
		return pgconn.CommandTag{}, &pgconn.PgError{Code: "XX000", Message: r.message}
	}
	return r.Conn.Exec(ctx, sql, args...)
}

func TestAPasswordIsSentAsItIsOnlyToAServerThatAsksForThat(t *testing.T) {
	t.Parallel()
	address := pgtest.Start(t).URL()
	pgtest.Exec(t, address, "CREATE ROLE nodes LOGIN")
	conn := pgtest.Connect(t, address)
	const password = `it's a \ $1`
	if _, err := setPassword(t.Context(), hashRefuser{conn, "the disk is full"}, "nodes", password); err == nil {
		t.Error("the password was sent after another error")
	}
	login, err := url.Parse(address)
	testkit.Check(t, err)
	login.User, err = setPassword(t.Context(), hashRefuser{conn, "Neon only supports being given plaintext passwords"}, "nodes", password)
	testkit.Check(t, err)
	pgtest.Exec(t, login.String(), "SELECT 1")
}
