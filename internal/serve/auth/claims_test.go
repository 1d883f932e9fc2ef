package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var sampleKeys = []string{"org", "Org", "sub", "role", "a.b", "a", "b", "https://x.example/c", "0"}

func sampleClaim(random *rand.Rand, depth int) any {
	switch kind := random.IntN(5); {
	case depth > 0 && kind == 0:
		return []any{sampleClaim(random, depth-1), sampleClaim(random, depth-1)}
	case depth > 0 && kind <= 2:
		return sampleObject(random, depth-1)
	}
	scalars := []any{"ann", `é"`, true, json.Number("7"), json.Number("8.0"), json.Number("1e2"), json.Number("25E-1")}
	return scalars[random.IntN(len(scalars))]
}

func sampleObject(random *rand.Rand, depth int) map[string]any {
	object := map[string]any{}
	for range 5 {
		object[sampleKeys[random.IntN(len(sampleKeys))]] = sampleClaim(random, depth)
	}
	return object
}

func samplePath(random *rand.Rand) string {
	keys := make([]string, 1+random.IntN(3))
	for i := range keys {
		keys[i] = sampleKeys[random.IntN(len(sampleKeys))]
	}
	if random.IntN(2) == 0 {
		return strings.Join(keys, ".")
	}
	var pointer strings.Builder
	for _, key := range keys {
		pointer.WriteString("/" + strings.ReplaceAll(key, "/", "~1"))
	}
	return pointer.String()
}

func TestWhateverAPolicyReadsAtAPathRevokesThatToken(t *testing.T) {
	revoked := 0
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var register revocation.Register
		v, claims, path := verifierOf(t, twoIssuers(&register)), sampleObject(random, 2), samplePath(random)
		claims["iss"], claims["aud"] = "sso", "app"
		token, err := Sign("private", claims)
		testkit.Check(t, err)
		grant, err := v.Verify(t.Context(), token)
		testkit.Check(t, err)
		reader := []*builtin.Func{builtin.Claim, builtin.ClaimInAnyCase}[random.IntN(2)]
		read, err := reader.Eval([]value.Value{value.Text(grant.AllClaims), value.Text(path)})
		testkit.Check(t, err)
		if read.IsNull() || strings.ContainsAny(read.Str(), "[{") {
			continue
		}
		news := []revocation.Entry{{Target: revocation.Target{Claim: path, Value: read.Str()}, At: time.Now()}}
		register.Merge(news)
		_, err = v.Verify(t.Context(), token)
		if !errors.Is(err, ErrRevoked) || !revocation.Sift(news)(grant.Mark) || !v.Has(grant.Mark, "sso", path, read.Str()) {
			t.Fatalf("seed %d: a policy reads %s=%s of %s, which that does not revoke or find: %v", seed, path, read.Str(), grant.AllClaims, err)
		}
		revoked++
	}
	if revoked < 300 {
		t.Errorf("only %d paths led to a claim", revoked)
	}
}

func TestTheFlagsFollowAPathOrRefuseIt(t *testing.T) {
	token := hs256(t, "s", `{"sub":"1","app_metadata":{"role":"guest"}}`)
	for _, path := range []string{"app_metadata.role", "/app_metadata/role", "app_metadata/role", ".app_metadata.role", "$.app_metadata.role", "app_metadata['role']"} {
		byRole := Issuer{Secrets: []string{"s"}, Roles: []string{"guest", "member"}, DefaultRole: "member", RoleClaim: path}
		byTenant := Issuer{Secrets: []string{"s"}, TenantClaim: path}
		for _, issuer := range []Issuer{byRole, byTenant} {
			v, err := NewVerifier(t.Context(), Config{Issuer: issuer})
			if refuses := strings.ContainsAny(path[:1], ".$") || strings.Contains(path, "["); refuses != (err != nil) {
				t.Errorf("%s gives %v", path, err)
			} else if err == nil {
				if grant, err := v.Verify(t.Context(), token); grant.Role != "guest" && grant.Tenant != "guest" {
					t.Errorf("%s gives %+v, %v", path, grant, err)
				}
			}
		}
	}
}

func TestAnOperatorMustNameAnIssuerThatThereIs(t *testing.T) {
	secret := []string{"s"}
	for want, config := range map[string]Config{
		"[any sso unnamed]":       twoIssuers(nil),
		"[ any unnamed]":          {Issuer: Issuer{Secrets: secret}},
		"[ any sso]":              {Issuer: Issuer{Secrets: secret, Name: "sso"}},
		"[ any sso sso/ unnamed]": {Issuer: Issuer{Secrets: secret, Name: AnyIssuer}},
	} {
		var taken []string
		for _, name := range []string{"", "any", "sso", "sso/", "unnamed"} {
			if verifierOf(t, config).CheckIssuer(name) == nil {
				taken = append(taken, name)
			}
		}
		if got := fmt.Sprint(taken); got != want {
			t.Errorf("%+v takes %s, want %s", config, got, want)
		}
	}
}

func TestAKeySetsTokenMustExpire(t *testing.T) {
	p := provide(t, entry("k", ""))
	if _, err := p.verifier.Verify(t.Context(), signText(t, jwt.SigningMethodEdDSA, privateKey("k"), "k", `{"aud":"app","sub":"1"}`)); !strings.Contains(fmt.Sprint(err), "no exp claim") {
		t.Errorf("a token without exp gives %v", err)
	}
}

func TestARefusalQuotesNoAudience(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s"}, Audiences: []string{"app"}})
	for _, claim := range []string{"aud", "client_id", "azp"} {
		if _, err := v.Verify(t.Context(), hs256(t, "s", `{"sub":"1","`+claim+`":"private"}`)); err == nil || strings.Contains(err.Error(), "private") {
			t.Errorf("%s gives %v", claim, err)
		}
	}
}
