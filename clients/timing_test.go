package clients

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var (
	duration = flag.Duration("duration", 200*time.Millisecond, "how long TestTiming writes for each page")
	slowdown = flag.Float64("slowdown", 1, "how many times slower the browser's CPU is in TestTiming")
)

const (
	items          = 10_000
	stepsPerSecond = 1000
)

// TestTiming times the TypeScript client in Chromium. It checks the results, and asserts no speed.
func TestTiming(t *testing.T) {
	open := servePage(t, "bench/page.tsx")
	cluster, token := startCluster(t)
	pgtest.Exec(t, cluster.DB, fmt.Sprintf(`
		CREATE TABLE items (id bigint PRIMARY KEY, title text, status text, priority int, price numeric(10, 2), due_at timestamptz);
		GRANT SELECT ON items TO authenticated;
		INSERT INTO items SELECT n, 'Service call ' || n || ', Orchard Road', 'open', n %% 4, n / 7.0, now() + n * interval '1 minute'
		FROM generate_series(1, %d) AS n`, items))
	db, err := pgxpool.New(t.Context(), cluster.DB)
	testkit.Check(t, err)
	defer db.Close()

	for _, shown := range []int{50, items} {
		t.Run(fmt.Sprint(shown, " rows on the page"), func(t *testing.T) {
			page := open(t, cluster, token)
			browsertest.Run(page, slowDown)
			var first map[string]float64
			page.Eval("firstResult()", &first)
			logFigures(t, first)

			page.Eval(fmt.Sprintf("follow(%d).then(finish => { globalThis.finish = finish })", shown), nil)
			steps := write(t, db)
			position, err := audit.CurrentPosition(t.Context(), cluster.DB)
			testkit.Check(t, err)
			var run struct {
				Figures map[string]float64
				Rows    []string
			}
			page.Eval(fmt.Sprintf("finish(%q)", position), &run)
			logFigures(t, run.Figures)

			rows, _ := db.Query(t.Context(), "SELECT id || ' ' || price FROM items ORDER BY due_at, id")
			want, err := pgx.CollectRows(rows, pgx.RowTo[string])
			testkit.Check(t, err)
			if !slices.Equal(run.Rows, want) || int(run.Figures["steps"]) != steps {
				t.Errorf("after %d commits, the page's steps or rows are wrong", steps)
			}
		})
	}
}

func logFigures(t *testing.T, figures map[string]float64) {
	var line string
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		line += fmt.Sprintf("%s=%.1f ", name, figures[name])
	}
	t.Log(line)
}

func slowDown(ctx context.Context, target *chromedp.Target) (any, error) {
	return cdp.Call(ctx, target, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: *slowdown})
}

// write commits at even intervals. Each commit changes a random row, and every other one moves it.
func write(t *testing.T, db *pgxpool.Pool) (commits int) {
	var group errgroup.Group
	started := time.Now()
	commits = int(duration.Seconds() * stepsPerSecond)
	for i := range commits {
		time.Sleep(time.Until(started.Add(time.Duration(i) * time.Second / stepsPerSecond)))
		group.Go(func() error {
			_, err := db.Exec(t.Context(), "UPDATE items SET price = price + 1, due_at = due_at + $1::int * interval '1 minute' WHERE id = $2",
				i%2*(rand.N(items)-items/2), 1+rand.N(items))
			return err
		})
	}
	testkit.Check(t, group.Wait())
	t.Logf("%.0f commits/s", float64(commits)/time.Since(started).Seconds())
	return commits
}
