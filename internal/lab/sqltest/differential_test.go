package sqltest

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first schema of the differential test")
	seeds     = flag.Uint64("seeds", 8, "the number of its schemas")
	steps     = flag.Int("steps", 40, "the transactions or migrations on each, with several queries after every one")
)

// The planner, the executor, the store and the stand-in's writes answer as PostgreSQL does.
func TestAgainstPostgreSQL(t *testing.T) {
	server := pgtest.Start(t, "jit=off")
	var counts counts
	t.Cleanup(func() {
		t.Logf("%d steps and %d queries, of which %d had rows and %d were refused",
			counts.steps.Load(), counts.queries.Load(), counts.nonEmpty.Load(), counts.refused.Load())
		if counts.refused.Load()*1000 > counts.queries.Load() {
			t.Error("more than a thousandth of the queries were refused")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := sqlgen.New(seed)
			p := pair{t: t, ours: Open(t), theirs: pgtest.Connect(t, server.NewDatabase(t)).PgConn(), counts: &counts}
			p.write(g.Schema())
			for step := 0; step < *steps && !t.Failed(); step++ {
				if counts.steps.Add(1); step%8 == 7 {
					p.write(g.Migration())
				} else {
					p.write(g.Transaction())
				}
				queries := []sqlgen.Query{g.Query(), g.Query(), g.Query()}
				if step%4 == 0 {
					queries = append(queries, g.Family()...)
				}
				p.compare(g.User(), queries)
			}
		})
	}
}

type counts struct{ steps, queries, nonEmpty, refused atomic.Int64 }

// pair is two databases that get the same statements.
type pair struct {
	t      *testing.T
	ours   *DB
	theirs *pgconn.PgConn
	counts *counts
	script []string
}

func (p *pair) write(statements []string) {
	p.script = append(p.script, statements...)
	p.tell(strings.Join(statements, ";\n"))
	p.ours.Exec(statements...)
}

func (p *pair) tell(script string) {
	if _, err := p.theirs.Exec(p.t.Context(), script).ReadAll(); err != nil {
		p.t.Fatalf("PostgreSQL: %v, in:\n%s", err, script)
	}
}

func (p *pair) compare(user sqlgen.User, queries []sqlgen.Query) {
	become := fmt.Sprintf("SET ROLE %s; SELECT set_config('request.jwt.claims', '%s', false)", user.Role, user.Claims)
	p.tell(become)
	defer p.tell("RESET ROLE")
	for _, q := range queries {
		p.counts.queries.Add(1)
		want := p.ask(q)
		got, err := p.ours.Query(user.Role, user.Claims, q.SQL, q.Params...)
		if err != nil && slices.Contains([]sqlerr.Code{sqlerr.FeatureNotSupported, logical.TooComplex}, sqlerr.From(err).Code) {
			p.counts.refused.Add(1)
			p.t.Logf("refused: %v", err)
			continue
		}
		if len(want) > 0 {
			p.counts.nonEmpty.Add(1)
		}
		if got, want := format(got, q.Ordered), format(want, q.Ordered); err != nil || got != want {
			p.t.Errorf("differs (error: %v)\nquery: %s\nparams: %s\ngot:\n%s\nwant:\n%s\nafter:\n%s;\n%s;",
				err, q.SQL, format([][]*string{q.Params}, true), got, want, strings.Join(p.script, ";\n"), become)
		}
	}
}

func (p *pair) ask(q sqlgen.Query) [][]*string {
	params := make([][]byte, len(q.Params))
	for i, param := range q.Params {
		params[i] = []byte(*param)
	}
	var rows [][]*string
	result := p.theirs.ExecParams(p.t.Context(), q.SQL, params, nil, nil, nil)
	for result.NextRow() {
		row := make([]*string, len(result.Values()))
		for i, cell := range result.Values() {
			if cell != nil {
				row[i] = new(string(cell))
			}
		}
		rows = append(rows, row)
	}
	if _, err := result.Close(); err != nil {
		p.t.Fatalf("PostgreSQL: %v, in:\n%s", err, q.SQL)
	}
	return rows
}

func format(rows [][]*string, ordered bool) string {
	lines := make([]string, len(rows))
	for i, row := range rows {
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
	return strings.Join(lines, "\n")
}
