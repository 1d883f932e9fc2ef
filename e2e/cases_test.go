package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// testCase is a file of testdata/cases, whose README describes it.
type testCase struct {
	Level         string
	Since         int
	MayRefuse     bool `json:"may_refuse"`
	Setup         []string
	Subscriptions []struct {
		Claims  map[string]any
		SQL     string
		Params  []any
		Ordered bool
	}
	Steps  [][]string
	Expect [][]json.RawMessage
}

func TestCasesOnTheStandIn(t *testing.T) {
	forEachCase(t, func(t *testing.T, c *testCase) string {
		if c.Level == "postgres" {
			t.Skip("the case needs a real PostgreSQL")
		}
		return ""
	})
}

func TestCasesOnPostgreSQL(t *testing.T) {
	// As many cases run at once as there are cores, each with a database and a cluster of its own.
	server := pgtest.Start(t, "max_connections=1000", "max_wal_senders=200", "max_replication_slots=200")
	forEachCase(t, func(t *testing.T, c *testCase) string {
		pgtest.NeedRelease(t, c.Since)
		return server.NewDatabase(t)
	})
}

// forEachCase runs each case twice: once with a setup that the nodes copy, and once with one that
// reaches them through the log. database gives an empty database, or "" for a stand-in.
func forEachCase(t *testing.T, database func(*testing.T, *testCase) string) {
	files, err := filepath.Glob("../testdata/cases/*.json")
	check(t, err)
	if len(files) == 0 {
		t.Fatal("found no cases")
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		check(t, err)
		c, decoder := &testCase{}, json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		check(t, decoder.Decode(c))
		for _, arrival := range []string{"copied", "logged"} {
			t.Run(strings.TrimSuffix(filepath.Base(file), ".json")+"/"+arrival, func(t *testing.T) {
				t.Parallel()
				cluster := startDatabase(t, local.Config{Nodes: 2, DB: database(t, c)})
				if arrival == "logged" {
					startNodes(t, cluster)
				}
				for _, sql := range c.Setup {
					pgtest.Exec(t, cluster.DB, sql)
				}
				if arrival == "copied" {
					startNodes(t, cluster)
				}
				runCase(t, c, cluster)
			})
		}
	}
}

// watcher is one subscription of a case.
type watcher struct {
	client       *client.Client
	query        client.Query
	ordered      bool
	mayRefuse    bool
	subscription *client.Subscription
	// exact is set on the stand-in, where even a migration delivers only one result.
	exact bool

	mutex sync.Mutex
	// delivered has each result that came since the last step, in the form of outcome.
	delivered []string
	// resets has the reasons of those among them that were neither an update, a first result nor an error.
	resets []string
}

// migrates reports whether statements change the catalog.
var migrates = regexp.MustCompile(`(?im)(^|;)\s*(CREATE|ALTER|DROP|GRANT|REVOKE|REASSIGN|TRUNCATE|DO)\b`).MatchString

func runCase(t *testing.T, c *testCase, cluster *local.Cluster) {
	watchers, owner := caseWatchers(t, c, cluster), pgtest.Connect(t, cluster.DB)
	for step, expected := range c.Expect {
		migrated := step > 0 && slices.ContainsFunc(c.Steps[step-1], migrates)
		if step > 0 {
			commit := []string{"COMMIT"}
			if slices.Contains(c.Steps[step-1], "ROLLBACK") {
				commit = nil
			}
			for _, sql := range slices.Concat([]string{"BEGIN"}, c.Steps[step-1], commit) {
				if err := owner.PgConn().Exec(bounded(t), sql).Close(); err != nil {
					t.Fatalf("step %d: %v\nin: %s", step, err, sql)
				}
			}
		}
		at := position(t, cluster.DB)
		var checks sync.WaitGroup
		for i, w := range watchers {
			checks.Go(func() {
				w.exact = cluster.Primary != nil
				if err := w.check(t, at, expected[i], migrated); err != nil {
					t.Errorf("step %d, subscription %d (%s): %v", step, i, w.query.SQL, err)
				}
			})
		}
		if checks.Wait(); t.Failed() {
			return
		}
	}
}

