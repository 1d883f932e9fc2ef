package revocation

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Entry is what the operator's words on a target come to.
type Entry struct {
	Target
	// At is when the last was given. Tokens of that second or before are refused.
	At time.Time `json:"at"`
	// NewerToo refuses later tokens as well.
	NewerToo bool `json:"newer_too,omitempty"`
	// Undone entries are kept, since a node that was away would otherwise bring the revocation back.
	Undone bool `json:"undone,omitempty"`
	// BannedAt and UndoneAt date an earlier word with NewerToo or Undone, if that still counts.
	BannedAt time.Time `json:"banned_at,omitzero"`
	UndoneAt time.Time `json:"undone_at,omitzero"`
	// IssuedBy is the latest iat of the tokens that were shown before At, if their issuer's clock is ahead. They are refused too.
	IssuedBy int64 `json:"issued_by,omitempty"`
}

// dates has the last word of each kind, in Unix nanoseconds. Two nodes may be told things of which the other knows
// nothing, so each merges by its own maximum. If the later entry won whole, a plain revocation would lift a ban.
type dates struct{ revoked, banned, undone, issuedBy int64 }

func (e Entry) dates() dates {
	if e.Undone {
		return dates{undone: nanos(e.At), issuedBy: e.IssuedBy}
	}
	d := dates{revoked: nanos(e.At), undone: nanos(e.UndoneAt), issuedBy: e.IssuedBy}
	if e.NewerToo {
		d.banned = d.revoked
		if !e.BannedAt.IsZero() {
			d.banned = nanos(e.BannedAt)
		}
	}
	return d
}

// nanos is positive for all but the zero time.
func nanos(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(1, t.UnixNano())
}

// entry leaves out the words that no longer count. Of two at one instant, the stricter does.
func (d dates) entry(target Target) Entry {
	instant := func(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }
	e := Entry{Target: target, At: instant(max(d.revoked, d.undone)), Undone: d.undone > d.revoked, NewerToo: d.banned > 0 && d.banned >= d.undone}
	if e.NewerToo && d.banned < d.revoked {
		e.BannedAt = instant(d.banned)
	}
	if !e.NewerToo && !e.Undone && d.undone > 0 {
		e.UndoneAt = instant(d.undone)
	}
	if d.issuedBy > e.At.Unix() {
		e.IssuedBy = d.issuedBy
	}
	return e
}

// join takes an entry of the same target, or the zero one.
func (e Entry) join(other Entry) Entry {
	a, b := e.dates(), other.dates()
	return dates{max(a.revoked, b.revoked), max(a.banned, b.banned), max(a.undone, b.undone), max(a.issuedBy, b.issuedBy)}.entry(e.Target)
}

// Obeys reports whether an entry does what an operator's word asks.
func (e Entry) Obeys(word Entry) bool {
	return e.Undone == word.Undone && (e.NewerToo || e.Undone || !word.NewerToo)
}

func (e Entry) hash() uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %v", e.Issuer, e.Claim, e.Value, e.dates()))
}
