package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

// waitAudited waits for a line, and gives it with the whole log.
func waitAudited(t *testing.T, path, what string, is func(*auditlog.Line) bool) (line auditlog.Line, log string) {
	t.Helper()
	testkit.Eventually(t, what, func() bool {
		text, err := os.ReadFile(path)
		check(t, err)
		log = string(text)
		for text := range strings.Lines(log[:strings.LastIndex(log, "\n")+1]) {
			line = auditlog.Line{}
			if check(t, json.Unmarshal([]byte(text), &line)); is(&line) {
				return true
			}
		}
		return false
	})
	return line, log
}

func TestTheAuditLogSaysWhoReadWhatAndHoldsNoData(t *testing.T) {
	t.Parallel()
	cluster := startDatabase(t, local.Config{Nodes: 3})
	pgtest.Exec(t, cluster.DB, lettersSchema)
	check(t, cluster.PrepareNodes(bounded(t), nil))
	paths := []string{filepath.Join(t.TempDir(), "a.jsonl"), filepath.Join(t.TempDir(), "b.jsonl"), "/dev/full"}
	if _, err := os.Stat(paths[2]); err != nil {
		t.Skip("there is no device that is always full")
	}
	for i, node := range cluster.Nodes {
		node.Command = append(node.Command, "--audit-log", paths[i])
		check(t, node.Start())
	}
	check(t, cluster.WaitReady(bounded(t)))
	ann, bob := userToken(t, cluster.JWTSecret, "private-ann"), userToken(t, cluster.JWTSecret, "private-bob")
	for _, node := range cluster.Nodes {
		c := connect(t, client.Config{URLs: []string{node.URL}, Token: ann})
		check(t, firstResult(t, c, literalQuery).Err)
		if err := firstResult(t, c, "SELECT body::int FROM letters").Err; codeOf(err) != "22P02" {
			t.Errorf("a bad cast gave %v", err)
		}
	}
	openEvents(t, cluster.Nodes[1], bob)
	wantVerdict(t, cluster.Nodes[1], bob+"x", http.StatusUnauthorized)
	untilItPasses(t, "revoke", "--admin", cluster.Nodes[0].Admin, "--claim", "role=authenticated")
	wantVerdict(t, cluster.Nodes[0], bob, http.StatusUnauthorized)

	var all string
	want := func(node int, event auditlog.Event, sub, part string) auditlog.Line {
		t.Helper()
		line, log := waitAudited(t, paths[node], fmt.Sprint(event, " of ", sub, " with ", part), func(l *auditlog.Line) bool {
			return l.Event == event && l.Sub == sub && l.Remote != "" && strings.Contains(fmt.Sprint(l.Query, l.Code, l.Reason, l.Revocation), part)
		})
		all += log
		return line
	}
	for node := range 2 {
		subscribed := want(node, auditlog.Subscribe, "private-ann", "SELECT id FROM letters WHERE body <> ? AND urgent")
		waitAudited(t, paths[node], "that connection's sign-in", func(l *auditlog.Line) bool { return l.Event == auditlog.SignIn && l.Party == subscribed.Party })
		want(node, auditlog.Refusal, "private-ann", "22P02")
		want(node, auditlog.Refusal, "private-ann", "revoked")
	}
	want(0, auditlog.Revocation, "", "role=authenticated")
	want(0, auditlog.Refusal, "private-bob", "revoked")
	want(1, auditlog.Subscribe, "private-bob", allLetters)
	want(1, auditlog.Refusal, "", "28000")
	all = strings.NewReplacer(`"sub":"private-ann"`, "", `"sub":"private-bob"`, "").Replace(all)
	for _, secret := range append(strings.Split(ann+"."+bob, "."), "private-") {
		if strings.Contains(all, secret) {
			t.Errorf("%q shows in:\n%s", secret, all)
		}
	}
	waitForProblem(t, cluster.Nodes[0], "The audit log of "+cluster.Nodes[2].Address()+" cannot be written")
}

func waitForProblem(t *testing.T, asked *local.Node, part string) (c status.Cluster) {
	t.Helper()
	testkit.Eventually(t, "the problem "+part, func() bool {
		c = clusterStatus(t, asked)
		return slices.ContainsFunc(c.Problems, func(problem string) bool { return strings.Contains(problem, part) })
	})
	return c
}

// receiver takes spans by OTLP over HTTP.
type receiver struct {
	sync.Mutex
	spans []*otlp.Span
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var export collector.ExportTraceServiceRequest
	body, err := io.ReadAll(request.Body)
	if err != nil || request.URL.Path != "/v1/traces" || proto.Unmarshal(body, &export) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	r.Lock()
	defer r.Unlock()
	for _, resource := range export.GetResourceSpans() {
		for _, scope := range resource.GetScopeSpans() {
			r.spans = append(r.spans, scope.GetSpans()...)
		}
	}
}

// named gives the spans of a name whose text, in protobuf's format, has a part.
func (r *receiver) named(name, part string) []*otlp.Span {
	r.Lock()
	defer r.Unlock()
	return slices.DeleteFunc(slices.Clone(r.spans), func(s *otlp.Span) bool { return s.GetName() != name || !strings.Contains(s.String(), part) })
}

