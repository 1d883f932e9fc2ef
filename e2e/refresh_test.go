package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

func TestARefreshResetsOnlyIfAChangedClaimIsRead(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 2}, nil)
	token := func(issuer string, age int) string {
		signed, err := auth.Sign(cluster.JWTSecret, map[string]any{"iss": issuer, "sub": "private-bob", "role": "authenticated", "fva": []int{age, -1}})
		check(t, err)
		return signed
	}
	var mu sync.Mutex
	var changes []string
	c := connect(t, client.Config{URLs: cluster.URLs(), Token: token("us", 0), OnEvent: func(e *client.Event) {
		mu.Lock()
		defer mu.Unlock()
		for _, change := range e.Changes {
			changes = append(changes, string(change.Kind)+change.Reason)
		}
	}})
	expect := func(want ...string) {
		t.Helper()
		testkit.Eventually(t, fmt.Sprint("the client gets ", want), func() bool { mu.Lock(); defer mu.Unlock(); return len(changes) >= len(want) })
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(changes, want) {
			t.Fatalf("the client got %v, want %v", changes, want)
		}
		changes = nil
	}
	write := func() { pgtest.Exec(t, cluster.DB, "UPDATE letters SET body = body || '!' WHERE id = 2") }
	c.Subscribe(client.Query{SQL: allLetters})
	expect("resetinitial")
	// Another connection keeps the old claims, and a third has the last ones already.
	for _, age := range []int{0, 20} {
		check(t, firstResult(t, connect(t, client.Config{URLs: cluster.URLs(), Token: token("us", age)}), allLetters).Err)
	}
	for age := 1; age <= 20; age++ {
		c.SetToken(token("us", age))
		write()
	}
	expect(slices.Repeat([]string{"update"}, 20)...)

	if got := firstResult(t, c, "SELECT auth.jwt() -> 'fva' ->> 0").Rows[0][0].Text; got != "20" {
		t.Errorf("a later query sees the age %s", got)
	}
	expect("resetinitial")
	cluster.Nodes[0].Kill()
	write()
	expect("update")

	c.SetToken(token("us", 21))
	expect("resetclaims", "resetclaims")

	other := connect(t, client.Config{URLs: cluster.URLs()[1:], Token: token("us", 0)})
	check(t, firstResult(t, other, allLetters).Err)
	other.SetToken(token("them", 0))
	waitForMetric(t, cluster.Nodes[1], `fanlight_resets_total{reason="claims"} 3`)
}
