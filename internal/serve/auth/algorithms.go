package auth

import "github.com/golang-jwt/jwt/v5"

// ed25519Name is what RFC 9864 calls EdDSA on that curve, which is the only one that the library has.
const ed25519Name = "Ed25519"

type namedEd25519 struct{ jwt.SigningMethod }

func (namedEd25519) Alg() string { return ed25519Name }

func init() {
	jwt.RegisterSigningMethod(ed25519Name, func() jwt.SigningMethod { return namedEd25519{jwt.SigningMethodEdDSA} })
}

// algorithm is equal for two names of one algorithm.
func algorithm(name string) string {
	if name == ed25519Name {
		return jwt.SigningMethodEdDSA.Alg()
	}
	return name
}
