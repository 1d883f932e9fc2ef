package pgwire_test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
)

func wantCode(t *testing.T, err error, want string) {
	t.Helper()
	if got := code(err); got != want {
		t.Errorf("got %v (%s), want the code %s", err, got, want)
	}
}

func exec(t *testing.T, conn *pgx.Conn, sql string, args ...any) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql, args...); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
}

func one[T any](t *testing.T, conn *pgx.Conn, sql string, args ...any) (v T) {
	t.Helper()
	if err := conn.QueryRow(t.Context(), sql, args...).Scan(&v); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return v
}

func TestLogin(t *testing.T) {
	server := primarytest.Start(t)
	pgtest.Exec(t, server.URL(), "CREATE USER app PASSWORD 'pässword' CONNECTION LIMIT 1; CREATE USER open; CREATE ROLE mute PASSWORD 'x'")
	url := func(login, rest string) string { return "postgres://" + login + "@" + server.Address + rest }
	for address, want := range map[string]string{
		url("postgres:wrong", "/postgres"): "28P01", url("postgres", "/postgres"): "28P01", url("nobody:x", "/postgres"): "28P01",
		url("open", "/postgres"): "28P01", url("mute:x", "/postgres"): "28000", url("app:p%C3%A4ssword", "/other"): "3D000",
		url("app:p%C3%A4ssword", "/postgres?replication=database"): "42501", url("app:p%C3%A4ssword", "/postgres?role=postgres"): "42501",
	} {
		_, err := pgconn.Connect(t.Context(), address)
		wantCode(t, err, want)
	}
	app := pgtest.Connect(t, url("app:p%C3%A4ssword", "/postgres"))
	_, err := pgconn.Connect(t.Context(), url("app:p%C3%A4ssword", "/postgres"))
	wantCode(t, err, "53300")
	for _, sql := range []string{"SET ROLE postgres", "SET fanlight.as_of = '0/1'; SELECT 1", "SELECT pg_drop_replication_slot('s')", "COPY fanlight.control TO STDOUT"} {
		_, err := app.Exec(t.Context(), sql)
		wantCode(t, err, "42501")
	}
}

func TestAParameterIsNotReadAsAnotherType(t *testing.T) {
	const money = 790
	conn := pgtest.Connect(t, primarytest.Start(t).URL()).PgConn()
	wantCode(t, conn.ExecParams(t.Context(), "SELECT $1::numeric", [][]byte{[]byte("1.005")}, []uint32{money}, nil, nil).Read().Err, "0A000")
}

func TestNoStatementRunsUnderAPathThatLeadsElsewhere(t *testing.T) {
	server := primarytest.Start(t)
	under := func(path string) string { return server.URL() + "&options=-csearch_path%3D" + path }
	early := pgtest.Connect(t, under("test,public"))
	exec(t, early, "CREATE TABLE jobs AS SELECT 1 AS id; CREATE SCHEMA test")
	_, err := pgconn.Connect(t.Context(), under("TEST"))
	wantCode(t, err, "0A000")
	for _, sql := range []string{"DELETE FROM jobs", "TRUNCATE jobs", "DROP TABLE jobs", "COPY jobs TO STDOUT"} {
		_, err := early.Exec(t.Context(), sql)
		wantCode(t, err, "0A000")
	}
	exec(t, early, "SET search_path = public, test")
	if got := one[int](t, early, "SELECT count(*) FROM jobs"); got != 1 {
		t.Errorf("the table has %d rows", got)
	}
	exec(t, early, "CREATE FUNCTION test.abs(int) RETURNS int LANGUAGE sql RETURN 0")
	_, err = early.Exec(t.Context(), "SELECT 1")
	wantCode(t, err, "0A000")
}

func TestExtendedQueries(t *testing.T) {
	conn := pgtest.Connect(t, primarytest.Start(t).URL())
	exec(t, conn, "CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id bigint PRIMARY KEY, at timestamptz, tags text[], price numeric, m mood)")
	const insert = "INSERT INTO t VALUES ($1, $2, $3, $4, $5)"
	at := time.Date(2030, 1, 2, 3, 4, 5, 6000, time.UTC)
	for i, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		exec(t, conn, insert, mode, i, at, []string{"a", ""}, 1.25, "ok")
		var gotAt time.Time
		var tags []string
		var price float64
		err := conn.QueryRow(t.Context(), "SELECT at, tags, price FROM t WHERE id = $1", mode, i).Scan(&gotAt, &tags, &price)
		if err != nil || !gotAt.Equal(at) || !slices.Equal(tags, []string{"a", ""}) || price != 1.25 {
			t.Errorf("%v: got %v %q %v: %v", mode, gotAt, tags, price, err)
		}
	}
	_, err := conn.Exec(t.Context(), insert, 9, nil, nil, nil, "no such label")
	wantCode(t, err, "22P02")

	// A pipeline up to its Sync is one transaction.
	var batch pgx.Batch
	for _, id := range []int{10, 0, 11} {
		batch.Queue(insert, id, nil, nil, nil, nil)
	}
	wantCode(t, conn.SendBatch(t.Context(), &batch).Close(), "23505")
	const all = "SELECT * FROM t"
	if tag, err := conn.Exec(t.Context(), all+" WHERE $1", true); err != nil || tag.RowsAffected() != 4 {
		t.Errorf("after a failed batch: %v, %v", tag, err)
	}
	exec(t, conn, "ALTER TABLE t ADD COLUMN more int")
	_, err = conn.Exec(t.Context(), all+" WHERE $1", true)
	wantCode(t, err, "0A000")
}

