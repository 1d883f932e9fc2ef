// Package match takes each change to the few readers that it can affect, so that the cost of a
// commit follows what it changes and not how much is being watched.
//
// A reader describes what it watches as routes. An Index finds the routes of a change as it
// happens, and a Log finds the past changes of some routes. Both may report a change that does not
// belong, as they compare hashes and digests, and never miss one that does.
package match

import (
	"math"
	"unique"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Target receives changes, and must not change the index meanwhile.
type Target interface {
	// Offer may get the same change several times in a row, once for each route and row image that matches.
	Offer(position lsn.Position, change *entry.TableChange)
	// OfferMany follows a commit's calls of Offer, at most once for each route. Other routes may
	// have brought some of the changes already.
	OfferMany(position lsn.Position, changes Stretch)
}

// Route is a Target's interest in a range of a table. It is in at most one Index at a time, and
// must not be copied or changed meanwhile.
type Route struct {
	// The fields that a probe reads come first, to share a cache line.
	low, high   uint64 // the ranks of the span's ends
	maxHigh     uint64 // the greatest high in this subtree
	left, right *Route
	target      Target

	serial uint64 // breaks ties on low, seeds the priority, and ends with the seat; zero in no index
	hash   uint64 // of the equalities' values
	kind   unique.Handle[kind]
}

// kind is what a route has in common with thousands of others.
type kind struct {
	form
	// reads, if set, is the only columns whose changes matter.
	reads entry.ColumnSet
}

// ignores reports whether the route's target has no use for a change that leaves some columns alone.
func (r *Route) ignores(same entry.ColumnSet) bool {
	reads := r.kind.Value().reads
	return reads != 0 && same.Covers(reads)
}

// form is the columns by which a route is found.
type form struct {
	shape
	spanColumn int // or noSpan
}

func (r *Route) spanColumn() int { return r.kind.Value().spanColumn }

const noSpan = -1

// maxEqualities bounds a shape. Further equalities are left to the target.
const maxEqualities = 6

// shape is the columns that a route tests for equality, without their values.
type shape struct {
	table   catalog.TableID
	set     entry.ColumnSet
	count   uint8
	columns [maxEqualities]uint16
	// derived extends the rows, if the route names derived columns.
	derived *access.Derived
}

// NewRoute describes the rows of a table that lie in a range. A span also takes NULLs if it is
// open at the top, where they sort, so that it can stand for the start of a descending order.
func NewRoute(table catalog.TableID, r access.Range, target Target) Route {
	route, f := Route{target: target, high: math.MaxUint64}, form{shape{table: table}, noSpan}
	for i, eq := range r.Equal[:min(len(r.Equal), maxEqualities)] {
		f.columns[i] = uint16(eq.Column)
		f.set |= entry.Columns(eq.Column)
		f.count++
		route.hash = value.Hash(route.hash, eq.Value)
	}
	if span := r.Span; span != nil {
		f.spanColumn = span.Column
		route.high = rank(span.High)
		if !span.Low.IsNull() {
			route.low = rank(span.Low)
		}
	}
	route.kind = unique.Make(kind{form: f})
	return route
}

// For gives a route like r for another target, in no index.
func (r *Route) For(target Target) Route {
	return Route{low: r.low, high: r.high, target: target, hash: r.hash, kind: r.kind}
}

// Derive says which derived columns the range of a new route may name.
func (r *Route) Derive(derived *access.Derived) {
	if derived == nil {
		return
	}
	k := r.kind.Value()
	k.derived = derived
	for _, formula := range derived.Formulas {
		k.set |= entry.Columns(formula.Reads...)
	}
	r.kind = unique.Make(k)
}

// Reads spares a route, which is in no index, the changes that leave some columns alone. The empty set spares it none.
func (r *Route) Reads(columns entry.ColumnSet) {
	if k := r.kind.Value(); k.reads != columns {
		r.kind = unique.Make(kind{k.form, columns})
	}
}

// extend gives a row as the shape's routes see it, or no row for one from before the table's last change.
func (s *shape) extend(row value.Row) value.Row {
	if s.derived != nil && row != "" && row.Len() < s.derived.Width {
		return ""
	}
	return s.derived.Extend(row)
}

func rank(v value.Value) uint64 {
	if v.IsNull() {
		return math.MaxUint64
	}
	return value.Rank(v)
}

// hashRow hashes a row as NewRoute hashes a range. It fails for no row, and for one from before
// the table had the columns.
func (s *shape) hashRow(row value.Row) (hash uint64, ok bool) { return s.hashExtended(s.extend(row)) }

func (s *shape) hashExtended(row value.Row) (hash uint64, ok bool) {
	if row == "" || s.count > 0 && int(s.columns[s.count-1]) >= row.Len() {
		return 0, false
	}
	for _, column := range s.columns[:s.count] {
		hash = value.Hash(hash, row.Value(int(column)))
	}
	return hash, true
}
