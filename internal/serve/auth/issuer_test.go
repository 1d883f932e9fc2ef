package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

func twoIssuers(revocations *revocation.Register) Config {
	return Config{
		Issuer: Issuer{Secrets: []string{"public"}},
		More: []Issuer{{
			Name: "sso", Secrets: []string{"private"}, Audiences: []string{"app"}, Roles: []string{"admin", "staff", "anon"},
			RoleClaim: "https://a.example/app.roles", DefaultRole: "staff", SubPrefix: "staff|",
		}},
		Revocations: revocations,
	}
}

func TestEachIssuerHasItsOwnKeysAudienceRolesAndUsers(t *testing.T) {
	config := twoIssuers(nil)
	v := verifierOf(t, config)
	if got := config.AllRoles(); !slices.Equal(got, []string{"anon", "authenticated", "admin", "staff"}) {
		t.Errorf("the roles are %q", got)
	}
	for _, test := range []struct{ secret, claims, want string }{
		{"public", `{"sub":"42","role":"authenticated"}`, "authenticated 42"},
		{"private", `{"iss":"sso","aud":"app","sub":42,"role":"admin"}`, "staff staff|42"},
		{"private", `{"iss":"sso","aud":"app","sub":"1","https://a.example/app":{"roles":[{},"staff","admin"]}}`, "admin staff|1"},
		{"private", `{"iss":"sso","aud":"app","sub":"1","https://a.example/app":{"roles":["other"]}}`, "staff staff|1"},
		{"private", `{"iss":"sso","sub":"1","role":"anon","https://a.example/app":{"roles":"admin"}}`, "anon staff|1"},
		{"private", `{"iss":"sso","aud":"app","sub":"1","https://a.example/app":{"roles":"authenticated"}}`, ""},
		{"private", `{"iss":"sso","aud":"other","sub":"42"}`, ""},
		{"private", `{"aud":"app","sub":"42"}`, ""},
		{"public", `{"iss":"sso","aud":"app","sub":"42"}`, ""},
		{"public", `{"iss":"x","iss":"sso","aud":"app","sub":"42"}`, ""},
		{"public", `{"sub":"42","role":"staff"}`, ""},
		{"public", `{"sub":"staff|42","role":"authenticated"}`, ""},
	} {
		var got string
		grant, err := v.Verify(t.Context(), hs256(t, test.secret, test.claims))
		if claims := readClaims(grant.Claims); err == nil && claims["role"] == grant.Role {
			got = fmt.Sprint(grant.Role, " ", claims["sub"])
		}
		if got != test.want {
			t.Errorf("%s by %s: got %q and %v, want %q", test.claims, test.secret, got, err, test.want)
		}
	}
}

func TestIssuersThatCannotBeToldApartAreRefused(t *testing.T) {
	keys := []string{"s"}
	for _, more := range []Issuer{{Secrets: keys}, {Name: AnyIssuer, Secrets: keys}, {Name: "a", Secrets: keys}, {Name: "b"}, {Name: "b", Secrets: keys, RoleClaim: NoRoleClaim}} {
		if _, err := NewVerifier(t.Context(), Config{Issuer: Issuer{Name: "a", Secrets: keys}, More: []Issuer{more}}); err == nil {
			t.Errorf("%+v was accepted", more)
		}
	}
}

func TestASecretVerifiesWithItsLineBreakAndWithout(t *testing.T) {
	v := verifier(t, Issuer{Secrets: []string{"s\r\n"}, RoleClaim: NoRoleClaim, DefaultRole: "authenticated"})
	for _, secret := range []string{"s", "s\r\n"} {
		if grant, err := v.Verify(t.Context(), hs256(t, secret, `{"sub":"1","role":"user"}`)); err != nil || grant.Role != "authenticated" {
			t.Errorf("%q gave %q, %v", secret, grant.Role, err)
		}
	}
}

