package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func codeOf(err error) string {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e.Code
	}
	return ""
}

func TestTheAllowedQueriesFollowTheirFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write := func(name, text string) { check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	write("letters.sql", "-- The inbox.\n"+allLetters+";\n")
	cluster := startLetters(t, local.Config{Nodes: 1}, map[string]string{"FANLIGHT_ALLOWED_QUERIES": dir})
	node, token := cluster.Nodes[0], userToken(t, cluster.JWTSecret, "private-ann")
	c := connect(t, client.Config{URLs: cluster.URLs(), Token: token})
	want := func(sql, code string) {
		t.Helper()
		if err := firstResult(t, c, sql).Err; codeOf(err) != code {
			t.Errorf("%s gave %v, want the code %q", sql, err, code)
		}
	}
	const count = "SELECT count(*) FROM letters"
	want("select id,body\n from LETTERS order by id;", "")
	want(allLetters+" LIMIT 1", "42501")
	want(count, "42501")
	wantParts(t, output(t, 1, "explain", "--admin", node.Admin, "--token", token, count), "allowed queries")

	write("count.sql", "-- @name total\n"+count)
	waitForMetric(t, node, "fanlight_allowed_queries 2")
	wantParts(t, output(t, 0, "explain", "--admin", node.Admin, "--token", token, "@total"), "letters")
	want(count, "")

	write("count.sql", "\nSELEC 1")
	waitForMetric(t, node, `fanlight_reload_failed{flag="allowed-queries"} 1`)
	want(count, "")

	check(t, os.Remove(filepath.Join(dir, "count.sql")))
	waitForMetric(t, node, `fanlight_reload_failed{flag="allowed-queries"} 0`)
	want(count, "42501")

	write("count.sql", "\nSELEC 1")
	node.Stop()
	check(t, node.Start())
	if err := node.WaitReady(bounded(t)); err == nil || !strings.Contains(err.Error(), "count.sql:2: syntax error") {
		t.Errorf("a start with a bad list gave %v", err)
	}
}

func TestANewCertificateIsUsedWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1, TLS: true}, nil)
	trusting := func(certificate []byte) *tls.Config {
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM(certificate)
		return config
	}
	var disconnects atomic.Int64
	c := connect(t, client.Config{URLs: cluster.URLs(), Token: userToken(t, cluster.JWTSecret, "private-ann"), TLS: trusting(cluster.Certificate), OnEvent: func(e *client.Event) {
		if e.Kind == client.EventDisconnected {
			disconnects.Add(1)
		}
	}})
	check(t, firstResult(t, c, allLetters).Err)
	before, node := disconnects.Load(), cluster.Nodes[0]
	shows := func(certificate []byte) bool {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(node.URL, "wss://"), trusting(certificate))
		return err == nil && conn.Close() == nil
	}

	other := startDatabase(t, local.Config{Nodes: 1, TLS: true})
	check(t, other.PrepareNodes(bounded(t), nil))
	replace := func(name string) {
		text, err := os.ReadFile(filepath.Join(other.Dir, name))
		check(t, errors.Join(err, os.WriteFile(filepath.Join(cluster.Dir, name), text, 0o600)))
	}
	replace("cert.pem")
	waitForMetric(t, node, `fanlight_reload_failed{flag="tls-cert"} 1`)
	if !shows(cluster.Certificate) {
		t.Error("a certificate without its key replaced the good one")
	}
	replace("key.pem")
	waitForMetric(t, node, `fanlight_reload_failed{flag="tls-cert"} 0`)
	if bytes.Equal(other.Certificate, cluster.Certificate) || !shows(other.Certificate) {
		t.Error("the new certificate is not in use")
	}
	pgtest.Exec(t, cluster.DB, "DELETE FROM letters")
	if check(t, c.WaitFor(bounded(t), position(t, cluster.DB))); disconnects.Load() != before {
		t.Error("an open connection was ended")
	}
}

