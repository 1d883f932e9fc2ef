package e2e

import (
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/local"
)

// startPooler answers each login as PgBouncer 1.18 does.
func startPooler(t *testing.T) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			backend := pgproto3.NewBackend(conn, conn)
			if _, err := backend.ReceiveStartupMessage(); err == nil {
				backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "08P01", Message: "unsupported startup parameter: options"})
				_ = backend.Flush()
			}
			conn.Close()
		}
	}()
	return "postgres://app@" + listener.Addr().String() + "/app?sslmode=disable"
}

func TestAURLOfAPoolerIsNamed(t *testing.T) {
	t.Parallel()
	url := startPooler(t)
	for _, command := range [][]string{
		{"setup", "--db", url},
		{"node", "--db", url, "--dir", t.TempDir(), "--jwt-secret", local.NewSecret(), "--cluster-secret", local.NewSecret(),
			"--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0", "--peer", "127.0.0.1:0"},
	} {
		p := fanlight(t, command...)
		p.exits(t, 1)
		wantParts(t, p.stderr.String(), "PgBouncer", "direct address")
	}
}
