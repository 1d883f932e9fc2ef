package e2e

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestServerSentEvents(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1, TLS: true}, map[string]string{"FANLIGHT_MAX_USER_CONNECTIONS": "1"})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(cluster.Certificate)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	ask := func(token, form string, want int) io.ReadCloser {
		t.Helper()
		request, err := http.NewRequestWithContext(bounded(t), http.MethodPost, strings.Replace(cluster.Nodes[0].URL, "ws", "http", 1)+"/live", strings.NewReader(form))
		check(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/x-www-form-urlencoded"}}
		response, err := web.Do(request)
		check(t, err)
		t.Cleanup(func() { response.Body.Close() })
		if response.StatusCode != want {
			t.Fatalf("%.80s gave %s, want %d", form, response.Status, want)
		}
		return response.Body
	}
	form := url.Values{"sql": {"SELECT id, body FROM letters WHERE id >= $1 ORDER BY id"}, "param": {"2"}}.Encode()
	bob := userToken(t, cluster.JWTSecret, "private-bob")
	stream := bufio.NewScanner(ask(bob, form, http.StatusOK))
	wantEvent := func(name, part string) {
		t.Helper()
		var lines [3]string
		for lines[0] == "" || lines[0] == "event: progress" || lines[0] == "event: stale" || lines[0] == "event: live" {
			for i := range lines {
				if !stream.Scan() {
					t.Fatalf("the stream ended before %s: %v", name, stream.Err())
				}
				lines[i] = stream.Text()
			}
		}
		if lines[0] != "event: "+name || !strings.HasPrefix(lines[1], `data: {"event":"`+name) || !strings.Contains(lines[1], part) || lines[2] != "" {
			t.Fatalf("got %q, want %s with %s", lines, name, part)
		}
	}
	wantEvent("reset", `"rows":[["2","private-two"]]`)
	pgtest.Exec(t, cluster.DB, `UPDATE letters SET body = E'a\n\nevent: forged' WHERE id >= 2`)
	wantEvent("update", `"rows":[["2","a\n\nevent: forged"]]`)

	for i, bad := range []struct {
		token, form string
		code        int
		says        string
	}{
		{"", form, http.StatusUnauthorized, "Bearer"},
		{"a.b.c", form, http.StatusUnauthorized, "28000"},
		{"a.b.c", "sql=SELECT 100%", http.StatusUnauthorized, "28000"}, // A stranger's form is not read.
		{bob, form, http.StatusTooManyRequests, "1 connections a user"},
		{sign(t, cluster.JWTSecret, map[string]any{}), form, http.StatusForbidden, "42501"},
		{"new", "sql=SELEC", http.StatusBadRequest, "42601"},
		{"new", "sql=" + strings.Repeat("+", 70<<10), http.StatusBadRequest, "65536"},
		{"new", "sql=SELECT+1&params=1", http.StatusBadRequest, "params"},
		{"new", "sql=SELECT+1&after=soon", http.StatusBadRequest, "after"},
		{"new", "sql=SELECT 100%", http.StatusBadRequest, "--data-urlencode"},
		{"new", "", http.StatusBadRequest, "give one query"},
	} {
		if bad.token == "new" {
			bad.token = userToken(t, cluster.JWTSecret, strings.Repeat("u", i))
		}
		body, err := io.ReadAll(ask(bad.token, bad.form, bad.code))
		check(t, err)
		wantParts(t, string(body), bad.says)
	}

	// A caller that hangs up leaves nothing behind.
	hangingUp := ask(userToken(t, cluster.JWTSecret, "private-ann"), form, http.StatusOK)
	waitForMetric(t, cluster.Nodes[0], "fanlight_connections 2")
	hangingUp.Close()
	waitForMetric(t, cluster.Nodes[0], "fanlight_connections 1")

	cluster.Nodes[0].Stop()
	wantEvent("error", "57P03")
	if stream.Scan() || stream.Err() != nil {
		t.Errorf("after the last event came %q and %v", stream.Text(), stream.Err())
	}
}

