package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
)

// askAndCloseHalf sends a request as nc -N does.
func askAndCloseHalf(t *testing.T, cluster *local.Cluster, target, body string) *http.Response {
	t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.Nodes[0].URL, "ws://"))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	deadline, _ := bounded(t).Deadline()
	check(t, conn.SetDeadline(deadline))
	token := userToken(t, cluster.JWTSecret, "private-bob")
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", target, token, len(body), body)
	check(t, err)
	check(t, conn.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	response.Body = struct {
		io.Reader
		io.Closer
	}{response.Body, conn} // Its own Close would read a stream to the end.
	return response
}

func TestACallerMayCloseItsHalfOfTheSocket(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	for _, c := range []struct{ target, body, want string }{
		{"POST /query", `{"queries": [{"sql": "SELECT body FROM letters WHERE id = 2"}]}`, "private-two"},
		{"POST /query", `{"queries": [{"sql": "SELECT 1"}], "after": "FF/0"}`, "closed its half"},
	} {
		for got := ""; !strings.Contains(got, c.want); {
			response := askAndCloseHalf(t, cluster, c.target, c.body)
			got = ""
			for lines := bufio.NewScanner(response.Body); !strings.Contains(got, c.want) && lines.Scan(); {
				got += lines.Text()
			}
			response.Body.Close()
			// A node without a core may need longer than such a caller is given, and then says so.
			if !strings.Contains(got, c.want) && !strings.Contains(got, "closed its half") {
				t.Fatalf("%s %s gave %s: %s", c.target, c.body, response.Status, got)
			}
		}
	}
}

// A stream that lingered would go on counting among its user's connections.
func TestAStreamEndsWithItsInput(t *testing.T) {
	t.Parallel()
	response := askAndCloseHalf(t, startLetters(t, local.Config{Nodes: 1}, nil), "GET /live?sql=SELECT+body+FROM+letters", "")
	defer response.Body.Close()
	for lines, events := bufio.NewScanner(response.Body), 0; lines.Scan(); {
		if events += strings.Count(lines.Text(), "event: progress"); events > 3 || strings.Contains(lines.Text(), "XX000") {
			t.Fatalf("after %d events of progress it sent %s", events, lines.Text())
		}
	}
}

func TestLimitsGoByWhatAQueryBecomes(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, map[string]string{"FANLIGHT_MAX_RESULT_MIB": "1", "FANLIGHT_MAX_SQL_BYTES": "100000"})
	var swelling []string
	for i := range 8 {
		swelling = append(swelling, fmt.Sprintf("$%d::jsonb IS NULL", i+1))
	}
	for name, c := range map[string]struct {
		sql    string
		params []string
		want   string
	}{
		"nested rows":         {sql: "SELECT " + strings.Repeat("ROW(", 21) + `body || '"'` + strings.Repeat(")", 21) + " FROM letters", want: "result is larger"},
		"bytes":               {sql: "SELECT repeat('x', 1050000)::bytea", want: "result is larger"},
		"bytes that fit":      {sql: "SELECT repeat('x', 1040000)::bytea", want: `x7878`},
		"a numeric's zeros":   {sql: "SELECT round(id - id, 4000)" + strings.Repeat(", round(id - id, 4000)", 1100) + " FROM letters", want: "result is larger"},
		"text that fits":      {sql: "SELECT repeat('x', 1040000)", want: `"rows":[["xxx`},
		"short parameters":    {"SELECT " + strings.Join(swelling, ", "), slices.Repeat([]string{"[" + strings.Repeat("1e131000,", 110) + "1]"}, 8), "54000"},
		"an answer's history": {sql: "SELECT 1", want: `","history":"`},
		"a raised limit":      {sql: "SELECT 'long'" + strings.Repeat(" ", 70_000), want: `"rows":[["long"]`},
		"past a raised limit": {sql: "SELECT 1" + strings.Repeat(" ", 100_000), want: "the limit is 100000"},
	} {
		body, err := json.Marshal(map[string]any{"queries": []any{map[string]any{"sql": c.sql, "params": c.params}}})
		check(t, err)
		request, err := http.NewRequestWithContext(bounded(t), http.MethodPost, strings.Replace(cluster.Nodes[0].URL, "ws", "http", 1)+"/query", strings.NewReader(string(body)))
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+userToken(t, cluster.JWTSecret, "private-bob"))
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		answer, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || !strings.Contains(string(answer), c.want) {
			t.Errorf("%s: got %.200s and %v, want %s", name, answer, err, c.want)
		}
	}
}
