package auth

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestATokenMayBeForAnyOfTheAudiences(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s"}, Audiences: []string{"web", " phone", ""}})
	for claims, good := range map[string]bool{
		`{"aud":"web"}`:                     true,
		`{"aud":["other","phone"]}`:         true,
		`{"client_id":"web"}`:               true,
		`{"azp":"phone"}`:                   true,
		`{"aud":"web","azp":"other"}`:       true,
		`{}`:                                false,
		`{"aud":""}`:                        false,
		`{"aud":"other"}`:                   false,
		`{"azp":"other"}`:                   false,
		`{"azp":["web"]}`:                   false,
		`{"aud":"other","azp":"web"}`:       false,
		`{"aud":null,"client_id":"web"}`:    false,
		`{"client_id":"other","azp":"web"}`: false,
	} {
		if _, err := v.Verify(t.Context(), hs256(t, "s", claims)); (err == nil) != good {
			t.Errorf("%s: %v", claims, err)
		}
	}
	if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{JWKSURL: "never fetched", Name: "us", Audiences: []string{""}}}); !errors.Is(err, errNoAudience) {
		t.Errorf("an empty audience: %v", err)
	}
}

func TestTheDefaultRoleIsForUsersWhoClaimNone(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s"}, DefaultRole: "authenticated"})
	for claims, role := range map[string]string{
		`{"sub":"u"}`:               "authenticated",
		`{"sub":7,"role":null}`:     "authenticated",
		`{"sub":"u","role":"anon"}`: "anon",
		`{"sub":""}`:                "anon",
		`{"sub":null}`:              "anon",
		`{}`:                        "anon",
	} {
		grant, err := v.Verify(t.Context(), hs256(t, "s", claims))
		if err != nil || grant.Role != role || !strings.Contains(grant.Claims, `"role":"`+role+`"`) {
			t.Errorf("%s: %+v, %v", claims, grant, err)
		}
	}
	if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{Secrets: []string{"s"}, DefaultRole: "staff"}}); err == nil {
		t.Error("a default role that may not be claimed was taken")
	}
}

func TestEd25519HasTwoNames(t *testing.T) {
	p := provide(t, entry("old", `,"alg":"EdDSA"`), entry("new", `,"alg":"Ed25519"`))
	for _, id := range []string{"old", "new"} {
		for _, name := range []string{"EdDSA", "Ed25519"} {
			token := signLasting(t, jwt.GetSigningMethod(name), privateKey(id), id, `{"aud":"app"}`)
			if _, err := p.verifier.Verify(t.Context(), token); err != nil {
				t.Errorf("%s by the key %s: %v", name, id, err)
			}
		}
	}
}

func TestAFirstStartWaitsForASlowKeyServer(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(jwksTimeout + time.Second/2)
		_, _ = fmt.Fprintf(w, `{"keys":[%s]}`, entry("k", ""))
	}))
	defer server.Close()
	if verifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}}).Keyless() {
		t.Error("it started without keys")
	}
}

func TestTheTenantClaimMayBeNestedOrHaveDotsInItsName(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s"}, TenantClaim: "app.org"})
	for claims, tenant := range map[string]string{
		`{"app":{"org":7}}`: "7", `{"app.org":"acme","app":{"org":7}}`: "acme", `{"app":"org"}`: "", `{"org":7}`: "",
	} {
		if grant, err := v.Verify(t.Context(), hs256(t, "s", claims)); err != nil || grant.Tenant != tenant {
			t.Errorf("%s: %+v, %v", claims, grant, err)
		}
	}
}
