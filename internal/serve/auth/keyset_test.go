package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// provider serves a key set that a test changes. An empty one is an outage.
type provider struct {
	t        *testing.T
	verifier *Verifier
	entries  atomic.Value
	fetches  atomic.Int64
	// delay is how long an answer takes.
	delay atomic.Int64
}

func privateKey(id string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", id))
}

// entry is a key of the set, with more fields if any are given.
func entry(id, fields string) string {
	public := base64.RawURLEncoding.EncodeToString(privateKey(id).Public().(ed25519.PublicKey))
	return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q%s}`, id, public, fields)
}

func provide(t *testing.T, entries ...string) *provider {
	p := &provider{t: t}
	p.publish(entries...)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		p.fetches.Add(1)
		time.Sleep(time.Duration(p.delay.Load()))
		if entries := p.entries.Load(); entries == "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			fmt.Fprintf(w, `{"keys":[%s]}`, entries)
		}
	}))
	t.Cleanup(server.Close)
	p.verifier = lastingVerifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}})
	p.verifier.first.keys.jwks.lookups.SetLimit(rate.Inf)
	return p
}

func (p *provider) publish(entries ...string) { p.entries.Store(strings.Join(entries, ",")) }

func (p *provider) expect(id, want string) {
	p.t.Helper()
	p.expectOf(id, signLasting(p.t, jwt.SigningMethodEdDSA, privateKey(id), id, `{"aud":"app"}`), want)
}

func (p *provider) expectOf(id, token, want string) {
	p.t.Helper()
	_, err := p.verifier.Verify(p.t.Context(), token)
	got := "refused"
	if refusal, ok := errors.AsType[*delivery.Refusal](err); ok && refusal.RetryAfter > 0 {
		got = "later"
	} else if err == nil {
		got = "accepted"
	}
	if got != want {
		p.t.Errorf("the key %q is %s, want %s: %v", id, got, want, err)
	}
}

func TestAnEntryThatCannotBeReadVoidsNoOther(t *testing.T) {
	p := provide(t, entry("old", ""))
	p.publish(`{"kty":"RSA","kid":"broken","e":"AQAB"}`, `7`, `{"kty":"EC","crv":"P-256","x":7}`, `{"kty":"AKP"}`, entry("new", `,"x5c":["?"]`))
	p.expect("new", "accepted")
	p.expect("old", "refused")
}

func TestAKeyIsRefusedForGoodOnlyAfterAFetchThatWorked(t *testing.T) {
	p := provide(t, entry("old", ""))
	p.publish()
	p.expect("new", "later")
	p.expect("old", "accepted")
	failing := len(p.verifier.KeyOutages()) > 0
	p.publish(entry("new", ""))
	p.expect("new", "accepted")
	if !failing {
		t.Error("the failure was not reported")
	}
	p.expect("unknown", "refused")
	if len(p.verifier.KeyOutages()) > 0 {
		t.Error("the failure is still reported")
	}
}

func TestEachBearerOfAWithdrawnKeyHearsSoAtOnce(t *testing.T) {
	p := provide(t, entry("new", ""))
	p.verifier.first.keys.jwks.lookups = rate.NewLimiter(rate.Every(time.Hour), 1)
	issued := func(id string, at time.Time) string {
		return signLasting(t, jwt.SigningMethodEdDSA, privateKey(id), id, fmt.Sprintf(`{"aud":"app","iat":%d}`, at.Unix()))
	}
	for range 3 {
		p.expect("old", "refused")
		p.expectOf("old", issued("old", time.Now().Add(-time.Minute)), "refused")
	}
	p.expect("next", "later")
	p.expectOf("next", issued("next", time.Now().Add(-5*time.Minute)), "later")
	if fetches := p.fetches.Load(); fetches != 2 {
		t.Errorf("it took %d fetches", fetches)
	}
}

func TestOnlyKeysForSignaturesVerify(t *testing.T) {
	p := provide(t, entry("enc", `,"use":"enc"`), entry("wrap", `,"key_ops":["wrapKey"]`), entry("other", `,"alg":"ES256"`),
		entry("sig", `,"use":"sig","key_ops":["verify"],"alg":"EdDSA"`))
	for _, id := range []string{"enc", "wrap", "other"} {
		p.expect(id, "refused")
	}
	p.expect("sig", "accepted")
}

func TestACriticalHeaderIsRefused(t *testing.T) {
	token := jwt.New(jwt.SigningMethodHS256)
	token.Header["crit"], token.Header["bound"] = []string{"bound"}, true
	signed, _ := token.SignedString([]byte("s"))
	if _, err := verifier(t, Issuer{Secrets: []string{"s"}}).Verify(t.Context(), signed); err == nil || !strings.Contains(err.Error(), "crit") {
		t.Errorf("got %v", err)
	}
}

func TestHugeTimesAreFarOff(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s"}})
	for _, far := range []string{"9223372036854775807", "9223372036854775808", "1e30", "1e999"} {
		for claims, good := range map[string]bool{`{"nbf":%s}`: false, `{"nbf":-%s}`: true, `{"exp":%s}`: true, `{"exp":-%s}`: false} {
			claims = fmt.Sprintf(claims, far)
			grant, err := v.Verify(t.Context(), hs256(t, "s", claims))
			if (err == nil) != good || !grant.Expires.IsZero() && time.Until(grant.Expires) < time.Hour {
				t.Errorf("%s gives %v, %v", claims, grant.Expires, err)
			}
		}
	}
}

func TestAFailedFetchShowsNoSecret(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	address := strings.Replace(server.URL, "//", "//user:hunter2@", 1) + "/keys?key=hunter2"
	fails := func(address string) {
		if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{JWKSURL: address, Name: AnyIssuer, Audiences: []string{"app"}}}); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("got %v", err)
		}
	}
	fails(address)
	fails(address + "\x00")
	server.Close()
	fails(address)
}

func TestARestartOutlastsAnOutageOfTheKeySet(t *testing.T) {
	p := provide(t)
	if p.expect("key", "later"); !p.verifier.Keyless() || p.verifier.KeyOutages() == nil {
		t.Error("a verifier without keys does not say so")
	}
	if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{JWKSURL: p.verifier.first.keys.jwks.url, Name: AnyIssuer, Audiences: []string{"app"}}}); err == nil {
		t.Error("a first start passed with no keys")
	}
	p.publish(entry("key", ""))
	if p.expect("key", "accepted"); p.verifier.Keyless() {
		t.Error("it still has no keys")
	}
	missing := httptest.NewServer(http.NotFoundHandler())
	defer missing.Close()
	if v := lastingVerifier(t, Issuer{JWKSURL: missing.URL, Name: AnyIssuer, Audiences: []string{"app"}}); !v.Keyless() || v.KeyOutages() == nil {
		t.Error("a proxy's 404 is not reported as an outage")
	}
}

func TestARestartOutlastsAnAnswerThatIsNoKeySet(t *testing.T) {
	for _, body := range []string{"", `{"keys":[`, "<h1>Back soon</h1>", `{"message":"back soon"}`} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }))
		t.Cleanup(server.Close)
		if !lastingVerifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}}).Keyless() {
			t.Errorf("%q gave keys", body)
		}
		if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}}}); err == nil {
			t.Errorf("a first start passed with %q", body)
		}
	}
}

func TestAKeySetMayStartWithAByteOrderMark(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "\ufeff"+`{"keys":[%s]}`, entry("a", ""))
	}))
	defer server.Close()
	p := provider{t: t, verifier: verifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}})}
	p.expect("a", "accepted")
}

// underOneID is the entry of a key, with the id that all its predecessors had.
func underOneID(key, fields string) string {
	return strings.Replace(entry(key, fields), fmt.Sprintf(`"kid":%q`, key), `"kid":"main"`, 1)
}

func (p *provider) expectUnderOneID(key string, issued time.Time, want string) {
	p.t.Helper()
	claims := fmt.Sprintf(`{"aud":"app","iat":%d}`, issued.Unix())
	p.expectOf(key, signLasting(p.t, jwt.SigningMethodEdDSA, privateKey(key), "main", claims), want)
}

func TestAKeyMayBeReplacedUnderItsID(t *testing.T) {
	for _, fields := range []string{"", `,"alg":"ES256"`} {
		p := provide(t, underOneID("old", fields))
		p.publish(underOneID("new", ""))
		p.expectUnderOneID("new", time.Now(), "accepted")
		p.expectUnderOneID("old", time.Now(), "refused")
		p.publish()
		p.expectUnderOneID("third", time.Now(), "later")
		p.expectUnderOneID("new", time.Now(), "accepted")
	}

	p := provide(t, entry("old", ""))
	p.publish(entry("new", ""))
	unnamed, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"aud": "app", "exp": 9e9}).SignedString(privateKey("new"))
	p.expectOf("without an id", unnamed, "accepted")
}

func TestForgedTokensShareOneFetchWithGoodOnes(t *testing.T) {
	p := provide(t, underOneID("old", ""))
	p.verifier.first.keys.jwks.lookups = rate.NewLimiter(rate.Every(time.Hour), 1)
	p.publish(underOneID("new", ""))
	var clients sync.WaitGroup
	for range 50 {
		clients.Go(func() { p.expectUnderOneID("forged", time.Now().Add(-time.Hour), "refused") })
		clients.Go(func() { p.expectUnderOneID("new", time.Now(), "accepted") })
	}
	clients.Wait()
	// They have used the turn, which must not make a client give up whose key is newer.
	p.publish(underOneID("third", ""))
	p.expectUnderOneID("third", time.Now(), "later")
	p.expectUnderOneID("third", time.Now().Add(-5*time.Minute), "later")
	p.expectUnderOneID("old", time.Now(), "refused")
	if fetches := p.fetches.Load(); fetches != 2 {
		t.Errorf("%d fetches, want the start's and one more", fetches)
	}
}

func TestTokensThatArriveDuringTheFetchOfTheirKeyWaitForIt(t *testing.T) {
	p := provide(t, entry("old", ""))
	p.verifier.first.keys.jwks.lookups = rate.NewLimiter(rate.Every(time.Hour), 1)
	p.delay.Store(int64(100 * time.Millisecond))
	p.publish(entry("old", ""), entry("new", ""))
	var clients sync.WaitGroup
	for range 50 {
		clients.Go(func() { p.expect("new", "accepted") })
	}
	clients.Wait()
	p.expect("unknown", "later")
	if fetches := p.fetches.Load(); fetches != 2 {
		t.Errorf("%d fetches, want the start's and one more", fetches)
	}
}

func TestKeysAreNotTrustedPastTheirAge(t *testing.T) {
	p := provide(t, entry("old", ""), entry("kept", ""))
	p.publish()
	set := p.verifier.first.keys.jwks
	set.keys.Store(&fetchedKeys{all: set.keys.Load().all, began: time.Now().Add(-5 * time.Minute)})
	if p.expect("old", "later"); !p.verifier.Keyless() {
		t.Error("a verifier that trusts no key does not say so")
	}
	p.publish(entry("kept", ""))
	p.expect("kept", "accepted")
	p.expect("old", "refused")
}

func TestNoFetchDependsOnAnEarlierConnection(t *testing.T) {
	type answered struct{}
	var id atomic.Value
	id.Store("old")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(answered{}).(*atomic.Bool).Swap(true) {
			<-r.Context().Done()
			return
		}
		fmt.Fprintf(w, `{"keys":[%s]}`, entry(id.Load().(string), ""))
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, answered{}, new(atomic.Bool))
	}
	server.Start()
	defer server.Close()
	p := provider{t: t, verifier: verifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}})}
	p.verifier.first.keys.jwks.lookups.SetLimit(rate.Inf)
	id.Store("new")
	p.expect("new", "accepted")
	p.expect("old", "refused")
}

func TestASlowFetchGoesOnWithoutItsToken(t *testing.T) {
	t.Parallel()
	p := provide(t, entry("old", ""))
	p.delay.Store(int64(jwksTimeout + 500*time.Millisecond))
	p.publish(entry("new", ""))
	_, _ = p.verifier.Verify(t.Context(), signLasting(t, jwt.SigningMethodEdDSA, privateKey("new"), "new", `{"aud":"app"}`))
	set := p.verifier.first.keys.jwks
	set.mu.Lock()
	fetch := set.latest
	set.mu.Unlock()
	<-fetch.done
	if p.expect("new", "accepted"); p.fetches.Load() != 2 {
		t.Errorf("%d fetches, want the start's and one more", p.fetches.Load())
	}
}
