package clients

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestPagingThroughRowsThatChangeMissesAndRepeatsNone(t *testing.T) {
	open := servePage(t, "test/browser/paging.tsx")
	cluster, token := startCluster(t)
	// Hundreds of rows share each millisecond, and some share a microsecond.
	const at = "timestamptz '2030-01-01' + (%s) * interval '1 microsecond'"
	pgtest.Exec(t, cluster.DB, fmt.Sprintf(`CREATE TABLE posts (id int PRIMARY KEY, at timestamptz NOT NULL);
		GRANT SELECT ON posts TO authenticated;
		INSERT INTO posts SELECT n, `+at+` FROM generate_series(1, 5000) n`, "n / 2 * 7"))
	page := open(t, cluster, token)

	random, rows := rand.New(rand.NewPCG(1, 2)), 5000
	place := func() int { return random.IntN(18_000) }
	for round := 1; round <= 100 || !strings.Contains(page.Text("h1"), "in all"); round++ {
		if round == 5000 {
			t.Fatalf("the page says %q", page.Text("h1"))
		}
		moved, target := 1+random.IntN(4500), fmt.Sprint(place(), " + id % 97")
		switch round % 10 {
		case 0: // Some pages overflow, and others are left empty.
			pgtest.Exec(t, cluster.DB, fmt.Sprintf("UPDATE posts SET at = "+at+" WHERE id BETWEEN %d AND %d", target, moved, moved+400))
		case 1:
			rows++
			pgtest.Exec(t, cluster.DB, fmt.Sprintf("INSERT INTO posts VALUES (%d, "+at+"); DELETE FROM posts WHERE id = %d", rows, fmt.Sprint(place()), round))
		default:
			pgtest.Exec(t, cluster.DB, fmt.Sprintf("UPDATE posts SET at = "+at+" WHERE id BETWEEN %d AND %d", target, moved, moved+5))
		}
		position, err := audit.CurrentPosition(t.Context(), cluster.DB)
		testkit.Check(t, err)
		page.Eval(fmt.Sprintf("client.waitFor(%q)", position), nil)
	}
	page.WaitText("h1", "live: 5000 rows in all")
	var seen struct {
		Compared int
		Faults   []string
	}
	if page.Eval("seen", &seen); seen.Compared < 100 || len(seen.Faults) > 0 {
		t.Errorf("%d renders were compared, with the faults %q", seen.Compared, seen.Faults)
	}
}
