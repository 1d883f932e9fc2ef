package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"reflect"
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
	// DefaultMaxKeyAge is how long keys are trusted after their fetch began, and so the longest that a withdrawn one is.
	DefaultMaxKeyAge = 5 * time.Minute
	// LeastMaxKeyAge leaves time for a fetch to fail and be repeated.
	LeastMaxKeyAge = time.Minute
	// jwksRefresh is the age at which they are fetched again. The rest of their life is for outages of the provider.
	jwksRefresh = 30 * time.Second
	// jwksLookupGap is the least time between fetches for tokens that no known key verifies, which anyone can
	// cause. A fetch that failed is repeated after it too.
	jwksLookupGap = 5 * time.Second
	// jwksTimeout bounds a token's wait for a fetch, and apart from that its wait for its turn to cause one.
	jwksTimeout = 3 * time.Second
	// jwksPatience bounds a fetch, which goes on when tokens stop waiting.
	jwksPatience = 15 * time.Second
	maxJWKSBytes = 4 << 20
	// maxBackdating is how long before its signing a token's iat may be. Some providers take five minutes off.
	maxBackdating = 15 * time.Minute
)

// keySet follows the public keys at a URL.
type keySet struct {
	url     string
	maxAge  time.Duration
	lookups *rate.Limiter
	client  *http.Client
	// keys is nil until a fetch has worked.
	keys    atomic.Pointer[fetchedKeys]
	failing atomic.Bool

	mu sync.Mutex
	// latest is the fetch that began last, or nil.
	latest *attempt
	// asOf is when the last fetch that worked began, unless that was the start's.
	asOf time.Time
	// cause is why the last fetch that failed did.
	cause error
	// sought names the key for which a token last had a fetch of its own.
	sought string
}

type fetchedKeys struct {
	all   []jwkset.JWK
	began time.Time
	// former is the last set that differed from this one.
	former []jwkset.JWK
}

// followedBy takes nil for no keys.
func (k *fetchedKeys) followedBy(keys []jwkset.JWK, began time.Time) *fetchedKeys {
	next := &fetchedKeys{all: keys, began: began}
	if k != nil {
		next.former = k.all
		if slices.EqualFunc(k.all, keys, func(a, b jwkset.JWK) bool { return reflect.DeepEqual(a.Marshal(), b.Marshal()) }) {
			next.former = k.former
		}
	}
	return next
}

// attempt is one fetch. err is set before done is closed.
type attempt struct {
	done chan struct{}
	err  error
}

var errStillFetching = &delivery.Refusal{Message: "the JWKS is being fetched", RetryAfter: time.Second}

// wait gives the outcome of a fetch as a time to retry, or nil if it worked.
func (a *attempt) wait(ctx context.Context) error {
	select {
	case <-a.done:
		if a.err != nil {
			return &delivery.Refusal{Message: "the token's key must be looked up, and the JWKS cannot be fetched now", RetryAfter: jwksLookupGap}
		}
		return nil
	case <-ctx.Done():
	case <-time.After(jwksTimeout):
	}
	return errStillFetching
}

// newKeyClient connects afresh for each fetch. Under HTTP/2 a timeout would leave a silent connection in the pool.
func newKeyClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	return &http.Client{Transport: transport}
}

var errNotInSet = errors.New("its key is not in the JWKS")

// followKeySet fetches the keys, and keeps them current until ctx ends.
func followKeySet(ctx context.Context, address string, maxAge time.Duration, outlastOutage bool) (*keySet, error) {
	s := &keySet{url: address, maxAge: maxAge, client: newKeyClient(), lookups: rate.NewLimiter(rate.Every(jwksLookupGap), 1)}
	timeout := jwksPatience
	if outlastOutage {
		timeout = jwksTimeout // The node need not wait, since it tries again.
	}
	began := time.Now()
	keys, err := s.fetch(ctx, timeout)
	switch {
	case err == nil:
		s.keys.Store(&fetchedKeys{all: keys, began: began})
	case outlastOutage: // No status tells an outage from a wrong URL: a proxy answers 404 for a service that is down.
		s.cause = err
		s.failing.Store(true)
		slog.Error("the JWKS cannot be fetched, so its tokens cannot sign in yet", "host", s.host(), "error", err)
	default:
		return nil, err
	}
	go func() {
		for wait.Sleep(ctx, jwksLookupGap) == nil {
			if s.failing.Load() || s.youngerThan(jwksRefresh) == nil {
				<-s.begin(ctx).done
			}
		}
	}()
	return s, nil
}

// youngerThan gives the keys, or nil if there are none so young.
func (s *keySet) youngerThan(age time.Duration) *fetchedKeys {
	if keys := s.keys.Load(); keys != nil && time.Since(keys.began) < age {
		return keys
	}
	return nil
}

func (s *keySet) trusted() *fetchedKeys { return s.youngerThan(s.maxAge) }

func (s *keySet) host() string {
	address, _ := url.Parse(s.url) // The first fetch has parsed it.
	return address.Host
}

func (s *keySet) outage() KeyOutage {
	s.mu.Lock()
	defer s.mu.Unlock()
	outage := KeyOutage{Host: s.host(), Cause: s.cause}
	if keys := s.trusted(); keys != nil {
		outage.Left = max(s.maxAge-time.Since(keys.began), 0)
	}
	return outage
}

