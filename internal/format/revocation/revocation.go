// Package revocation is the list of tokens that an operator has withdrawn. Nodes merge their lists in any order and
// end with the same one, so a change needs neither the reader nor the database.
package revocation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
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

// Entry is the operator's last word on a target.
type Entry struct {
	Target
	// At is when it was given. Tokens of that second or before are refused.
	At time.Time `json:"at"`
	// NewerToo refuses later tokens as well.
	NewerToo bool `json:"newer_too,omitempty"`
	// Undone entries are kept, since a node that was away would otherwise bring the revocation back.
	Undone bool `json:"undone,omitempty"`
}

// replaces orders all the entries of a target. Of two at one instant, the stricter counts.
func (e Entry) replaces(other Entry) bool {
	return cmp.Or(e.At.Compare(other.At), e.strictness()-other.strictness()) > 0
}

func (e Entry) strictness() int {
	switch {
	case e.Undone:
		return 0
	case e.NewerToo:
		return 2
	default:
		return 1
	}
}

func (e Entry) hash() uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %d %d", e.Issuer, e.Claim, e.Value, e.At.UnixNano(), e.strictness()))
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
	slices.SortFunc(entries, func(a, b Entry) int { return a.At.Compare(b.At) })
	return entries
}

// Next dates an operator's word so that it replaces the target's entry, even if that came from a clock that is ahead.
// A revocation never weakens one that is in force.
func (l *List) Next(word Entry, now time.Time) Entry {
	last := l.entries[word.Target]
	if word.At = now.UTC(); !word.At.After(last.At) {
		word.At = last.At.Add(time.Nanosecond)
	}
	word.NewerToo = !word.Undone && (word.NewerToo || last.NewerToo)
	return word
}

// With gives the list with the later entry for each target, and those of the given ones that were news.
func (l *List) With(entries []Entry) (merged *List, news []Entry) {
	merged = l
	for _, entry := range entries {
		old, found := merged.entries[entry.Target]
		if found && !entry.replaces(old) {
			continue
		}
		if news == nil {
			merged = &List{entries: make(map[Target]Entry, len(l.entries)+1), inForce: map[string]int{}, digest: l.digest}
			maps.Copy(merged.entries, l.entries)
			maps.Copy(merged.inForce, l.inForce)
		}
		if found {
			merged.count(old, -1)
		}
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
				if entry, found := l.Find(target); found && !entry.Undone && (entry.NewerToo || issued.Unix() <= entry.At.Unix()) {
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
