package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/base/claimpath"
)

// NoRoleClaim is the RoleClaim of an issuer whose tokens name no database role.
const NoRoleClaim = "none"

// unnamedIssuer is an operator's word for the issuer of the flags, if that has no name.
const unnamedIssuer = "unnamed"

// Issuer says which tokens of one provider are good. It needs Secrets, a JWKSURL, or both.
type Issuer struct {
	// Name, if set, must be the iss claim of every token but a visitor's. A JWKSURL needs one, or AnyIssuer.
	Name string
	// Secrets verify HMAC signatures. List two while one replaces the other.
	Secrets []string
	// JWKSURL serves the public keys that verify all other signatures.
	JWKSURL string
	// Audiences, if set, are those whom such a token may be for. A JWKSURL needs one.
	Audiences []string
	// Roles may be claimed. Empty means DefaultRoles.
	Roles []string
	// RoleClaim is the path of the claim that names the role, or NoRoleClaim. Empty means role.
	RoleClaim string
	// DefaultRole is the role of a token that has a sub claim and names no role. Empty means AnonymousRole.
	DefaultRole string
	// TenantClaim, if set, is the path of the claim that gives Identity.Tenant.
	//
	// With it, tenants take turns at costly work, so one tenant's many different reports count as one and not as many.
	// It is off because no claim is standard for a tenant, and without it queries still take turns. Turn it on
	// where the token names a tenant, and tenants can run many costly queries. See journal/fair-shares.md.
	TenantClaim string
	// SubPrefix is put before the sub claim, so that no policy takes this issuer's user for another's.
	SubPrefix string
}

func (i *Issuer) hasKeys() bool { return len(i.Secrets) > 0 || i.JWKSURL != "" }

// issuer is an Issuer at work.
type issuer struct {
	keys    *keys
	parties parties
	roles   []string
	// takesAny is set if its Name is AnyIssuer.
	takesAny bool
	// roleClaim is zero if tokens name no role. It may be a list only if the operator chose it.
	roleClaim   claimpath.Path
	listsRoles  bool
	tenantClaim claimpath.Path
	// defaultRole is that of a token that names a user and no role.
	defaultRole, subPrefix string
}

func newIssuer(ctx context.Context, config Issuer, maxKeyAge time.Duration, outlastOutage bool) (*issuer, error) {
	parties, err := newParties(config)
	if err != nil {
		return nil, err
	}
	i := &issuer{
		parties: parties, roles: config.Roles, takesAny: config.Name == AnyIssuer, listsRoles: config.RoleClaim != "",
		defaultRole: cmp.Or(config.DefaultRole, AnonymousRole), subPrefix: config.SubPrefix,
	}
	if config.RoleClaim != NoRoleClaim {
		if i.roleClaim, err = claimpath.Parse(cmp.Or(config.RoleClaim, "role")); err != nil {
			return nil, fmt.Errorf("--jwt-role-claim: %w", err)
		}
	}
	if config.TenantClaim != "" {
		if i.tenantClaim, err = claimpath.Parse(config.TenantClaim); err != nil {
			return nil, fmt.Errorf("--tenant-claim: %w", err)
		}
	}
	if len(i.roles) == 0 {
		i.roles = DefaultRoles
	}
	if config.DefaultRole != "" && !slices.Contains(i.roles, config.DefaultRole) {
		return nil, fmt.Errorf("--jwt-default-role is %q: want one of --roles, which are %s", config.DefaultRole, strings.Join(i.roles, ", "))
	}
	if config.DefaultRole == "" && config.RoleClaim == NoRoleClaim {
		return nil, errors.New("--jwt-role-claim none needs --jwt-default-role, which is then the role of every user")
	}
	i.keys, err = newKeys(ctx, config, maxKeyAge, outlastOutage)
	return i, err
}

