package window

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/tables/store"
)

var (
	workloadName  = flag.String("workload", "helpdesk", "the folder in workloads that BenchmarkWorkload runs")
	workloadUsers = flag.Int("workload-users", 2500, "its users, at its large size otherwise")
	workloadPlans = flag.String("workload-plans", "", "the queries whose commonest plan it prints")
	workloadTrial = flag.Int("workload-trials", 0, "for how many openings of each query it also gives every plan's cost")
)

// application is one of the workloads without sockets or scheduling.
type application struct {
	*share
	*workload.Workload
	url   string
	users []workload.User
	// screens has the windows of each user's screen, and places where that is.
	screens [][]*Window
	places  []int
	costs   map[string]*queryCost
	labels  context.Context

	mu      sync.Mutex
	entries []*entry.Entry
}

type queryCost struct {
	opens, rows, bytes, cells, winner, commitRows int
	opening, commits                              time.Duration
	plans                                         map[*plan.Query]int
	// specs has the first openings.
	specs []Spec
}

// BenchmarkWorkload gives what a workload's windows cost, in all and by query. Use -benchtime 1x and -v. A CPU profile has a tag for each part and query.
func BenchmarkWorkload(b *testing.B) {
	useUsualThresholds(b)
	a := newApplication(b)
	a.signIn() // The store builds the indexes that it finds missing, and the plans have their first contests.
	a.closeSets()
	part := func(name, unit string, work func() int) {
		b.Run(name, func(b *testing.B) {
			looked, count := a.config.Counts.LookedAt.Load(), 0
			measure(b, unit, func() int {
				pprof.Do(b.Context(), pprof.Labels("part", name), func(labels context.Context) {
					a.labels = labels
					count = work()
				})
				return count
			})
			b.ReportMetric(float64(a.config.Counts.LookedAt.Load()-looked)/float64(count), "rows/"+unit)
		})
	}
	a.costs = map[string]*queryCost{}
	part("sign-in", "user", a.signIn)
	part("move", "move", func() int {
		for user := range a.users {
			a.move(user)
		}
		return len(a.users)
	})
	commits := a.write(b, 2*len(a.users))
	part("commits", "commit", func() int { a.applyAll(commits); return len(commits) })
	b.Run("memory", func(b *testing.B) {
		open := heapNow()
		a.closeSets()
		clear(a.screens)
		before := heapNow()
		for i, unit := range []string{"B", "objects", "scanned-B", "mark-ns"} {
			b.ReportMetric((open[i]-before[i])/float64(len(a.users)), unit+"/user")
		}
	})
	b.Log(a.table())
}

func newApplication(b *testing.B) *application {
	w, err := workload.Read(os.DirFS("../../../workloads/"+*workloadName), "large", fmt.Sprint("users=", *workloadUsers))
	testkit.Check(b, err)
	a := &application{Workload: w, costs: map[string]*queryCost{}, labels: b.Context()}
	a.url = primarytest.StartIn(b, vfs.NewMemory(), primary.Options{OnCommit: func(e *entry.Entry) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.entries = append(a.entries, e)
	}}).URL()
	testkit.Check(b, w.Load(b.Context(), a.url, slog.New(slog.DiscardHandler)))
	a.users, err = w.Users(b.Context(), a.url)
	testkit.Check(b, err)
	a.share = &share{harness: newHarness(b), random: rand.New(rand.NewPCG(1, 2)), plans: map[string]*plan.Query{}}
	a.random.Shuffle(len(a.users), func(i, j int) { a.users[i], a.users[j] = a.users[j], a.users[i] })
	a.db.Store = store.New(store.Options{Retain: time.Hour})
	a.follow()
	a.pin, a.nowMicros = a.db.Store.PinHead(), a.db.Store.NowMicros()
	a.harness.share(*shareFrom)
	return a
}

// follow brings the store up to the database.
func (a *application) follow() (commits []entry.Commit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.entries {
		commit, err := a.db.Store.Apply(e)
		testkit.Check(a.t, err)
		commits = append(commits, commit)
	}
	a.entries = nil
	return commits
}

func (a *application) write(b *testing.B, transactions int) []entry.Commit {
	writer, err := a.StartWriter(b.Context(), workload.WriterConfig{DB: a.url, TPS: 1000, Seed: 1, Log: slog.Default()})
	testkit.Check(b, err)
	for int(writer.Counts().Committed) < transactions {
		time.Sleep(10 * time.Millisecond)
	}
	writer.Stop()
	return a.follow()
}

func (a *application) signIn() int {
	a.screens, a.places = make([][]*Window, len(a.users)), slices.Repeat([]int{workload.Nowhere}, len(a.users))
	for user := range a.users {
		set := a.router.newSet(a.config)
		a.sets, set.Summaries = append(a.sets, set), a.summaries
		a.open(user, a.users[user].Subscriptions)
		a.move(user)
	}
	return len(a.users)
}