func TestPortalIsReadInPieces(t *testing.T) {
	wire := pgtest.Connect(t, primarytest.Start(t).URL()).PgConn().Frontend()
	for _, m := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "SELECT generate_series FROM generate_series(1, 3)"}, &pgproto3.Bind{},
		&pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{Portal: "none"}, &pgproto3.Bind{}, &pgproto3.Sync{},
	} {
		wire.Send(m)
	}
	err := wire.Flush()
	var got []string
	for err == nil && !slices.Contains(got, "ReadyForQuery") {
		var m pgproto3.BackendMessage
		m, err = wire.Receive()
		got = append(got, strings.TrimPrefix(fmt.Sprintf("%T", m), "*pgproto3."))
	}
	if want := "ParseComplete BindComplete DataRow DataRow PortalSuspended DataRow CommandComplete ErrorResponse ReadyForQuery"; strings.Join(got, " ") != want {
		t.Errorf("got %v: %v", got, err)
	}
}

func TestCopy(t *testing.T) {
	conn := pgtest.Connect(t, primarytest.Start(t).URL())
	exec(t, conn, "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text, n int DEFAULT 4)")
	if _, err := conn.CopyFrom(t.Context(), pgx.Identifier{"t"}, []string{"id", "note"}, pgx.CopyFromRows([][]any{{1, "tab\there"}, {2, nil}})); err != nil {
		t.Fatal(err)
	}
	_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("3\ta\t1\n1\tduplicate\t1\n"), "COPY t FROM STDIN")
	wantCode(t, err, "23505")
	if _, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("id,note\n3,\"a,\"\"b\"\"\"\n"), "COPY t (id, note) FROM STDIN CSV HEADER"); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	tag, err := conn.PgConn().CopyTo(t.Context(), &out, "COPY (SELECT * FROM t ORDER BY id) TO STDOUT")
	if want := "1\ttab\\there\t4\n2\t\\N\t4\n3\ta,\"b\"\t4\n"; err != nil || out.String() != want || tag.String() != "COPY 3" {
		t.Errorf("got %q, %s: %v", out.String(), tag, err)
	}
}

func TestSessionsAreEnded(t *testing.T) {
	server := primarytest.Start(t)
	admin, victim := pgtest.Connect(t, server.URL()), pgtest.Connect(t, server.URL()+"&application_name=victim")
	slept := make(chan error, 1)
	go func() {
		_, err := victim.Exec(t.Context(), "SELECT pg_sleep(600)")
		slept <- err
	}()
	for len(slept) == 0 { // A cancel that comes before the statement does nothing.
		if err := victim.PgConn().CancelRequest(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	wantCode(t, <-slept, "57014")

	exec(t, victim, "CREATE TABLE t (id int PRIMARY KEY); COMMIT; BEGIN; INSERT INTO t VALUES (1)")
	if !one[bool](t, admin, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = $1", "victim") {
		t.Error("nobody was terminated")
	}
	exec(t, admin, "INSERT INTO t VALUES (1)") // It waits for the victim's lock.
	_, err := victim.PgConn().ReceiveMessage(t.Context())
	wantCode(t, err, "57P01")

	idle := pgtest.Connect(t, server.URL()+"&idle_session_timeout=10")
	_, err = idle.PgConn().ReceiveMessage(t.Context())
	wantCode(t, err, "57P05")
}

func TestAsOf(t *testing.T) {
	conn := pgtest.Connect(t, primarytest.Start(t).URL())
	exec(t, conn, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
	before := one[string](t, conn, "SELECT pg_current_wal_lsn()")
	exec(t, conn, "UPDATE t SET n = 2; ALTER TABLE t RENAME n TO m")
	exec(t, conn, "SELECT set_config('fanlight.as_of', $1, false)", before)
	if n := one[int](t, conn, "SELECT n FROM t"); n != 1 {
		t.Errorf("as of %s, n is %d", before, n)
	}
	for sql, want := range map[string]string{"DELETE FROM t": "25006", "SET fanlight.as_of = 'FF/0'; SELECT 1": "72000", "SET fanlight.as_of = 'x'; SELECT 1": "22023"} {
		_, err := conn.Exec(t.Context(), sql)
		wantCode(t, err, want)
	}
	exec(t, conn, "RESET fanlight.as_of")
	if m := one[int](t, conn, "SELECT m FROM t"); m != 2 {
		t.Errorf("m is %d", m)
	}
}

// FuzzMessages sends any bytes after a login. The server must go on serving others.
func FuzzMessages(f *testing.F) {
	for _, m := range []pgproto3.FrontendMessage{
		&pgproto3.Bind{Parameters: [][]byte{{1}}, ParameterFormatCodes: []int16{1}}, &pgproto3.Describe{ObjectType: 'P'},
		&pgproto3.Query{String: "START_REPLICATION SLOT x LOGICAL 0/0 ()"}, &pgproto3.FunctionCall{}, &pgproto3.CopyFail{},
	} {
		data, err := m.Encode(nil)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	server := primarytest.Start(f)
	other := pgtest.Connect(f, server.URL())
	f.Fuzz(func(t *testing.T, data []byte) {
		socket := pgtest.Connect(t, server.EngineURL()+"&replication=database&statement_timeout=100").PgConn().Conn().(*net.TCPConn)
		if _, err := socket.Write(data); err == nil && socket.CloseWrite() == nil {
			_, _ = io.Copy(io.Discard, socket) // Until the server hangs up, however it does.
		}
		if err := other.Ping(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}
