package pgwire_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// This takes PostgreSQL's answers as the expected ones, which saves writing them by hand; that gain was not measured.
// It is off because the test then checks nothing. Turn it on after adding cases, and read the diff. It has no journal
// entry.
var record = flag.Bool("record", false, "rewrite the scripts' answers with PostgreSQL's")

// A script is lines of SQL, each followed by PostgreSQL's answer on a line that starts with "=> ".
// A line may start with "b> " to run in session b. "b& " does not wait for the answer, which a
// later "b<" collects.
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.sql")
	if err != nil || len(files) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	var postgres *pgtest.Server
	if *record {
		postgres = pgtest.Start(t)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			script, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if *record {
				url := postgres.NewDatabase(t)
				if err := os.WriteFile(file, []byte(play(t, url, string(script), waitingOn(t, url))), 0o644); err != nil {
					t.Fatal(err)
				}
				return
			}
			t.Parallel()
			dir := vfs.NewMemory()
			server := primarytest.StartIn(t, dir, primary.Options{})
			replica := follow(t, server, nil)
			recorded := strings.Split(string(script), "\n")
			for i, got := range strings.Split(play(t, server.URL(), string(script), server.DB.Waiting), "\n") {
				if got != recorded[i] {
					t.Errorf("line %d: %s\n  stand-in %s\nPostgreSQL %s", i, recorded[i-1], got, recorded[i])
				}
			}
			want := dump(t, server.DB.Store())
			if diff := gocmp.Diff(want, dump(t, replica())); diff != "" {
				t.Errorf("tables (-primary +streamed):\n%s", diff)
			}
			recovered := primarytest.StartIn(t, dir.PowerCut(nil), primary.Options{})
			if diff := gocmp.Diff(want, dump(t, recovered.DB.Store())); diff != "" {
				t.Errorf("tables (-before +after a power cut):\n%s", diff)
			}
		})
	}
}

var scriptLine = regexp.MustCompile(`^(?:([a-z])([>&<]) ?)?(.*)$`)

// waitingOn counts the sessions that wait for a lock in a database of PostgreSQL's.
func waitingOn(t *testing.T, url string) func() int {
	conn := pgtest.Connect(t, url)
	return func() (count int) {
		const query = "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND pg_blocking_pids(pid) <> '{}'"
		if err := conn.QueryRow(t.Context(), query).Scan(&count); err != nil {
			t.Fatal(err)
		}
		return count
	}
}

// play goes on after a line with & once each running statement has reached a lock. blocked counts those that have.
func play(t *testing.T, url, script string, blocked func() int) string {
	var running atomic.Int64
	var out strings.Builder
	sessions, waiting := map[string]*pgconn.PgConn{}, map[string]chan string{}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "=> ") {
			continue
		}
		out.WriteString(line)
		m := scriptLine.FindStringSubmatch(strings.TrimSpace(line))
		name, mode, sql := cmp.Or(m[1], "a"), m[2], m[3]
		if mode == "" && (sql == "" || strings.HasPrefix(sql, "--")) {
			continue
		}
		if sessions[name] == nil {
			sessions[name], waiting[name] = pgtest.Connect(t, url).PgConn(), make(chan string, 1)
		}
		if conn, answers := sessions[name], waiting[name]; mode != "<" {
			running.Add(1)
			go func() {
				text := answer(t.Context(), conn, sql)
				running.Add(-1)
				answers <- text
			}()
		}
		if mode == "&" {
			for int64(blocked()) < running.Load() {
				time.Sleep(time.Millisecond)
			}
			continue
		}
		select {
		case text := <-waiting[name]:
			out.WriteString("=> " + text + "\n")
		case <-time.After(time.Minute):
			t.Fatalf("no answer to %s", line)
		}
	}
	return out.String()
}

// answer is the last statement's tag and rows, or the error's code.
func answer(ctx context.Context, conn *pgconn.PgConn, sql string) string {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "ERROR " + code(err)
	}
	last := results[len(results)-1]
	text := last.CommandTag.String()
	for _, row := range last.Rows {
		text += " (" + string(bytes.Join(row, []byte("|"))) + ")"
	}
	return text
}

func code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return fmt.Sprint(err)
}

// follow copies the database as a node does. The function that it returns streams up to the head.
func follow(t *testing.T, server *primarytest.Server, offer func(*entry.Part)) func() *store.Store {
	src, err := source.Open(source.Config{URL: server.EngineURL(), Node: "test"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(src.Close)
	tables, err := src.Copy(t.Context(), 1, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	pin := tables.PinHead()
	defer pin.Release()
	stream, err := src.Open(t.Context(), source.Start{Generation: 1, Head: tables.Head(), Catalog: pin.Snapshot().Catalog(), Offer: offer})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stream.Close)
	return func() *store.Store {
		for tables.Head() < server.DB.Store().Head() {
			entries, err := stream.Next(t.Context())
			for i := 0; i < len(entries) && err == nil; i++ {
				_, err = tables.Apply(entries[i])
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		return tables
	}
}

// dump gives the sorted rows of the users' tables, and the catalog as nodes get it.
func dump(t *testing.T, tables *store.Store) map[string][]string {
	pin := tables.PinHead()
	defer pin.Release()
	at := pin.Snapshot()
	document, err := pgoutput.Document(at.Catalog().Clone())
	all := map[string][]string{"": strings.Split(document, "},")}
	for _, table := range at.Catalog().Tables {
		if table.ID < ddl.FirstUserID {
			continue
		}
		err = cmp.Or(err, at.Read(&access.Request{Table: table.ID, Ranges: []access.Range{{}}}, func(row value.Row) bool {
			var cells []string
			for i, column := range table.Columns {
				if !column.Dropped {
					cells = append(cells, row.Cell(i))
				}
			}
			all[table.Name] = append(all[table.Name], strings.Join(cells, "|"))
			return true
		}))
		slices.Sort(all[table.Name])
	}
	if err != nil {
		t.Fatal(err)
	}
	return all
}
