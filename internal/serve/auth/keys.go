package auth

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

var errEmptySecret = errors.New("the JWT secret is empty")

// keys finds what verifies a token. Secrets serve only HMAC and the JWKS only the other methods,
// so a public key can never pass for a secret.
type keys struct {
	secrets jwt.VerificationKeySet
	jwks    *keySet
}

func newKeys(ctx context.Context, config Issuer, maxAge time.Duration, outlastOutage bool) (*keys, error) {
	if !config.hasKeys() {
		return nil, errors.New("nothing to verify tokens with: set a JWT secret or a JWKS URL")
	}
	k := &keys{}
	for _, secret := range config.Secrets {
		if secret == "" {
			return nil, errEmptySecret
		}
		k.secrets.Keys = append(k.secrets.Keys, []byte(secret))
		// The issuer may have read the same file with or without its line break.
		if line := strings.TrimRight(secret, "\r\n"); line != secret && line != "" {
			k.secrets.Keys = append(k.secrets.Keys, []byte(line))
		}
	}
	if config.JWKSURL == "" {
		return k, nil
	}
	var err error
	if k.jwks, err = followKeySet(ctx, config.JWKSURL, maxAge, outlastOutage); err != nil {
		return nil, fmt.Errorf("fetch the JWKS: %w", err)
	}
	return k, nil
}

func isHMAC(token *jwt.Token) bool {
	_, hmac := token.Method.(*jwt.SigningMethodHMAC)
	return hmac
}

// parse verifies a token and reads its claims, with newer keys if the JWKS's do not fit.
func (k *keys) parse(ctx context.Context, parser *jwt.Parser, text string, claims jwt.Claims) (*jwt.Token, error) {
	arrived := time.Now()
	misfit := func(err error) bool {
		return errors.Is(err, jwt.ErrTokenSignatureInvalid) || errors.Is(err, errNotInSet)
	}
	token, err := parser.ParseWithClaims(text, claims, func(token *jwt.Token) (any, error) { return k.find(ctx, token) })
	if !misfit(err) || isHMAC(token) {
		return token, err
	}
	final := k.jwks.recheck(ctx, token, arrived)
	token, err = parser.ParseWithClaims(text, claims, k.jwks.held)
	if misfit(err) && !final {
		// The bearers of a withdrawn key's tokens must hear that they need new ones, without a fetch for each.
		if _, before := parser.ParseWithClaims(text, claims, k.jwks.heldBefore); !misfit(before) {
			return token, err
		}
		return nil, &delivery.Refusal{Message: "no known key verifies the token, and the JWKS cannot be fetched again yet", RetryAfter: jwksLookupGap}
	}
	return token, err
}

func (k *keys) find(ctx context.Context, token *jwt.Token) (any, error) {
	// RFC 7515 has a token refused if it lists as critical an extension that is not understood, and none is.
	if _, critical := token.Header["crit"]; critical {
		return nil, errors.New("its header has crit, and this node knows no extension")
	}
	hmac := isHMAC(token)
	if hmac && len(k.secrets.Keys) > 0 {
		return k.secrets, nil
	}
	if hmac || k.jwks == nil {
		return nil, fmt.Errorf("this node has no key for %s", token.Method.Alg())
	}
	return k.jwks.find(ctx, token)
}
