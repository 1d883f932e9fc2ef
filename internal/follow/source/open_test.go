package source

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// No stream runs, which stands for the moment before the reader's next pass.
func TestAnUpdateRightAfterItsKeyIsDropped(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	m.exec("ALTER TABLE notes DROP CONSTRAINT notes_pkey")
	_, err := pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "UPDATE notes SET id = 2")
	testkit.KnownBug(t, "postgres-10", err)
}

func TestAStreamOpensAfterThePasswordIsReplaced(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.exec("ALTER ROLE fanlight_postgres PASSWORD 'another'")
	m.stream.Close()
	testkit.KnownBug(t, "user-6", m.connect())
}

func TestAStalledReadOverAUnixSocketLetsAMigrationPass(t *testing.T) {
	t.Parallel()
	dir := must(os.MkdirTemp("/tmp", "socket"))(t) //nolint:usetesting // A socket's path must be short, and open to the server's account.
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	check(t, os.Chmod(dir, 0o777))
	m := prepare(t, pgtest.Start(t, "unix_socket_directories="+dir).URL(), "CREATE TABLE long AS SELECT repeat('x', 100000) FROM generate_series(1, 400)")
	local := must(url.Parse(m.engineURL))(t)
	local.Host, local.RawQuery = "", url.Values{"host": {dir}, "port": {local.Port()}}.Encode()
	conn := must(open(t, Config{URL: local.String()}).pool.Acquire(t.Context()))(t)
	defer conn.Release()
	must(conn.Exec(t.Context(), beginAt("")+"; LOCK public.long IN ACCESS SHARE MODE"))(t)
	frontend := conn.Conn().PgConn().Frontend()
	frontend.SendQuery(&pgproto3.Query{String: "COPY public.long TO STDOUT"})
	check(t, frontend.Flush())
	_, err := pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "SET lock_timeout = '7s'; ALTER TABLE long ADD extra int")
	testkit.KnownBug(t, "postgres-12", err)
}

func TestNodesThatLogInAtOnceStayWithinEightConnections(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.likeAnOwner()
	owner := pgtest.Connect(t, m.ownerURL)
	must(owner.Exec(t.Context(), "SELECT pg_advisory_lock(1)"))(t)
	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	const tooMany = 9
	for range tooMany {
		s := open(t, Config{URL: m.engineURL})
		nodes.Go(func() {
			_ = s.withConn(ctx, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, "SET lock_timeout = 0; SELECT pg_advisory_lock(1)") // A statement that is slow.
				return err
			})
		})
	}
	var held int
	eventually(t, "all nodes to have logged in", func() bool {
		check(t, owner.QueryRow(ctx, countEngine).Scan(&held))
		return held >= tooMany
	})
	testkit.KnownBug(t, "promises-4", fmt.Errorf("the nodes hold %d connections", held))
}
