package e2e

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

var rewriteRows = flag.Int("rewrite-rows", 100_000, "the size of the table in TestRewriteOfALargeTable")

// delays collects durations from several goroutines.
type delays struct {
	mutex sync.Mutex
	all   []time.Duration
}

func (d *delays) add(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.all = append(d.all, delay)
}

// take describes the durations so far, and forgets them.
func (d *delays) take() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	all := slices.Sorted(slices.Values(d.all))
	d.all = nil
	if len(all) == 0 {
		return "none"
	}
	at := func(share float64) float64 { return all[int(share*float64(len(all)-1))].Seconds() * 1000 }
	return fmt.Sprintf("median %.1f ms, p99 %.1f ms, worst %.1f ms of %d", at(0.5), at(0.99), at(1), len(all))
}

// commitOften runs a statement 200 times a second until ctx ends, and notes how long each took.
func commitOften(ctx context.Context, t *testing.T, db, sql string, took *delays) {
	conn := pgtest.Connect(t, db)
	for tick := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-tick {
		started := time.Now()
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Errorf("%s: %v", sql, err)
			return
		}
		took.add(time.Since(started))
	}
}

// It checks the result, and logs the figures that docs/guide/postgres.md gives.
func TestRewriteOfALargeTable(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	cluster := startDatabase(t, local.Config{Nodes: 3, DB: db})
	pgtest.Exec(t, db, fmt.Sprintf(`
		CREATE TABLE orders (id bigint PRIMARY KEY, customer int, total int, status text, note text, placed timestamptz);
		INSERT INTO orders SELECT i, hashint8(i) %% 50000, 1, 'open', 'order number ' || i, now() - i * interval '1 s' FROM generate_series(1, %d) i;
		CREATE INDEX ON orders (customer, placed);
		CREATE TABLE counter AS SELECT 0 AS n;
		GRANT SELECT ON orders, counter TO authenticated`, *rewriteRows))
	startNodes(t, cluster)

	const ordersSQL = "SELECT total FROM orders WHERE id = 1"
	var others, duringCopy, writes, ignored delays
	rewritten := make(chan time.Time, len(cluster.Nodes))
	var orders []*client.Subscription
	for _, node := range cluster.Nodes {
		var markedAt time.Time
		c := connect(t, client.Config{URLs: []string{node.URL}, Token: userToken(t, cluster.JWTSecret, "1"), OnEvent: func(e *client.Event) {
			for _, change := range e.Changes {
				switch {
				case change.Subscription.Query().SQL != ordersSQL && change.Kind != client.ChangeUpdate && change.Reason != "initial":
					t.Errorf("the other table's subscription got %+v", change)
				case change.Kind == client.ChangeStale:
					markedAt = time.Now()
				case change.Subscription.Query().SQL == ordersSQL:
					if len(change.Rows) == 1 && change.Rows[0][0].Text == "2" {
						rewritten <- time.Now()
					}
				case change.Kind == client.ChangeUpdate:
					if others.add(time.Since(e.CommitTime)); !markedAt.IsZero() && e.CommitTime.After(markedAt) {
						duringCopy.add(time.Since(e.CommitTime))
					}
				}
			}
		}})
		c.Subscribe(client.Query{SQL: "SELECT n FROM counter"})
		orders = append(orders, c.Subscribe(client.Query{SQL: ordersSQL}))
		_, err := orders[len(orders)-1].Wait(bounded(t))
		check(t, err)
	}

	ctx, stop := context.WithCancel(bounded(t))
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	writers.Go(func() { commitOften(ctx, t, db, "UPDATE counter SET n = n + 1", &ignored) })
	writers.Go(func() {
		commitOften(ctx, t, db, fmt.Sprintf("UPDATE orders SET status = clock_timestamp() WHERE id = (SELECT 2 + (random() * %d)::int)", *rewriteRows), &writes)
	})
	time.Sleep(2 * time.Second)
	t.Logf("before it, another table's delay: %s", others.take())
	started := time.Now()
	pgtest.Exec(t, db, "ALTER TABLE orders ALTER total TYPE bigint USING total + 1")
	committed := time.Now()
	time.Sleep(20 * time.Millisecond) // The write that waited for the migration's own lock is left out.
	writes.take()
	var last time.Time
	for range cluster.Nodes {
		select {
		case last = <-rewritten:
		case <-ctx.Done():
			t.Fatal("the rewritten rows never arrived")
		}
	}
	time.Sleep(time.Second)
	t.Logf("the migration took %s, and its result was on every node %s later", committed.Sub(started).Round(time.Millisecond), last.Sub(committed).Round(time.Millisecond))
	t.Logf("another table's delay: %s", others.take())
	t.Logf("the same, for commits after the stale mark: %s", duringCopy.take())
	t.Logf("writes to the table after the migration: %s", writes.take())
	for _, s := range orders {
		if result := s.Result(); len(result.Rows) != 1 || result.Rows[0][0].Text != "2" {
			t.Errorf("got %+v", result)
		}
	}
}
