package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// signText signs claims exactly as they are written.
func signText(t *testing.T, method jwt.SigningMethod, key any, keyID, claims string) string {
	t.Helper()
	encode := base64.RawURLEncoding.EncodeToString
	signed := encode(fmt.Appendf(nil, `{"alg":%q,"kid":%q}`, method.Alg(), keyID)) + "." + encode([]byte(claims))
	signature, err := method.Sign(signed, key)
	if err != nil {
		t.Fatal(err)
	}
	return signed + "." + encode(signature)
}

// signLasting signs with a key of a key set, and adds the expiry that such a token needs.
func signLasting(t *testing.T, method jwt.SigningMethod, key any, keyID, claims string) string {
	t.Helper()
	return signText(t, method, key, keyID, strings.Replace(strings.Replace(claims, "{", `{"exp":9e9,`, 1), ",}", "}", 1))
}

func hs256(t *testing.T, secret, claims string) string {
	return signText(t, jwt.SigningMethodHS256, []byte(secret), "", claims)
}

func verifier(t *testing.T, issuer Issuer) *Verifier {
	t.Helper()
	return verifierOf(t, Config{Issuer: issuer})
}

func lastingVerifier(t *testing.T, issuer Issuer) *Verifier {
	t.Helper()
	return verifierOf(t, Config{Issuer: issuer, OutlastOutage: true})
}

func verifierOf(t *testing.T, config Config) *Verifier {
	t.Helper()
	v, err := NewVerifier(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestNoDefaultSecret(t *testing.T) {
	for _, config := range []Config{{}, {Issuer: Issuer{Secrets: []string{""}}}} {
		if _, err := NewVerifier(t.Context(), config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
	if _, err := Sign("", nil); err == nil {
		t.Error("a token was signed with no secret")
	}
}

func TestClaimsAreCanonicalAndExact(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"new", "old"}})
	grant, err := v.Verify(t.Context(), hs256(t, "old", `{"sub": 9007199254740993, "role": "authenticated", "jti": "j", "iat": 1, "nbf": 2,
		"exp": 4000000000, "org": {"name": "<\u0041>", "exp": 1.50}}`))
	if err != nil {
		t.Fatal(err)
	}
	const rest = `"org":{"exp":1.50,"name":"<A>"},"role":"authenticated","sub":9007199254740993}`
	want := delivery.Identity{
		Context:   delivery.Context{Role: "authenticated", Claims: "{" + rest},
		AllClaims: `{"exp":4000000000,"iat":1,"jti":"j","nbf":2,` + rest,
		Subject:   `<nil> "9007199254740993"`,
	}
	if grant.Identity != want || !grant.Expires.Equal(time.Unix(4e9, 0)) {
		t.Errorf("got %+v", grant)
	}
}

func TestPoliciesReadTheRoleOfATokenThatNamesNone(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s"}})
	for _, claims := range []string{`{"sub": "1"}`, `{"sub": "1", "role": null}`} {
		grant, err := v.Verify(t.Context(), hs256(t, "s", claims))
		if want := `{"role":"anon","sub":"1"}`; err != nil || grant.Claims != want || grant.AllClaims != want {
			t.Errorf("%s gave %+v, %v", claims, grant, err)
		}
	}
}

func TestWhichTokensAreGood(t *testing.T) {
	plain := verifier(t, Issuer{Secrets: []string{"s"}})
	strict := verifier(t, Issuer{Secrets: []string{"s"}, Name: "us", Audiences: []string{"app"}, Roles: []string{"staff"}})
	for name, test := range map[string]struct {
		verifier      *Verifier
		token         string
		role, message string
	}{
		"no role":             {plain, hs256(t, "s", `{}`), "anon", ""},
		"listed role":         {strict, hs256(t, "s", `{"role":"staff","iss":"us","aud":["x","app"]}`), "staff", ""},
		"unlisted role":       {plain, hs256(t, "s", `{"role":"service_role"}`), "", "service_role"},
		"no role, no anon":    {strict, hs256(t, "s", `{"iss":"us","aud":"app"}`), "", `"anon"`},
		"role of a bad type":  {plain, hs256(t, "s", `{"role":["anon"]}`), "", "not a string"},
		"a NUL in a claim":    {plain, hs256(t, "s", `{"name":"Ann\u0000"}`), "", "jsonb"},
		"a number too large":  {plain, hs256(t, "s", `{"n":[1e999999]}`), "", "jsonb"},
		"half a pair":         {plain, hs256(t, "s", `{"name":"\ud83d", "path":"\\u0000"}`), "anon", ""},
		"wrong secret":        {plain, hs256(t, "t", `{}`), "", "signature is invalid"},
		"no signature":        {plain, signText(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", `{}`), "", "no key for none"},
		"expired":             {plain, hs256(t, "s", `{"exp":1}`), "", "expired"},
		"expired at zero":     {plain, hs256(t, "s", `{"exp":0}`), "", "expired"},
		"expiry of bad type":  {plain, hs256(t, "s", `{"exp":"never"}`), "", "exp"},
		"not yet valid":       {plain, hs256(t, "s", `{"nbf":4000000000}`), "", "not valid yet"},
		"wrong issuer":        {strict, hs256(t, "s", `{"role":"staff","iss":"them","aud":"app"}`), "", "issuer"},
		"no audience":         {strict, hs256(t, "s", `{"role":"staff","iss":"us"}`), "", "aud"},
		"claims not a record": {plain, hs256(t, "s", `[]`), "", "malformed"},
	} {
		grant, err := test.verifier.Verify(t.Context(), test.token)
		if grant.Role != test.role {
			t.Errorf("%s: got the role %q, %v", name, grant.Role, err)
		}
		if test.role == "" && (err == nil || sqlerr.From(err).Code != sqlerr.InvalidAuthorization || !strings.Contains(err.Error(), test.message)) {
			t.Errorf("%s: got %v, want %q", name, err, test.message)
		}
	}
}

func TestJWKSRotation(t *testing.T) {
	key := func(id string) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", id)) }
	public := func(id string) []byte { return key(id).Public().(ed25519.PublicKey) }
	token := func(id string) string { return signLasting(t, jwt.SigningMethodEdDSA, key(id), id, `{"aud":"app"}`) }
	var current atomic.Value
	current.Store("first")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		id := current.Load().(string)
		jwk := map[string]string{"kty": "OKP", "crv": "Ed25519", "kid": id, "x": base64.RawURLEncoding.EncodeToString(public(id))}
		_ = json.NewEncoder(w).Encode(map[string]any{"keys": []any{jwk}})
	}))
	defer server.Close()
	v := verifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}})
	for _, claims := range []string{`{}`, `{"aud":"another"}`} {
		if _, err := v.Verify(t.Context(), signLasting(t, jwt.SigningMethodEdDSA, key("first"), "first", claims)); err == nil {
			t.Errorf("a token with %s was accepted", claims)
		}
	}

	if _, err := v.Verify(t.Context(), token("first")); err != nil {
		t.Error(err)
	}
	if _, err := v.Verify(t.Context(), signText(t, jwt.SigningMethodHS256, public("first"), "first", `{"aud":"app"}`)); err == nil {
		t.Error("a public key served as a secret")
	}
	current.Store("second")
	if _, err := v.Verify(t.Context(), token("second")); err != nil {
		t.Errorf("a new key: %v", err)
	}
	_, err := v.Verify(t.Context(), token("first"))
	if refusal, ok := errors.AsType[*delivery.Refusal](err); err == nil || ok && refusal.RetryAfter == 0 {
		t.Errorf("a withdrawn key: %v", err)
	}

	server.Close()
	if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}}}); err == nil {
		t.Error("a JWKS that cannot be fetched was accepted")
	}
}

