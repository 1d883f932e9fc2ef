package client

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

// likeness is how near the claims of two tokens are.
type likeness int

const (
	// sameClaims differ at most in what changes at each refresh.
	sameClaims likeness = iota
	// sameHolder has the issuer, the user and the role alike. A node lets earlier output keep coming after such a refresh.
	sameHolder
	otherHolder
)

// viewer decides whether the rows may show under the latest token. They are kept even if not, so that a node can resume them.
type viewer struct {
	// latest is the last token that was set, also after its refusal.
	latest string
	// origin is the token that the rows were computed for. It is empty after a revocation.
	origin   string
	likeness likeness
}

// The methods of Client here need mu.

// mayShow is true if the rows are of the latest token's claims, or a node is about to say what the new ones change.
func (c *Client) mayShow() bool {
	return c.viewer.likeness == sameClaims || c.viewer.likeness == sameHolder && c.link != nil && c.link.served
}

func (c *Client) setViewer(latest, origin string) {
	v := &c.viewer
	if latest == v.latest && origin == v.origin {
		return
	}
	before := v.likeness
	*v = viewer{latest, origin, compareTokens(latest, origin)}
	if v.likeness != before {
		c.notifyAll()
	}
}

func (c *Client) notifyAll() {
	for _, s := range c.subscriptions {
		s.notify()
	}
}

func compareTokens(a, b string) likeness {
	if a == b {
		return sameClaims
	}
	first, second := lastingClaims(a), lastingClaims(b)
	switch {
	case first == nil || second == nil:
		return otherHolder
	case reflect.DeepEqual(first, second):
		return sameClaims
	case holderOf(first) == holderOf(second):
		return sameHolder
	}
	return otherHolder
}

// lastingClaims reads a token without verifying it. It gives nil for what is no JWT.
func lastingClaims(token string) (claims map[string]any) {
	_, rest, _ := strings.Cut(token, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber() // As floats, two tenants' 64-bit ids could be equal.
	if err != nil || decoder.Decode(&claims) != nil {
		return nil
	}
	delete(claims, "exp")
	delete(claims, "iat")
	delete(claims, "nbf")
	if hasSub(claims) { // A token without one may have only its jti to tell two visitors apart.
		delete(claims, "jti")
	}
	return claims
}

func hasSub(claims map[string]any) bool { return claims["sub"] != nil && claims["sub"] != "" }

// holderOf takes the jti out of the claims.
func holderOf(claims map[string]any) string {
	if hasSub(claims) {
		return fmt.Sprintf("%#v %#v %#v", claims["iss"], claims["sub"], claims["role"])
	}
	delete(claims, "jti")
	return fmt.Sprintf("%#v", claims)
}