func TestAStreamCarriesTheLargestResultWhateverItsBytes(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	form := url.Values{"sql": {"SELECT repeat(chr(9), 15000000) FROM letters WHERE id = 2"}}.Encode()
	request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, strings.Replace(cluster.Nodes[0].URL, "ws", "http", 1)+"/live?"+form, nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+userToken(t, cluster.JWTSecret, "private-bob"))
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	for lines, line := bufio.NewReader(response.Body), ""; strings.Count(line, `\t`) != 15000000; {
		if line, err = lines.ReadString('\n'); err != nil {
			t.Fatalf("%s: the stream ended with %.200q: %v", response.Status, line, err)
		}
	}
}

func TestAStreamStopsAmidAnEventWhenItsTokenExpires(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	form := url.Values{"sql": {"SELECT repeat(chr(9), 8000000) FROM letters WHERE id = 2"}}.Encode()
	request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, strings.Replace(cluster.Nodes[0].URL, "ws", "http", 1)+"/live?"+form, nil)
	check(t, err)
	expires := time.Now().Add(7 * time.Second).Unix()
	request.Header.Set("Authorization", "Bearer "+sign(t, cluster.JWTSecret, map[string]any{"sub": "private-bob", "role": "authenticated", "exp": expires}))
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	time.Sleep(time.Until(time.Unix(expires, 0)))
	if body, _ := io.ReadAll(response.Body); strings.Count(string(body), `\t`) == 8000000 {
		t.Error("the whole result came after the token had expired")
	}
}

// No mark can overtake an event in the caller's buffers, or leave a paused node. So each event says when it turns stale.
func TestAnEventThatIsReadLateIsMarkedStale(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	address := strings.Replace(cluster.Nodes[0].URL, "ws", "http", 1) + "/live?sql=SELECT+id+FROM+letters"
	request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, address, nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+userToken(t, cluster.JWTSecret, "private-bob"))
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	next := func() (kind string, freshUntil time.Time) {
		t.Helper()
		for lines.Scan() {
			if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
				var event struct {
					Event      string
					FreshUntil time.Time `json:"fresh_until"`
				}
				check(t, json.Unmarshal([]byte(data), &event))
				if event.FreshUntil.IsZero() != (event.Event == "stale") {
					t.Fatalf("got %s", data)
				}
				return event.Event, event.FreshUntil
			}
		}
		t.Fatalf("the stream ended: %v", lines.Err())
		return "", time.Time{}
	}

	time.Sleep(protocol.StaleAfter)
	if kind, freshUntil := next(); freshUntil.After(time.Now()) {
		t.Errorf("a %s that was read 2 s late is fresh until %v", kind, freshUntil)
	}
	for caughtUp := false; !caughtUp; {
		_, freshUntil := next()
		caughtUp = freshUntil.After(time.Now())
	}

	pgtest.Exec(t, cluster.DB, "DELETE FROM letters WHERE id = 2")
	committed := time.Now()
	for kind, freshUntil := next(); kind != "update"; kind, freshUntil = next() {
		if freshUntil.After(committed.Add(protocol.StaleAfter)) {
			t.Errorf("a result that lacks a commit from before %v is fresh until %v", committed, freshUntil)
		}
	}
}

// A process without a core marks nothing. Once it runs again, the mark must come before any result.
func TestAClientThatWasStoppedMarksItsResultBeforeItShowsAnother(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1}, nil)
	p := watchFrom(t, cluster, 0, map[string]any{"sub": "private-bob", "role": "authenticated"}, "SELECT body FROM letters WHERE id = 2")
	stale := false
	nextResult := func() {
		for e := (watched{}); e.Rows == nil; {
			p.next(t, &e)
			stale = stale || e.Event == "stale"
		}
	}
	nextResult()
	check(t, p.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(p.Process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)
	pgtest.Exec(t, cluster.DB, "UPDATE letters SET body = 'late' WHERE id = 2")
	time.Sleep(protocol.StaleAfter + 100*time.Millisecond)
	check(t, p.Process.Signal(syscall.SIGCONT))
	if nextResult(); !stale {
		t.Error("a result that had waited over 2 s came with no mark before it")
	}
}
