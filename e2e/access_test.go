package e2e

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// askLetters puts one query to a node over plain HTTP. A node that does not listen gives the code 0.
func askLetters(t *testing.T, node *local.Node, token string) (code int, body string) {
	t.Helper()
	query := strings.NewReader(fmt.Sprintf(`{"queries": [{"sql": %q}]}`, allLetters))
	request, err := http.NewRequestWithContext(bounded(t), http.MethodPost, strings.Replace(node.URL, "ws", "http", 1)+"/query", query)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// wantVerdict asks until the node judges the token, and checks that first verdict.
func wantVerdict(t *testing.T, node *local.Node, token string, want int) (body string) {
	t.Helper()
	var code int
	testkit.Eventually(t, "a verdict on the token", func() bool {
		code, body = askLetters(t, node, token)
		return code != 0 && code != http.StatusServiceUnavailable
	})
	if code != want {
		t.Fatalf("%s answers %d, want %d: %s", node.Name, code, want, body)
	}
	return body
}

// openEvents returns once a node streams the letters.
func openEvents(t *testing.T, node *local.Node, token string) (events io.Reader) {
	t.Helper()
	address := strings.Replace(node.URL, "ws", "http", 1) + "/live?sql=" + url.QueryEscape(allLetters)
	testkit.Eventually(t, "a stream", func() bool {
		request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, address, nil)
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		t.Cleanup(func() { response.Body.Close() })
		events = response.Body
		return response.StatusCode == http.StatusOK
	})
	return events
}

// untilItPasses runs a command that fails while a busy node is out of touch, and may be repeated.
func untilItPasses(t *testing.T, args ...string) {
	t.Helper()
	testkit.Eventually(t, strings.Join(args, " "), func() bool { return fanlight(t, args...).Wait() == nil })
}

func TestARevocationReachesEveryNodeAndLasts(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 3}, nil)
	tokenOf := func(sub string, issued time.Time) string {
		return sign(t, cluster.JWTSecret, map[string]any{"sub": sub, "role": "authenticated", "iat": issued.Unix()})
	}
	ann, bob, first, last := tokenOf("private-ann", time.Now()), tokenOf("private-bob", time.Now()), cluster.Nodes[0], cluster.Nodes[2]
	var anns, bobs []*client.Subscription
	for _, node := range cluster.Nodes {
		for token, list := range map[string]*[]*client.Subscription{ann: &anns, bob: &bobs} {
			subscription := connect(t, client.Config{URLs: []string{node.URL}, Token: token}).Subscribe(client.Query{SQL: allLetters})
			testkit.Eventually(t, "a first result", func() bool { return subscription.Result().State == client.Live })
			*list = append(*list, subscription)
		}
	}
	wantEnded := func(subscriptions []*client.Subscription) {
		t.Helper()
		for _, s := range subscriptions {
			testkit.Eventually(t, "the revocation", func() bool { return codeOf(s.Result().Err) == "28000" && len(s.Result().Rows) == 0 })
		}
	}
	events, began := openEvents(t, last, ann), time.Now()
	untilItPasses(t, "revoke", "--admin", first.Admin, "--claim", "sub=private-ann")
	wantEnded(anns)
	t.Logf("three nodes had closed her sockets %s after the command was started", time.Since(began))
	if _, err := io.ReadAll(events); t.Context().Err() != nil || time.Since(began) > patience/2 {
		t.Errorf("her stream went on: %v", err)
	}
	for i, node := range cluster.Nodes {
		check(t, bobs[i].Result().Err)
		wantParts(t, wantVerdict(t, node, ann, http.StatusUnauthorized), "revoked")
		wantVerdict(t, node, tokenOf("private-ann", time.Now().Add(2*time.Second)), http.StatusOK)
	}

	last.Kill()
	untilItPasses(t, "revoke", "--admin", first.Admin, "--claim", "sub=private-bob", "--newer-too")
	untilItPasses(t, "revoke", "--admin", first.Admin, "--claim", "sub=private-ann", "--undo")
	wantParts(t, output(t, 1, "revoke", "--admin", first.Admin, "--claim", "sub=private-an", "--undo"), "is not revoked")
	check(t, last.Start())
	wantVerdict(t, last, bob, http.StatusUnauthorized)
	check(t, last.WaitReady(bounded(t)))
	wantEnded(bobs)

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	check(t, os.RemoveAll(last.Dir))
	check(t, first.Start())
	testkit.Eventually(t, "a node that has heard no peer says that it alone has a change", func() bool {
		return strings.Contains(output(t, 1, "revoke", "--admin", first.Admin, "--claim", "sub=other"), "stored on ["+first.Address()+"], and not on [")
	})
	first.Kill()
	for _, node := range cluster.Nodes {
		node.Env["FANLIGHT_ADMIN_PASSWORD"] = "hunter2"
		check(t, node.Start())
	}
	for _, node := range []*local.Node{last, first} {
		wantVerdict(t, node, tokenOf("private-bob", time.Now().Add(2*time.Second)), http.StatusUnauthorized)
		wantVerdict(t, node, ann, http.StatusOK)
	}
	wantParts(t, output(t, 1, "revoke", "--admin", last.Admin, "--claim", "sub=private-bob", "--undo"), "admin password")
	if list := output(t, 0, "revoke", "--admin", last.Admin, "--admin-password", "hunter2", "--list"); !strings.Contains(list, "sub=private-bob") || strings.Contains(list, "ann") {
		t.Errorf("the list is:\n%s", list)
	}
}