// roleOf chooses a token's role. Of a list, that is the first of the issuer's roles that it holds.
func (i *issuer) roleOf(claims jwt.MapClaims) (string, error) {
	role := AnonymousRole
	if namesUser(claims) {
		role = i.defaultRole
	}
	switch claim := claimAt(claims, i.roleClaim).(type) {
	case nil:
	case string:
		role = claim
	case []any:
		if !i.listsRoles {
			return "", errors.New("the role claim is not a string: with --jwt-role-claim role, a list would do")
		}
		if at := slices.IndexFunc(i.roles, func(own string) bool { return slices.Contains(claim, any(own)) }); at >= 0 {
			role = i.roles[at]
		}
	default:
		return "", fmt.Errorf("the %s claim is not a string", i.roleClaim)
	}
	return role, nil
}

// addIssuers starts those of Config.More.
func (v *Verifier) addIssuers(ctx context.Context, config *Config) error {
	for _, more := range config.More {
		if more.Name == "" || more.Name == AnyIssuer {
			return errors.New(`each entry of --issuers needs an issuer, which is the iss claim of its tokens and cannot be "any"`)
		}
		if v.named[more.Name] != nil || v.first != nil && more.Name == config.Name {
			return fmt.Errorf("the issuer %q is given twice", more.Name)
		}
		next, err := newIssuer(ctx, more, config.MaxKeyAge, config.OutlastOutage)
		if err != nil {
			return fmt.Errorf("the issuer %q of --issuers: %w", more.Name, err)
		}
		v.named[more.Name], v.all = next, append(v.all, next)
	}
	return nil
}

// issuerOf chooses whose keys and rules a token is held to, so that none can sign for another. It is nil if there is none.
func (v *Verifier) issuerOf(claims jwt.MapClaims) *issuer {
	name, _ := claims["iss"].(string)
	return cmp.Or(v.named[name], v.first)
}

// prefixSub gives the sub claim that policies see. Only issuers with equal prefixes can come to the same one.
func (v *Verifier) prefixSub(signer *issuer, claims jwt.MapClaims) error {
	if !namesUser(claims) {
		return nil
	}
	sub := signer.subPrefix + fmt.Sprint(claims["sub"])
	for _, other := range v.all {
		if len(other.subPrefix) > len(signer.subPrefix) && strings.HasPrefix(sub, other.subPrefix) {
			return fmt.Errorf("its sub claim would begin with %q, as those of another issuer do", other.subPrefix)
		}
	}
	if signer.subPrefix != "" {
		claims["sub"] = sub
	}
	return nil
}

// CheckIssuer fails unless a name settles whose users an operator means. It may be AnyIssuer, or empty if there is only one.
// A name that no issuer has could be a slip that matches no token, so only a lone issuer of AnyIssuer takes it.
func (v *Verifier) CheckIssuer(name string) error {
	var names []string
	for _, i := range v.all {
		names = append(names, i.name())
	}
	if slices.Sort(names); name == AnyIssuer || slices.Contains(names, name) || len(v.all) == 1 && (name == "" || v.all[0].takesAny) {
		return nil
	}
	return fmt.Errorf("say whose tokens are meant: --issuer may be %s or %s", strings.Join(names, ", "), AnyIssuer)
}

// name is how an operator names the issuer.
func (i *issuer) name() string { return cmp.Or(i.parties.issuer, unnamedIssuer) }

// KeyOutage is a key server whose last fetch failed.
type KeyOutage struct {
	// Host is all of its URL that is sure to hold no secret.
	Host  string
	Cause error
	// Left is how long its keys are still trusted.
	Left time.Duration
}

// KeyOutages lists the key servers that fail.
func (v *Verifier) KeyOutages() (outages []KeyOutage) {
	for _, i := range v.all {
		if set := i.keys.jwks; set != nil && set.failing.Load() {
			outages = append(outages, set.outage())
		}
	}
	return outages
}

// FetchesKeys reports whether an issuer has a JWKS.
func (v *Verifier) FetchesKeys() bool {
	return slices.ContainsFunc(v.all, func(i *issuer) bool { return i.keys.jwks != nil })
}

// Keyless reports whether no token can be verified until a key server is back.
func (v *Verifier) Keyless() bool {
	return !slices.ContainsFunc(v.all, func(i *issuer) bool { return len(i.keys.secrets.Keys) > 0 || i.keys.jwks.trusted() != nil })
}
