package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// maxNodeMiB is far above what the limits let one user hold, and far below what these queries ask for.
const maxNodeMiB = 3072

const costlySchema = `
	CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0);
	CREATE TABLE items (id int PRIMARY KEY, name text);
	INSERT INTO items SELECT i, md5(i::text) FROM generate_series(1, 50000) i;
	CREATE TABLE dial (id int PRIMARY KEY, n int); INSERT INTO dial VALUES (1, 0);
	GRANT SELECT ON tally, items, dial TO authenticated`

// badQuery fails with a SQLSTATE and a message that names the cause.
type badQuery struct {
	name, sql, code, mentions string
	params                    []client.Cell
}

func series(count int, format, separator string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", strconv.Itoa(i))
	}
	return strings.Join(items, separator)
}

func nested(depth int, format, innermost string) string {
	before, after, _ := strings.Cut(format, "#")
	return strings.Repeat(before, depth) + innermost + strings.Repeat(after, depth)
}

// A query that only the limit on time can stop needs many times that limit, so that no fast machine finishes it.
var badQueries = []badQuery{
	{name: "a write", sql: "UPDATE tally SET n = 0", code: "0A000", mentions: "UPDATE"},
	{name: "a write in WITH", sql: "WITH gone AS (DELETE FROM tally RETURNING n) SELECT * FROM gone", code: "0A000", mentions: "DELETE"},
	{name: "SELECT INTO", sql: "SELECT * INTO copied FROM tally", code: "0A000", mentions: "INTO"},
	{name: "a row lock", sql: "SELECT n FROM tally FOR UPDATE", code: "0A000", mentions: "FOR UPDATE"},
	{name: "SET ROLE", sql: "SET ROLE postgres", code: "0A000", mentions: "SET"},
	{name: "several statements", sql: "SELECT 1; DROP TABLE tally", code: "42601", mentions: "one statement"},
	{name: "forged claims", sql: `SELECT set_config('request.jwt.claims', '{"sub": "1"}', true), n FROM tally`, code: "0A000", mentions: "set_config"},
	{name: "a forged role", sql: "SELECT pg_catalog.set_config('role', 'postgres', true)", code: "0A000", mentions: "set_config"},
	{name: "sleep", sql: "SELECT pg_sleep(100)", code: "0A000", mentions: "pg_sleep"},
	{name: "deep brackets", sql: "SELECT " + nested(30000, "(#)", "1"), code: "54001", mentions: "deep"},
	{name: "deep subqueries", sql: nested(5000, "SELECT (#)", "SELECT 1"), code: "54001", mentions: "deep"},
	{name: "a long chain", sql: "SELECT " + series(30000, "1", "+"), code: "54001", mentions: "deep"},
	{name: "deep JSON", sql: "SELECT $1::jsonb", params: []client.Cell{client.Text(nested(400000, "[#]", "1"))}, code: "54001", mentions: "deep"},
	{name: "a plan that doubles", sql: "WITH " + doubling(40) + " SELECT count(*) FROM c40", code: "54001", mentions: "complex"},
	{name: "short literals with long values", sql: "SELECT 1 IN (" + series(4000, "1e131000", ",") + ")", code: "54001", mentions: "complex"},
	{name: "long SQL", sql: "SELECT 1 -- " + strings.Repeat("x", 64<<10), code: "54000", mentions: "limit"},
	{name: "huge SQL", sql: "SELECT 1 -- " + strings.Repeat("x", 20<<20), code: "54000", mentions: "limit"},
	{name: "a huge parameter", sql: "SELECT length($1)", params: []client.Cell{client.Text(strings.Repeat("x", 20<<20))}, code: "54000", mentions: "limit"},
	{name: "too many rows", sql: "SELECT * FROM items", code: "54000", mentions: "10000 rows"},
	{name: "too many bytes", sql: "SELECT repeat(name, 1000) FROM items WHERE id <= 1000", code: "54000", mentions: "16777216 bytes"},
	{name: "a cross join", sql: "SELECT * FROM items a, items b, items c", code: "54000", mentions: "limit"},
	{name: "a counted cross join", sql: "SELECT count(*) FROM items a, items b, items c", code: "54000", mentions: "limit"},
	{name: "a cross join that keeps nothing", sql: "SELECT 1 FROM items a, items b WHERE a.id + b.id < 0", code: "54000", mentions: "limit"},
	{name: "a sorted cross join", sql: "SELECT 1 FROM items a, items b ORDER BY a.id * 2 - b.id LIMIT 1", code: "54000", mentions: "limit"},
	{name: "a long series", sql: "SELECT generate_series(1, 1e12::bigint)", code: "54000", mentions: "limit"},
	{name: "a filtered series", sql: "SELECT count(*) FROM generate_series(1, 1e12::bigint) i WHERE i < 0", code: "54000", mentions: "limit"},
	{name: "a series for each row", sql: "SELECT sum((SELECT count(*) FROM generate_series(1, id))) FROM items", code: "54000", mentions: "limit"},
	{name: "a huge string", sql: "SELECT repeat(repeat('x', 100000), 100000)", code: "54000", mentions: "limit"},
	{name: "many long constants", sql: "SELECT " + series(1000, "repeat('#', 5000000)", ","), code: "54000", mentions: "limit"},
	{name: "many long columns", sql: "SELECT " + series(1000, "repeat(name, 400#)", ",") + " FROM items WHERE id = 1", code: "54000", mentions: "limit"},
	{name: "a long string for each row", sql: "SELECT count(*) FROM items WHERE md5(repeat(name, 300000)) = ''", code: "54000", mentions: "limit"},
	{name: "a long aggregate", sql: "SELECT length(string_agg(repeat(name, 10000), '')) FROM items", code: "54000", mentions: "limit"},
	{name: "a running aggregate", sql: "SELECT max(length(s)) FROM (SELECT string_agg(name, '') OVER (ORDER BY id) s FROM items) w", code: "54000", mentions: "limit"},
	{name: "a sliding aggregate", sql: "SELECT max(m) FROM (SELECT max(name) OVER (ORDER BY id ROWS 20000 PRECEDING) m, repeat(name, 1000) FROM items) w, items", code: "54000", mentions: "limit"},
	{name: "many aggregates", sql: "SELECT " + series(400, "min(id + #)", ",") + " FROM items GROUP BY id", code: "54000", mentions: "limit"},
	{name: "many window functions", sql: "SELECT " + series(400, "lag(id, #) OVER ()", ",") + " FROM items", code: "54000", mentions: "limit"},
	{name: "a long value for each row", sql: "SELECT first_value(repeat(name, 400000 / id)) OVER (ORDER BY id) FROM items", code: "54000", mentions: "limit"},
	{name: "a long argument for each row", sql: "SELECT count(*) FROM items WHERE EXISTS (SELECT FROM tally WHERE n::text > repeat(name, 10000))", code: "54000", mentions: "limit"},
	{name: "many slow constants", sql: "SELECT " + series(1000, "md5(repeat('#', 5000000))", ","), code: "54000", mentions: "limit"},
	{name: "a product of lists", sql: "SELECT count(*) FROM items a, items b WHERE b.id = ANY (string_to_array(repeat(a.id || ',', 100000) || '0', ',')::int[])", code: "54000", mentions: "limit"},
	{name: "a backtracking regex", sql: `SELECT count(*) FROM items WHERE name ~ '(a*)*\1x'`, code: "0A000", mentions: "regular expression"},
	{name: "a large regex for each row", sql: "SELECT count(*) FROM items WHERE repeat(name, 100) ~ '(.?){200}(.?){200}x'", code: "54000", mentions: "limit"},
	{name: "new regexes for each row", sql: "SELECT count(*) FROM items WHERE " + series(100, "'x' ~ (repeat('(.?){200}', 3) || name || '#')", " OR "), code: "54000", mentions: "longer than the limit"},
	{name: "a costly LIKE for each row", sql: "SELECT count(*) FROM items WHERE repeat('a', 4000) || name LIKE '%' || repeat('_', 1000) || 'x%'", code: "54000", mentions: "limit"},
	{name: "long numbers for each row", sql: "SELECT count(*) FROM items WHERE sqrt((id + 0.5) ^ 5000) < 0", code: "54000", mentions: "limit"},
	{name: "precise logarithms for each row", sql: "SELECT count(*) FROM items WHERE ln(id::numeric(200, 180)) < 0", code: "54000", mentions: "limit"},
	{name: "a long array for each row", sql: "SELECT count(*) FROM items WHERE name < ALL (string_to_array(repeat('x,', 400000) || 'x', ','))", code: "54000", mentions: "limit"},
	{name: "a long list for each pair", sql: "SELECT count(*) FROM items a, items b WHERE -a.id - b.id IN (" + series(10000, "#", ",") + ")", code: "54000", mentions: "limit"},
}

