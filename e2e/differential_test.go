package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first schema of the differential test")
	seeds     = flag.Uint64("seeds", 4, "the number of its schemas")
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
// that transaction, and no change of the answer is skipped.
func TestLiveResultsAgainstPostgreSQL(t *testing.T) {
	server := pgtest.Start(t, "jit=off", "max_connections=1000")
	var counts trialCounts
	t.Cleanup(func() {
		t.Logf("%d steps and %d comparisons, of which %d had rows and %d were changes; %d resumes; %d queries, of which %d were refused",
			counts.steps.Load(), counts.comparisons.Load(), counts.nonEmpty.Load(), counts.changes.Load(),
			counts.resumes.Load(), counts.queries.Load(), counts.refused.Load())
		if counts.refused.Load()*100 > counts.queries.Load() {
			t.Error("more than a hundredth of the queries were refused")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			trial := startTrial(t, server.NewDatabase(t), seed, &counts)
			for step := 1; step <= *steps; step++ {
				trial.step(step)
			}
		})
	}
}

type trialCounts struct{ steps, comparisons, nonEmpty, changes, resumes, queries, refused atomic.Int64 }

// trial is one generated schema on PostgreSQL, with a cluster and a few subscribers.
type trial struct {
	t      *testing.T
	gen    *sqlgen.Generator
	rand   *rand.Rand
	db     *pgconn.PgConn
	users  []*trialUser
	counts *trialCounts
	script []string
	// at includes the last step, and nothing of the next.
	at client.Position
}

type trialUser struct {
	sqlgen.User
	client  *client.Client
	queries []*trialQuery
	// away is the number of steps for which the client stays offline.
	away int
}

type trialQuery struct {
	watcher
	// answers has each different answer of PostgreSQL since the last comparison, and the one before.
	answers []string
	failed  bool
}

func startTrial(t *testing.T, db string, seed uint64, counts *trialCounts) *trial {
	tr := &trial{t: t, gen: sqlgen.New(seed), rand: rand.New(rand.NewPCG(seed, 1)), db: pgtest.Connect(t, db).PgConn(), counts: counts}
	tr.exec("CREATE TABLE ticks (n int)")
	tr.write(tr.gen.Schema())
	cluster := startDatabase(t, local.Config{Nodes: 2, DB: db})
	startNodes(t, cluster)
	for i := range trialUsers {
		u, urls := &trialUser{User: tr.gen.User()}, cluster.URLs()
		var claims map[string]any
		check(t, json.Unmarshal([]byte(u.Claims), &claims))
		if i%2 == 1 {
			slices.Reverse(urls)
		}
		u.client = connect(t, client.Config{URLs: urls, Token: sign(t, cluster.JWTSecret, claims), OnEvent: recordDeliveries})
		tr.users = append(tr.users, u)
	}
	return tr
}

func (tr *trial) exec(sql string) []*pgconn.Result {
	results, err := tr.db.Exec(tr.t.Context(), sql).ReadAll()
	if err != nil {
		tr.t.Fatalf("PostgreSQL: %v, in:\n%s", err, sql)
	}
	return results
}

// write commits a transaction. The log's position counts the server's other databases too, so a
// second commit carries the clients past it sooner than the next heartbeat would.
func (tr *trial) write(statements []string) {
	tr.script = append(tr.script, "BEGIN; "+strings.Join(statements, ";\n")+"; COMMIT;")
	results := tr.exec(tr.script[len(tr.script)-1] + "INSERT INTO ticks VALUES (1) RETURNING pg_current_wal_lsn() + 1")
	var err error
	tr.at, err = client.ParsePosition(string(results[len(results)-1].Rows[0][0]))
	check(tr.t, err)
}

