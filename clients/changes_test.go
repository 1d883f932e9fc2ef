package clients

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAGoWorkerGoesOnFromItsCursor(t *testing.T) {
	cluster, token := startCluster(t)
	pgtest.Exec(t, cluster.DB, `CREATE TABLE chores (id int PRIMARY KEY, n int); GRANT SELECT ON chores TO authenticated;
		INSERT INTO chores VALUES (1, 0), (2, 1)`)
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: token})
	testkit.Check(t, err)
	defer c.Close()
	query, from := client.Query{SQL: "SELECT id, n FROM chores WHERE n >= 0 ORDER BY id LIMIT 1"}, ""
	restart := func() (string, error) {
		for changes, err := range c.Changes(t.Context(), query, from) {
			if err != nil {
				return "", err
			}
			if len(changes.Added)+len(changes.Changed)+len(changes.Removed) > 0 {
				from = changes.Cursor()
				return strings.ReplaceAll(fmt.Sprint(changes.Reset, changes.Added, changes.Changed, changes.Removed), " false", ""), nil
			}
		}
		return "", nil
	}
	want := func(text string) {
		t.Helper()
		if got, err := restart(); got != text {
			t.Errorf("got %s, %v, want %s", got, err, text)
		}
	}
	want("initial[[{1} {0}]] [] []")
	for _, n := range []string{"-1", "0", "5"} {
		pgtest.Exec(t, cluster.DB, "UPDATE chores SET n = "+n+" WHERE id = 1")
	}
	want("[[{2} {1}]] [] [[{1} {0}]]")
	want("[[{1} {0}]] [] [[{2} {1}]]")
	want("[] [{[{1} {0}] [{1} {5}]}] []")
	from = strings.Replace(from, `"5"`, `"6"`, 1)
	want("mismatch[[{1} {5}]] [] []")

	query.SQL = "SELEC"
	if _, err := restart(); !errors.Is(err, client.ErrCursor) {
		t.Errorf("another query's cursor gave %v", err)
	}
	from = ""
	if _, err := restart(); err == nil || !strings.Contains(err.Error(), "syntax error") {
		t.Errorf("a bad query gave %v", err)
	}
}
