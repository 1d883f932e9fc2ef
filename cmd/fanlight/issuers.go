package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const maxIssuersBytes = 1 << 20

// tokenFlags say which tokens a node takes.
type tokenFlags struct {
	JWTSecret         string        `group:"Tokens" name:"jwt-secret" placeholder:"SECRET" help:"Verifies HMAC tokens, and has 32 bytes or more. Give this, --jwks-url or --issuers."`
	PreviousJWTSecret string        `group:"Tokens" name:"previous-jwt-secret" placeholder:"SECRET" help:"Is accepted too, while a secret is being replaced."`
	JWKSURL           string        `group:"Tokens" name:"jwks-url" placeholder:"URL" help:"Serves the public keys that verify tokens. It needs --jwt-issuer and --jwt-audience."`
	JWTIssuer         string        `group:"Tokens" name:"jwt-issuer" placeholder:"ISS" help:"What a token's iss claim must be, or any."`
	JWTAudience       []string      `group:"Tokens" name:"jwt-audience" placeholder:"AUD" help:"A token's aud claim must hold one of these. Without that claim, its client_id or azp must."`
	JWTRoleClaim      string        `group:"Tokens" name:"jwt-role-claim" placeholder:"PATH" help:"The claim that names the database role, such as app_metadata.role, if not role. With none, every user has --jwt-default-role."`
	JWTDefaultRole    string        `group:"Tokens" name:"jwt-default-role" placeholder:"ROLE" help:"The role of a token that has a sub claim and no role claim, if not anon. It must be among --roles."`
	TenantClaim       string        `group:"Tokens" placeholder:"CLAIM" help:"The claim that names a user's tenant, such as org or app_metadata.org_id. Tenants then take turns at costly work."` // Off by default: see auth.Issuer.TenantClaim.
	Roles             []string      `group:"Tokens" default:"anon,authenticated" placeholder:"ROLE" help:"The database roles that a token may claim (${default})."`
	Issuers           string        `group:"Tokens" type:"path" placeholder:"FILE" help:"A JSON list of further issuers, each with its own values for the flags above."`
	JWKSMaxAge        time.Duration `group:"Tokens" name:"jwks-max-age" default:"5m" help:"How long keys are trusted while their server is down, and so the longest that a withdrawn one is."`

	more []auth.Issuer
}

// issuerEntry is one item of --issuers. Its names are those of the flags, so that an error about either fits both.
type issuerEntry struct {
	Issuer         string   `json:"jwt-issuer"`
	Secret         string   `json:"jwt-secret"`
	PreviousSecret string   `json:"previous-jwt-secret"`
	JWKSURL        string   `json:"jwks-url"`
	Audiences      nameList `json:"jwt-audience"`
	RoleClaim      string   `json:"jwt-role-claim"`
	DefaultRole    string   `json:"jwt-default-role"`
	TenantClaim    string   `json:"tenant-claim"`
	Roles          nameList `json:"roles"`
	SubPrefix      *string  `json:"sub-prefix"`
}

// nameList is a JSON list of strings, or one string with commas, as for a flag.
type nameList []string

func (l *nameList) UnmarshalJSON(text []byte) error {
	var joined string
	if json.Unmarshal(text, &joined) != nil {
		return json.Unmarshal(text, (*[]string)(l))
	}
	*l = nameList{}
	for name := range strings.SplitSeq(joined, ",") {
		if name = strings.TrimSpace(name); name != "" {
			*l = append(*l, name)
		}
	}
	return nil
}

func (e *issuerEntry) config() auth.Issuer {
	issuer := auth.Issuer{
		Name: e.Issuer, JWKSURL: e.JWKSURL, Audiences: e.Audiences, RoleClaim: e.RoleClaim, DefaultRole: e.DefaultRole, TenantClaim: e.TenantClaim, Roles: e.Roles,
		Secrets: slices.DeleteFunc([]string{e.Secret, e.PreviousSecret}, func(secret string) bool { return secret == "" }),
	}
	if e.SubPrefix != nil {
		issuer.SubPrefix = *e.SubPrefix
	}
	return issuer
}

func (f *tokenFlags) authConfig() auth.Config {
	first := issuerEntry{f.JWTIssuer, f.JWTSecret, f.PreviousJWTSecret, f.JWKSURL, f.JWTAudience, f.JWTRoleClaim, f.JWTDefaultRole, f.TenantClaim, f.Roles, nil}
	return auth.Config{Issuer: first.config(), More: f.more, MaxKeyAge: f.JWKSMaxAge}
}

// readIssuers checks the flags, and reads the file of --issuers.
func (f *tokenFlags) readIssuers() error {
	keyless := f.JWTSecret+f.PreviousJWTSecret+f.JWKSURL == ""
	switch {
	case len(f.Roles) == 0:
		return errors.New("--roles must name a role")
	case f.JWKSMaxAge < auth.LeastMaxKeyAge:
		return fmt.Errorf("--jwks-max-age must be %s or more, since keys are fetched about twice a minute", auth.LeastMaxKeyAge)
	case f.Issuers == "":
		return nil
	case keyless && (f.JWTIssuer+f.JWTRoleClaim+f.JWTDefaultRole+f.TenantClaim != "" || len(f.JWTAudience) > 0 || !slices.Equal(f.Roles, auth.DefaultRoles)):
		return errors.New("the flags for issuer, audience, roles and tenant go with --jwt-secret or --jwks-url, and not with --issuers: put them in its entries")
	}
	file, err := os.Open(f.Issuers)
	if err == nil {
		defer file.Close()
		f.more, err = parseIssuers(textfile.NewReader(io.LimitReader(file, maxIssuersBytes)), !keyless)
	}
	if err != nil {
		return fmt.Errorf("reading --issuers: %w", err)
	}
	return nil
}

func parseIssuers(file io.Reader, besideFlags bool) (issuers []auth.Issuer, err error) {
	var entries []issuerEntry
	if err := json.UnmarshalRead(file, &entries, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("want a JSON list of objects whose names are those of the flags for tokens: %w", err)
	}
	if len(entries) == 0 {
		return nil, errors.New("it lists no issuer")
	}
	for _, e := range entries {
		err := errors.Join(checkSecret("jwt-secret", e.Secret), checkSecret("previous-jwt-secret", e.PreviousSecret))
		if e.Roles != nil && len(e.Roles) == 0 {
			err = errors.New("roles must name a role")
		}
		if e.SubPrefix == nil && (besideFlags || len(entries) > 1) {
			err = errors.New(`it needs a sub-prefix, such as "staff|", or a policy would take its user 42 for another issuer's. ` +
				`Issuers may have the same one, "" included, only if equal subs mean the same user or your policies check iss`)
		}
		if err != nil {
			return nil, fmt.Errorf("the issuer %q: %w", e.Issuer, err)
		}
		issuers = append(issuers, e.config())
	}
	return issuers, nil
}
