package auth

import (
	"errors"
	"fmt"
	"slices"

	"github.com/golang-jwt/jwt/v5"
)

// AnyIssuer is the issuer of an operator who trusts all that the keys sign for the audience.
const AnyIssuer = "any"

var (
	errNoAudience = errors.New("--jwks-url needs --jwt-audience, because a provider's keys also sign the tokens of other applications: " +
		`give the aud claim of your tokens, which is "authenticated" on Supabase`)
	errNoIssuer = errors.New("--jwks-url needs --jwt-issuer, because a provider's keys may also sign the tokens of its other tenants: " +
		`give the iss claim of your tokens, which is "https://PROJECT.supabase.co/auth/v1" on Supabase, ` +
		`or "` + AnyIssuer + `" if you trust every issuer that signs with these keys`)
)

// parties are who must have issued a token, and for whom. An empty one is not checked.
type parties struct{ issuer, audience string }

func newParties(config Config) (parties, error) {
	p := parties{issuer: config.Issuer, audience: config.Audience}
	if config.JWKSURL != "" {
		var missing []error
		if p.audience == "" {
			missing = append(missing, errNoAudience)
		}
		if p.issuer == "" {
			missing = append(missing, errNoIssuer)
		}
		if missing != nil {
			return p, errors.Join(missing...)
		}
	}
	if p.issuer == AnyIssuer {
		p.issuer = ""
	}
	return p, nil
}

// check takes a claim of the wrong type for a missing one.
func (p parties) check(claims jwt.MapClaims) error {
	issuer, _ := claims.GetIssuer()
	if p.issuer != "" && issuer != p.issuer {
		return fmt.Errorf("its iss claim is %q, which is not this node's issuer", issuer)
	}
	audiences, _ := claims.GetAudience()
	if p.audience != "" && !slices.Contains(audiences, p.audience) {
		return fmt.Errorf("its aud claim is %q, which lacks this node's audience", []string(audiences))
	}
	return nil
}

// isVisitor reports whether a verified token is one that an application publishes for all its visitors, as
// Supabase's anon key is. That has an issuer of its own and no audience, so the parties do not bind it. The role
// must be spelled out: any token that the secret signs for another purpose lacks a role, and would be anon too.
func isVisitor(token *jwt.Token, claims jwt.MapClaims) bool {
	_, addressed := claims["aud"]
	return isHMAC(token) && claims["role"] == AnonymousRole && !addressed
}