func (tr *trial) step(n int) {
	if tr.counts.steps.Add(1); n%stepsPerMigration == 0 {
		tr.write(tr.gen.Migration())
	} else {
		tr.write(tr.gen.Transaction())
	}
	for _, u := range tr.users {
		tr.exec(fmt.Sprintf("SET ROLE %s; SELECT set_config('request.jwt.claims', '%s', false)", u.Role, u.Claims))
		for _, q := range u.queries {
			tr.ask(q)
		}
		if u.away == 1 || u.away > 0 && n == *steps {
			u.away = 1
			u.client.Reconnect()
			tr.counts.resumes.Add(1)
		}
		if u.away = max(u.away-1, 0); u.away == 0 {
			tr.compare(u)
			tr.vary(u)
		}
	}
	tr.exec("RESET ROLE")
}

// ask adds PostgreSQL's answer to those that a subscription is to get, which an error ends.
func (tr *trial) ask(q *trialQuery) {
	if q.failed {
		return
	}
	params := make([][]byte, len(q.query.Params))
	for i, param := range q.query.Params {
		params[i] = []byte(param.Text)
	}
	result := tr.db.ExecParams(tr.t.Context(), q.query.SQL, params, nil, nil, nil).Read()
	rows := make([]client.Row, len(result.Rows))
	for i, cells := range result.Rows {
		for _, cell := range cells {
			rows[i] = append(rows[i], client.Cell{Text: string(cell), Null: cell == nil})
		}
	}
	answer := q.outcome(rows, "")
	if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		answer, q.failed = q.outcome(nil, failure.Code), true
	} else if check(tr.t, result.Err); len(rows) > maxResultRows {
		answer, q.failed = q.outcome(nil, "54000"), true
	}
	if tr.counts.comparisons.Add(1); len(rows) > 0 {
		tr.counts.nonEmpty.Add(1)
	}
	q.answers = slices.Compact(append(q.answers, answer))
}

// compare checks that each subscription went through the same results as PostgreSQL's answers.
// Equal neighbours count as one, since a result without ORDER BY may change its order alone.
func (tr *trial) compare(u *trialUser) {
	check(tr.t, u.client.WaitFor(bounded(tr.t), tr.at))
	for _, q := range u.queries {
		q.mutex.Lock()
		delivered := slices.Compact(slices.Clone(q.delivered))
		q.delivered = slices.Clone(delivered[max(len(delivered)-1, 0):])
		q.mutex.Unlock()
		failure, _ := errors.AsType[*client.Error](q.subscription.Result().Err)
		if failure != nil && (failure.Code == "0A000" || failure.Code == "54001") {
			tr.counts.refused.Add(1)
			tr.t.Logf("refused: %v", failure)
			last := len(delivered) - 1
			delivered, q.answers, q.failed = delivered[:last], q.answers[:min(last, len(q.answers))], true
		}
		if !slices.Equal(delivered, q.answers) {
			tr.t.Fatalf("%s\nwith %v, as %s, ending in %v\ndelivered:\n%s\nPostgreSQL:\n%s\nafter:\n%s", q.query.SQL, q.query.Params, u.Claims, failure,
				strings.Join(delivered, "\n"), strings.Join(q.answers, "\n"), strings.Join(tr.script, "\n"))
		}
		if len(q.answers) > 1 {
			tr.counts.changes.Add(int64(len(q.answers) - 1))
			q.answers = q.answers[len(q.answers)-1:]
		}
	}
}

// vary replaces some of a user's queries, and now and then takes the client offline.
func (tr *trial) vary(u *trialUser) {
	u.queries = slices.DeleteFunc(u.queries, func(q *trialQuery) bool {
		if !q.failed && tr.rand.IntN(40) > 0 {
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
	q := &trialQuery{}
	q.ordered, q.query = generated.Ordered, client.Query{SQL: generated.SQL, After: tr.at, Tag: &q.watcher}
	for _, param := range generated.Params {
		q.query.Params = append(q.query.Params, client.Text(*param))
	}
	tr.script = append(tr.script, fmt.Sprintf("-- %s subscribes with %v to %s", u.Claims, q.query.Params, generated.SQL))
	tr.counts.queries.Add(1)
	q.subscription = u.client.Subscribe(q.query)
	tr.ask(q)
	// An error shows in the next comparison.
	ctx := bounded(tr.t)
	_, _ = q.subscription.Wait(ctx)
	check(tr.t, ctx.Err())
	u.queries = append(u.queries, q)
}