func TestTwoIssuersKeepTheirUsersApart(t *testing.T) {
	t.Parallel()
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	var down atomic.Bool
	keys := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprintf(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"a","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public))
	}))
	t.Cleanup(keys.Close)
	file := filepath.Join(t.TempDir(), "issuers.json")
	check(t, os.WriteFile(file, fmt.Appendf([]byte("\ufeff"), `[{"jwt-issuer": "sso", "jwks-url": %q, "jwt-audience": "app",
		"jwt-role-claim": "none", "jwt-default-role": "authenticated", "sub-prefix": "private-b"}]`, keys.URL), 0o600))
	cluster := startLetters(t, local.Config{Nodes: 3}, map[string]string{"FANLIGHT_ISSUERS": file, "FANLIGHT_JWKS_MAX_AGE": "2h"})
	bySSO := func(key, sub string) string {
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": "sso", "aud": "app", "sub": sub, "role": "user", "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["kid"] = key
		text, err := token.SignedString(private)
		check(t, err)
		return text
	}
	ann, first := userToken(t, cluster.JWTSecret, "private-ann"), cluster.Nodes[0]
	for _, node := range cluster.Nodes {
		wantParts(t, wantVerdict(t, node, ann, http.StatusOK), "private-one")
		wantParts(t, wantVerdict(t, node, bySSO("a", "private-ann"), http.StatusOK), `"rows":[]`)
		wantParts(t, wantVerdict(t, node, bySSO("a", "ob"), http.StatusOK), "private-two")
		wantVerdict(t, node, userToken(t, cluster.JWTSecret, "private-bob"), http.StatusUnauthorized)
	}
	wantParts(t, output(t, 1, "revoke", "--admin", first.Admin, "--claim", "role=user", "--issuer", "sso"), "stands for the database role")
	wantParts(t, output(t, 1, "revoke", "--admin", first.Admin, "--claim", "sub=private-ann"), "--issuer may be sso")
	untilItPasses(t, "revoke", "--admin", first.Admin, "--claim", "sub=private-ann", "--issuer", "sso")
	wantVerdict(t, first, bySSO("a", "private-ann"), http.StatusUnauthorized)
	wantVerdict(t, first, ann, http.StatusOK)

	down.Store(true)
	testkit.Eventually(t, "a report of the outage", func() bool {
		askLetters(t, first, bySSO("unknown", "ob"))
		return strings.Contains(output(t, 0, "status", "--admin", first.Admin), "502 Bad Gateway. Their tokens can sign in there for 1h5")
	})
	wantVerdict(t, first, bySSO("a", "ob"), http.StatusOK)
}
