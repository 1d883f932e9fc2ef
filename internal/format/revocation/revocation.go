// Package revocation is the list of tokens that an operator has withdrawn. Nodes merge their lists in any order and
// end with the same one, so a change needs neither the reader nor the database.
package revocation

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Target names the tokens in which a claim has a value, or is a list that holds it.
type Target struct {
	// Issuer is empty for the tokens of all issuers.
	Issuer string `json:"issuer,omitempty"`
	Claim  string `json:"claim"`
	Value  string `json:"value"`
}

func (t Target) String() string {
	if t.Issuer == "" {
		return t.Claim + "=" + t.Value
	}
	return t.Claim + "=" + t.Value + " of " + t.Issuer
}

// List never changes. The zero value is empty.
type List struct {
	entries map[Target]Entry
	// inForce counts the entries that are not undone, by their claim.
	inForce map[string]int
	digest  uint64
}

// Digest is equal for equal lists, and zero for the empty one.
func (l *List) Digest() uint64 { return l.digest }

// InForce counts the entries that are not undone.
func (l *List) InForce() (count int) {
	for _, n := range l.inForce {
		count += n
	}
	return count
}

// Find gives a target's entry, which may be undone.
func (l *List) Find(target Target) (Entry, bool) {
	entry, found := l.entries[target]
	return entry, found
}

// Entries gives them all, the oldest first.
func (l *List) Entries() []Entry {
	entries := slices.AppendSeq([]Entry{}, maps.Values(l.entries))
	slices.SortFunc(entries, func(a, b Entry) int {
		if order := a.At.Compare(b.At); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Claim, b.Claim), cmp.Compare(a.Value, b.Value))
	})
	return entries
}

// Next dates an operator's word so that it follows the target's entry, even if that came from a clock that is ahead,
// and gives the entry that results.
func (l *List) Next(word Entry, now time.Time) Entry {
	last := l.entries[word.Target]
	next := Entry{Target: word.Target, At: now.UTC(), NewerToo: word.NewerToo && !word.Undone, Undone: word.Undone}
	if !next.At.After(last.At) {
		next.At = last.At.Add(time.Nanosecond)
	}
	return next.join(last)
}

// Holds reports whether an entry would be no news.
func (l *List) Holds(entry Entry) bool {
	own, found := l.entries[entry.Target]
	return found && own.join(entry).dates() == own.dates()
}

// With gives the list joined with some entries, and those of its own that changed.
func (l *List) With(entries []Entry) (merged *List, news []Entry) {
	merged = l
	for _, entry := range entries {
		if merged.Holds(entry) {
			continue
		}
		if news == nil {
			merged = &List{entries: make(map[Target]Entry, len(l.entries)+1), inForce: map[string]int{}, digest: l.digest}
			maps.Copy(merged.entries, l.entries)
			maps.Copy(merged.inForce, l.inForce)
		}
		old, found := merged.entries[entry.Target]
		if found {
			merged.count(old, -1)
		}
		entry = entry.join(old)
		merged.count(entry, 1)
		merged.entries[entry.Target], news = entry, append(news, entry)
	}
	return merged, news
}

func (l *List) count(entry Entry, change int) {
	l.digest ^= entry.hash()
	if !entry.Undone {
		l.inForce[entry.Claim] += change
	}
	if l.inForce[entry.Claim] == 0 {
		delete(l.inForce, entry.Claim)
	}
}

// Refuses judges a token by its issuer, by when it was issued, and by the values of its claims. The zero time is before all.
func (l *List) Refuses(issuer string, issued time.Time, values func(claim string) []string) bool {
	for claim := range l.inForce {
		for _, value := range values(claim) {
			for _, target := range [...]Target{{"", claim, value}, {issuer, claim, value}} {
				if entry, found := l.Find(target); found && !entry.Undone && (entry.NewerToo || issued.Unix() <= max(entry.At.Unix(), entry.IssuedBy)) {
					return true
				}
			}
		}
	}
	return false
}

// Sift gives a quick test of a token's claims as compact JSON. It is false only if none of the entries refuses that token.
func Sift(entries []Entry) func(claims string) bool {
	const worthSifting = 16
	var endings []string
	var numbers bool
	for _, entry := range entries {
		if entry.Undone {
			continue
		}
		if quoted, _ := json.Marshal(entry.Value); len(endings) >= worthSifting || len(quoted) != len(entry.Value)+len(`""`) {
			return func(string) bool { return true } // Escapes have several spellings.
		}
		endings = append(endings, entry.Value+`"`, entry.Value+`,`, entry.Value+`]`, entry.Value+`}`)
		numbers = numbers || strings.Trim(entry.Value, "-.0123456789") == ""
	}
	return func(claims string) bool {
		return slices.ContainsFunc(endings, func(ending string) bool { return strings.Contains(claims, ending) }) ||
			numbers && fractionOrExponent.MatchString(claims)
	}
}

// fractionOrExponent finds a number that has other spellings.
var fractionOrExponent = regexp.MustCompile(`[:,\[]-?\d+[.eE]`)
