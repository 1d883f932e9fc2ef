package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqlgen/catgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first schema of the differential tests")
	seeds     = flag.Uint64("seeds", 4, "the number of their schemas")
	steps     = flag.Int("steps", 120, "the transactions or migrations on each")
)

const (
	trialUsers     = 3
	queriesPerUser = 6
	maxResultRows  = 10_000
	// stepsPerMigration leaves windows time to drift between migrations, which rebuild them.
	stepsPerMigration = 16
)

// Every result that a client holds, live or replayed, is PostgreSQL's answer for that user after
// that transaction, and no change of the answer is skipped but by a reset after a migration.
func TestLiveResultsAgainstPostgreSQL(t *testing.T) {
	counts := newTrialCounts(t)
	t.Cleanup(func() {
		if int64(counts.refusals.Total())*100 > counts.queries.Load() {
			t.Error("more than a hundredth of the queries were refused")
		}
	})
	eachSeed(t, func(t *testing.T, seed uint64) {
		tr := &trial{t: t, gen: sqlgen.NewFor(seed, pgtest.Release(t)), judge: sqltest.NewJudge(t), counts: counts}
		tr.mayRefuse = func(sqltest.Answer) bool { return true }
		tr.explain = func(sqlgen.Query) string { return tr.judge.Script() }
		tr.commit = func(statements ...string) { check(t, tr.judge.Commit(statements...)) }
		tr.run(seed)
	})
}

// The same holds for ties, SET clauses, guards, FILTER, equal keys of different forms, and indexes that come and go.
func TestLiveEdgesAgainstPostgreSQL(t *testing.T) {
	counts := newTrialCounts(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		tr := &trial{t: t, gen: sqlgen.NewEdges(seed), judge: sqltest.NewJudge(t), counts: counts}
		tr.mayRefuse = func(sqltest.Answer) bool { return false }
		tr.explain = func(sqlgen.Query) string { return tr.judge.Script() }
		tr.commit = func(statements ...string) { check(t, tr.judge.Commit(statements...)) }
		tr.run(seed)
	})
}

// The same holds for generated catalogs, where only unusual constructs may be refused.
func TestLiveCatalogsAgainstPostgreSQL(t *testing.T) {
	counts := newTrialCounts(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		g := catgen.New(seed, pgtest.Release(t))
		tr := &trial{t: t, gen: g, judge: sqltest.NewJudge(t, g.ServerSettings()...), counts: counts}
		tr.mayRefuse = func(want sqltest.Answer) bool { return g.MayRefuse(want.Code) }
		tr.explain = func(q sqlgen.Query) string { return fmt.Sprintf("-- %s\n%s", g, tr.judge.Case(q)) }
		tr.commit = tr.judge.Try
		tr.run(seed)
	})
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

type trialCounts struct {
	steps, comparisons, nonEmpty, failed, changes, resets, resumes, queries, differences atomic.Int64
	refusals                                                                             sqltest.Tally
}

func newTrialCounts(t *testing.T) *trialCounts {
	c := &trialCounts{}
	t.Cleanup(func() {
		t.Logf("%d steps and %d comparisons, of which %d had rows, %d were errors and %d were changes; %d resets; %d resumes; %d queries, of which %d differed and %d were refused:%s",
			c.steps.Load(), c.comparisons.Load(), c.nonEmpty.Load(), c.failed.Load(), c.changes.Load(), c.resets.Load(),
			c.resumes.Load(), c.queries.Load(), c.differences.Load(), c.refusals.Total(), &c.refusals)
	})
	return c
}

type generator interface {
	Schema() []string
	User() sqlgen.User
	Query() sqlgen.Query
	Family() []sqlgen.Query
	Transaction() []string
	Migration() []string
}

// trial is one generated schema on PostgreSQL, with a cluster and a few subscribers.
type trial struct {
	t         *testing.T
	gen       generator
	judge     *sqltest.Judge
	counts    *trialCounts
	commit    func(statements ...string)
	mayRefuse func(want sqltest.Answer) bool
	// explain gives what it takes to repeat a query.
	explain func(sqlgen.Query) string

	rand  *rand.Rand
	users []*trialUser
	// at includes the last step, and nothing of the next.
	at client.Position
}

type trialUser struct {
	sqlgen.User
	client  *client.Client
	queries []*trialQuery
	// away is the number of steps for which the client stays offline.
	away int
	// migrated is set if there was a migration since the last comparison.
	migrated bool
}

func (tr *trial) run(seed uint64) {
	t := tr.t
	tr.rand = rand.New(rand.NewPCG(seed, 1))
	tr.judge.Exec("CREATE TABLE ticks (n int); GRANT SELECT ON ticks TO anon")
	for _, sql := range tr.gen.Schema() {
		tr.commit(sql)
	}
	cluster := startDatabase(t, local.Config{Nodes: 2, DB: tr.judge.URL()})
	// Clients move between a node that shares no work and one that shares all that it can.
	check(t, cluster.PrepareNodes(bounded(t), nil))
	for i, option := range []string{"--no-share", "--share-from-rows=1"} {
		node := cluster.Nodes[i]
		node.Command = append(node.Command, option)
		check(t, node.Start())
	}
	check(t, cluster.WaitReady(bounded(t)))
	for i := range trialUsers {
		u, urls := &trialUser{User: tr.gen.User()}, cluster.URLs()
		var claims map[string]any
		check(t, json.Unmarshal([]byte(u.Claims), &claims))
		if i%2 == 1 {
			slices.Reverse(urls)
		}
		u.client = connect(t, client.Config{URLs: urls, Token: sign(t, cluster.JWTSecret, claims), OnEvent: recordHistory})
		tr.users = append(tr.users, u)
	}
	for step := 1; step <= *steps && !t.Failed(); step++ {
		tr.step(step)
	}
}

