package e2e

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// editReader follows /live as the manual says.
type editReader struct {
	t       *testing.T
	queries []string
	body    io.ReadCloser
	lines   *bufio.Reader
	// bytes counts those of all responses, as they are on the wire.
	bytes atomic.Int64

	id       string
	position client.Position
	results  [][][]*string
	reasons  []string
	stale    map[int]bool
}

type editEvent struct {
	Position client.Position
	Resets   []struct {
		Query  int
		Reason string
		Rows   [][]*string
	}
	Edits [][4]json.RawMessage
	Stale []int
	Code  string
	Query *int
}

func newEditReader(t *testing.T, queries ...string) *editReader {
	return &editReader{t: t, queries: queries, results: make([][][]*string, len(queries)), stale: map[int]bool{}}
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func countingDial(bytes *atomic.Int64) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return countedConn{conn, bytes}, err
	}
}

// open asks again while the node says to, as after a stall.
func (r *editReader) open(node *local.Node, token string) (status int) {
	r.t.Helper()
	var queries []map[string]string
	for _, sql := range r.queries {
		queries = append(queries, map[string]string{"sql": sql})
	}
	body, err := json.Marshal(map[string]any{"queries": queries})
	check(r.t, err)
	for ctx := bounded(r.t); status == 0 || status == http.StatusServiceUnavailable; {
		if r.body != nil {
			r.body.Close()
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.Replace(node.URL, "ws", "http", 1)+"/live", strings.NewReader(string(body)))
		check(r.t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "Last-Event-Id": {r.id}}
		response, err := (&http.Transport{DialContext: countingDial(&r.bytes)}).RoundTrip(request)
		check(r.t, err)
		r.t.Cleanup(func() { response.Body.Close() })
		r.body, r.lines, status = response.Body, bufio.NewReader(response.Body), response.StatusCode
	}
	return status
}

func (r *editReader) next() (event editEvent) {
	r.t.Helper()
	for {
		line, err := r.lines.ReadString('\n')
		check(r.t, err)
		switch field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); field {
		case "data":
			check(r.t, json.Unmarshal([]byte(value), &event))
		case "id":
			r.id = value
		case "":
			r.apply(&event)
			return event
		}
	}
}

func (r *editReader) apply(event *editEvent) {
	if event.Code != "" {
		return
	}
	if event.Position < r.position {
		r.t.Fatalf("%s came after %s", event.Position, r.position)
	}
	r.position = event.Position
	for _, reset := range event.Resets {
		r.results[reset.Query], r.reasons = reset.Rows, append(r.reasons, reset.Reason)
		delete(r.stale, reset.Query)
	}
	for _, edit := range event.Edits {
		var query int
		var from, to *int
		var row []*string
		for i, part := range []any{&query, &from, &to} {
			check(r.t, json.Unmarshal(edit[i], part))
		}
		rows := r.results[query]
		if from == nil {
			check(r.t, json.Unmarshal(edit[3], &row))
		} else {
			var cells map[int]*string
			check(r.t, json.Unmarshal(edit[3], &cells))
			row = slices.Clone(rows[*from])
			rows = slices.Delete(rows, *from, *from+1)
			for column, cell := range cells {
				row[column] = cell
			}
		}
		if to != nil {
			rows = slices.Insert(rows, *to, row)
		}
		r.results[query] = rows
	}
	for _, query := range event.Stale {
		r.stale[query] = true
	}
}

// nextStep skips progress.
func (r *editReader) nextStep() editEvent {
	r.t.Helper()
	for {
		if event := r.next(); len(event.Resets)+len(event.Edits)+len(event.Stale) > 0 || event.Code != "" {
			return event
		}
	}
}

func (r *editReader) want(results [][][]*string) {
	r.t.Helper()
	if diff := cmp.Diff(results, r.results); diff != "" {
		r.t.Fatalf("at %s (-want +got):\n%s", r.position, diff)
	}
}