func TestARevocationRefusesItsOlderTokensAndNoOthers(t *testing.T) {
	at := time.Now().Add(-time.Hour)
	for _, test := range []struct {
		issuer, claim, value, claims string
		revoked                      bool
	}{
		{"", "sub", "42", `"sub":"42"`, true},
		{"", "sub", "42", `"sub":42`, true},
		{"", "sub", "42", `"sub":"142","x":"42"`, false},
		{"", "sub", "42", fmt.Sprint(`"sub":"42","iat":`, at.Unix()), true},
		{"", "sub", "42", fmt.Sprint(`"sub":"42","iat":`, at.Unix()+1), false},
		{"", "sub", "42", fmt.Sprint(`"sub":"42","iat":`, at.UnixMilli()), true},
		{"", "sub", "42", `"sub":"42","iat":"late"`, true},
		{"", "sub", "<\"é\u2028", `"sub":"<\"\u00e9\u2028"`, true},
		{"", "org.ids", "7", `"org":{"ids":[3,7]}`, true},
		{"", "jti", "a", `"jti":"a"`, true},
		{"sso", "sub", "42", `"sub":"42"`, false},
		{"sso", "sub", "42", `"sub":"42","iss":"sso"`, true},
		{"sso", "sub", "staff|42", `"sub":"42","iss":"sso"`, true},
		{"", "/org/id", "7", `"org":{"id":7}`, true},
		{"", "orgs.id", "7", `"orgs":[{"id":3},{"id":7}]`, true},
		{"", "org", "7", `"org":7.0`, true},
		{"", "org", "12345678", `"org":1.2345678E7`, true},
		{"", "org", "7", `"org":7.5`, false},
		{"", "org", "7", `"Org":7`, true},
		{"", "role", "contractor", `"iss":"sso","role":["contractor","staff"]`, true},
		{"", "role", "staff", `"iss":"sso","sub":"1","role":"other"`, true},
		{"", "role.level", "2", `"iss":"sso","role":{"level":2}`, true},
		{"sso", "/sub", "42", `"sub":"42","iss":"sso"`, true},
		{"unnamed", "sub", "42", `"sub":"42"`, true},
		{"unnamed", "sub", "42", `"sub":"42","iss":"app"`, true},
		{"unnamed", "sub", "42", `"sub":"42","iss":"sso"`, false},
		{"https://app", "sub", "42", `"sub":"42","iss":"https://app/"`, true},
		{"other", "sub", "42", `"sub":"42","iss":"sso"`, false},
	} {
		var register revocation.Register
		v, claims := verifierOf(t, twoIssuers(&register)), `{"aud":"app",`+test.claims+`}`
		issuer, _ := readClaims(claims).GetIssuer()
		token := hs256(t, cmp.Or(map[string]string{"sso": "private"}[issuer], "public"), claims)
		grant, err := v.Verify(t.Context(), token)
		if err != nil {
			t.Fatal(err)
		}
		news := []revocation.Entry{{Target: revocation.Target{Issuer: test.issuer, Claim: test.claim, Value: test.value}, At: at}}
		register.Merge(news)
		_, err = v.Verify(t.Context(), token)
		if closed := revocation.Sift(news)(grant.Mark) && v.Revoked(grant.Mark); errors.Is(err, ErrRevoked) != test.revoked || closed != test.revoked {
			t.Errorf("%+v: signing in gives %v, and closing %v", test, err, closed)
		}
	}
}

func TestARevocationOutlastsTheNamingOfItsIssuer(t *testing.T) {
	var register revocation.Register
	register.Merge([]revocation.Entry{{Target: revocation.Target{Issuer: unnamedIssuer, Claim: "sub", Value: "42"}, At: time.Now(), NewerToo: true}})
	named, moved := twoIssuers(&register), twoIssuers(&register)
	named.Name = "app"
	moved.Issuer, moved.More = moved.More[0], []Issuer{named.Issuer}
	for _, config := range []Config{named, moved} {
		if _, err := verifierOf(t, config).Verify(t.Context(), hs256(t, "public", `{"iss":"app","aud":"app","sub":"42"}`)); !errors.Is(err, ErrRevoked) {
			t.Errorf("with %q in the flags, got %v", config.Name, err)
		}
	}
}
