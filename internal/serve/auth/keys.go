package auth

import (
	"context"
	"errors"
	"fmt"

	"github.com/golang-jwt/jwt/v5"
)

var errEmptySecret = errors.New("the JWT secret is empty")

// keys finds what verifies a token. Secrets serve only HMAC and the JWKS only the other methods,
// so a public key can never pass for a secret.
type keys struct {
	secrets jwt.VerificationKeySet
	jwks    *keySet
}

func newKeys(ctx context.Context, config Config) (*keys, error) {
	if len(config.Secrets) == 0 && config.JWKSURL == "" {
		return nil, errors.New("nothing to verify tokens with: set a JWT secret or a JWKS URL")
	}
	k := &keys{}
	for _, secret := range config.Secrets {
		if secret == "" {
			return nil, errEmptySecret
		}
		k.secrets.Keys = append(k.secrets.Keys, []byte(secret))
	}
	if config.JWKSURL == "" {
		return k, nil
	}
	var err error
	if k.jwks, err = followKeySet(ctx, config.JWKSURL, config.OutlastOutage); err != nil {
		return nil, fmt.Errorf("fetch the JWKS: %w", err)
	}
	return k, nil
}

func (k *keys) find(ctx context.Context, token *jwt.Token) (any, error) {
	// RFC 7515 has a token refused if it lists as critical an extension that is not understood, and none is.
	if _, critical := token.Header["crit"]; critical {
		return nil, errors.New("its header has crit, and this node knows no extension")
	}
	_, hmac := token.Method.(*jwt.SigningMethodHMAC)
	if hmac && len(k.secrets.Keys) > 0 {
		return k.secrets, nil
	}
	if hmac || k.jwks == nil {
		return nil, fmt.Errorf("this node has no key for %s", token.Method.Alg())
	}
	return k.jwks.find(ctx, token)
}
