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

	"github.com/fanlight/fanlight/internal/format/revocation"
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

// Config says which tokens are good.
type Config struct {
	// Issuer judges every token whose iss claim is none of More's. If there are More, it may have no keys, and refuses those.
	Issuer
	More []Issuer
	// MaxKeyAge is how long a JWKS's keys are trusted after their fetch began. Zero means DefaultMaxKeyAge.
	MaxKeyAge time.Duration
	// OutlastOutage lets a Verifier start while a JWKS's server is down. Its tokens are told to come back.
	OutlastOutage bool
	// Revocations may be nil.
	Revocations *revocation.Register
}

// AllRoles lists the roles that some token may have.
func (c *Config) AllRoles() (all []string) {
	for _, issuer := range append([]Issuer{c.Issuer}, c.More...) {
		if len(issuer.Roles) == 0 {
			issuer.Roles = DefaultRoles
		}
		for _, role := range issuer.Roles {
			if issuer.hasKeys() && !slices.Contains(all, role) {
				all = append(all, role)
			}
		}
	}
	return all
}

// Verifier checks tokens. It may be used from any goroutine.
type Verifier struct {
	parser *jwt.Parser
	// first is Config.Issuer or nil, and named has Config.More.
	first       *issuer
	named       map[string]*issuer
	all         []*issuer
	revocations *revocation.Register
	early       earlyTokens
}

// Grant is what a good token gives.
type Grant struct {
	delivery.Identity
	// User is whose quota the token uses. It is empty for a token that any visitor may bear.
	User string
	// Iss and Sub are those claims as text, or empty.
	Iss, Sub string
	// Mark is the claims by which revocations know the token: AllClaims, with any other role that its issuer wrote.
	Mark string
	// Expires is zero for a token that never does.
	Expires time.Time
}

// NewVerifier fetches each JWKS, and keeps it current until ctx ends.
func NewVerifier(ctx context.Context, config Config) (*Verifier, error) {
	v := &Verifier{parser: jwt.NewParser(jwt.WithJSONNumber(), jwt.WithLeeway(clockSkew)), named: map[string]*issuer{}, revocations: config.Revocations}
	config.MaxKeyAge = cmp.Or(config.MaxKeyAge, DefaultMaxKeyAge)
	if config.hasKeys() || config.More == nil {
		first, err := newIssuer(ctx, config.Issuer, config.MaxKeyAge, config.OutlastOutage)
		if err != nil {
			return nil, err
		}
		v.first, v.all = first, []*issuer{first}
	}
	if err := v.addIssuers(ctx, &config); err != nil {
		return nil, err
	}
	return v, nil
}

var errOtherSecret = errors.New("signature is invalid: the token was not signed with this node's secret")

// Verify checks a token. It fails with a *delivery.Refusal if the token's key cannot be looked up
// for now, and otherwise with SQLSTATE 28000. With ErrRevoked, the grant says whose token it was.
func (v *Verifier) Verify(ctx context.Context, text string) (Grant, error) {
	grant, err := v.verify(ctx, text)
	if refusal, ok := errors.AsType[*delivery.Refusal](err); ok {
		return Grant{}, refusal
	}
	switch {
	case err == nil && v.Revoked(grant.Mark):
		if v.revocations.InDoubt() {
			return Grant{}, errMayBeForgiven
		}
		return grant, ErrRevoked
	case err == nil:
		return grant, nil
	case errors.Is(err, jwt.ErrTokenExpired):
		err = jwt.ErrTokenExpired
	case errors.Is(err, jwt.ErrSignatureInvalid):
		err = errOtherSecret
	}
	return Grant{}, sqlerr.New(sqlerr.InvalidAuthorization, "invalid JWT: %v", err)
}

func (v *Verifier) verify(ctx context.Context, text string) (grant Grant, err error) {
	signer := v.first
	if len(v.named) > 0 {
		claimed, err := Unverified(text)
		if err != nil {
			return grant, err
		}
		if signer = v.issuerOf(claimed); signer == nil {
			return grant, errors.New("its iss claim is none of this node's issuers")
		}
	}
	claims := jwt.MapClaims{}
	token, err := signer.keys.parse(ctx, v.parser, text, &boundedClaims{claims})
	if err != nil {
		return grant, err
	}
	if _, expires := claims["exp"]; !expires && !isHMAC(token) {
		// A provider's keys also sign what is no sign-in, such as OpenID Connect's UserInfo, and that would work for good.
		return grant, errors.New("it has no exp claim, which the token of a key set needs")
	}
	role := AnonymousRole // No party binds a visitor, so no other claim may give it a role.
	if !isVisitor(token, claims) {
		if err = signer.parties.check(claims); err == nil {
			role, err = signer.roleOf(claims)
		}
	}
	if err == nil {
		err = v.prefixSub(signer, claims)
	}
	if err != nil {
		return grant, err
	}
	issued := claimedIssue(claims)
	if grant, err = signer.grant(role, claims); err == nil {
		v.early.note(grant.Mark, issued)
	}
	return grant, err
}

func (i *issuer) grant(role string, claims jwt.MapClaims) (Grant, error) {
	var grant Grant
	if !slices.Contains(i.roles, role) {
		return grant, fmt.Errorf("role %q may not be claimed: this node allows %s", role, strings.Join(i.roles, ", "))
	}
	writtenRole := claims["role"]
	grant.Role, claims["role"] = role, role // PostgREST too shows policies the role that it chose.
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
	grant.Mark = grant.AllClaims
	if writtenRole != nil && writtenRole != role {
		both := maps.Clone(claims)
		both["role"] = []any{writtenRole, role}
		if grant.Mark, err = canonical(both); err != nil {
			return grant, err
		}
	}
	maps.DeleteFunc(claims, func(name string, _ any) bool { return slices.Contains(timeClaims, name) })
	grant.Claims, err = canonical(claims)
	if namesUser(claims) {
		grant.Subject = fmt.Sprintf("%#v %#v", claims["iss"], claims["sub"])
	}
	grant.User = userOf(grant.Identity, claims)
	grant.Iss, grant.Sub = namesIn(claims)
	if tenant := claimAt(claims, i.tenantClaim); tenant != nil {
		grant.Tenant = i.subPrefix + fmt.Sprint(tenant)
	}
	return grant, err
}

func namesUser(claims jwt.MapClaims) bool { return claims["sub"] != nil && claims["sub"] != "" }

// userOf is the role and the claims iss and sub. Without a sub, a token that says anything of its bearer
// is a user of its own. Its times count, because the other claims may be those of a whole tenant.
func userOf(who delivery.Identity, claims jwt.MapClaims) string {
	if namesUser(claims) {
		return fmt.Sprintf("%q %#v %v", who.Role, claims["iss"], claims["sub"])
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
