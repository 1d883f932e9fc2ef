// Package auth turns a JWT into the identity that a connection is signed in as.
package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// AnonymousRole is the role of a token that names none, as under PostgREST.
const AnonymousRole = "anon"

// clockSkew is how far the issuer's clock may be ahead of the node's. A fresh token is then not yet valid,
// and a client gives up on tokens that are refused. An expired token gets no such grace.
const clockSkew = 30 * time.Second

// DefaultRoles are the roles that a token may claim unless the operator lists others.
var DefaultRoles = []string{AnonymousRole, "authenticated"}

// timeClaims differ between the tokens of one sign-in, and so are no part of a security context.
var timeClaims = []string{"exp", "iat", "nbf", "jti"}

// commonClaims are alike in all tokens of a role, and so tell nothing about who bears one.
var commonClaims = []string{"role", "iss", "aud"}

// Config says which tokens are good. It needs Secrets, a JWKSURL, or both.
type Config struct {
	// Secrets verify HMAC signatures. List two while one replaces the other.
	Secrets []string
	// JWKSURL serves the public keys that verify all other signatures.
	JWKSURL string
	// OutlastOutage lets a Verifier start while the JWKS's server is down. Its tokens are told to come back.
	OutlastOutage bool
	// Issuer, if set, must be the iss claim of every token but a visitor's. A JWKSURL needs one, or AnyIssuer.
	Issuer string
	// Audiences, if set, are those whom such a token may be for. A JWKSURL needs one.
	Audiences []string
	// DefaultRole is the role of a token that has a sub claim and names no role. Empty means AnonymousRole.
	DefaultRole string
	// TenantClaim, if set, names the claim that gives Identity.Tenant. Dots lead into objects, unless a claim has that very name.
	TenantClaim string
	// Roles may be claimed. Empty means DefaultRoles.
	Roles []string
}

// Verifier checks tokens. It may be used from any goroutine.
type Verifier struct {
	keys        *keys
	parser      *jwt.Parser
	parties     parties
	roles       []string
	tenantClaim string
	// defaultRole is that of a token that names a user and no role.
	defaultRole string
}

// Grant is what a good token gives.
type Grant struct {
	delivery.Identity
	// User is whose quota the token uses. It is empty for a token that any visitor may bear.
	User string
	// Expires is zero for a token that never does.
	Expires time.Time
}

// NewVerifier fetches the JWKS, if there is one, and keeps it current until ctx ends.
func NewVerifier(ctx context.Context, config Config) (*Verifier, error) {
	parties, err := newParties(config)
	if err != nil {
		return nil, err
	}
	if len(config.Roles) == 0 {
		config.Roles = DefaultRoles
	}
	if config.DefaultRole != "" && !slices.Contains(config.Roles, config.DefaultRole) {
		return nil, fmt.Errorf("--jwt-default-role is %q: want one of --roles, which are %s", config.DefaultRole, strings.Join(config.Roles, ", "))
	}
	keys, err := newKeys(ctx, config)
	if err != nil {
		return nil, err
	}
	parser := jwt.NewParser(jwt.WithJSONNumber(), jwt.WithLeeway(clockSkew))
	return &Verifier{keys: keys, parser: parser, parties: parties, roles: config.Roles, tenantClaim: config.TenantClaim, defaultRole: cmp.Or(config.DefaultRole, AnonymousRole)}, nil
}

// KeySetFailing reports whether the last fetch of the JWKS failed.
func (v *Verifier) KeySetFailing() bool { return v.keys.jwks != nil && v.keys.jwks.failing.Load() }

// Keyless reports whether no token can be verified until the JWKS's server is back.
func (v *Verifier) Keyless() bool {
	return len(v.keys.secrets.Keys) == 0 && v.keys.jwks.youngerThan(jwksMaxAge) == nil
}

var errOtherSecret = errors.New("signature is invalid: the token was not signed with this node's secret")

