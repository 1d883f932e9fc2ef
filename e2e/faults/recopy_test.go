package faults

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// items is large, so it is copied after a rewrite. Every thousandth row has a value that updates leave out of the log.
const (
	itemRows   = 150_000
	itemSchema = `
		CREATE TABLE items (id int PRIMARY KEY, shelf int, n int, body text);
		CREATE INDEX ON items (shelf);
		ALTER TABLE items ALTER body SET STORAGE EXTERNAL;
		INSERT INTO items SELECT i, i %% 1000, 0, CASE WHEN i %% 1000 = 0 THEN repeat(i::text, 900) END FROM generate_series(1, %d) i;
		CREATE TABLE labels (id int PRIMARY KEY, item int);
		INSERT INTO labels SELECT i, 1000 * i FROM generate_series(1, 20) i;
		CREATE VIEW first_shelf AS SELECT id, n FROM items WHERE shelf = 0;
		CREATE FUNCTION stock(item int) RETURNS int LANGUAGE sql STABLE SECURITY DEFINER RETURN (SELECT n FROM items WHERE id = item);
		GRANT SELECT ON items, labels, first_shelf TO authenticated;
		ALTER TABLE labels ENABLE ROW LEVEL SECURITY;
		CREATE POLICY unstocked ON labels USING (NOT EXISTS (SELECT FROM items WHERE items.id = item));`
	rewriteItems = "ALTER TABLE items ALTER body TYPE text USING body || 'x'"
)

// These read items directly, through a view, through a policy and through a function.
var itemQueries = []string{
	"SELECT id, n, length(body) FROM items WHERE shelf = 0 ORDER BY id",
	"SELECT count(*), sum(n) FROM first_shelf",
	"SELECT id FROM labels ORDER BY id",
	"SELECT stock(1000)",
}

// shopper is an audited client with each of itemQueries, and with counterQuery beside them.
type shopper struct {
	*audit.Client
	items   []*client.Subscription
	counter *client.Subscription

	mutex sync.Mutex
	// seen has what happened to the first of items apart from updates, and counted the counter's updates while that was stale.
	seen    []string
	counted int
}

func (r *rig) shop(config client.Config, auditor *audit.Auditor) *shopper {
	r.t.Helper()
	s := &shopper{}
	config.Token, config.OnEvent = r.token(map[string]any{"sub": "shopper"}), s.observe
	if config.URLs == nil {
		config.URLs = r.URLs()
	}
	user := audit.User{Role: "authenticated", Claims: `{"role": "authenticated", "sub": "shopper"}`, Depth: audit.Commits}
	var err error
	s.Client, err = audit.NewClient(config, user, auditor.Position())
	check(r.t, err)
	r.t.Cleanup(s.Close)
	s.counter = s.Watch("counter", client.Query{SQL: counterQuery})
	for _, sql := range itemQueries {
		s.items = append(s.items, s.Watch(sql, client.Query{SQL: sql, After: r.position()}))
	}
	return s
}

func (s *shopper) observe(e *client.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range e.Changes {
		switch sql := change.Subscription.Query().SQL; {
		case sql == itemQueries[0] && change.Kind != client.ChangeUpdate:
			s.seen = append(s.seen, string(change.Kind)+" "+change.Reason)
		case sql == counterQuery && change.Kind == client.ChangeUpdate && slices.Index(s.seen, "stale ") == len(s.seen)-1:
			s.counted++
		}
	}
}

func (s *shopper) all(state client.State) bool {
	return !slices.ContainsFunc(s.Results(s.items...), func(r client.Result) bool { return r.State != state })
}

// changeAnItem changes a value or a key, together with the counter.
func changeAnItem() string {
	change := []string{"n = n + 1", "id = -id", "shelf = 1 - shelf"}[rand.IntN(3)]
	return fmt.Sprintf("UPDATE items SET %s WHERE id IN (%d, -%[2]d); "+countUp, change, 1000*rand.IntN(itemRows/1000))
}

// keepWriting commits one transaction after another, until it is stopped.
func (r *rig) keepWriting(next func() string) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	conn := pgtest.Connect(r.t, r.DB)
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			if _, err := conn.Exec(r.t.Context(), next()); err != nil && ctx.Err() == nil {
				r.t.Errorf("a writer failed: %v", err)
				return
			}
		}
	})
	stop = func() { cancel(); writer.Wait() }
	r.t.Cleanup(stop)
	return stop
}

