package auth

import (
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// ErrRevoked refuses a token that an operator has withdrawn.
var ErrRevoked = sqlerr.New(sqlerr.InvalidAuthorization, "invalid JWT: the token was revoked")

// Revoked reports whether a token that Verify took has been revoked since. It takes the grant's AllClaims.
func (v *Verifier) Revoked(allClaims string) bool { return v.RevokedIfSeen(allClaims, time.Time{}) }

// RevokedIfSeen is Revoked for a token that was shown at a time, and so is no newer, whatever its issuer's clock said.
func (v *Verifier) RevokedIfSeen(allClaims string, seen time.Time) bool {
	list := v.revocations.List()
	if allClaims == "" || list.InForce() == 0 {
		return false
	}
	claims := readClaims(allClaims)
	issuer, _ := claims.GetIssuer()
	issued := issuedAt(claims)
	if !seen.IsZero() && seen.Before(issued) {
		issued = seen
	}
	return list.Refuses(issuer, issued, func(claim string) []string { return v.valuesOf(claims, claim) })
}

// Has reports whether a claim among a grant's AllClaims has a value, or is a list that holds it. An empty issuer is any.
func (v *Verifier) Has(allClaims, issuer, claim, value string) bool {
	claims := readClaims(allClaims)
	return (issuer == "" || claims["iss"] == issuer) && slices.Contains(v.valuesOf(claims, claim), value)
}

func readClaims(allClaims string) jwt.MapClaims {
	var claims boundedClaims
	_ = claims.UnmarshalJSON([]byte(allClaims)) // Verify wrote it.
	return claims.MapClaims
}

// valuesOf gives a sub claim both as policies see it and as its issuer wrote it.
func (v *Verifier) valuesOf(claims jwt.MapClaims, claim string) []string {
	values := textsOf(claimAt(claims, claim))
	if signer := v.issuerOf(claims); claim == "sub" && len(values) == 1 && signer != nil && signer.subPrefix != "" {
		values = append(values, strings.TrimPrefix(values[0], signer.subPrefix))
	}
	return values
}

// issuedAt is zero for a token that does not say, or says what cannot be true, as one does that counts in milliseconds.
func issuedAt(claims jwt.MapClaims) time.Time {
	issued, _ := (&boundedClaims{claims}).GetIssuedAt()
	if issued == nil || time.Until(issued.Time) > clockSkew {
		return time.Time{}
	}
	return issued.Time
}