func TestOneUsersTroubleShowsInInspectAndInSpans(t *testing.T) {
	t.Parallel()
	spans := new(receiver)
	server := httptest.NewServer(spans)
	t.Cleanup(server.Close)
	cluster := startLetters(t, local.Config{Nodes: 3}, map[string]string{"FANLIGHT_OTLP_ENDPOINT": server.URL})
	first := cluster.Nodes[0]
	subscribeOnTwoNodes(t, cluster)
	inMilliseconds := map[string]any{"sub": "private-ann", "role": "authenticated", "exp": int64(1_800_000_000_000)}
	ann := connect(t, client.Config{URLs: []string{cluster.Nodes[2].URL}, Token: sign(t, cluster.JWTSecret, inMilliseconds)})
	ann.Subscribe(client.Query{SQL: "SELECT count(*) FROM letters", After: 1 << 60})

	var user status.User
	testkit.Eventually(t, "both her connections, and the wait", func() bool {
		user = status.User{}
		check(t, json.Unmarshal([]byte(output(t, 0, "inspect", "--admin", first.Admin, "--sub", "private-ann", "--json")), &user))
		slices.SortFunc(user.Connections, func(a, b status.Connection) int { return len(a.Subscriptions) - len(b.Subscriptions) })
		if len(user.Connections) != 2 || len(user.Connections[0].Subscriptions) != 1 || len(user.Connections[1].Subscriptions) != 3 || user.Connections[1].Busy {
			return false
		}
		return strings.Contains(user.Connections[0].Subscriptions[0].WaitsFor, "which its client named")
	})
	live := user.Connections[1]
	if s := live.Subscriptions[0]; live.Node != cluster.Nodes[1].Address() || live.Sub != "private-ann" || s.SQL != allLetters || s.Rows != 2 {
		t.Errorf("her live connection is %+v", live)
	}
	testkit.Eventually(t, "the same as text", func() bool {
		text := output(t, 0, "inspect", "--admin", first.Admin, "--claim", "sub=private-ann")
		if strings.Contains(strings.ReplaceAll(text, "private-ann", ""), "private-") {
			t.Fatalf("another user or a value shows in:\n%s", text)
		}
		return strings.Contains(text, "body <> ?") && strings.Contains(text, "has waited")
	})
	wantParts(t, output(t, 0, "inspect", "--admin", first.Admin, "--sub", "private-an"), "No node has")
	_, metrics := get(t, cluster.Nodes[1].Admin+"/metrics")
	if !strings.Contains(metrics, "\nfanlight_first_result_seconds_count ") || strings.Contains(metrics, "\nfanlight_first_result_seconds_count 0\n") {
		t.Error("no first result was timed")
	}

	var root *otlp.Span
	testkit.Eventually(t, "the spans of her sign-in and a first result", func() bool {
		roots := slices.DeleteFunc(spans.named("subscribe", "body <> ?"), func(s *otlp.Span) bool { return !strings.Contains(s.String(), `"answered"`) })
		if len(roots) > 0 {
			root = roots[0]
		}
		return root != nil && len(spans.named("sign_in", "private-ann")) > 0
	})
	at := root.GetStartTimeUnixNano()
	for _, name := range []string{"wait", "plan", "first_result"} { // They end before their parent, and so have arrived.
		stages := slices.DeleteFunc(spans.named(name, ""), func(s *otlp.Span) bool { return !slices.Equal(s.GetParentSpanId(), root.GetSpanId()) })
		if len(stages) != 1 || stages[0].GetStartTimeUnixNano() != at {
			t.Fatalf("the stage %s of %v is %v", name, root, stages)
		}
		at = stages[0].GetEndTimeUnixNano()
	}
	if at != root.GetEndTimeUnixNano() || len(spans.named("subscribe", "private-literal")) > 0 {
		t.Errorf("the stages end at %d, or a literal shows, in %v", at, root)
	}
}

func TestStatusNamesTheCause(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 3}, map[string]string{"FANLIGHT_MAX_QUERY_TIME": "10m", "FANLIGHT_MAX_EXAMINED_ROWS": "1000000000000"})
	first := cluster.Nodes[0]
	const endless = "SELECT count(*) FROM generate_series(1, 200000) a WHERE md5(repeat(a::text, 500000)) = ''"
	c := connect(t, client.Config{URLs: []string{cluster.Nodes[1].URL}, Token: userToken(t, cluster.JWTSecret, "private-ann")})
	c.Subscribe(client.Query{SQL: endless})
	wantParts(t, strings.Join(waitForProblem(t, first, "The query that most of them wait for is: SELECT count(*) FROM generate_series(?").Problems, "\n"), "1 waiting")
	testkit.Eventually(t, "inspect shows the wait of a user who is busy", func() bool {
		return strings.Contains(output(t, 0, "inspect", "--admin", first.Admin, "--sub", "private-ann"), " has waited ")
	})
	c.Close()

	wantOnly := func(cause string) {
		t.Helper()
		testkit.Eventually(t, "the database alone is blamed, with "+cause, func() bool {
			problems := clusterStatus(t, first).Problems
			return len(problems) == 1 && strings.HasPrefix(problems[0], "The nodes cannot use the database ("+cause)
		})
	}
	check(t, cluster.Primary.Pause())
	wantOnly("it does not answer")
	cluster.Primary.Kill()
	wantOnly("connection refused")
}
