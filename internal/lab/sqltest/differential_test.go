package sqltest

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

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
			p := pair{t: t, ours: Open(t), theirs: NewJudge(t), counts: &counts}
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
	theirs *Judge
	counts *counts
}

func (p *pair) write(statements []string) {
	if err := p.theirs.Commit(statements...); err != nil {
		p.t.Fatalf("PostgreSQL: %v, in:\n%s", err, strings.Join(statements, ";\n"))
	}
	p.ours.Exec(statements...)
}

func (p *pair) compare(user sqlgen.User, queries []sqlgen.Query) {
	for _, q := range queries {
		p.counts.queries.Add(1)
		want := p.theirs.Ask(user, q)
		got, err := query(p.t.Context(), p.ours.Store, user, q)
		if err != nil && slices.Contains([]sqlerr.Code{sqlerr.FeatureNotSupported, logical.TooComplex}, sqlerr.From(err).Code) {
			p.counts.refused.Add(1)
			p.t.Logf("refused: %v, in: %s", err, q.SQL)
			continue
		}
		if err != nil && sqlerr.From(err).Code == "42803" && want.Code == "42803" {
			p.counts.refused.Add(1) // A few generated subqueries read a key that is no column.
			continue
		}
		if len(want.Rows) > 0 {
			p.counts.nonEmpty.Add(1)
		}
		if err != nil || got.Text(q.Ordered) != want.Text(q.Ordered) {
			p.t.Errorf("%s-- as %s with %s\n%s;\nFanlight:   %s %v\nPostgreSQL: %s %s", p.theirs.Script(), user.Claims, parameters(q), q.SQL,
				got.Text(q.Ordered), err, want.Text(q.Ordered), want.Message)
		}
	}
}

func parameters(q sqlgen.Query) string {
	return fmt.Sprintf("%q", logical.Each(q.Params, func(param *string) string { return *param }))
}
