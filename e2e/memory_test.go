package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func startCostly(t *testing.T, env map[string]string) *local.Cluster {
	cluster := startDatabase(t, local.Config{Nodes: 1})
	pgtest.Exec(t, cluster.DB, costlySchema)
	check(t, cluster.StartNodes(bounded(t), env))
	check(t, cluster.WaitReady(bounded(t)))
	return cluster
}

// Each user is within its own limit until the end, and together they would take 3 GiB.
func TestManyCostlyQueriesAtOnceTakeTurns(t *testing.T) {
	cluster := startCostly(t, nil)
	startBystander(t, cluster).endure(t, "twelve cross joins", func(t *testing.T, _ *client.Client) {
		var users sync.WaitGroup
		for u := range 12 {
			c := connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, fmt.Sprint("hog ", u))})
			users.Go(func() {
				_, err := c.Subscribe(client.Query{SQL: "SELECT * FROM items a, items b, items c"}).Wait(bounded(t))
				wantFailure(t, err, "54000", "limit")
			})
		}
		users.Wait()
	})
}

func TestAFullNodeEndsTheQueryThatGrowsAndTakesItBackLater(t *testing.T) {
	cluster := startCostly(t, map[string]string{"FANLIGHT_MAX_WINDOWS_MIB": "32", "FANLIGHT_MAX_USER_MIB": "16"})
	b := startBystander(t, cluster)
	var refusals atomic.Int64
	var subs []*client.Subscription
	var users []*client.Client
	for u := range 4 {
		c := connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, fmt.Sprint("large ", u)), OnEvent: func(e *client.Event) {
			for _, change := range e.Changes {
				if change.Kind == client.ChangeRefused {
					refusals.Add(1)
				}
			}
		}})
		sub := c.Subscribe(client.Query{SQL: "SELECT length(max(repeat(name, 300))), count(*) FROM items WHERE id < 0"})
		_, err := sub.Wait(bounded(t))
		check(t, err)
		users, subs = append(users, c), append(subs, sub)
	}
	b.endure(t, "four users grow to 10 MiB each", func(t *testing.T, _ *client.Client) {
		for from := 1; from <= 1000; from += 10 {
			pgtest.Exec(t, cluster.DB, fmt.Sprintf("INSERT INTO items SELECT -i, md5(i::text) FROM generate_series(%d, %d) i", from, from+9))
			for _, c := range users {
				check(t, c.Reach(bounded(t), position(t, cluster.DB)))
			}
		}
		bytes, err := metric(bounded(t), cluster.Nodes[0], "fanlight_window_bytes")
		if check(t, err); refusals.Load() == 0 || bytes < 16<<20 || bytes > 40<<20 {
			t.Errorf("windows hold %v bytes after %d refusals", bytes, refusals.Load())
		}
		pgtest.Exec(t, cluster.DB, "DELETE FROM items WHERE id < -5")
		for i, sub := range subs {
			_, err := sub.Wait(bounded(t))
			check(t, err)
			check(t, users[i].Reach(bounded(t), position(t, cluster.DB)))
			if rows := sub.Result().Rows; len(rows) != 1 || rows[0][1].Text != "5" {
				t.Errorf("user %d holds %v", i, rows)
			}
		}
	})
}
