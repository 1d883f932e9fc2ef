package hosts

import (
	"errors"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// hotStandby greets one login as a server in recovery does, and answers each query with one of the rows.
// With the last it reports in_hot_standby again.
func hotStandby(t *testing.T, inRecovery string, rows ...string) *pgconn.PgConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		backend := pgproto3.NewBackend(conn, conn)
		_, _ = backend.ReceiveStartupMessage()
		backend.Send(&pgproto3.AuthenticationOk{})
		backend.Send(&pgproto3.ParameterStatus{Name: "server_version", Value: "18.1"})
		backend.Send(&pgproto3.ParameterStatus{Name: "in_hot_standby", Value: "on"})
		for _, row := range rows {
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush()
			_, _ = backend.Receive()
			backend.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, 1)})
			backend.Send(&pgproto3.DataRow{Values: [][]byte{[]byte(row)}})
			backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
		}
		backend.Send(&pgproto3.ParameterStatus{Name: "in_hot_standby", Value: inRecovery})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = backend.Flush()
	}()
	conn, err := pgconn.Connect(t.Context(), "postgres://ann@"+listener.Addr().String()+"?sslmode=disable")
	testkit.Check(t, err)
	t.Cleanup(func() { conn.Close(t.Context()) })
	return conn
}

func TestAStandbyMayBePromotedWhileItIsAsked(t *testing.T) {
	rows := []string{"started", "12", "t", "7"}
	got, err := describe(t.Context(), hotStandby(t, "on", rows...))
	if err != nil || got.State != choice.Standby || !got.Streams || got.Branch != (lsn.Branch{Major: "18", Number: 12, System: 7}) {
		t.Errorf("a standby gave %+v, %v", got, err)
	}
	if got, err := describe(t.Context(), hotStandby(t, "off", rows...)); !errors.Is(err, errPromoted) {
		t.Errorf("a promotion gave %+v, %v", got, err)
	}
}
