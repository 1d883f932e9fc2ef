package clients

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// poorProxy stands before the application's server. Of each eight requests it refuses one, holds one up until the
// page has given up on it, and drops the answer to one.
type poorProxy struct {
	backend  string
	database atomic.Pointer[string]
	closed   atomic.Bool
	requests atomic.Int64
	// turnedAway counts the writes that came with another user's cookie.
	turnedAway atomic.Int64
	// late counts the requests that are held up.
	late atomic.Int64
}

func (p *poorProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	note, err := io.ReadAll(r.Body)
	if err != nil || p.closed.Load() {
		panic(http.ErrAbortHandler)
	}
	header := r.Header.Clone()
	switch p.requests.Add(1) % 8 {
	case 2:
		http.Error(w, "<html>Forbidden</html>", http.StatusForbidden)
	case 4:
		p.late.Add(1)
		defer p.late.Add(-1)
		<-r.Context().Done()
		time.Sleep(500 * time.Millisecond)
		p.forward(header, note)
	case 7:
		p.forward(header, note)
		w.Header().Set("Content-Length", "100") // With no head at all, the browser would try again by itself.
	default:
		_, _ = w.Write(p.forward(header, note))
	}
}

func (p *poorProxy) forward(header http.Header, note []byte) []byte {
	request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, p.backend, bytes.NewReader(note))
	request.Header = header
	header.Set("X-Database", *p.database.Load())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	if bytes.Contains(answer, []byte("another user's")) {
		p.turnedAway.Add(1)
	}
	return answer
}

// startBackend runs the application's server, and gives its URL.
func startBackend(t *testing.T, db string) string {
	cmd := exec.CommandContext(t.Context(), "node", filepath.Join(jstest.Build(t), "dist/test/browser/backend.js"), db)
	cmd.Stderr = os.Stderr
	output, err := cmd.StdoutPipe()
	testkit.Check(t, err)
	testkit.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	port, err := bufio.NewReader(output).ReadString('\n')
	testkit.Check(t, err)
	return "http://127.0.0.1:" + strings.TrimSpace(port)
}

// fieldwork is one device with two tabs, an application's server, a node, and a primary with a standby.
type fieldwork struct {
	t                *testing.T
	primary, standby *pgtest.Server
	cluster          *local.Cluster
	proxy            *poorProxy
	network          *network
	site, profile    string
	tabs             [2]*browsertest.Page
	// written has each user's notes that must commit, in order.
	written map[string][]string
}

func newFieldwork(t *testing.T) *fieldwork {
	f := &fieldwork{t: t, primary: pgtest.Start(t), network: newNetwork(t), profile: t.TempDir(), written: map[string][]string{}}
	db := f.primary.URL()
	pgtest.Exec(t, db, `DO $$ BEGIN CREATE ROLE authenticated; EXCEPTION WHEN duplicate_object THEN END $$;
		CREATE TABLE notes (id serial PRIMARY KEY, owner text, text text CHECK (text NOT LIKE '%!'));
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON notes USING (owner = current_setting('request.jwt.claims', true)::jsonb ->> 'sub');
		GRANT SELECT ON notes TO authenticated`)
	f.proxy = &poorProxy{backend: startBackend(t, db)}
	f.proxy.database.Store(&db)
	f.standby = f.primary.NewStandby(t)

	var err error
	f.cluster, err = local.Start(t.Context(), local.Config{Binary: program.Path(t), Nodes: 1, DB: db, Dir: t.TempDir()})
	testkit.Check(t, err)
	t.Cleanup(func() { testkit.Check(t, f.cluster.Close()) })
	testkit.Check(t, f.cluster.PrepareNodes(t.Context(), nil))
	node, first := f.cluster.Nodes[0], f.hostOf(f.primary)
	node.Env["FANLIGHT_DB"] = strings.Replace(node.Env["FANLIGHT_DB"], first, first+","+f.hostOf(f.standby), 1)
	testkit.Check(t, node.Start())
	testkit.Check(t, f.cluster.WaitReady(t.Context()))
	f.network.lead(node)

	pages, err := url.Parse(serveScript(t, "test/browser/outbox.ts"))
	testkit.Check(t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(pages))
	routes.Handle("/api", f.proxy)
	site := httptest.NewServer(routes)
	t.Cleanup(site.Close)
	f.site = site.URL
	return f
}

func (f *fieldwork) hostOf(server *pgtest.Server) string {
	address, err := url.Parse(server.URL())
	testkit.Check(f.t, err)
	return address.Host
}

// pageOf is the application's URL after a new sign-in.
func (f *fieldwork) pageOf(user string) string {
	token, err := auth.Sign(f.cluster.JWTSecret, map[string]any{"sub": user, "role": "authenticated", "sid": local.NewSecret()})
	testkit.Check(f.t, err)
	return f.site + "?" + url.Values{"url": {f.network.url}, "user": {user}, "token": {token}}.Encode()
}

func (f *fieldwork) launch(user string) {
	f.tabs[0] = browsertest.OpenProfile(f.t, f.profile, f.pageOf(user))
	f.tabs[1] = f.tabs[0].NewTab(f.pageOf(user))
}