func textRows(t *testing.T, db *pgx.Conn, queries ...string) (results [][][]*string) {
	t.Helper()
	for _, sql := range queries {
		answer := db.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
		check(t, answer.Err)
		rows := [][]*string{}
		for _, values := range answer.Rows {
			row := make([]*string, len(values))
			for i, value := range values {
				if value != nil {
					row[i] = new(string(value))
				}
			}
			rows = append(rows, row)
		}
		results = append(results, rows)
	}
	return results
}

func TestAStreamOfEditsGoesOnFromAnyEventOnAnyNode(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 2}, nil)
	db, random := pgtest.Connect(t, cluster.DB), rand.New(rand.NewPCG(4, 54))
	// The first result takes several records of held rows.
	pgtest.Exec(t, cluster.DB, "INSERT INTO letters SELECT n, 'private-blue', repeat('x', 900) || n FROM generate_series(10, 70) n")
	queries := []string{"SELECT id, body FROM letters %s ORDER BY id", "SELECT id, urgent FROM letters %s ORDER BY urgent, id DESC LIMIT 5", "SELECT count(*), sum(id) FROM letters %s"}
	var asked, filtered []string
	for _, query := range queries {
		asked, filtered = append(asked, fmt.Sprintf(query, "")), append(filtered, fmt.Sprintf(query, "WHERE team = 'private-blue'"))
	}
	r := newEditReader(t, asked...)
	token := func(round int) string {
		return sign(t, cluster.JWTSecret, map[string]any{"sub": "private-bob", "role": "authenticated", "iat": round})
	}
	r.open(cluster.Nodes[0], token(0))
	r.next()
	last := textRows(t, db, filtered...)
	r.want(last)

	var unread [][][][]*string
	for round := range 25 {
		for range 1 + random.IntN(6) {
			id := 55 + random.IntN(20)
			_, err := db.Exec(t.Context(), []string{
				fmt.Sprintf("INSERT INTO letters VALUES (%d, 'private-blue', E'a\\n\\nid: \"€') ON CONFLICT DO NOTHING", id),
				fmt.Sprintf("DELETE FROM letters WHERE id = %d", id),
				fmt.Sprintf("UPDATE letters SET urgent = NOT urgent, body = nullif(id %% 3, %d) WHERE id >= %d", round%3, id),
				fmt.Sprintf("UPDATE letters SET team = 'private-red', body = 'hidden' WHERE id = %d", id),
			}[random.IntN(4)])
			check(t, err)
			if now := textRows(t, db, filtered...); !cmp.Equal(now, last) {
				unread, last = append(unread, now), now
			}
		}
		// Each commit is an event of its own. The cut leaves some unread.
		for leave := random.IntN(4) * min(1, 24-round); len(unread) > leave; unread = unread[1:] {
			r.nextStep()
			r.want(unread[0])
		}
		r.open(cluster.Nodes[random.IntN(2)], token(round))
	}
	if want := []string{"initial", "initial", "initial"}; !slices.Equal(r.reasons, want) {
		t.Errorf("the resets were %v", r.reasons)
	}

	pgtest.Exec(t, cluster.DB, "REVOKE SELECT ON letters FROM authenticated")
	if event := r.nextStep(); event.Code != "42501" || event.Query == nil {
		t.Errorf("got %+v", event)
	}
	r = newEditReader(t, "SELECT 1", asked[0])
	r.open(cluster.Nodes[0], token(0))
	body, err := io.ReadAll(r.body)
	check(t, err)
	var failure editEvent
	check(t, json.Unmarshal(body, &failure))
	if failure.Code != "42501" || failure.Query == nil || *failure.Query != 1 {
		t.Errorf("before the first event, it got %s", body)
	}
}