func TestTheAdminAddressIsGuarded(t *testing.T) {
	t.Parallel()
	cluster := startLetters(t, local.Config{Nodes: 1, TLS: true}, nil)
	node := cluster.Nodes[0]
	for name, want := range map[string]int{"localhost:1": http.StatusOK, "[::1]:1": http.StatusOK, "rebound.example": http.StatusForbidden} {
		if code, _ := get(t, node.Admin+"/cluster", func(r *http.Request) { r.Host = name }); code != want {
			t.Errorf("with no password, the name %s gives %d", name, code)
		}
	}

	node.Stop()
	password := local.NewSecret()
	node.Env["FANLIGHT_ADMIN_PASSWORD"] = password
	check(t, node.Start())
	check(t, node.WaitReady(bounded(t)))
	for _, path := range []string{"/", "/main.js", "/cluster", "/status", "/explain", "/metrics", "/debug/pprof/heap"} {
		if code, _ := get(t, node.Admin+path, func(r *http.Request) { r.SetBasicAuth("", "wrong") }); code != http.StatusUnauthorized {
			t.Errorf("%s gives %d to a wrong password", path, code)
		}
	}
	wantParts(t, output(t, 1, "status", "--admin", node.Admin), "FANLIGHT_ADMIN_PASSWORD")

	node.Stop()
	node.Env["FANLIGHT_ADMIN_TLS"] = "true"
	check(t, node.Start())
	waitForLog(t, node, "node started", 3)
	secure := []string{"status", "--admin", strings.Replace(node.Admin, "http", "https", 1), "--admin-password", password}
	wantParts(t, output(t, 1, secure...), "certificate")
	wantParts(t, output(t, 0, append(secure, "--ca", filepath.Join(cluster.Dir, "cert.pem"))...), "NODE")
}

func waitForLog(t *testing.T, node *local.Node, message string, times int) {
	t.Helper()
	testkit.Eventually(t, message, func() bool {
		log, err := os.ReadFile(node.Log)
		return err == nil && strings.Count(string(log), message) >= times
	})
}

func TestAnIdentityProviderChangesItsKeys(t *testing.T) {
	t.Parallel()
	var published atomic.Value
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(published.Load()) }))
	t.Cleanup(provider.Close)
	publish := func(id string) (issue func(issuer, audience string) string) {
		public, private, err := ed25519.GenerateKey(nil)
		check(t, err)
		published.Store(map[string]any{"keys": []any{map[string]string{"kty": "OKP", "crv": "Ed25519", "kid": id, "x": base64.RawURLEncoding.EncodeToString(public)}}})
		return func(issuer, audience string) string {
			token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"sub": "private-ann", "role": "authenticated", "exp": time.Now().Add(time.Hour).Unix(), "iss": issuer, "aud": audience})
			token.Header["kid"] = id
			signed, err := token.SignedString(private)
			check(t, err)
			return signed
		}
	}
	old := publish("old")
	cluster := startLetters(t, local.Config{Nodes: 1}, map[string]string{"FANLIGHT_JWKS_URL": provider.URL, "FANLIGHT_JWT_ISSUER": "us", "FANLIGHT_JWT_AUDIENCE": "app"})
	want := func(token, code string) {
		t.Helper()
		if err := firstResult(t, connect(t, client.Config{URLs: cluster.URLs(), Token: token}), allLetters).Err; codeOf(err) != code {
			t.Errorf("got %v, want the code %q", err, code)
		}
	}
	want(old("them", "app"), "28000")
	want(old("us", "other"), "28000")
	c := connect(t, client.Config{URLs: cluster.URLs(), Token: old("us", "app")})
	check(t, firstResult(t, c, allLetters).Err)

	c.SetToken(publish("new")("us", "app"))
	check(t, firstResult(t, c, "SELECT 1").Err)
	waitForMetric(t, cluster.Nodes[0], `fanlight_resets_total{reason="claims"} 0`)
	want(old("us", "app"), "28000")
}
