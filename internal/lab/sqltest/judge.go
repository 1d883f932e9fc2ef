package sqltest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Answer is the outcome of a query.
type Answer struct {
	// Columns has each column's name and type, with a space between.
	Columns []string
	// Rows has PostgreSQL's text output, with nil for NULL.
	Rows [][]*string
	// Code is the SQLSTATE of an error, and Message its text.
	Code, Message string
}

// Refused reports whether Fanlight declined the query, as unsupported or as too complex.
func (a Answer) Refused() bool { return a.Code == "0A000" || a.Code == "54001" }

// Text is equal for answers that count as equal.
func (a Answer) Text(ordered bool) string {
	if a.Code != "" {
		return "error " + a.Code
	}
	lines := make([]string, len(a.Rows))
	for i, row := range a.Rows {
		for _, cell := range row {
			if cell == nil {
				lines[i] += " NULL"
			} else {
				lines[i] += " " + strconv.Quote(*cell)
			}
		}
	}
	if !ordered {
		slices.Sort(lines)
	}
	return fmt.Sprintf("(%s) %d rows:%s", strings.Join(a.Columns, ", "), len(lines), strings.Join(lines, ";"))
}

// Judge is a database on PostgreSQL that gives the right answers. It belongs to one goroutine.
type Judge struct {
	t   testing.TB
	url string
	// owner has fixed settings, whatever the database's are.
	owner *pgx.Conn
	// sessions are logged in as roles, and so have the settings of the server, the database and the role.
	sessions map[string]*pgconn.PgConn
	// script has the transactions that were committed.
	script    []string
	typeNames map[uint32]string
	printed   map[string]string
}

const fixedSettings = `SET search_path = public; SET TimeZone = UTC; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres;
	SET extra_float_digits = 1; SET array_nulls = on; SET standard_conforming_strings = on; SET row_security = on`

// NewJudge starts a server of its own, since roles and their settings belong to a whole server.
func NewJudge(t testing.TB, settings ...string) *Judge {
	// Without a cap on slots, the setup would set one, and that change may reset the first subscriptions.
	url := pgtest.Start(t, append(settings, "jit=off", "max_slot_wal_keep_size=10GB")...).URL()
	j := &Judge{t: t, url: url, owner: pgtest.Connect(t, url), sessions: map[string]*pgconn.PgConn{}, typeNames: map[uint32]string{}, printed: map[string]string{}}
	j.Exec(fixedSettings + "; ALTER ROLE anon LOGIN PASSWORD 'judge'; ALTER ROLE authenticated LOGIN PASSWORD 'judge'")
	t.Cleanup(j.Reconnect)
	return j
}

// URL logs the superuser in.
func (j *Judge) URL() string { return j.url }

// Exec runs statements as the superuser, and leaves them out of any case. An error fails the test.
func (j *Judge) Exec(sql string) []*pgconn.Result {
	results, err := j.owner.PgConn().Exec(j.t.Context(), sql).ReadAll()
	if err != nil {
		j.t.Fatalf("PostgreSQL: %v, in:\n%s", err, sql)
	}
	return results
}

// Commit runs statements as the superuser in one transaction.
func (j *Judge) Commit(statements ...string) error {
	sql := strings.Join(statements, ";\n")
	err := j.owner.PgConn().Exec(j.t.Context(), sql).Close()
	if err == nil {
		j.script = append(j.script, sql)
	}
	return err
}

// Try is Commit for statements that PostgreSQL may reject.
func (j *Judge) Try(statements ...string) {
	err := j.Commit(statements...)
	if _, rejected := errors.AsType[*pgconn.PgError](err); !rejected {
		testkit.Check(j.t, err)
	}
}

// Note adds a comment to the script.
func (j *Judge) Note(text string) { j.script = append(j.script, "-- "+text) }

// Reconnect makes later answers come from new sessions, as they must after a migration. An old
// session keeps its settings, and the types that a function's body first resolved to.
func (j *Judge) Reconnect() {
	for _, session := range j.sessions {
		_ = session.Conn().Close() // The test's context may be over.
	}
	clear(j.sessions)
}

func (j *Judge) session(user sqlgen.User) *pgconn.PgConn {
	session := j.sessions[user.Role+user.Claims]
	if session != nil {
		return session
	}
	if len(j.sessions) > 8 {
		j.Reconnect()
	}
	address, err := url.Parse(j.url)
	testkit.Check(j.t, err)
	address.User = url.UserPassword(user.Role, "judge")
	config, err := pgconn.ParseConfig(address.String())
	testkit.Check(j.t, err)
	config.RuntimeParams["request.jwt.claims"] = user.Claims
	session, err = pgconn.ConnectConfig(j.t.Context(), config)
	testkit.Check(j.t, err)
	j.sessions[user.Role+user.Claims] = session
	return session
}