func TestAnIssuersClockMayBeALittleAhead(t *testing.T) {
	v, now := verifier(t, Issuer{Secrets: []string{"s"}}), time.Now().Unix()
	for claims, good := range map[string]bool{
		fmt.Sprintf(`{"iat":%d,"nbf":%[1]d}`, now+10): true,
		fmt.Sprintf(`{"nbf":%d}`, now+600):            false,
		fmt.Sprintf(`{"exp":%d}`, now-1):              false,
	} {
		if _, err := v.Verify(t.Context(), hs256(t, "s", claims)); (err == nil) != good {
			t.Errorf("%s gives %v", claims, err)
		}
	}
}

func TestAKeyWithAThumbprintInHexadecimal(t *testing.T) {
	private, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, private.Public(), private)
	if err != nil {
		t.Fatal(err)
	}
	encode := base64.RawURLEncoding.EncodeToString
	thumbprint := encode(fmt.Appendf(nil, "%X", sha1.Sum(certificate)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"keys": []any{map[string]any{
			"kty": "RSA", "use": "sig", "alg": "RS256", "n": encode(private.N.Bytes()), "e": "AQAB",
			"kid": thumbprint, "x5t": thumbprint, "x5c": [][]byte{certificate},
		}}})
	}))
	defer server.Close()
	v := verifier(t, Issuer{JWKSURL: server.URL, Name: AnyIssuer, Audiences: []string{"app"}})
	if _, err := v.Verify(t.Context(), signLasting(t, jwt.SigningMethodRS256, private, thumbprint, `{"aud":["app","userinfo"]}`)); err != nil {
		t.Error(err)
	}
}