func (s *keySet) begin(ctx context.Context) *attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.beginLocked(ctx)
}

// beginIfDue begins a fetch if a token may cause one now. Otherwise it gives the latest, so that nobody who has missed
// a turn misses its fetch too. It gives none that is likely to hang.
func (s *keySet) beginIfDue(ctx context.Context) (a *attempt, own bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lookups.Allow() {
		return s.beginLocked(ctx), true
	} else if s.failing.Load() {
		return nil, false
	}
	return s.latest, false
}

// beginLocked starts a fetch that outlasts ctx, since it serves all who have a key.
func (s *keySet) beginLocked(ctx context.Context) *attempt {
	a, began := &attempt{done: make(chan struct{})}, time.Now()
	s.latest = a
	go func() {
		defer close(a.done)
		var keys []jwkset.JWK
		keys, a.err = s.fetch(context.WithoutCancel(ctx), jwksPatience)
		s.mu.Lock()
		defer s.mu.Unlock()
		if began.Before(s.asOf) {
			return // A later fetch has answered.
		}
		s.cause = cmp.Or(a.err, s.cause)
		if failed := s.failing.Swap(a.err != nil); a.err == nil {
			s.keys.Store(s.keys.Load().followedBy(keys, began))
			s.asOf = began
			if failed {
				slog.Info("the JWKS can be fetched again", "host", s.host())
			}
		} else if !failed {
			slog.Error("the JWKS cannot be fetched, so its keys will soon be too old to trust", "host", s.host(), "max_age", s.maxAge.String(), "error", a.err)
		}
	}()
	return a
}

func (s *keySet) fetch(ctx context.Context, timeout time.Duration) ([]jwkset.JWK, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url, nil)
	if err != nil {
		return nil, errors.New("--jwks-url is not a URL") // The cause would quote its password.
	}
	response, err := s.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, failure.Err // The URL's query may hold a secret.
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", request.URL.Host, response.Status)
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(textfile.NewReader(io.LimitReader(response.Body, maxJWKSBytes))).Decode(&set); err != nil || set.Keys == nil {
		return nil, errors.Join(fmt.Errorf("the answer of %s is not a key set", request.URL.Host), err)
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

// knows reports whether there are keys to trust, and among them the one that a token names, if it names one.
func (s *keySet) knows(token *jwt.Token) bool {
	_, named := token.Header[jwkset.HeaderKID]
	keys := s.trusted()
	return keys != nil && (!named || slices.ContainsFunc(keys.all, func(key jwkset.JWK) bool { return mayName(token, key) }))
}

// mayName is false if a token names another key.
func mayName(token *jwt.Token, key jwkset.JWK) bool {
	id, named := token.Header[jwkset.HeaderKID]
	return !named || id == any(key.Marshal().KID)
}

// held is find without a fetch. find must have just passed.
func (s *keySet) held(token *jwt.Token) (any, error) { return keysFor(token, s.keys.Load().all) }

// heldBefore is held for the set before its last change.
func (s *keySet) heldBefore(token *jwt.Token) (any, error) {
	return keysFor(token, s.keys.Load().former)
}

func keysFor(token *jwt.Token, keys []jwkset.JWK) (any, error) {
	var found jwt.VerificationKeySet
	for _, key := range keys {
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
	if !s.fetchedAt().Before(arrived) {
		return true
	}
	if a, _ := s.beginIfDue(ctx); a != nil && a.wait(ctx) != nil {
		return false
	}
	if !s.knows(token) && s.postdates(token) {
		return true // A fetch has sought its key's id, and not found it.
	}
	issued, _ := token.Claims.GetIssuedAt()
	return !s.fetchedAt().Before(arrived) || issued != nil && issued.Add(maxBackdating).Before(s.fetchedAt())
}

// postdates reports whether the keys were fetched after a token was issued, as far as that says.
// The bearers of a withdrawn key's tokens must hear that they need new ones, without a fetch for each.
func (s *keySet) postdates(token *jwt.Token) bool {
	if s.failing.Load() || s.trusted() == nil {
		return false
	}
	issued, _ := token.Claims.GetIssuedAt()
	return issued == nil || issued.Add(time.Second).Before(s.fetchedAt()) // The claim is in whole seconds.
}

func (s *keySet) fetchedAt() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.asOf
}

// lookUp fetches the keys for a token that names no trusted one, unless a fetch that is under way brings it.
func (s *keySet) lookUp(ctx context.Context, token *jwt.Token) error {
	turn, cancel := context.WithTimeout(ctx, jwksTimeout)
	defer cancel()
	id := fmt.Sprint(token.Header[jwkset.HeaderKID])
	if a, own := s.beginIfDue(ctx); a != nil {
		sought := s.seek(id, own)
		if err := a.wait(turn); s.knows(token) || err == nil && sought && s.postdates(token) {
			return nil
		} else if own || errors.Is(err, errStillFetching) {
			return err
		}
	}
	if s.lookups.Wait(turn) != nil {
		return &delivery.Refusal{Message: "the token's key must be looked up, and the JWKS was asked for a moment ago", RetryAfter: jwksLookupGap}
	}
	a := s.begin(ctx)
	s.seek(id, true)
	return a.wait(ctx)
}

// seek reports whether the last fetch that a token caused was for a key, as it is if that fetch is the caller's own.
func (s *keySet) seek(id string, own bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if own {
		s.sought = id
	}
	return s.sought == id
}
