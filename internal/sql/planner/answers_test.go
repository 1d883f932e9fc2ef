package planner_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This takes PostgreSQL's answers and today's plans as the expected ones, which saves writing them by hand; that gain
// was not measured. It is off because the test then checks nothing. Turn it on after adding cases, and read the diff.
// See journal/planner.md for the plans.
var record = flag.Bool("record", false, "rewrite the expected answers with PostgreSQL's, and the expected plans")

// database is one side of the comparison.
type database interface {
	exec(sql string)
	ask(u user, sql string, params []string) answer
}

type user struct{ role, claims string }

type answer struct {
	columns []string
	rows    []string
	code    string
}

// A file of answers has one statement on each line, after those of testdata/schema.sql. A line
// that starts with "? " is a query, with its parameters after " <- ", and the next line has
// PostgreSQL's answer. A line that starts with "as " gives the role and claims from there on.
// A first line such as "-- Needs PostgreSQL 18." keeps the file from older servers.
func TestAnswers(t *testing.T) {
	eachScript(t, func(t *testing.T, file string) database {
		if *record {
			url := databaseFor(t, file)
			write(t, file, play(t, postgres{t, pgtest.Connect(t, url).PgConn()}, read(t, file)))
		}
		return fanlight{sqltest.Open(t)}
	})
}

func TestAnswersWithPostgreSQLsCatalog(t *testing.T) {
	eachScript(t, func(t *testing.T, file string) database {
		url := databaseFor(t, file)
		if _, err := setup.Install(t.Context(), url, setup.Options{}); err != nil {
			t.Fatal(err)
		}
		pgtest.Exec(t, url, "SELECT fanlight.serve_roles('{postgres}')")
		return &deparsed{ours: fanlight{sqltest.Open(t)}, theirs: postgres{t, pgtest.Connect(t, url).PgConn()}}
	})
}

// databaseFor starts a server, or skips a script that needs a later one.
func databaseFor(t *testing.T, file string) (url string) {
	var release int
	if _, err := fmt.Sscanf(read(t, file), "-- Needs PostgreSQL %d", &release); err == nil {
		pgtest.NeedRelease(t, release)
	}
	return pgtest.Start(t).NewDatabase(t)
}

func eachScript(t *testing.T, open func(t *testing.T, file string) database) {
	files, err := filepath.Glob("testdata/answers/*.sql")
	if err != nil || len(files) == 0 {
		t.Fatalf("no files: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			db := open(t, file)
			script := read(t, file)
			if diff := cmp.Diff(strings.Split(script, "\n? "), strings.Split(play(t, db, script), "\n? ")); diff != "" {
				t.Errorf("answers (-PostgreSQL +Fanlight):\n%s", diff)
			}
		})
	}
}

func read(t testing.TB, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func write(t *testing.T, file, text string) {
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

func play(t *testing.T, db database, script string) string {
	db.exec(read(t, "testdata/schema.sql"))
	var out strings.Builder
	u := user{"authenticated", `{"sub": "1"}`}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "= ") {
			continue
		}
		out.WriteString(line)
		switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); word {
		case "", "--":
		case "as":
			u.role, u.claims, _ = strings.Cut(rest, " ")
		case "?":
			sql, params, _ := strings.Cut(rest, " <- ")
			a := db.ask(u, sql, strings.Fields(params))
			if !strings.Contains(sql, "ORDER BY") { // Lower-case order by leaves the result unordered.
				slices.Sort(a.rows)
			}
			if a.code != "" {
				fmt.Fprintf(&out, "= error %s\n", a.code)
			} else {
				fmt.Fprintf(&out, "= %s\n", strings.Join(append([]string{strings.Join(a.columns, ", ")}, a.rows...), " | "))
			}
		default:
			db.exec(line)
		}
	}
	return out.String()
}

func describe(name string, oid uint32) string {
	t, known := value.TypeOfOID(oid, -1)
	if !known || t.Base == value.BaseRecord {
		t = value.Of(value.BaseText) // Enums and tables' rows have OIDs of their own in PostgreSQL.
	}
	return name + ":" + t.String()
}

func cells(row []*string) string {
	texts := make([]string, len(row))
	for i, cell := range row {
		texts[i] = "NULL"
		if cell != nil {
			texts[i] = strings.ReplaceAll(*cell, "\n", `\n`)
		}
	}
	return strings.Join(texts, ", ")
}

type fanlight struct{ *sqltest.DB }

func (db fanlight) exec(sql string) { db.Exec(sql) }

func (db fanlight) ask(u user, sql string, params []string) answer {
	return db.askWith(db.Catalog(), u, sql, params)
}

