package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
type parties struct {
	issuer    string
	audiences []string
}

func newParties(config Issuer) (parties, error) {
	p := parties{issuer: config.Name}
	for _, audience := range config.Audiences {
		// An empty one is what an unset variable gives, and must match no token.
		if trimmed := strings.TrimSpace(audience); trimmed != "" {
			p.audiences = append(p.audiences, trimmed)
		}
	}
	if config.JWKSURL != "" {
		var missing []error
		if p.audiences == nil {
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
	claim, audiences := audiencesOf(claims)
	ours := func(audience string) bool { return slices.Contains(p.audiences, audience) }
	if p.audiences != nil && !slices.ContainsFunc(audiences, ours) {
		return fmt.Errorf("its %s claim lacks this node's audience", claim) // The audit log gets this text, and must hold no such claim.
	}
	return nil
}

// audiencesOf gives whom a token is for, and the claim that says so. Cognito's access tokens and Clerk's session
// tokens have no aud, and name only the application that got them. Beside an aud, that proves nothing: the
// application may have got the token for another service.
func audiencesOf(claims jwt.MapClaims) (claim string, audiences []string) {
	if _, addressed := claims["aud"]; !addressed {
		for _, name := range []string{"client_id", "azp"} {
			if value, present := claims[name]; present {
				application, _ := value.(string)
				return name, []string{application}
			}
		}
	}
	audiences, _ = claims.GetAudience()
	return "aud", audiences
}

// isVisitor reports whether a verified token is one that an application publishes for all its visitors, as
// Supabase's anon key is. That has an issuer of its own and no audience, so the parties do not bind it. The role
// must be spelled out: any token that the secret signs for another purpose lacks a role, and would be anon too.
func isVisitor(token *jwt.Token, claims jwt.MapClaims) bool {
	_, addressed := claims["aud"]
	return isHMAC(token) && claims["role"] == AnonymousRole && !addressed
}
