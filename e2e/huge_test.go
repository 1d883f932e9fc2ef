package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// The rows are too many for one slice. The reader stalls amid them for longer than a lease lasts, and
// another node is killed afterwards.
func TestAHugeTransactionIsOneStepAndIsReadOnce(t *testing.T) {
	const rows = 300_000
	db := pgtest.Start(t).URL()
	cluster := startDatabase(t, local.Config{Nodes: 3, DB: db})
	pgtest.Exec(t, db, `CREATE TABLE big (id int PRIMARY KEY, body text); CREATE TABLE small (id int PRIMARY KEY);
		GRANT SELECT ON big, small TO authenticated`)
	startNodes(t, cluster)
	first := slices.IndexFunc(cluster.Nodes, func(node *local.Node) bool {
		log, err := os.ReadFile(node.Log)
		check(t, err)
		return strings.Contains(string(log), "is now the reader")
	})
	reader, victim := cluster.Nodes[first], cluster.Nodes[(first+1)%3]

	var mutex sync.Mutex
	var steps []string
	watcher := connect(t, client.Config{URLs: []string{cluster.Nodes[(first+2)%3].URL}, Token: userToken(t, cluster.JWTSecret, "1"), OnEvent: func(e *client.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		var step []string
		for _, change := range e.Changes {
			if change.Kind == client.ChangeUpdate || change.Reason != "initial" && change.Kind != client.ChangeRefused {
				step = append(step, fmt.Sprint(change.Kind, change.Rows))
			}
		}
		if slices.Sort(step); step != nil {
			steps = append(steps, strings.Join(step, ", "))
		}
	}})
	for _, sql := range []string{"SELECT max(id) FROM big", "SELECT count(*) FROM small"} {
		_, err := watcher.Subscribe(client.Query{SQL: sql, After: position(t, db)}).Wait(bounded(t))
		check(t, err)
	}

	writer := pgtest.Connect(t, db)
	_, err := writer.Exec(t.Context(), fmt.Sprintf("BEGIN; INSERT INTO small VALUES (1); INSERT INTO big SELECT i, repeat('x', 1000) FROM generate_series(1, %d) i", rows))
	check(t, err)
	check(t, watcher.WaitFor(bounded(t), position(t, db)))
	owner := pgtest.Connect(t, db)
	sender := func() (pid int) {
		check(t, owner.QueryRow(t.Context(), "SELECT coalesce(max(active_pid), 0) FROM pg_replication_slots").Scan(&pid))
		return pid
	}
	before := sender()
	check(t, reader.Pause())
	time.Sleep(3 * time.Second)
	check(t, reader.Resume())
	_, err = writer.Exec(t.Context(), "COMMIT; DELETE FROM big WHERE id = (SELECT max(id) FROM big)")
	check(t, err)
	last := position(t, db)
	check(t, watcher.WaitFor(bounded(t), last))
	if sender() != before {
		t.Error("the transaction was read again")
	}

	victim.Kill()
	check(t, victim.Start())
	check(t, cluster.WaitReady(bounded(t)))
	again := connect(t, client.Config{URLs: []string{victim.URL}, Token: userToken(t, cluster.JWTSecret, "1")})
	_, err = again.Subscribe(client.Query{SQL: fmt.Sprintf("SELECT 1 / (count(*) = %d)::int FROM big", rows-1), After: last}).Wait(bounded(t))
	check(t, err)

	update := func(number int) string {
		return fmt.Sprint(client.ChangeUpdate, []client.Row{{client.Text(fmt.Sprint(number))}})
	}
	mutex.Lock()
	defer mutex.Unlock()
	if want := []string{update(1) + ", " + update(rows), update(rows - 1)}; !slices.Equal(steps, want) {
		t.Errorf("the steps were %q, want %q", steps, want)
	}
}
