package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

const (
	// jwksRefresh is how long a withdrawn key can still be trusted, while the provider answers.
	jwksRefresh = 5 * time.Minute
	// jwksLookupGap is the least time between fetches for tokens that no known key verifies, which anyone can
	// cause. A fetch that failed is repeated after it too.
	jwksLookupGap = 5 * time.Second
	// jwksTimeout bounds a fetch that tokens may wait for, and apart from that a token's wait for its turn to cause one.
	jwksTimeout = 3 * time.Second
	// jwksPatience bounds a fetch without which the node would not start, or would stay without current keys.
	jwksPatience = 15 * time.Second
	maxJWKSBytes = 4 << 20
)

// keySet follows the public keys at a URL.
type keySet struct {
	url     string
	lookups *rate.Limiter
	// fetching keeps an older answer from replacing a newer one.
	fetching sync.Mutex
	// asOf is when the last fetch that worked began, unless that was the start's. It needs fetching.
	asOf time.Time
	// keys is nil until a fetch has worked.
	keys    atomic.Pointer[[]jwkset.JWK]
	failing atomic.Bool
}

var errNotInSet = errors.New("its key is not in the JWKS")

// outageError is a failure that says nothing against the URL.
type outageError struct{ error }

func (e outageError) Unwrap() error { return e.error }

// followKeySet fetches the keys, and keeps them current until ctx ends.
func followKeySet(ctx context.Context, address string, outlastOutage bool) (*keySet, error) {
	s := &keySet{url: address, lookups: rate.NewLimiter(rate.Every(jwksLookupGap), 1)}
	timeout := jwksPatience
	if outlastOutage {
		timeout = jwksTimeout // The node need not wait, since it tries again.
	}
	keys, err := s.fetch(ctx, timeout)
	switch _, outage := errors.AsType[outageError](err); {
	case err == nil:
		s.keys.Store(&keys)
	case outage && outlastOutage:
		s.failing.Store(true)
		slog.Error("the JWKS cannot be fetched, so its tokens cannot sign in yet", "error", err)
	default:
		return nil, err
	}
	go func() {
		for due := time.Now().Add(jwksRefresh); wait.Sleep(ctx, jwksLookupGap) == nil; {
			timeout := jwksTimeout
			if s.failing.Load() {
				timeout = jwksPatience
			} else if time.Now().Before(due) {
				continue
			}
			if s.refresh(ctx, timeout) == nil {
				due = time.Now().Add(jwksRefresh)
			}
		}
	}()
	return s, nil
}

func (s *keySet) refresh(ctx context.Context, timeout time.Duration) error {
	s.fetching.Lock()
	defer s.fetching.Unlock()
	return s.refreshLocked(ctx, timeout)
}

func (s *keySet) refreshLocked(ctx context.Context, timeout time.Duration) error {
	began := time.Now()
	keys, err := s.fetch(ctx, timeout)
	if failed := s.failing.Swap(err != nil); err == nil {
		s.keys.Store(&keys)
		s.asOf = began
	} else if !failed {
		slog.Error("the JWKS cannot be fetched, so the node keeps the keys that it had", "error", err)
	}
	return err
}