func TestTheIDOfAnEventBuysNobodyElseThePast(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	const blue = "SELECT body FROM letters WHERE id = 2"
	ann, bob := userToken(t, cluster.JWTSecret, "private-ann"), userToken(t, cluster.JWTSecret, "private-bob")
	first := newEditReader(t, blue)
	first.open(cluster.Nodes[0], bob)
	first.next()
	pgtest.Exec(t, cluster.DB, "UPDATE letters SET body = 'past' WHERE id = 2")
	pgtest.Exec(t, cluster.DB, "UPDATE letters SET body = 'now' WHERE id = 2")
	flipped := func(place int) string {
		raw, err := base64.RawURLEncoding.DecodeString(first.id)
		check(t, err)
		raw[(place+len(raw))%len(raw)] ^= 1
		return base64.RawURLEncoding.EncodeToString(raw)
	}
	for name, try := range map[string]struct {
		token, id string
		queries   []string
		reason    string
	}{
		"another user with the same rows":  {ann, first.id, []string{blue}, "claims"},
		"another query with the same rows": {bob, first.id, []string{blue + " AND true"}, "mismatch"},
		"more queries":                     {bob, first.id, []string{blue, blue}, "initial"},
		"another hash":                     {bob, flipped(1), []string{blue}, "mismatch"},
		"another seal":                     {bob, flipped(-1), []string{blue}, "mismatch"},
		"a false mark of staleness":        {bob, flipped(5), []string{blue}, "schema"},
	} {
		r := newEditReader(t, try.queries...)
		r.id = try.id
		r.open(cluster.Nodes[0], try.token)
		for len(r.reasons) == 0 {
			// Only the owner of the seal gets a new one before the reset.
			if event := r.next(); len(event.Edits) > 0 || len(event.Resets) == 0 && try.reason != "schema" {
				t.Fatalf("%s got %+v", name, event)
			}
		}
		if got := *r.results[0][0][0]; r.reasons[0] != try.reason || got != "now" {
			t.Errorf("%s got %q by the resets %v", name, got, r.reasons)
		}
	}
	for _, id := range []string{"7", "AAAA", "not an ID", first.id[:20]} {
		first.id = id
		if status := first.open(cluster.Nodes[0], bob); status != http.StatusBadRequest {
			t.Errorf("the ID %q got the status %d", id, status)
		}
	}
}

// It also times a step, from before its commit, on small and large results.
func TestAMapCostsUnderThreeTimesTheBinaryProtocolsBytes(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	db, random, token := pgtest.Connect(t, cluster.DB), rand.New(rand.NewPCG(5, 54)), userToken(t, cluster.JWTSecret, "ann")
	pgtest.Exec(t, cluster.DB, `CREATE TABLE vans (id int PRIMARY KEY, name text, lat float8, lng float8, seen_at timestamptz);
		GRANT SELECT ON vans TO authenticated;
		INSERT INTO vans SELECT n, 'Van ' || n, 51 + n / 7001.0, n / 7003.0, now() FROM generate_series(1, 10000) n`)
	created, err := audit.CurrentPosition(t.Context(), cluster.DB)
	check(t, err)
	for vans, moves := range map[int]int{10: 50, 250: 1000, 10_000: 50} {
		sql := fmt.Sprintf("SELECT id, name, lat, lng, seen_at FROM vans WHERE id <= %d ORDER BY id", vans)
		var binaryBytes atomic.Int64
		c, err := client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: token, Dial: countingDial(&binaryBytes)})
		check(t, err)
		t.Cleanup(c.Close)
		_, err = c.Subscribe(client.Query{SQL: sql, After: created}).Wait(bounded(t))
		check(t, err)

		r, began := newEditReader(t, sql), time.Now()
		r.open(cluster.Nodes[0], token)
		r.next()
		loaded, steps := time.Since(began), []time.Duration{}
		for range moves {
			began = time.Now()
			_, err := db.Exec(t.Context(), "UPDATE vans SET lat = $1, lng = $2, seen_at = now() WHERE id = $3", 51+random.Float64(), random.Float64(), 1+random.IntN(vans))
			check(t, err)
			r.nextStep()
			steps = append(steps, time.Since(began))
		}
		r.want(textRows(t, db, sql))
		check(t, c.Reach(bounded(t), r.position))
		slices.Sort(steps)
		t.Logf("%d vans: first result in %s, median step %s, %d bytes for %d", vans, loaded, steps[len(steps)/2], r.bytes.Load(), binaryBytes.Load())
		if vans == 250 && r.bytes.Load() >= 3*binaryBytes.Load() {
			t.Error("that is too many")
		}
		c.Close()
		r.body.Close()
	}
}