// doubling is WITH queries of which each reads the one before twice.
func doubling(count int) string {
	queries := []string{"c0 AS (SELECT n FROM tally)"}
	for i := range count {
		queries = append(queries, fmt.Sprintf("c%d AS (SELECT n FROM c%d UNION ALL SELECT n FROM c%[2]d)", i+1, i))
	}
	return strings.Join(queries, ", ")
}

// The log has the times. No test asserts them, since the machine may be busy.
func TestBadInputDelaysNobodyElse(t *testing.T) {
	for name, env := range map[string]map[string]string{
		"all cores, with less time": {"FANLIGHT_MAX_QUERY_TIME": "1s"},
		"two cores":                 {"GOMAXPROCS": "2"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startDatabase(t, local.Config{Nodes: 1})
			pgtest.Exec(t, cluster.DB, costlySchema)
			check(t, cluster.StartNodes(bounded(t), env))
			check(t, cluster.WaitReady(bounded(t)))
			b := startBystander(t, cluster)
			for _, bad := range badQueries {
				b.endure(t, bad.name, func(t *testing.T, c *client.Client) {
					_, err := c.Subscribe(client.Query{SQL: bad.sql, Params: bad.params}).Wait(bounded(t))
					wantFailure(t, err, bad.code, bad.mentions)
				})
			}
			b.endure(t, "a long array that is hashed", func(t *testing.T, c *client.Client) {
				result, err := c.Subscribe(client.Query{SQL: "SELECT count(*) FROM items WHERE name <> ALL (string_to_array(repeat('x,', 400000), ','))"}).Wait(bounded(t))
				check(t, err)
				if got := result.Rows[0][0].Text; got != "50000" {
					t.Errorf("the count is %s, want 50000", got)
				}
			})
			b.endure(t, "too many subscriptions", subscribeTooOften)
			b.endure(t, "many large plans", func(t *testing.T, c *client.Client) {
				for i := range 100 {
					sub := c.Subscribe(client.Query{SQL: fmt.Sprint("WITH ", doubling(11), " SELECT count(*) FROM c11 -- ", i)})
					_, err := sub.Wait(bounded(t))
					check(t, err)
					sub.Close()
				}
			})
			b.endure(t, "a query that turns costly", func(t *testing.T, c *client.Client) {
				sub := c.Subscribe(client.Query{SQL: "SELECT count(*) FROM items, dial WHERE items.id <= 2000 AND md5(repeat(name, n)) = ''"})
				_, err := sub.Wait(bounded(t))
				check(t, err)
				pgtest.Exec(t, cluster.DB, "UPDATE dial SET n = 300000")
				check(t, c.WaitFor(bounded(t), position(t, cluster.DB)))
				wantFailure(t, sub.Result().Err, "54000", "longer than the limit")
			})
		})
	}
}