// write commits a transaction. A second commit carries the clients past it sooner than the next
// heartbeat would.
func (tr *trial) write(statements []string) {
	tr.commit(statements...)
	var err error
	tr.at, err = client.ParsePosition(string(tr.judge.Exec("INSERT INTO ticks VALUES (1) RETURNING pg_current_wal_lsn() + 1")[0].Rows[0][0]))
	check(tr.t, err)
}

func (tr *trial) step(n int) {
	migrates := n%stepsPerMigration == 0
	if tr.counts.steps.Add(1); migrates {
		tr.write(tr.gen.Migration())
		tr.judge.Reconnect()
	} else {
		tr.write(tr.gen.Transaction())
	}
	for _, u := range tr.users {
		// A node that sees a migration's traces twice cannot tell that from two, so its doubt may cover the next step.
		u.migrated = u.migrated || migrates || n > 1 && n%stepsPerMigration == 1
		u.queries = slices.DeleteFunc(u.queries, func(q *trialQuery) bool { return q.ended })
		for _, q := range u.queries {
			tr.ask(u, q)
		}
		if u.away == 1 || u.away > 0 && n == *steps {
			u.away = 1
			u.client.Reconnect()
			tr.counts.resumes.Add(1)
		}
		if u.away = max(u.away-1, 0); u.away == 0 {
			for _, q := range u.queries {
				tr.compare(u, q)
			}
			u.migrated = false
			tr.vary(u)
		}
	}
}

// ask adds PostgreSQL's answer to those that a subscription is to get.
func (tr *trial) ask(u *trialUser, q *trialQuery) {
	a := tr.judge.Ask(u.User, q.generated)
	if len(a.Rows) > maxResultRows {
		a = sqltest.Answer{Code: "54000"}
	}
	right := rightAnswer{text: a.Text(q.generated.Ordered), message: a.Message, mayRefuse: tr.mayRefuse(a)}
	if tr.counts.comparisons.Add(1); a.Code != "" {
		right.codes = tr.judge.RowErrors(u.User, q.generated)
		tr.counts.failed.Add(1)
	} else if len(a.Rows) > 0 {
		tr.counts.nonEmpty.Add(1)
	}
	if len(q.answers) > 0 && q.answers[len(q.answers)-1].text != right.text {
		tr.counts.changes.Add(1)
	}
	q.answers = append(q.answers, right)
}

// compare checks that a subscription went through the same results as PostgreSQL's answers.
func (tr *trial) compare(u *trialUser, q *trialQuery) {
	got := q.take(tr.t, tr.at)
	if last := got[len(got)-1]; last.Code != "" {
		q.ended = true
		if last.Refused() {
			tr.counts.refusals.Add(last.Message)
		}
	}
	for _, d := range got {
		if d.reset != "" {
			tr.counts.resets.Add(1)
		}
	}
	if !follows(got, q.answers, u.migrated) {
		tr.counts.differences.Add(1)
		tr.t.Errorf("%s-- as %s with %v, after a migration: %t\n%s;\nFanlight:   %s\nPostgreSQL: %s", tr.explain(q.generated), u.Claims, q.query.Params, u.migrated,
			q.query.SQL, strings.Join(texts(got), "\n            "), strings.Join(slices.Compact(texts(q.answers)), "\n            "))
	}
	q.answers = q.answers[len(q.answers)-1:]
}

// vary replaces some of a user's queries, and now and then takes the client offline.
func (tr *trial) vary(u *trialUser) {
	u.queries = slices.DeleteFunc(u.queries, func(q *trialQuery) bool {
		if !q.ended && tr.rand.IntN(40) > 0 {
			return false
		}
		q.subscription.Close()
		return true
	})
	for len(u.queries) < queriesPerUser {
		if tr.rand.IntN(6) > 0 {
			tr.subscribe(u, tr.gen.Query())
			continue
		}
		for _, member := range tr.gen.Family() {
			tr.subscribe(u, member)
		}
	}
	if tr.rand.IntN(50) == 0 {
		u.client.Disconnect()
		u.away = 1 + tr.rand.IntN(10)
	}
}

func (tr *trial) subscribe(u *trialUser, generated sqlgen.Query) {
	q := &trialQuery{generated: generated}
	q.client, q.query = u.client, client.Query{SQL: generated.SQL, After: tr.at, Tag: q}
	for _, param := range generated.Params {
		q.query.Params = append(q.query.Params, client.Text(*param))
	}
	tr.judge.Note(fmt.Sprintf("%s subscribes with %v to %s", u.Claims, q.query.Params, generated.SQL))
	tr.counts.queries.Add(1)
	q.subscription = u.client.Subscribe(q.query)
	tr.ask(u, q)
	tr.compare(u, q)
	u.queries = append(u.queries, q)
}
