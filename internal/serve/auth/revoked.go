package auth

import (
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/base/claimpath"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// ErrRevoked refuses a token that an operator has withdrawn.
var ErrRevoked = sqlerr.New(sqlerr.InvalidAuthorization, "invalid JWT: the token was revoked")

// errMayBeForgiven is not final, since a client that is told ErrRevoked gives up and erases its saved rows.
var errMayBeForgiven = &delivery.Refusal{Message: "this node has been out of touch, and cannot tell yet whether the token is revoked"}

// Revoked reports whether a token that Verify took has been revoked since. It takes the grant's Mark.
func (v *Verifier) Revoked(mark string) bool { return v.RevokedIfSeen(mark, time.Time{}) }

// RevokedIfSeen is Revoked for a token that was shown at a time, and so is no newer, whatever its issuer's clock said.
func (v *Verifier) RevokedIfSeen(mark string, seen time.Time) bool {
	list := v.revocations.List()
	if mark == "" || list.InForce() == 0 {
		return false
	}
	claims := readClaims(mark)
	issued := issuedAt(claims)
	if !seen.IsZero() && seen.Before(issued) {
		issued = seen
	}
	return slices.ContainsFunc(v.issuerNames(claims), func(issuer string) bool {
		return list.Refuses(issuer, issued, func(claim string) []string { return v.valuesOf(claims, claim) })
	})
}

// issuerNames gives the names under which an operator may mean a token's issuer. Those of a nameless one's tokens
// cannot be checked beforehand, so a last slash does not count in them. Once that issuer has a name, nothing says which it was, so its word means all.
func (v *Verifier) issuerNames(claims jwt.MapClaims) []string {
	written, _ := claims.GetIssuer()
	if signer := v.issuerOf(claims); signer == nil || signer.name() == written {
		if slices.ContainsFunc(v.all, func(i *issuer) bool { return i.name() == unnamedIssuer }) {
			return []string{written}
		}
		return []string{written, unnamedIssuer}
	}
	bare := strings.TrimSuffix(written, "/")
	return []string{bare, bare + "/", unnamedIssuer}
}

// Has reports whether a claim among a grant's Mark has a value, or is a list that holds it. An empty issuer is any.
func (v *Verifier) Has(mark, issuer, claim, value string) bool {
	claims := readClaims(mark)
	return (issuer == "" || slices.Contains(v.issuerNames(claims), issuer)) && slices.Contains(v.valuesOf(claims, claim), value)
}

func readClaims(mark string) jwt.MapClaims {
	var claims boundedClaims
	_ = claims.UnmarshalJSON([]byte(mark)) // Verify wrote it.
	return claims.MapClaims
}

// valuesOf gives a sub claim both as policies see it and as its issuer wrote it.
func (v *Verifier) valuesOf(claims jwt.MapClaims, claim string) []string {
	values := spellingsOf(claimpath.Find(claimpath.Stored(claim), any(map[string]any(claims)), everyMember))
	if sub, isText := claims["sub"].(string); isText && slices.Contains(values, sub) {
		if signer := v.issuerOf(claims); signer != nil && signer.subPrefix != "" {
			values = append(values, strings.TrimPrefix(sub, signer.subPrefix))
		}
	}
	return values
}

// issuedAt is zero for a token that does not say, or says what cannot be true yet.
func issuedAt(claims jwt.MapClaims) time.Time {
	if issued := claimedIssue(claims); time.Until(issued) <= clockSkew {
		return issued
	}
	return time.Time{}
}

// claimedIssue is zero for a token that does not say, or says what no clock could, as one does that counts in milliseconds.
func claimedIssue(claims jwt.MapClaims) time.Time {
	issued, _ := (&boundedClaims{claims}).GetIssuedAt()
	if issued == nil || time.Until(issued.Time) > maxLead {
		return time.Time{}
	}
	return issued.Time
}
