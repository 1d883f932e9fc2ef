package clients

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// network is a phone's way to a node. It counts the bytes of both directions.
type network struct {
	url string
	// target is the node's address, or nil while there is no signal.
	target atomic.Pointer[string]
	bytes  atomic.Int64
	links  sync.Map
}

func newNetwork(t *testing.T) *network {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	n := &network{url: "ws://" + listener.Addr().String()}
	t.Cleanup(func() { listener.Close(); n.cut() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go n.relay(conn)
		}
	}()
	return n
}

func (n *network) relay(phone net.Conn) {
	defer phone.Close()
	n.links.Store(phone, nil)
	target := n.target.Load()
	if target == nil {
		return
	}
	node, err := net.Dial("tcp", *target)
	if err != nil {
		return
	}
	defer node.Close()
	go func() { _, _ = io.Copy(phone, io.TeeReader(node, n)); phone.Close() }()
	_, _ = io.Copy(node, io.TeeReader(phone, n))
}

func (n *network) Write(p []byte) (int, error) {
	n.bytes.Add(int64(len(p)))
	return len(p), nil
}

func (n *network) lead(to *local.Node) {
	n.bytes.Store(0)
	n.target.Store(new(strings.TrimPrefix(to.URL, "ws://")))
}

func (n *network) cut() {
	n.target.Store(nil)
	for link := range n.links.Range {
		link.(net.Conn).Close()
	}
}

// phone is one browser, with the technicians' app.
type phone struct {
	*browsertest.Page
	t       *testing.T
	site    string
	cluster *local.Cluster
	network *network
}

// newPhone starts two nodes on PostgreSQL, where ann has 4,400 jobs and bob has 3.
func newPhone(t *testing.T, history time.Duration) *phone {
	site := serveScript(t, "test/browser/offline.tsx")
	db := pgtest.Start(t).NewDatabase(t)
	pgtest.Exec(t, db, `DO $$ BEGIN CREATE ROLE authenticated; EXCEPTION WHEN duplicate_object THEN END $$;
		CREATE TABLE jobs (id int PRIMARY KEY, owner text, title text, state text, due_at timestamptz);
		CREATE TABLE others (id serial PRIMARY KEY);
		ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON jobs USING (owner = current_setting('request.jwt.claims', true)::jsonb ->> 'sub');
		GRANT SELECT ON jobs, others TO authenticated;
		INSERT INTO jobs SELECT n, CASE WHEN n <= 4400 THEN 'ann' ELSE 'bob' END,
			CASE WHEN n = 2 THEN 'The vault' ELSE 'Job ' || left(md5(n::text), 7) END,
			(ARRAY['open', 'done', 'held'])[1 + n * n % 7 % 3], timestamptz '2030-01-01' + n * n % 9973 * interval '7 minutes'
		FROM generate_series(1, 4403) n`)
	cluster := startNodes(t, local.Config{Nodes: 2, DB: db}, map[string]string{"FANLIGHT_HISTORY": history.String(), "FANLIGHT_COMPRESS": "true"})
	p := &phone{Page: browsertest.Open(t, "about:blank"), t: t, site: site, cluster: cluster, network: newNetwork(t)}
	p.network.lead(cluster.Nodes[0])
	return p
}

func (p *phone) token(user string) string {
	claims := map[string]any{"sub": user, "role": "authenticated", "jti": local.NewSecret(), "exp": time.Now().Add(time.Hour).Unix()}
	token, err := auth.Sign(p.cluster.JWTSecret, claims)
	testkit.Check(p.t, err)
	return token
}

// launch starts the app anew, with a new token.
func (p *phone) launch(user string) {
	p.Navigate(p.site + "?" + url.Values{"url": {p.network.url}, "token": {p.token(user)}}.Encode())
}

// expect checks what the app has rendered since its launch, apart from loading, and the steps that it got.
// A busy machine may turn the last result stale and live again.
func (p *phone) expect(renders []string, steps ...string) {
	p.t.Helper()
	p.WaitText("h1", renders[len(renders)-1])
	var seen struct{ Renders, Steps, Faults []string }
	p.Eval("seen", &seen)
	counts := func(headings []string) (counts []string) {
		for _, heading := range headings {
			if state, count, _ := strings.Cut(heading, ": "); state != "loading" {
				counts = append(counts, count)
			}
		}
		return slices.Compact(counts)
	}
	if !slices.Equal(counts(seen.Renders), counts(renders)) || steps != nil && !slices.Equal(seen.Steps, steps) || len(seen.Faults) > 0 {
		p.t.Fatalf("got %+v, want the renders %q and the steps %q", seen, renders, steps)
	}
}

// compare checks all of ann's rows against the database's.
func (p *phone) compare() {
	p.t.Helper()
	var got, want string
	p.Eval("jobs.rows.map((job) => [job.id, job.title, job.state, job.due_at / 1000].join()).join()", &got)
	testkit.Check(p.t, pgtest.Connect(p.t, p.cluster.DB).QueryRow(p.t.Context(), `SELECT string_agg(concat_ws(',', id, title, state,
		extract(epoch FROM due_at)::bigint), ',' ORDER BY id) FROM jobs WHERE owner = 'ann'`).Scan(&want))
	if got != want {
		p.t.Fatal("the page's rows differ from the database's")
	}
}

