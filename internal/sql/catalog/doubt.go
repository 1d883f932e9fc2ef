package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// Doubt names the parts of a catalog that may not be the database's at its position. No result and no
// error may be labelled with that position if its planning consulted one of them. A nil Doubt has none.
type Doubt struct {
	// Reason is for the reset that follows the doubt. It is one of the constants below.
	Reason   string `json:"reason,omitempty"`
	Everyone bool   `json:"everyone,omitempty"`
	// Only narrows Everyone. It is safe to ignore, as earlier releases do.
	Only *ServerFiles `json:"only,omitempty"`
	// Roles lists the roles whose own attributes, settings or memberships may differ. Those who inherit
	// from them need not be listed.
	Roles []string `json:"roles,omitempty"`
	// Names lists objects and settings of any kind, without their schemas.
	Names []string `json:"names,omitempty"`
	// Parts narrows some of Names to relations, to parts of those, or to grantees. It is safe to ignore, as earlier releases do.
	Parts map[string][]Part `json:"parts,omitempty"`
	// Reasons has the names that are doubted for another reason than Reason. The empty name is for Everyone.
	Reasons map[string]string `json:"reasons,omitempty"`
}

// The reasons for a doubt.
const (
	ReasonSchema   = "schema"
	ReasonRoles    = "roles"
	ReasonSettings = "settings"
)

// Join gives what either doubts, and changes neither.
func (d *Doubt) Join(other *Doubt) *Doubt {
	if d == nil || other == nil {
		return cmp.Or(d, other)
	}
	joined := &Doubt{
		Reason: d.Reason, Everyone: d.Everyone || other.Everyone, Only: joinServerFiles(d, other),
		Roles: union(d.Roles, other.Roles), Names: union(d.Names, other.Names), Parts: joinParts(d, other),
	}
	if d.Reason == other.Reason && len(d.Reasons)+len(other.Reasons) == 0 {
		return joined
	}
	joined.Reason = ReasonSchema
	reasons := map[string]string{}
	for _, part := range []*Doubt{d, other} {
		for name, reason := range part.reasons() {
			reasons[name] = joinReasons(reasons[name], reason)
		}
	}
	if maps.DeleteFunc(reasons, func(_, reason string) bool { return reason == ReasonSchema }); len(reasons) > 0 {
		joined.Reasons = reasons
	}
	return joined
}

// reasons gives each name with its reason, and the empty name if everyone is in doubt.
func (d *Doubt) reasons() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if d.Everyone && !yield("", cmp.Or(d.Reasons[""], d.Reason)) {
			return
		}
		for _, name := range d.Names {
			if !yield(name, cmp.Or(d.Reasons[name], d.Reason)) {
				return
			}
		}
	}
}

func joinReasons(first, next string) string {
	if first == "" || first == next {
		return next
	}
	return ReasonSchema
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Touches reports whether planning that made these reads may have come out otherwise.
func (d *Doubt) Touches(r *Reads) bool { return d != nil && d.Toucher()(r) }

// Toucher gives Touches for use on many reads. Its cost does not grow with the doubt.
func (d *Doubt) Toucher() func(*Reads) bool {
	names, roles := setOf(d.Names), setOf(d.Roles)
	return func(r *Reads) bool {
		if d.touchesAsOneOfAll(r) || r.meetsRoles(roles) || r.anyName && len(names) > 0 {
			return true
		}
		for name := range names.common(r.names) {
			if d.touchesName(name, r) {
				return true
			}
		}
		return false
	}
}

// touchesName takes one of the doubt's names.
func (d *Doubt) touchesName(name string, r *Reads) bool {
	parts := d.Parts[name]
	if len(parts) == 0 {
		return r.names[name]
	}
	return slices.ContainsFunc(parts, func(p Part) bool { return p.touches(name, r) })
}

// ReasonFor gives the reason to tell a subscription that the doubt touches.
func (d *Doubt) ReasonFor(r *Reads) string {
	if r.meetsRoles(setOf(d.Roles)) {
		return ReasonRoles
	}
	var joined string
	if len(d.Reasons) > 0 {
		for name, reason := range d.reasons() {
			if name == "" && d.touchesAsOneOfAll(r) || name != "" && (r.anyName || d.touchesName(name, r)) {
				joined = joinReasons(joined, reason)
			}
		}
	}
	return cmp.Or(joined, d.Reason, ReasonRoles)
}

// Doubting gives the catalog with another doubt, or with none. The two share all else.
func (c *Catalog) Doubting(d *Doubt) *Catalog {
	doubting := *c
	doubting.Doubt = d
	return &doubting
}
