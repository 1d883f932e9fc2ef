package auth

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Text that was not signed never passes, and signed claims of any form never give an unlisted role.
func FuzzVerify(f *testing.F) {
	for _, text := range []string{
		`{"role": "authenticated", "sub": "1", "exp": 1e10}`, `{"role": "anon", "role": "postgres"}`, `{"role": ["anon"]}`, `{"exp": "soon"}`, `null`,
		"eyJhbGciOiJub25lIn0.e30.",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		v := verifier(t, Issuer{Secrets: []string{"secret"}})
		if _, err := v.Verify(t.Context(), text); err == nil || sqlerr.From(err).Code != sqlerr.InvalidAuthorization {
			t.Errorf("as a token it gave %v", err)
		}
		grant, err := v.Verify(t.Context(), hs256(t, "secret", text))
		if err == nil && (!slices.Contains(DefaultRoles, grant.Role) || !json.Valid([]byte(grant.Claims))) {
			t.Errorf("as claims it gave %+v", grant)
		}
	})
}
