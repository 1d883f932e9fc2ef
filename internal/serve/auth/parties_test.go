package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestAKeySetNeedsAnIssuerAndAnAudience(t *testing.T) {
	for _, config := range []Issuer{{}, {Name: "us"}, {Name: AnyIssuer}, {Audiences: []string{"app"}}} {
		config.JWKSURL, config.Secrets = "never fetched", []string{"s"}
		_, err := NewVerifier(t.Context(), Config{Issuer: config})
		if errors.Is(err, errNoIssuer) != (config.Name == "") || errors.Is(err, errNoAudience) != (config.Audiences == nil) {
			t.Errorf("%+v: %v", config, err)
		}
	}
}

func TestIssuerAndAudienceBindAllButAVisitor(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"k","x":%q}]}`,
			base64.RawURLEncoding.EncodeToString(key.Public().(ed25519.PublicKey)))
	}))
	defer server.Close()
	byKey := func(claims string) string { return signLasting(t, jwt.SigningMethodEdDSA, key, "k", claims) }
	bySecret := func(claims string) string { return hs256(t, "s", claims) }
	ours := verifier(t, Issuer{Secrets: []string{"s"}, JWKSURL: server.URL, Name: "us", Audiences: []string{"app"}})
	anyones := verifier(t, Issuer{Secrets: []string{"s"}, JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}})
	noVisitors := verifier(t, Issuer{Secrets: []string{"s"}, Name: "us", Audiences: []string{"app"}, Roles: []string{"staff"}})
	for name, test := range map[string]struct {
		verifier    *Verifier
		token, role string
	}{
		"our user":                      {ours, byKey(`{"role":"authenticated","iss":"us","aud":"app"}`), "authenticated"},
		"another issuer's user":         {ours, byKey(`{"role":"authenticated","iss":"them","aud":"app"}`), ""},
		"no issuer":                     {ours, byKey(`{"role":"authenticated","aud":"app"}`), ""},
		"a list of issuers":             {ours, byKey(`{"role":"authenticated","iss":["us"],"aud":"app"}`), ""},
		"an issuer that is called any":  {ours, byKey(`{"role":"authenticated","iss":"any","aud":"app"}`), ""},
		"any issuer":                    {anyones, byKey(`{"role":"authenticated","iss":"them","aud":"app"}`), "authenticated"},
		"any issuer, another audience":  {anyones, byKey(`{"role":"authenticated","iss":"them","aud":"other"}`), ""},
		"a visitor":                     {ours, bySecret(`{"role":"anon","iss":"supabase"}`), "anon"},
		"a visitor by the key set":      {ours, byKey(`{"role":"anon","iss":"us"}`), ""},
		"another audience's visitor":    {ours, bySecret(`{"role":"anon","iss":"us","aud":"other"}`), ""},
		"our audience, another issuer":  {ours, bySecret(`{"role":"anon","iss":"them","aud":"app"}`), ""},
		"an empty audience":             {ours, bySecret(`{"role":"anon","iss":"us","aud":[]}`), ""},
		"a role that is only implied":   {ours, bySecret(`{"iss":"us"}`), ""},
		"a role that is a list":         {ours, bySecret(`{"role":["anon"]}`), ""},
		"a user by the secret":          {ours, bySecret(`{"role":"authenticated","iss":"us"}`), ""},
		"an expired visitor":            {ours, bySecret(`{"role":"anon","exp":1}`), ""},
		"a visitor by another secret":   {ours, hs256(t, "t", `{"role":"anon"}`), ""},
		"a visitor where none may come": {noVisitors, bySecret(`{"role":"anon"}`), ""},
	} {
		grant, err := test.verifier.Verify(t.Context(), test.token)
		if (err == nil) != (test.role != "") || grant.Role != test.role {
			t.Errorf("%s: got the role %q, %v", name, grant.Role, err)
		}
	}
}