func (f *fieldwork) write(tab int, user string) {
	text := fmt.Sprint(user, len(f.written[user]))
	f.tabs[tab].Eval(fmt.Sprintf("client.write('add', %q)", text), nil)
	f.written[user] = append(f.written[user], text)
}

func (f *fieldwork) committed(user string) (texts []string) {
	conn := pgtest.Connect(f.t, *f.proxy.database.Load())
	defer conn.Close(f.t.Context())
	testkit.Check(f.t, conn.QueryRow(f.t.Context(), "SELECT array_agg(text ORDER BY id) FROM notes WHERE owner = $1", user).Scan(&texts))
	return texts
}

// settle waits until a tab has sent all, and compares it and the database with what was written.
func (f *fieldwork) settle(tab int, user string) {
	f.t.Helper()
	f.tabs[tab].Eval("client.outbox.ready()", nil)
	f.tabs[tab].WaitFor("waiting().length === 0")
	testkit.Eventually(f.t, "the requests that were held up have arrived", func() bool { return f.proxy.late.Load() == 0 })
	if got := f.committed(user); !slices.Equal(got, f.written[user]) {
		f.t.Fatalf("the database has %q, want %q", got, f.written[user])
	}
	f.tabs[tab].WaitFor(fmt.Sprintf("list.result.state === 'live' && shown().join() === %q", strings.Join(f.written[user], ",")))
}

// failOver loses a commit whose answer the device has, but that no node has confirmed to it.
func (f *fieldwork) failOver(user string) {
	t, confirmed := f.t, len(f.written[user])
	standby := pgtest.Connect(t, f.standby.URL())
	testkit.Eventually(t, "the standby has every note", func() bool {
		var count int
		testkit.Check(t, standby.QueryRow(t.Context(), "SELECT count(*) FROM notes WHERE owner = $1", user).Scan(&count))
		return count == confirmed
	})
	f.standby.Stop(t)
	f.network.cut()
	for tab := range 2 {
		f.write(tab, user)
	}
	testkit.Eventually(t, "a commit that the standby lacks", func() bool { return len(f.committed(user)) > confirmed })
	f.primary.Crash(t)
	f.standby.Restart(t)
	f.standby.Promote(t)
	f.proxy.database.Store(new(f.standby.URL()))
	node := f.cluster.Nodes[0]
	testkit.Eventually(t, "the node follows the new primary", func() bool {
		return exec.CommandContext(t.Context(), program.Path(t), "follow", "--admin", node.Admin, f.hostOf(f.standby)).Run() == nil
	})
	f.network.lead(node)
}

func TestEachOfflineWriteCommitsOnceInOrderAsItsOwnUser(t *testing.T) {
	t.Parallel()
	f := newFieldwork(t)
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))

	f.proxy.closed.Store(true)
	for range 3 {
		f.launch("ann")
		for range 4 {
			f.write(random.IntN(2), "ann")
		}
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		f.tabs[0].Kill()
		f.proxy.closed.Store(false)
	}
	f.launch("ann")
	f.tabs[1].Eval("client.write('add', 'ann!')", nil)
	f.settle(0, "ann")
	f.tabs[0].WaitFor("client.outbox.writes.length === 1 && client.outbox.writes[0].refusal.code === '23514'")

	f.failOver("ann")
	f.settle(1, "ann")

	// Ann does not sign out, so her other tab stays open, and sends with bob's cookie.
	f.proxy.closed.Store(true)
	f.write(0, "ann")
	f.tabs[0].Navigate(f.pageOf("bob"))
	f.proxy.closed.Store(false)
	for range 3 {
		f.write(0, "bob")
	}
	testkit.Eventually(t, "a write with the wrong cookie", func() bool {
		f.tabs[1].Eval("client.reconnect()", nil)
		return f.proxy.turnedAway.Load() > 0
	})
	f.settle(0, "bob")
	f.tabs[0].Navigate(f.pageOf("ann"))
	f.settle(0, "ann")

	f.proxy.closed.Store(true)
	f.write(0, "ann")
	var unsent int
	if f.tabs[0].Eval("client.signOut().then(() => 0, (error) => error.count)", &unsent); unsent != 2 {
		t.Errorf("the sign-out told of %d writes", unsent)
	}
	f.tabs[1].WaitFor("list.result.error?.message === 'the user has signed out' && client.outbox.writes.length === 0")
	f.proxy.closed.Store(false)
	f.tabs[0].Navigate(f.pageOf("ann"))
	f.settle(0, "ann")

	// The browser freezes a tab while that is trying to send.
	f.tabs[0].Eval("weakSignal.on = true", nil)
	f.write(0, "ann")
	f.tabs[0].WaitFor("weakSignal.hung >= 3")
	f.tabs[0].Freeze()
	f.tabs[1].Navigate(f.pageOf("ann"))
	f.write(1, "ann")
	f.settle(1, "ann")
	t.Logf("%d requests", f.proxy.requests.Load())
}