func (db fanlight) askWith(cat *catalog.Catalog, u user, sql string, params []string) (a answer) {
	failed := func(err error) answer {
		if e := sqlerr.From(err); e.Code != sqlerr.FeatureNotSupported && e.Code != sqlerr.Internal {
			return answer{code: string(e.Code)}
		}
		return answer{code: err.Error()}
	}
	q, err := planner.Live(cat, u.role, sql)
	if err != nil {
		return failed(err)
	}
	session, err := q.Subscriber(logical.Each(params, func(text string) *string { return &text }), u.role, u.claims, value.TimestampTZ(time.Now()))
	if err != nil {
		return failed(err)
	}
	args, err := q.Arguments(session)
	if err != nil {
		return failed(err)
	}
	pin := db.Store.PinHead()
	defer pin.Release()
	rows, err := exec.Query(context.Background(), pin.Snapshot(), q, args, session)
	if err != nil {
		return failed(err)
	}
	for _, c := range q.Columns {
		a.columns = append(a.columns, describe(c.Name, c.Type.OID()))
	}
	for _, row := range rows {
		a.rows = append(a.rows, cells(logical.Each(q.Output, func(column int) *string {
			if v := row.Value(column); !v.IsNull() {
				return new(v.String())
			}
			return nil
		})))
	}
	return a
}

// deparsed has the stand-in's rows and PostgreSQL's catalog, in which PostgreSQL has written every
// policy, view and body anew. It puts a query in a view too, if it can be in one.
type deparsed struct {
	ours   fanlight
	theirs postgres
	// document has the fields of the catalog, until the next statement.
	document map[string]json.RawMessage
}

func (db *deparsed) exec(sql string) {
	db.ours.exec(sql)
	db.theirs.exec(sql)
	db.document = nil
}

// catalog reads the whole document once after a statement, and otherwise only the views, since a query changes nothing else.
func (db *deparsed) catalog() *catalog.Catalog {
	t := db.theirs.t
	fields := "fanlight.document()"
	if db.document != nil {
		fields = "jsonb_build_object('views', jsonb_strip_nulls(jsonb_agg(description ORDER BY oid))) FROM fanlight.described_views"
	}
	results, err := db.theirs.conn.Exec(t.Context(), "SET LOCAL jit = off; SET LOCAL search_path = pg_catalog; SELECT "+fields).ReadAll()
	testkit.Check(t, err)
	testkit.Check(t, json.Unmarshal(results[2].Rows[0][0], &db.document))
	text, err := json.Marshal(db.document)
	testkit.Check(t, err)
	cat, err := catalog.Decode(text)
	testkit.Check(t, err)
	return cat
}

func (db *deparsed) ask(u user, sql string, params []string) answer {
	t := db.theirs.t
	view := "CREATE VIEW public.asked WITH (security_invoker) AS " + sql + "; GRANT SELECT ON public.asked TO PUBLIC"
	// Names in a view take no privilege on their schema.
	if !strings.Contains(sql, "private.") {
		if _, err := db.theirs.conn.Exec(t.Context(), view).ReadAll(); err == nil {
			defer db.theirs.exec("DROP VIEW public.asked")
			sql = "TABLE public.asked"
		}
	}
	cat := db.catalog()
	for _, table := range cat.Tables {
		if ours := db.ours.Catalog().TableNamed(table.Schema, table.Name); ours != nil {
			table.ID = ours.ID
			// PostgreSQL 18 logs the values of stored generated columns, which the stand-in's rows lack.
			for i, c := range table.Columns {
				if c.Generated == "" {
					c.Generated = ours.Columns[i].Generated
				}
			}
		}
	}
	return db.ours.askWith(cat, u, sql, params)
}

type postgres struct {
	t    *testing.T
	conn *pgconn.PgConn
}

func (db postgres) exec(sql string) {
	if _, err := db.conn.Exec(db.t.Context(), sql).ReadAll(); err != nil {
		db.t.Fatalf("%v, in: %s", err, sql)
	}
}

func (db postgres) ask(u user, sql string, params []string) (a answer) {
	db.exec(fmt.Sprintf("SET ROLE %s; SELECT set_config('request.jwt.claims', '%s', false)", u.role, u.claims))
	defer db.exec("RESET ROLE")
	values := make([][]byte, len(params))
	for i, param := range params {
		values[i] = []byte(param)
	}
	result := db.conn.ExecParams(db.t.Context(), sql, values, nil, nil, nil)
	for _, field := range result.FieldDescriptions() {
		a.columns = append(a.columns, describe(field.Name, field.DataTypeOID))
	}
	for result.NextRow() {
		row := make([]*string, len(result.Values()))
		for i, cell := range result.Values() {
			if cell != nil {
				row[i] = new(string(cell))
			}
		}
		a.rows = append(a.rows, cells(row))
	}
	_, err := result.Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return answer{code: e.Code}
	} else if err != nil {
		db.t.Fatal(err)
	}
	return a
}