// Ask gives a user's answer.
func (j *Judge) Ask(user sqlgen.User, q sqlgen.Query) Answer {
	a, err := j.ask(j.session(user), q)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return Answer{Code: failure.Code, Message: failure.Message}
	}
	testkit.Check(j.t, err)
	return a
}

// RowErrors lists the SQLSTATEs that single rows give. Any of them is right for a query that fails.
func (j *Judge) RowErrors(user sqlgen.User, q sqlgen.Query) (codes []string) {
	for _, sql := range q.ByRow {
		if code := j.Ask(user, sqlgen.Query{SQL: sql, Params: q.Params}).Code; code != "" {
			codes = append(codes, code)
		}
	}
	return codes
}

// styledTypes print differently under some settings. Clients get them in UTC and the default styles.
var styledTypes = map[string]uint32{
	"date": pgtype.DateOID, "timestamp without time zone": pgtype.TimestampOID, "timestamp with time zone": pgtype.TimestamptzOID,
	"interval": pgtype.IntervalOID, "real": pgtype.Float4OID, "double precision": pgtype.Float8OID,
}

func (j *Judge) ask(session *pgconn.PgConn, q sqlgen.Query) (a Answer, err error) {
	// A function's plan keeps the literals as they were read under an earlier caller's settings.
	if err := session.Exec(j.t.Context(), "DISCARD PLANS").Close(); err != nil {
		return a, err
	}
	statement, err := session.Prepare(j.t.Context(), "", q.SQL, nil)
	if err != nil {
		return a, err
	}
	formats := make([]int16, len(statement.Fields))
	for i, field := range statement.Fields {
		name := j.typeName(field.DataTypeOID)
		a.Columns = append(a.Columns, field.Name+" "+name)
		if styledTypes[strings.TrimSuffix(name, "[]")] != 0 {
			formats[i] = pgtype.BinaryFormatCode
		}
	}
	params := make([][]byte, len(q.Params))
	for i, param := range q.Params {
		params[i] = []byte(*param)
	}
	result := session.ExecPrepared(j.t.Context(), "", params, nil, formats).Read()
	for _, cells := range result.Rows {
		row := make([]*string, len(cells))
		for i, cell := range cells {
			if cell != nil && formats[i] == pgtype.BinaryFormatCode {
				row[i] = new(j.print(j.typeName(statement.Fields[i].DataTypeOID), cell))
			} else if cell != nil {
				row[i] = new(string(cell))
			}
		}
		a.Rows = append(a.Rows, row)
	}
	return a, result.Err
}

// print gives the text of a binary value under the fixed settings.
func (j *Judge) print(typeName string, cell []byte) string {
	if element, isArray := strings.CutSuffix(typeName, "[]"); isArray {
		binary.BigEndian.PutUint32(cell[8:], styledTypes[element]) // The header may name a domain.
	}
	key := typeName + " " + string(cell)
	if _, known := j.printed[key]; !known {
		result := j.owner.PgConn().ExecParams(j.t.Context(), "SELECT $1::"+typeName, [][]byte{cell}, nil, []int16{pgtype.BinaryFormatCode}, nil).Read()
		testkit.Check(j.t, result.Err)
		j.printed[key] = string(result.Rows[0][0])
	}
	return j.printed[key]
}

// typeName names a type as clients get it: a domain by its base type, also in an array, and citext
// without its schema.
func (j *Judge) typeName(oid uint32) string {
	if j.typeNames[oid] == "" {
		j.typeNames[oid] = string(j.Exec(fmt.Sprintf(`WITH RECURSIVE chain(type, is_array, depth) AS (
			SELECT %d::oid, false, 0
			UNION ALL SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, is_array OR typtype <> 'd', depth + 1
			FROM chain JOIN pg_type ON oid = type WHERE typtype = 'd' OR typcategory = 'A')
			SELECT concat(regexp_replace(format_type(type, NULL), '.*[.]citext', 'citext'), CASE WHEN is_array THEN '[]' END) FROM chain ORDER BY depth DESC LIMIT 1`, oid))[0].Rows[0][0])
	}
	return j.typeNames[oid]
}