// caseWatchers gives subscriptions with equal claims one connection, and spreads the connections over the nodes.
func caseWatchers(t *testing.T, c *testCase, cluster *local.Cluster) (watchers []*watcher) {
	clients := map[string]*client.Client{}
	for _, s := range c.Subscriptions {
		token := sign(t, cluster.JWTSecret, s.Claims)
		if clients[token] == nil {
			url := cluster.Nodes[len(clients)%len(cluster.Nodes)].URL
			clients[token] = connect(t, client.Config{URLs: []string{url}, Token: token, OnEvent: recordDeliveries})
		}
		w := &watcher{client: clients[token], ordered: s.Ordered, mayRefuse: c.MayRefuse}
		w.query = client.Query{SQL: s.SQL, Tag: w}
		for _, param := range s.Params {
			w.query.Params = append(w.query.Params, client.Cell{Text: fmt.Sprint(param), Null: param == nil})
		}
		watchers = append(watchers, w)
	}
	return watchers
}

func recordDeliveries(e *client.Event) {
	for _, change := range e.Changes {
		w := change.Subscription.Query().Tag.(*watcher)
		w.mutex.Lock()
		switch change.Kind {
		case client.ChangeEnd:
			w.delivered = append(w.delivered, w.outcome(nil, change.Err.Code))
		case client.ChangeUpdate, client.ChangeReset:
			w.delivered = append(w.delivered, w.outcome(change.Rows, ""))
			if change.Kind == client.ChangeReset && change.Reason != "initial" {
				w.resets = append(w.resets, change.Reason)
			}
		}
		w.mutex.Unlock()
	}
}

// reach gives the result at or past a position, which comes later than the connection's if it needs a reset.
func (w *watcher) reach(ctx context.Context, at client.Position) (client.Result, error) {
	if err := w.client.Reach(ctx, at); err != nil {
		return client.Result{}, err
	}
	for {
		changed := w.subscription.Changed()
		if result, err := w.subscription.Wait(ctx); err != nil || result.Position >= at {
			return result, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return client.Result{}, fmt.Errorf("waiting for a reset: %w", ctx.Err())
		}
	}
}

// check waits for a step, and compares both the result and all that was delivered on the way.
// A removal of a row that was never held makes the client fail with a protocol violation.
func (w *watcher) check(t *testing.T, at client.Position, expected json.RawMessage, mayReset bool) error {
	if w.subscription == nil {
		w.query.After = at
		w.subscription = w.client.Subscribe(w.query)
	}
	ctx := bounded(t)
	result, err := w.reach(ctx, at)
	got := w.outcome(result.Rows, "")
	if failure, ok := errors.AsType[*client.Error](err); ok {
		got, w.subscription = w.outcome(nil, failure.Code), nil
	} else if err != nil {
		return err
	}
	want := w.expectation(t, expected)
	if w.mayRefuse && got == w.outcome(nil, "0A000") {
		want = got
	}
	if got != want {
		return fmt.Errorf("got %s (%v), want %s", got, err, want) //nolint:errorlint // err is mostly nil.
	}
	// A first result is announced after Wait can return, and before any later position is.
	if err := w.client.Reach(ctx, w.client.Position()+1); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delivered, resets := w.delivered, w.resets
	w.delivered, w.resets = nil, nil
	if !mayReset && len(resets) > 0 {
		return fmt.Errorf("a step that changed only rows came with the resets %q", resets)
	}
	steps := len(delivered)
	if !w.exact {
		steps -= len(resets)
	}
	if steps > 1 || slices.ContainsFunc(delivered, func(result string) bool { return result != want }) {
		return fmt.Errorf("one transaction delivered %v, want only %s", delivered, want)
	}
	return nil
}

// outcome prints a result or an error, so that two that the case counts as equal print alike.
func (w *watcher) outcome(rows []client.Row, code string) string {
	if code != "" {
		return "error " + code
	}
	lines := make([]string, len(rows))
	for i, row := range rows {
		for _, cell := range row {
			if cell.Null {
				lines[i] += " NULL"
			} else {
				lines[i] += fmt.Sprintf(" %q", cell.Text)
			}
		}
	}
	if !w.ordered {
		slices.Sort(lines)
	}
	return fmt.Sprintf("%d rows:%s", len(rows), strings.Join(lines, ";"))
}

func (w *watcher) expectation(t *testing.T, expected json.RawMessage) string {
	if expected[0] == '{' {
		var failure struct{ Error string }
		check(t, json.Unmarshal(expected, &failure))
		return w.outcome(nil, failure.Error)
	}
	var texts [][]*string
	check(t, json.Unmarshal(expected, &texts))
	rows := make([]client.Row, len(texts))
	for i, cells := range texts {
		for _, text := range cells {
			cell := client.Null
			if text != nil {
				cell = client.Text(*text)
			}
			rows[i] = append(rows[i], cell)
		}
	}
	return w.outcome(rows, "")
}
