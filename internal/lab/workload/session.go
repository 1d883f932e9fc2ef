package workload

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The errors of a statement whose parameters have no types that the database can infer.
const (
	ambiguousFunction     sqlerr.Code = "42725"
	indeterminateDatatype sqlerr.Code = "42P18"
)

// session is one connection that runs scripts, each in one round trip.
type session struct {
	conn *pgconn.PgConn
	// prepared holds the name of each statement that could be prepared.
	prepared map[*statement]string

	bind pgproto3.Bind
	text []byte
}

// openSession prepares the scripts' statements, as pgbench -M prepared does. One such as
// SELECT :a + :b runs only in pgbench's simple mode, so it is sent with its values in the text.
func openSession(ctx context.Context, db string, transactions []*transaction) (*session, error) {
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return nil, err
	}
	s := &session{conn: conn, prepared: map[*statement]string{}}
	for _, t := range transactions {
		for i := range t.script.statements {
			statement, name := &t.script.statements[i], strconv.Itoa(len(s.prepared))
			_, err := conn.Prepare(ctx, name, statement.withParameters(), nil)
			switch codeOf(err) {
			case ambiguousFunction, indeterminateDatatype, sqlerr.UndefinedFunction, sqlerr.DatatypeMismatch:
				continue
			}
			if err != nil {
				s.close()
				return nil, fmt.Errorf("%s: %w", t.File, err)
			}
			s.prepared[statement] = name
		}
	}
	return s, nil
}

// close also ends a run that is waiting for the database, from any goroutine.
func (s *session) close() { _ = s.conn.Conn().Close() }

// run sends a script's statements together, and leaves the session outside any transaction.
// Unless the error is a *pgconn.PgError, the session is broken.
func (s *session) run(script *script, variables []number) error {
	for i := range script.statements {
		s.send(&script.statements[i], variables)
	}
	s.conn.Frontend().SendSync(&pgproto3.Sync{})
	return s.finish()
}

func (s *session) send(statement *statement, variables []number) {
	wire := s.conn.Frontend()
	name, prepared := s.prepared[statement]
	s.bind.PreparedStatement, s.bind.Parameters, s.text = name, s.bind.Parameters[:0], s.text[:0]
	if prepared {
		for _, slot := range statement.uses {
			start := len(s.text)
			s.text = variables[slot].appendText(s.text)
			s.bind.Parameters = append(s.bind.Parameters, s.text[start:])
		}
	} else {
		wire.SendParse(&pgproto3.Parse{Query: statement.withValues(variables)})
	}
	wire.SendBind(&s.bind)
	wire.SendExecute(&pgproto3.Execute{})
}

// finish sends what is queued and reads the replies.
func (s *session) finish() (failure error) {
	wire := s.conn.Frontend()
	if err := wire.Flush(); err != nil {
		return err
	}
	for {
		message, err := wire.Receive()
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			if m.TxStatus == 'I' {
				return failure
			}
			if failure == nil {
				failure = &pgconn.PgError{Severity: "ERROR", Code: "25001", Message: "the script ends without COMMIT"}
			}
			wire.SendQuery(&pgproto3.Query{String: "ROLLBACK"})
			if err := wire.Flush(); err != nil {
				return err
			}
		}
	}
}
