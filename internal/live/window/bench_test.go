package window

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// sharedPlans gives all users of a query one plan, as a node does.
type sharedPlans map[string]*plan.Query

// openUnchecked opens a window that no subscriber follows, and says how long that took after planning.
func (h *harness) openUnchecked(plans sharedPlans, u sqlgen.User, sql string, params ...*string) time.Duration {
	if h.sets[u] == nil {
		h.sets[u] = h.router.newSet(h.config)
	}
	spec, err := h.spec(u, sqlgen.Query{SQL: sql, Params: params})
	if plans[sql] == nil {
		plans[sql] = spec.Query
	}
	spec.Query = plans[sql]
	start := time.Now()
	if err == nil {
		_, err = h.sets[u].Open(&h.pass, h.job(Start), spec)
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return time.Since(start)
}

// timeCommits times routing and applying b.N commits, without the database's work for them.
func (h *harness) timeCommits(b *testing.B, write func(i int) string) {
	commits := make([]entry.Commit, 0, b.N)
	for i := range b.N {
		commits = append(commits, h.db.Exec(write(i))...)
	}
	runtime.GC()
	b.ResetTimer()
	for i := range commits {
		h.apply(commits[i])
	}
}

// Each commit changes one result, beside many windows that it does not change.
func BenchmarkIdleWindows(b *testing.B) {
	for _, kind := range routedQueries {
		for _, users := range []int{1000, 10_000} {
			b.Run(fmt.Sprint(kind.name, "/", users), func(b *testing.B) {
				h, plans := newRouted(b, users), sharedPlans{}
				for u := 1; u <= users; u++ {
					h.openUnchecked(plans, user(u), kind.sql, new(fmt.Sprint(u)))
				}
				h.timeCommits(b, func(i int) string {
					if i%2 == 0 {
						return routedWrite
					}
					return `DELETE FROM open WHERE id = 701; DELETE FROM jobs`
				})
			})
		}
	}
}

// Each of many users has one wide window, alone or with nineteen narrower ones. Each commit adds a
// row at the top of the wide one, and removes another.
func BenchmarkInheritance(b *testing.B) {
	const users = 200
	queries := []string{topOf("", 50)}
	for i := range 19 {
		queries = append(queries, topOf([]string{"AND kind = %d", "AND note = %d", "AND kind = %d AND note < 3"}[i%3], 5+i))
		queries[i+1] = fmt.Sprintf(queries[i+1], i%4)
	}
	for _, variant := range []struct {
		name    string
		queries int
		inherit bool
	}{{"root alone", 1, true}, {"inheriting", 20, true}, {"separate", 20, false}} {
		b.Run(variant.name, func(b *testing.B) {
			h := newHarness(b, append(slices.Clone(boardSchema),
				fmt.Sprintf(`INSERT INTO members SELECT generate_series(1, %d), 1`, users),
				`INSERT INTO jobs SELECT n, 1, n % 4, n, n % 7 FROM generate_series(1, 2000) n`)...)
			h.config.Inherit = variant.inherit
			plans := sharedPlans{}
			var opening time.Duration
			for u := 1; u <= users; u++ {
				for _, sql := range queries[:variant.queries] {
					opening += h.openUnchecked(plans, user(u), sql)
				}
			}
			h.timeCommits(b, func(i int) string {
				n := 2001 + i
				return fmt.Sprintf(`INSERT INTO jobs VALUES (%d, 1, %d, %[1]d, %[3]d); DELETE FROM jobs WHERE id = %d`, n, n%4, n%7, n-40-n%2*1000)
			})
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*users), "ns/user")
			b.ReportMetric(float64(opening)/users, "open-ns/user")
			b.ReportMetric(float64(h.config.Memory.Used(memory.Windows))/users, "B/user")
			b.ReportMetric(float64(h.config.Counts.ChildWindows.Load())/users, "children/user")
		})
	}
}

// A window over a range of a thousand rows is opened and closed.
func BenchmarkOpen(b *testing.B) {
	h := newBoard(b, 1000)
	set := h.router.newSet(h.config)
	for name, sql := range map[string]string{"counts": `SELECT kind, count(*) FROM jobs WHERE region = 1 GROUP BY kind`, "top": topOf("", 50)} {
		spec, err := h.spec(user(1), sqlgen.Query{SQL: sql})
		if err != nil {
			b.Fatal(err)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w, err := set.Open(&h.pass, h.job(Start), spec)
				if err != nil {
					b.Fatal(err)
				}
				set.Close(w)
			}
		})
	}
}
