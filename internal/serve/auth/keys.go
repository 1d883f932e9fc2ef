package auth

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

const (
	// jwksRefresh is how long a withdrawn key can still be trusted.
	jwksRefresh = 5 * time.Minute
	// jwksLookupGap is the least time between fetches for unknown key ids, which anyone can cause.
	jwksLookupGap = 5 * time.Second
	jwksTimeout   = 3 * time.Second
)

var errEmptySecret = errors.New("the JWT secret is empty")

// keys finds what verifies a token. Secrets serve only HMAC and the JWKS only the other methods,
// so a public key can never pass for a secret.
type keys struct {
	secrets jwt.VerificationKeySet
	jwks    keyfunc.Keyfunc
}

func newKeys(ctx context.Context, secrets []string, jwksURL string) (*keys, error) {
	if len(secrets) == 0 && jwksURL == "" {
		return nil, errors.New("nothing to verify tokens with: set a JWT secret or a JWKS URL")
	}
	k := &keys{}
	for _, secret := range secrets {
		if secret == "" {
			return nil, errEmptySecret
		}
		k.secrets.Keys = append(k.secrets.Keys, []byte(secret))
	}
	if jwksURL == "" {
		return k, nil
	}
	var err error
	k.jwks, err = keyfunc.NewDefaultOverrideCtx(ctx, []string{jwksURL}, keyfunc.Override{
		HTTPTimeout:               jwksTimeout,
		NoErrorReturnFirstHTTPReq: new(false),
		RateLimitWaitMax:          jwksTimeout,
		RefreshInterval:           jwksRefresh,
		RefreshUnknownKID:         rate.NewLimiter(rate.Every(jwksLookupGap), 1),
		// Only a key's own numbers verify anything. Its certificate's thumbprint is in hexadecimal in
		// Auth0's older keys, and one key that fails the library's checks would void the whole set.
		ValidationSkipAll: true,
	})
	if err != nil {
		return nil, fmt.Errorf("fetch the JWKS: %w", err)
	}
	return k, nil
}

func (k *keys) find(ctx context.Context, token *jwt.Token) (any, error) {
	_, hmac := token.Method.(*jwt.SigningMethodHMAC)
	if hmac && len(k.secrets.Keys) > 0 {
		return k.secrets, nil
	}
	if hmac || k.jwks == nil {
		return nil, fmt.Errorf("this node has no key for %s", token.Method.Alg())
	}
	if id, ok := token.Header[jwkset.HeaderKID].(string); ok {
		if _, err := k.jwks.Storage().KeyRead(ctx, id); errors.Is(err, jwkset.ErrKeyNotFound) {
			return nil, errors.New("its key is not in the JWKS")
		} else if err != nil {
			return nil, &delivery.Refusal{Message: "the token's key is unknown, and the JWKS was fetched a moment ago", RetryAfter: jwksLookupGap}
		}
	}
	return k.jwks.KeyfuncCtx(ctx)(token)
}
