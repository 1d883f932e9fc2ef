package auth

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

// A token from an issuer whose clock is ahead looks newer than a revocation that follows it. Only the node that was
// shown it knows better. So it remembers such tokens until their time has come, and has the entry refuse them everywhere.
// Other users' tokens show how far that clock is ahead, and so which tokens that no node has seen are older too.
const (
	// maxLead allows for an issuer that writes its local time as UTC.
	maxLead = 24 * time.Hour
	// A token is remembered until lateNews after its iat, for a revocation that is long on its way.
	lateNews      = time.Minute
	maxEarlyBytes = 8 << 20
	// An issuer's lead counts once so many users have shown it, among the latest tokens. One odd token then locks nobody out.
	leadWitnesses, leadSample = 3, 256
)

type earlyToken struct {
	mark          string
	shown, issued time.Time
}

// earlyTokens has the oldest first.
type earlyTokens struct {
	mu     sync.Mutex
	tokens []earlyToken
	bytes  int
}

func (e *earlyTokens) note(mark string, issued time.Time) {
	now := time.Now()
	if issued.Unix() <= now.Unix() {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.tokens, e.bytes = append(e.tokens, earlyToken{mark, now, issued}), e.bytes+len(mark)
	e.forget(now)
}

func (e *earlyTokens) forget(now time.Time) {
	for len(e.tokens) > 0 && (e.bytes > maxEarlyBytes || now.Sub(e.tokens[0].issued) > lateNews) {
		e.bytes -= len(e.tokens[0].mark)
		e.tokens[0], e.tokens = earlyToken{}, e.tokens[1:]
	}
}

// Widen gives those of some entries that must also refuse a token with a later iat, that was issued before them.
func (v *Verifier) Widen(news []revocation.Entry) (wider []revocation.Entry) {
	v.early.mu.Lock()
	v.early.forget(time.Now())
	tokens := slices.Clone(v.early.tokens)
	v.early.mu.Unlock()
	leads := map[string]time.Duration{}
	for _, entry := range news {
		if entry.Undone || entry.NewerToo || time.Since(entry.At) > maxLead {
			continue
		}
		may, before := revocation.Sift([]revocation.Entry{entry}), max(entry.At.Unix(), entry.IssuedBy)
		for _, t := range tokens {
			if t.shown.Before(entry.At) && t.issued.Unix() > max(before, entry.IssuedBy) && may(t.mark) && v.Has(t.mark, entry.Issuer, entry.Claim, entry.Value) {
				entry.IssuedBy = t.issued.Unix()
			}
		}
		if _, known := leads[entry.Issuer]; !known {
			leads[entry.Issuer] = v.leadOf(entry.Issuer, tokens)
		}
		if time.Since(entry.At) < lateNews {
			entry.IssuedBy = max(entry.IssuedBy, entry.At.Add(leads[entry.Issuer]).Unix())
		}
		if entry.IssuedBy > before {
			wider = append(wider, entry)
		}
	}
	return wider
}

// leadOf gives how far an issuer's clock is ahead at least, up to clockSkew. An empty name is any.
// It is zero for a word that means several, since an entry has one time for all.
func (v *Verifier) leadOf(name string, tokens []earlyToken) time.Duration {
	if len(v.all) > 1 && !slices.ContainsFunc(v.all, func(i *issuer) bool { return i.name() == name }) {
		return 0
	}
	byUser := map[string]time.Duration{}
	for _, t := range tokens[max(0, len(tokens)-leadSample):] {
		if claims := readClaims(t.mark); name == "" || slices.Contains(v.issuerNames(claims), name) {
			user := fmt.Sprint(claims["sub"])
			byUser[user] = max(byUser[user], t.issued.Sub(t.shown))
		}
	}
	if len(byUser) < leadWitnesses {
		return 0
	}
	return min(slices.Sorted(maps.Values(byUser))[len(byUser)-leadWitnesses], clockSkew)
}