func (a *application) move(user int) {
	for _, w := range a.screens[user] {
		a.sets[user].Close(w)
	}
	a.places[user] = a.Screens.Next(a.random, a.users[user].Places, a.places[user])
	a.screens[user] = a.open(user, a.Screens.Subscriptions(a.users[user].Places, a.places[user]))
}

func (a *application) open(user int, subscriptions []workload.Subscription) (windows []*Window) {
	set, role := a.sets[user], fmt.Sprint(a.users[user].Claims["role"])
	claims, err := json.Marshal(a.users[user].Claims)
	testkit.Check(a.t, err)
	for _, s := range subscriptions {
		if a.plans[role+s.SQL] == nil {
			a.plans[role+s.SQL], err = planner.Live(a.pin.Snapshot().Catalog(), role, s.SQL)
			testkit.Check(a.t, err)
		}
		var params []*string
		for _, cell := range s.Params {
			params = append(params, new(cell.Text))
		}
		spec := Spec{Query: a.plans[role+s.SQL]}
		spec.Args, err = spec.Query.Bind(params, role, string(claims), nil)
		testkit.Check(a.t, err)
		began, looked, bytes, cells := time.Now(), a.pass.LookedAt(), set.bytes, len(set.cells)
		var w *Window
		pprof.Do(a.labels, pprof.Labels("query", s.Name), func(context.Context) { w, err = set.Open(&a.pass, a.job(Start), spec) })
		testkit.Check(a.t, err)
		c := cmp.Or(a.costs[s.Name], &queryCost{plans: map[*plan.Query]int{}})
		c.opening += time.Since(began)
		c.opens, c.rows, c.winner = c.opens+1, c.rows+a.pass.LookedAt()-looked, c.winner+a.pass.lookedAt
		c.bytes, c.cells = c.bytes+set.bytes-bytes, c.cells+len(set.cells)-cells
		c.plans[w.spec.Query]++
		if len(c.specs) < *workloadTrial {
			c.specs = append(c.specs, spec)
		}
		a.costs[s.Name], w.Tag, windows = c, c, append(windows, w)
	}
	return windows
}

func (a *application) applyAll(commits []entry.Commit) {
	var since time.Time
	var looked int
	observe := func(w *Window) {
		c, now := w.Tag.(*queryCost), time.Now()
		c.commits, c.commitRows = c.commits+now.Sub(since), c.commitRows+a.pass.LookedAt()-looked
		since, looked = now, a.pass.LookedAt()
	}
	for i := range commits {
		a.pin.Advance(commits[i].Position)
		a.log.Append(commits[i : i+1])
		a.summaries.Tend()
		for _, set := range a.router.Route(&commits[i]) {
			job := a.job(Commit)
			job.Observe, since, looked = observe, time.Now(), a.pass.LookedAt()
			set.Advance(&a.pass, job)
		}
	}
}

func (a *application) table() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%-22s %6s %8s %6s %6s %6s %6s %5s | %10s %8s\n", "query", "opens", "µs/open", "rows", "winner", "KiB", "cells", "plans", "commits,ms", "rows")
	for _, name := range slices.Sorted(maps.Keys(a.costs)) {
		c := a.costs[name]
		fmt.Fprintf(&text, "%-22s %6d %8d %6d %6d %6d %6d %5d | %10d %8d\n", name, c.opens, int(c.opening.Microseconds())/c.opens,
			c.rows/c.opens, c.winner/c.opens, c.bytes/c.opens>>10, c.cells/c.opens, len(c.plans), c.commits.Milliseconds(), c.commitRows)
		text.WriteString(a.trials(c))
		if slices.Contains(strings.Split(*workloadPlans, ","), name) {
			commonest := slices.MaxFunc(slices.Collect(maps.Keys(c.plans)), func(p, q *plan.Query) int { return c.plans[p] - c.plans[q] })
			text.WriteString(plan.Explain(commonest))
		}
	}
	return text.String()
}

// trials gives each plan's mean cost in an empty set, and how often it was chosen.
func (a *application) trials(c *queryCost) (text string) {
	if len(c.specs) == 0 {
		return ""
	}
	for i, q := range c.specs[0].Query.Plans() {
		cost := 0
		for _, spec := range c.specs {
			set := a.router.newSet(a.config)
			set.Summaries, spec.Plan = a.summaries, i+1
			w, err := set.Open(&a.pass, a.job(Start), spec)
			testkit.Check(a.t, err)
			cost += a.pass.spent
			set.Close(w)
		}
		text += fmt.Sprintf(" %d×%d", cost/len(c.specs), c.plans[q])
	}
	return "   " + text + "\n"
}