// rewriteAndLock rewrites items, and keeps it from being read until the returned function is called.
func (r *rig) rewriteAndLock() (release func()) {
	migration, holder := r.session(), r.session()
	migration.run("BEGIN; " + rewriteItems)
	locked := holder.block("BEGIN; LOCK items")
	migration.run("COMMIT")
	locked()
	return func() { holder.run("ROLLBACK") }
}

func TestALargeTableIsCopiedAgainWhileTheOthersGoOn(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 3)
	r.sql(fmt.Sprintf(itemSchema, itemRows) + counterTable)
	auditor, err := audit.Start(bounded(t), r.DB, slog.New(slog.DiscardHandler))
	check(t, err)
	defer auditor.Close()
	shoppers := map[string]*shopper{}
	for _, name := range []string{"online", "away throughout", "back inside", "away from inside", "away and back inside"} {
		shoppers[name] = r.shop(client.Config{}, auditor)
		eventually(t, "first results", func() bool { return shoppers[name].all(client.Live) })
	}
	run, stopItems, stopCounter := r.record(), r.keepWriting(changeAnItem), r.keepWriting(func() string { return countUp })
	markedStale := func(name string) {
		eventually(t, name+" to be stale", func() bool { return shoppers[name].items[0].Result().Position < shoppers[name].Position() })
	}

	shoppers["away throughout"].Disconnect()
	shoppers["back inside"].Disconnect()
	release := r.rewriteAndLock()
	for _, name := range []string{"away from inside", "away and back inside"} {
		markedStale(name)
		shoppers[name].Disconnect()
	}

	// One node comes back from its checkpoint, and one with nothing.
	killed := r.withRole("reader")
	killed.Kill()
	r.start(killed)
	r.withRole("standby")
	emptied := r.withRole("reader")
	emptied.Kill()
	check(t, os.RemoveAll(emptied.Dir))
	r.start(emptied)
	newcomer := r.shop(client.Config{URLs: []string{emptied.URL}}, auditor)
	shoppers["back inside"].Reconnect()
	shoppers["away and back inside"].Reconnect()
	r.settle(run)
	for _, name := range []string{"online", "back inside", "away and back inside"} {
		markedStale(name)
		eventually(t, name+" to have only the counter live", func() bool {
			return shoppers[name].all(client.Stale) && shoppers[name].counter.Result().State == client.Live
		})
	}
	eventually(t, "the newcomer's counter", func() bool { return newcomer.counter.Result().State == client.Live })
	if !newcomer.all(client.Loading) {
		t.Errorf("a new subscription got %+v during the copy", newcomer.Results(newcomer.items...))
	}
	if copying := r.metric("fanlight_tables_copying", emptied); copying != 1 {
		t.Errorf("the metric counts %v tables", copying)
	}

	// The next reader starts the copy again.
	r.withRole("standby")
	interrupted := r.withRole("reader")
	release()
	time.Sleep(200 * time.Millisecond)
	interrupted.Kill()
	r.start(interrupted)
	eventually(t, "the copy to end", func() bool { return shoppers["online"].all(client.Live) })
	shoppers["away throughout"].Reconnect()
	shoppers["away from inside"].Reconnect()
	shoppers["newcomer"] = newcomer
	r.settle(run)
	stopItems()
	stopCounter()
	seamless(t, run)

	var records []*audit.Record
	for name, s := range shoppers {
		check(t, s.WaitFor(bounded(t), r.position()))
		eventually(t, name+" to be live", func() bool { return s.all(client.Live) })
		records = append(records, s.Finish())
		t.Logf("%s saw %q, and %d updates of the counter while stale", name, s.seen, s.counted)
	}
	if s := shoppers["online"]; !slices.Equal(s.seen, []string{"reset initial", "stale ", "reset copy"}) || s.counted == 0 {
		t.Error("the client that stayed online should be stale once, with the counter going on, and then be reset")
	}
	report, err := auditor.Check(bounded(t), records)
	check(t, err)
	if len(report.Faults) > 0 || report.Confirmed != len(shoppers)*(len(itemQueries)+1) {
		t.Errorf("the audit gave %+v", report)
	}
}