func subscribeTooOften(t *testing.T, c *client.Client) {
	const limit = 1000
	subs := make([]*client.Subscription, limit+1)
	for i := range subs {
		subs[i] = c.Subscribe(client.Query{SQL: fmt.Sprint("SELECT name FROM items WHERE id = ", i)})
	}
	ctx := bounded(t)
	for _, sub := range subs[:limit] {
		_, err := sub.Wait(ctx)
		check(t, err)
	}
	_, err := subs[limit].Wait(ctx)
	wantFailure(t, err, "54000", "1000 subscriptions")
}

func wantFailure(t *testing.T, err error, code, mentions string) {
	t.Helper()
	if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != code || !strings.Contains(failure.Message, mentions) {
		t.Errorf("got %#v, want SQLSTATE %s and a mention of %q", err, code, mentions)
	}
}

// bystander is another user on the node. It follows a counter that rises all the time, and keeps
// starting subscriptions on a second connection.
type bystander struct {
	cluster *local.Cluster
	client  *client.Client

	mutex sync.Mutex
	count int
	seen  sufferings
}

type sufferings struct {
	stepWait, startWait time.Duration
	nodeMiB             int
	faults              []error
}

func startBystander(t *testing.T, cluster *local.Cluster) *bystander {
	b := &bystander{cluster: cluster}
	b.client = connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, "1"), OnEvent: b.onEvent})
	_, err := b.client.Subscribe(client.Query{SQL: "SELECT n FROM tally"}).Wait(bounded(t))
	check(t, err)
	newcomer := connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, "2")})
	writer := pgtest.Connect(t, cluster.DB)
	b.repeat(t, func(ctx context.Context) error {
		_, err := writer.Exec(ctx, "UPDATE tally SET n = n + 1")
		return err
	})
	b.repeat(t, func(ctx context.Context) error {
		start, sub := time.Now(), newcomer.Subscribe(client.Query{SQL: "SELECT name FROM items WHERE id = 1"})
		defer sub.Close()
		_, err := sub.Wait(ctx)
		b.note(func(s *sufferings) { s.startWait = max(s.startWait, time.Since(start)) })
		return err
	})
	b.repeat(t, func(ctx context.Context) error {
		bytes, err := metric(ctx, cluster.Nodes[0], "process_resident_memory_bytes")
		b.note(func(s *sufferings) { s.nodeMiB = max(s.nodeMiB, int(bytes)>>20) })
		return err
	})
	return b
}

