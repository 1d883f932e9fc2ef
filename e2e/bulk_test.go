package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestLargeCommitsArriveAsWholeStepsOnEveryNode(t *testing.T) {
	const rows, commits = 40_000, 10
	cluster := startCluster(t, 3)
	pgtest.Exec(t, cluster.DB, fmt.Sprintf(`
		CREATE TABLE counters (id int PRIMARY KEY, n int NOT NULL);
		GRANT SELECT ON counters TO authenticated;
		INSERT INTO counters SELECT id, 0 FROM generate_series(1, %d) AS id`, rows))
	seeded := position(t, cluster.DB)

	var mutex sync.Mutex
	got := map[string][]string{}
	var clients []*client.Client
	for _, node := range cluster.Nodes {
		c := connect(t, client.Config{URLs: []string{node.URL}, Token: userToken(t, cluster.JWTSecret, "1"), OnEvent: func(e *client.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			var step string
			for _, change := range e.Changes {
				if change.Kind == client.ChangeUpdate || change.Reason != "initial" && change.Kind != client.ChangeRefused {
					step += fmt.Sprint(change.Kind, change.Rows)
				}
			}
			if step != "" {
				got[node.Name] = append(got[node.Name], step)
			}
		}})
		_, err := c.Subscribe(client.Query{SQL: "SELECT count(*), sum(n), min(n), max(n) FROM counters", After: seeded}).Wait(bounded(t))
		check(t, err)
		clients = append(clients, c)
	}

	var steps []string
	for n := 1; n <= commits; n++ {
		pgtest.Exec(t, cluster.DB, "UPDATE counters SET n = n + 1")
		var row client.Row
		for _, number := range []int{rows, rows * n, n, n} {
			row = append(row, client.Text(fmt.Sprint(number)))
		}
		steps = append(steps, fmt.Sprint(client.ChangeUpdate, []client.Row{row}))
	}
	last, want := position(t, cluster.DB), map[string][]string{}
	for i, c := range clients {
		check(t, c.WaitFor(bounded(t), last))
		want[cluster.Nodes[i].Name] = steps
	}
	mutex.Lock()
	defer mutex.Unlock()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("the steps differ (-want +got):\n%s", diff)
	}
}