func (p *phone) waitSaved(text string, want bool) {
	p.t.Helper()
	testkit.Eventually(p.t, fmt.Sprintf("IndexedDB having %q: %t", text, want), func() (done bool) {
		p.Eval(fmt.Sprintf("saved().then((all) => all.includes(%q) === %t)", text, want), &done)
		return done
	})
}

// missHistory commits while the phone has no signal, and lets the nodes' history pass.
func (p *phone) missHistory(history time.Duration, sql string) {
	p.network.cut()
	p.commit(sql + "; INSERT INTO others DEFAULT VALUES")
	time.Sleep(history + 6*time.Second) // A node allows 5 seconds more than its history.
	p.commit("INSERT INTO others DEFAULT VALUES")
}

// commit returns when every node has the commit.
func (p *phone) commit(sql string) {
	pgtest.Exec(p.t, p.cluster.DB, sql)
	position, err := audit.CurrentPosition(p.t.Context(), p.cluster.DB)
	testkit.Check(p.t, err)
	for _, node := range p.cluster.URLs() {
		c, err := client.New(client.Config{URLs: []string{node}, Token: p.token("cat")})
		testkit.Check(p.t, err)
		err = c.WaitFor(p.t.Context(), position)
		c.Close()
		testkit.Check(p.t, err)
	}
}

func TestAnAppOpensOfflineAndCatchesUpPastTheHistory(t *testing.T) {
	t.Parallel()
	const history = time.Second
	p := newPhone(t, history)
	p.launch("ann")
	p.expect([]string{"live: 4400 jobs"})
	var plain int64 // What the rows take with no compression.
	p.Eval("jobs.rows.reduce((sum, job) => sum + 27 + `${job.id}${job.title}${job.state}`.length, 0)", &plain)
	if t.Logf("a first load of %d bytes took %d", plain, p.network.bytes.Load()); p.network.bytes.Load() > plain/3 {
		t.Error("it was not compressed")
	}
	p.waitSaved("The vault", true)
	p.waitSaved("count(*)", true)

	p.missHistory(history, "UPDATE jobs SET owner = 'cat' WHERE id = 2")
	p.launch("bob")
	p.WaitFor("jobs.error?.code === '08001'")
	p.expect([]string{"loading: 0 jobs"})
	p.launch("ann")
	p.expect([]string{"stale: 4400 jobs"})
	p.WaitText("p", "The vault")
	p.network.lead(p.cluster.Nodes[1])
	p.expect([]string{"stale: 4400 jobs", "live: 4399 jobs"}, "expired 1, expired 4399")
	p.compare()
	p.waitSaved("The vault", false)

	for i, absence := range []struct {
		name, sql string
		limit     int64
	}{
		{"no change", "SELECT", plain / 20},
		{"one changed row", "UPDATE jobs SET state = 'late' WHERE id = 2222", plain / 20},
		{"44 changed rows", "UPDATE jobs SET state = 'void' WHERE id % 100 = 7", plain / 5},
		{"all rows changed", "UPDATE jobs SET due_at = due_at + interval '1 day'", plain / 3},
	} {
		p.missHistory(history, absence.sql)
		p.launch("ann")
		p.expect([]string{"stale: 4399 jobs"})
		p.network.lead(p.cluster.Nodes[i%2])
		p.expect([]string{"stale: 4399 jobs", "live: 4399 jobs"}, "expired 1, expired 4399")
		if t.Logf("%s took %d bytes", absence.name, p.network.bytes.Load()); p.network.bytes.Load() > absence.limit {
			t.Errorf("the limit is %d", absence.limit)
		}
		p.compare()
		p.Eval("client.close()", nil)
		p.waitSaved([]string{"open", "late", "void", "open"}[i], true)
	}

	p.launch("bob")
	p.expect([]string{"live: 3 jobs"})
	p.Eval("client.signOut()", nil)
	p.waitSaved("Job", false)
	p.network.cut()
	p.launch("ann")
	p.WaitFor("jobs.error?.code === '08001'")
	p.expect([]string{"loading: 0 jobs"})
}

func TestAReopenedAppGetsEveryStepWithinTheHistory(t *testing.T) {
	t.Parallel()
	p := newPhone(t, time.Hour)
	p.launch("ann")
	p.expect([]string{"live: 4400 jobs"})
	p.waitSaved("The vault", true)
	p.waitSaved("count(*)", true)
	p.network.cut()
	for _, title := range []string{"First", "Second"} {
		pgtest.Exec(t, p.cluster.DB, fmt.Sprintf("UPDATE jobs SET title = '%s' WHERE id = 1", title))
	}
	pgtest.Exec(t, p.cluster.DB, "DELETE FROM jobs WHERE id = 2")
	p.launch("ann")
	p.expect([]string{"stale: 4400 jobs"})
	p.network.lead(p.cluster.Nodes[1])
	p.expect([]string{"stale: 4400 jobs", "live: 4399 jobs"}, "replayed update 4400", "replayed update 4400", "replayed update 1, update 4399")
	p.compare()

	p.waitSaved("Second", true)
	pgtest.Exec(t, p.cluster.DB, "REVOKE SELECT ON jobs FROM authenticated")
	p.WaitText("h1", "error: 0 jobs")
	p.waitSaved("Job", false)
}