func (s *keySet) fetch(ctx context.Context, timeout time.Duration) ([]jwkset.JWK, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url, nil)
	if err != nil {
		return nil, errors.New("--jwks-url is not a URL") // The cause would quote its password.
	}
	response, err := http.DefaultClient.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, outageError{failure.Err} // The URL's query may hold a secret.
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		err := fmt.Errorf("%s answers %s", request.URL.Host, response.Status)
		if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests {
			return nil, outageError{err}
		}
		return nil, err
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(textfile.NewReader(io.LimitReader(response.Body, maxJWKSBytes))).Decode(&set); err != nil || set.Keys == nil {
		// It may have been cut short, or be a page about maintenance.
		return nil, outageError{errors.Join(fmt.Errorf("the answer of %s is not a key set", request.URL.Host), err)}
	}
	var keys []jwkset.JWK
	for i, entry := range set.Keys {
		// RFC 7517 has an entry skipped that cannot be read. Voiding the set would keep a withdrawn key trusted.
		if key, err := readKey(entry); err != nil {
			slog.Warn("an entry of the JWKS cannot be read, and is skipped", "entry", i, "error", err)
		} else if verifies(key.Marshal()) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// readKey reads only a key's own public numbers. Its certificate verifies nothing, and that one's
// thumbprint is in hexadecimal in Auth0's older keys.
func readKey(entry json.RawMessage) (jwkset.JWK, error) {
	var fields jwkset.JWKMarshal
	if err := json.Unmarshal(entry, &fields); err != nil {
		return jwkset.JWK{}, err
	}
	fields.X5C = nil
	return jwkset.NewJWKFromMarshal(fields, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{SkipAll: true})
}

// verifies reports whether a key's owner allows it to verify signatures.
func verifies(key jwkset.JWKMarshal) bool {
	return (key.USE == "" || key.USE == jwkset.UseSig) &&
		(len(key.KEYOPS) == 0 || slices.Contains(key.KEYOPS, jwkset.KeyOpsVerify) || slices.Contains(key.KEYOPS, jwkset.KeyOpsSign))
}

// find gives the keys that may have signed a token. It says that there is none only after a fetch that worked.
func (s *keySet) find(ctx context.Context, token *jwt.Token) (any, error) {
	if !s.knows(token) {
		if err := s.lookUp(ctx, token); err != nil {
			return nil, err
		}
	}
	return s.held(token)
}

// knows reports whether there are keys, and among them the one that a token names, if it names one.
func (s *keySet) knows(token *jwt.Token) bool {
	_, named := token.Header[jwkset.HeaderKID]
	keys := s.keys.Load()
	return keys != nil && (!named || slices.ContainsFunc(*keys, func(key jwkset.JWK) bool { return mayName(token, key) }))
}

// mayName is false if a token names another key.
func mayName(token *jwt.Token, key jwkset.JWK) bool {
	id, named := token.Header[jwkset.HeaderKID]
	return !named || id == any(key.Marshal().KID)
}

// held is find without a fetch. One must have worked before.
func (s *keySet) held(token *jwt.Token) (any, error) {
	var found jwt.VerificationKeySet
	for _, key := range *s.keys.Load() {
		if alg := key.Marshal().ALG.String(); mayName(token, key) && (alg == "" || algorithm(alg) == algorithm(token.Method.Alg())) {
			found.Keys = append(found.Keys, key.Key())
		}
	}
	if len(found.Keys) == 0 {
		return nil, fmt.Errorf("%w, as one for %s signatures", errNotInSet, token.Method.Alg())
	}
	return found, nil
}

// recheck fetches the keys, if it is time, for a token that they did not verify: its key may have been
// replaced under the same id. It reports whether they are now new enough to refuse that token for good.
func (s *keySet) recheck(ctx context.Context, token *jwt.Token, arrived time.Time) bool {
	if s.failing.Load() {
		return false // The fetch is being repeated, and may hang.
	}
	s.fetching.Lock()
	defer s.fetching.Unlock()
	if !s.asOf.Before(arrived) {
		return true
	}
	if s.lookups.Allow() {
		return s.refreshLocked(context.WithoutCancel(ctx), jwksTimeout) == nil
	}
	// The bearers of the replaced key's tokens must hear that they need new ones. The claim is in whole seconds.
	issued, _ := token.Claims.GetIssuedAt()
	return !s.failing.Load() && (issued == nil || issued.Add(time.Second).Before(s.asOf))
}

// lookUp fetches the keys for a token that names an unknown one, unless a fetch that is under way brings it.
func (s *keySet) lookUp(ctx context.Context, token *jwt.Token) error {
	turn, cancel := context.WithTimeout(ctx, jwksTimeout)
	defer cancel()
	if !s.failing.Load() { // Otherwise that fetch may hang.
		s.fetching.Lock()
		// The turn is taken under the lock, so that nobody who has missed it misses its fetch too.
		if !s.knows(token) && s.lookups.Allow() {
			defer s.fetching.Unlock()
			return orRetry(s.refreshLocked(context.WithoutCancel(ctx), jwksTimeout))
		}
		s.fetching.Unlock()
		if s.knows(token) {
			return nil
		}
	}
	if s.lookups.Wait(turn) != nil {
		return &delivery.Refusal{Message: "the token's key is unknown, and the JWKS was fetched a moment ago", RetryAfter: jwksLookupGap}
	}
	if !s.failing.Load() {
		s.fetching.Lock()
	} else if !s.fetching.TryLock() {
		return orRetry(errNotInSet) // The fetch that is under way may take all of jwksPatience.
	}
	defer s.fetching.Unlock()
	// The fetch serves all who have that key, so it outlasts this client.
	return orRetry(s.refreshLocked(context.WithoutCancel(ctx), jwksTimeout))
}

// orRetry turns the failure of a lookup into a time to retry.
func orRetry(err error) error {
	if err != nil {
		return &delivery.Refusal{Message: "the token's key is unknown, and the JWKS cannot be fetched now", RetryAfter: jwksLookupGap}
	}
	return nil
}
