package sqltest

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqlgen/catgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// stepsPerCopy is how many steps pass before the tables are copied again, which is slow.
	stepsPerCopy   = 10
	queriesPerStep = 12
	// maxReports bounds the differences that one seed prints.
	maxReports = 5
)

// With PostgreSQL's catalog and rows as a node copies them, the planner and the executor give
// PostgreSQL's columns and rows, or its SQLSTATE, or refuse. Everyday constructs are not refused.
func TestCatalogsAgainstPostgreSQL(t *testing.T) {
	var counts catalogCounts
	t.Cleanup(func() {
		t.Logf("%d queries, of which %d had rows, %d failed, %d differed and %d were refused:%s",
			counts.queries.Load(), counts.nonEmpty.Load(), counts.failed.Load(), counts.differed.Load(), counts.refusals.Total(), &counts.refusals)
		if counts.nonEmpty.Load()*3 < counts.queries.Load() {
			t.Error("under a third of the queries had rows")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := catgen.New(seed, pgtest.Release(t))
			c := catalogTrial{t: t, gen: g, judge: NewJudge(t, g.ServerSettings()...), counts: &counts}
			for _, sql := range g.Schema() {
				c.judge.Try(sql)
			}
			engineURL, err := setup.Install(t.Context(), c.judge.URL(), setup.Options{})
			testkit.Check(t, err)
			for step := 0; step < *steps; step += stepsPerCopy {
				tables := copyTables(t, engineURL)
				for range stepsPerCopy / 2 {
					user := g.User()
					for range 2 * queriesPerStep {
						c.compare(tables, user, g.Query())
					}
				}
				for range stepsPerCopy / 2 {
					c.judge.Try(g.Transaction()...)
					c.judge.Try(g.Migration()...)
				}
				c.judge.Reconnect()
			}
		})
	}
}

func copyTables(t *testing.T, engineURL string) *store.Store {
	from, err := source.Open(source.Config{URL: engineURL, Node: "test", Private: true})
	testkit.Check(t, err)
	defer from.Close()
	tables, err := from.Copy(t.Context(), 0, store.Options{})
	testkit.Check(t, err)
	return tables
}

type catalogCounts struct {
	queries, nonEmpty, failed, differed atomic.Int64
	refusals                            Tally
}

type catalogTrial struct {
	t       *testing.T
	gen     *catgen.Generator
	judge   *Judge
	counts  *catalogCounts
	reports int
}

func (c *catalogTrial) compare(tables *store.Store, user sqlgen.User, q sqlgen.Query) {
	want := c.judge.Ask(user, q)
	got, err := query(c.t.Context(), tables, user, q)
	if err != nil {
		got = Answer{Code: string(sqlerr.From(err).Code), Message: sqlerr.From(err).Message}
	}
	if c.counts.queries.Add(1); want.Code != "" {
		c.counts.failed.Add(1)
	} else if len(want.Rows) > 0 {
		c.counts.nonEmpty.Add(1)
	}
	switch {
	case got.Text(q.Ordered) == want.Text(q.Ordered):
		return
	case got.Refused():
		if c.counts.refusals.Add(got.Message); c.gen.MayRefuse(want.Code) {
			return
		}
	case want.Code != "" && slices.Contains(c.judge.RowErrors(user, q), got.Code):
		return
	default:
		c.counts.differed.Add(1)
	}
	if c.reports++; c.reports <= maxReports {
		c.t.Errorf("%s\n%s-- as %s with %s\n%s;\nFanlight:   %s %s\nPostgreSQL: %s %s", c.gen, c.judge.Case(q),
			user.Claims, parameters(q), q.SQL, got.Text(q.Ordered), got.Message, want.Text(q.Ordered), want.Message)
	}
}