// repeat calls work 50 times a second until the test ends.
func (b *bystander) repeat(t *testing.T, work func(context.Context) error) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if err := work(ctx); err != nil {
				b.note(func(s *sufferings) { s.faults = append(s.faults, err) })
				return
			}
		}
	})
}

func (b *bystander) note(change func(*sufferings)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change(&b.seen)
}

func (b *bystander) onEvent(e *client.Event) {
	b.note(func(s *sufferings) {
		if e.Err != nil {
			s.faults = append(s.faults, e.Err)
		}
		for _, change := range e.Changes {
			if change.Reason == "initial" {
				continue
			}
			s.stepWait = max(s.stepWait, time.Since(e.CommitTime))
			if b.count++; change.Kind != client.ChangeUpdate || change.Rows[0][0].Text != strconv.Itoa(b.count) {
				s.faults = append(s.faults, fmt.Errorf("step %d of the counter was %+v", b.count, change))
			}
		}
	})
}

// endure runs a subtest in which a user of its own sends bad input.
func (b *bystander) endure(t *testing.T, name string, send func(*testing.T, *client.Client)) {
	t.Run(name, func(t *testing.T) {
		start := time.Now()
		send(t, connect(t, client.Config{URLs: b.cluster.URLs(), Token: userToken(t, b.cluster.JWTSecret, name)}))
		took := time.Since(start)
		pgtest.Exec(t, b.cluster.DB, "UPDATE tally SET n = n + 1")
		check(t, b.client.WaitFor(bounded(t), position(t, b.cluster.DB)))
		b.note(func(s *sufferings) {
			t.Logf("took %d ms; others waited %d ms for a step and %d ms for a first result; the node had %d MiB",
				took.Milliseconds(), s.stepWait.Milliseconds(), s.startWait.Milliseconds(), s.nodeMiB)
			if len(s.faults) > 0 {
				t.Errorf("another user met %d faults, first: %v", len(s.faults), s.faults[0])
			}
			if s.nodeMiB > maxNodeMiB {
				t.Errorf("the node grew past %d MiB", maxNodeMiB)
			}
			*s = sufferings{}
		})
	})
}

func metric(ctx context.Context, node *local.Node, name string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Admin+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("the node has no metric %s", name)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
