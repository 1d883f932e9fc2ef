package e2e

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

const counterSchema = `CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0); GRANT SELECT ON counter TO authenticated`

var counterQuery = client.Query{SQL: "SELECT n FROM counter"}

// onEachDatabase runs a test on three nodes of the stand-in, and of PostgreSQL.
func onEachDatabase(t *testing.T, test func(*testing.T, *local.Cluster)) {
	for _, name := range []string{"stand-in", "PostgreSQL"} {
		t.Run(name, func(t *testing.T) {
			config := local.Config{Nodes: 3}
			if name == "PostgreSQL" {
				config.DB = pgtest.Start(t).URL()
			}
			cluster := startDatabase(t, config)
			pgtest.Exec(t, cluster.DB, counterSchema)
			startNodes(t, cluster)
			test(t, cluster)
		})
	}
}

// commitsApplied counts heartbeats too.
func commitsApplied(t *testing.T, node *local.Node) float64 {
	count, err := metric(bounded(t), node, "fanlight_commits_applied_total")
	check(t, err)
	return count
}

// A slow machine makes fewer heartbeats, so the cap's check cannot fail for that. The simulation times the proofs.
func TestRequestsBringHeartbeatsForwardWithinTheCap(t *testing.T) {
	const rounds, perSecond = 150, 200
	// Of the other commits, some change the roster, and some were on their way at the start.
	const others = 15
	onEachDatabase(t, func(t *testing.T, cluster *local.Cluster) {
		written, db := position(t, cluster.DB), pgtest.Connect(t, cluster.DB)
		var clients []*client.Client
		for i := range 4 * len(cluster.Nodes) {
			c := connect(t, client.Config{URLs: []string{cluster.Nodes[i%len(cluster.Nodes)].URL}, Token: userToken(t, cluster.JWTSecret, fmt.Sprint(i))})
			check(t, c.WaitFor(bounded(t), written))
			clients = append(clients, c)
		}
		began, before := time.Now(), commitsApplied(t, cluster.Nodes[0])
		for n := 1; n <= rounds; n++ {
			_, err := db.Exec(bounded(t), "UPDATE counter SET n = n + 1")
			check(t, err)
			var users sync.WaitGroup
			for _, c := range clients {
				users.Go(func() {
					counter := c.Subscribe(counterQuery)
					defer counter.Close()
					if result, err := counter.Wait(bounded(t)); err != nil || result.Rows[0][0].Text != strconv.Itoa(n) {
						t.Errorf("after write %d a first result is %v, %v", n, result, err)
					}
					if err := c.WaitFor(bounded(t), c.Position()); err != nil {
						t.Error(err)
					}
				})
			}
			users.Wait()
		}
		beats, seconds := commitsApplied(t, cluster.Nodes[0])-before-rounds, time.Since(began).Seconds()
		t.Logf("%.0f heartbeats in %.2f s", beats, seconds)
		if beats > perSecond*seconds+others {
			t.Errorf("want at most %d a second", perSecond)
		}
		if beats < 12*seconds { // The usual pace is 10.
			t.Error("none was brought forward")
		}
	})
}