// Verify checks a token. It fails with a *delivery.Refusal if the token's key cannot be looked up
// for now, and otherwise with SQLSTATE 28000.
func (v *Verifier) Verify(ctx context.Context, text string) (Grant, error) {
	claims := jwt.MapClaims{}
	token, err := v.keys.parse(ctx, v.parser, text, &boundedClaims{claims})
	if refusal, ok := errors.AsType[*delivery.Refusal](err); ok {
		return Grant{}, refusal
	}
	if err == nil && !isVisitor(token, claims) {
		err = v.parties.check(claims)
	}
	var grant Grant
	switch {
	case err == nil:
		grant, err = v.grant(claims)
	case errors.Is(err, jwt.ErrTokenExpired):
		err = jwt.ErrTokenExpired
	case errors.Is(err, jwt.ErrSignatureInvalid):
		err = errOtherSecret
	}
	if err != nil {
		return Grant{}, sqlerr.New(sqlerr.InvalidAuthorization, "invalid JWT: %v", err)
	}
	return grant, nil
}

func (v *Verifier) grant(claims jwt.MapClaims) (Grant, error) {
	var grant Grant
	switch role := claims["role"].(type) {
	case nil:
		grant.Role = AnonymousRole
		if namesUser(claims) {
			grant.Role = v.defaultRole
		}
		claims["role"] = grant.Role // PostgREST too shows policies the role that it chose.
	case string:
		grant.Role = role
	default:
		return grant, errors.New("the role claim is not a string")
	}
	if !slices.Contains(v.roles, grant.Role) {
		return grant, fmt.Errorf("role %q may not be claimed: this node allows %s", grant.Role, strings.Join(v.roles, ", "))
	}
	expires, err := (&boundedClaims{claims}).GetExpirationTime()
	if err != nil {
		return grant, err
	}
	if expires != nil {
		if grant.Expires = expires.Time; !time.Now().Before(grant.Expires) {
			return grant, jwt.ErrTokenExpired
		}
	}
	if grant.AllClaims, err = canonical(claims); err != nil {
		return grant, err
	}
	// Queries read claims as jsonb. To a policy, those of a token that it cannot hold would all be missing.
	if _, err := value.ParseJSONB(grant.AllClaims); err != nil {
		return grant, fmt.Errorf("the claims are not valid jsonb: %w", err)
	}
	maps.DeleteFunc(claims, func(name string, _ any) bool { return slices.Contains(timeClaims, name) })
	grant.Claims, err = canonical(claims)
	if namesUser(claims) {
		grant.Subject = fmt.Sprintf("%#v %#v", claims["iss"], claims["sub"])
	}
	grant.User, grant.Tenant = userOf(grant.Identity, claims), tenantOf(claims, v.tenantClaim)
	return grant, err
}

func tenantOf(claims map[string]any, name string) string {
	if name == "" {
		return ""
	}
	if tenant, found := claims[name]; found {
		return fmt.Sprint(tenant)
	}
	outer, inner, _ := strings.Cut(name, ".")
	object, _ := claims[outer].(map[string]any)
	return tenantOf(object, inner)
}

func namesUser(claims jwt.MapClaims) bool { return claims["sub"] != nil && claims["sub"] != "" }

// userOf is the role and the sub claim. Without that claim, a token that says anything of its bearer
// is a user of its own. Its times count, because the other claims may be those of a whole tenant.
func userOf(who delivery.Identity, claims jwt.MapClaims) string {
	if namesUser(claims) {
		return fmt.Sprintf("%q %v", who.Role, claims["sub"])
	}
	for name := range claims {
		if who.Role != AnonymousRole && name != "sub" && !slices.Contains(commonClaims, name) {
			return who.AllClaims
		}
	}
	return ""
}

// canonical is JSON with sorted keys, no spaces, and each number as its issuer wrote it.
func canonical(claims jwt.MapClaims) (string, error) {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(claims)
	return strings.TrimSuffix(text.String(), "\n"), err
}

// Unverified reads a token's claims, and proves nothing about them.
func Unverified(token string) (map[string]any, error) {
	claims := jwt.MapClaims{}
	_, _, err := jwt.NewParser(jwt.WithJSONNumber()).ParseUnverified(token, claims)
	return claims, err
}

// Sign makes an HS256 token with exactly these claims.
func Sign(secret string, claims map[string]any) (string, error) {
	if secret == "" {
		return "", errEmptySecret
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims(claims)).SignedString([]byte(secret))
}
