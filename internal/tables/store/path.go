package store

import (
	"bytes"
	"math"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// Without statistics, an ordered read is taken to want wantedRows, and an index that gives only the
// first keys of the order to have tiedRows times as many to sort.
const (
	wantedRows = 32
	tiedRows   = 8
)

// path is what one index can do for one range and an order.
type path struct {
	index *index
	// pinned counts the index's leading columns that the range fixes, and spans is set if its span
	// bounds the next one. If exact is set, those are all of its conditions.
	pinned       int
	spans, exact bool
	// sorted counts the leading keys of the order that the walk follows. Unless walks is set, the
	// range fixes them all.
	sorted          int
	walks, backward bool
	// filed is set if the table is read as a partial one.
	filed bool
}

func (v *view) match(ix *index, r *access.Range, order []value.Order) path {
	p := path{index: ix, pinned: skipPinned(ix, 0, r)}
	p.spans = r.Span != nil && p.pinned < len(ix.columns) && ix.columns[p.pinned].Column == r.Span.Column
	p.exact = p.pinned == len(r.Equal) && (r.Span == nil || p.spans)
	for at := p.pinned; p.sorted < len(order); p.sorted++ {
		key := order[p.sorted]
		if _, pinned := r.Pinned(key.Column); pinned || keyOn(order[:p.sorted], key.Column) >= 0 {
			continue
		}
		if at = skipPinned(ix, at, r); at == len(ix.columns) {
			if ix.isUnique() {
				p.sorted = len(order) // The table's key leaves no ties.
			}
			break
		}
		column := ix.columns[at]
		backward := column.Descending != key.Descending
		if column.Column != key.Column || p.walks && backward != p.backward ||
			!placesNulls(column, key) && v.mayBeNull(key.Column, r) {
			break
		}
		p.walks, p.backward, at = true, backward, at+1
	}
	return p
}

// skipPinned gives the first column of an index, from at on, that the range does not fix.
func skipPinned(ix *index, at int, r *access.Range) int {
	for ; at < len(ix.columns); at++ {
		if _, pinned := r.Pinned(ix.columns[at].Column); !pinned {
			break
		}
	}
	return at
}

// placesNulls reports whether a walk of a column in the key's direction has NULLs where it does.
func placesNulls(column, key value.Order) bool {
	return (column.NullsFirst != key.NullsFirst) == (column.Descending != key.Descending)
}

func (v *view) mayBeNull(column int, r *access.Range) bool {
	return (column < 0 || !v.definition.Columns[column].NotNull) && (r.Span == nil || r.Span.Column != column)
}

// ideal reports whether no index could spare the path any row.
func (p *path) ideal(order []value.Order) bool {
	return p.exact && p.sorted == len(order) || !p.index.keyless && p.pinned == len(p.index.columns)
}

func (p *path) useful() bool { return p.pinned > 0 || p.spans || p.walks }

// partialAt is nil if memory has all rows of a position.
func (t *table) partialAt(position lsn.Position) *partial {
	if p := t.partial.Load(); p != nil && position >= p.since {
		return p
	}
	return nil
}

// choose picks a path, among the indexes that the image has if filed is set. Where several could serve, it measures the range in each.
func (v *view) choose(r *access.Range, order []value.Order, filed bool, scratch *bounds) path {
	var room [4]path
	useful := room[:0]
	for _, ix := range v.indexList() {
		if filed && !ix.disk.complete.Load() {
			continue
		}
		p := v.match(ix, r, order)
		p.filed = filed
		if p.ideal(order) {
			return p
		}
		if p.useful() {
			useful = append(useful, p)
		}
	}
	switch len(useful) {
	case 0:
		p := v.match(v.primary, r, order)
		p.filed = filed
		return p
	case 1:
		return useful[0]
	default:
		return cheapest(useful, r, order, scratch)
	}
}

// cheapest takes the smallest range for the number of wanted rows. A path that follows the order
// passes the others at that density, and stops early.
func cheapest(paths []path, r *access.Range, order []value.Order, scratch *bounds) (best path) {
	var room [4]int
	sizes, fewest := room[:0], math.MaxInt
	for i := range paths {
		sizes = append(sizes, paths[i].estimate(r, scratch))
		fewest = min(fewest, sizes[i])
	}
	least := math.MaxInt
	for i, p := range paths {
		cost := sizes[i]
		switch {
		case p.walks && p.sorted == len(order):
			cost = min(cost, wantedRows*cost/max(fewest, 1))
		case p.walks:
			cost = min(cost, tiedRows*wantedRows*cost/max(fewest, 1))
		}
		if cost < least || cost == least && p.sorted > best.sorted {
			best, least = p, cost
		}
	}
	return best
}

func (p *path) estimate(r *access.Range, scratch *bounds) int {
	scratch.cover(p, r)
	return p.measure(scratch)
}

func (p *path) measure(b *bounds) int {
	if p.filed {
		return p.index.disk.estimate(tree.Borrow(b.low), tree.Borrow(b.high), p.pinned)
	}
	return p.index.tree.Estimate(tree.Borrow(b.low), tree.Borrow(b.high))
}

// bounds is the keys from low until just before high. Both start with prefix bytes for the pinned
// columns.
type bounds struct {
	low, high, spare []byte
	prefix           int
}

// cover sets the bounds to what the path can tell of a range.
func (b *bounds) cover(p *path, r *access.Range) {
	b.low = appendPinned(b.low[:0], p.index.columns[:p.pinned], r)
	b.high, b.prefix = append(b.high[:0], b.low...), len(b.low)
	if !p.spans {
		b.high = append(b.high, pastAll)
		return
	}
	column := p.index.columns[p.pinned]
	first, skipFirst, last, skipLast := r.Span.Low, r.Span.ExcludeLow, r.Span.High, r.Span.ExcludeHigh
	if column.Descending {
		first, skipFirst, last, skipLast = last, skipLast, first, skipFirst
	}
	if first.IsNull() {
		b.low = append(b.low, nullFirst+1)
	} else {
		b.low = appendKey(b.low, column, first)
		if skipFirst {
			b.low = append(b.low, pastAll)
		}
	}
	if last.IsNull() {
		b.high = append(b.high, nullLast)
	} else {
		b.high = appendKey(b.high, column, last)
		if !skipLast {
			b.high = append(b.high, pastAll)
		}
	}
}

func appendPinned(dst []byte, columns []value.Order, r *access.Range) []byte {
	for _, column := range columns {
		v, _ := r.Pinned(column.Column)
		dst = appendKey(dst, column, v)
	}
	return dst
}

// resume narrows covering bounds by as much of a request's After as the path follows.
func (b *bounds) resume(p *path, r *access.Range, request *access.Request) {
	start, skip := p.appendPlace(append(b.spare[:0], b.low[:b.prefix]...), r, request)
	if skip != p.backward {
		start = append(start, pastAll)
	}
	switch b.spare = start; {
	case p.backward && bytes.Compare(start, b.high) < 0:
		b.high, b.spare = start, b.high
	case !p.backward && bytes.Compare(start, b.low) > 0:
		b.low, b.spare = start, b.low
	}
}

// appendPlace appends the start of the keys at which a walk resumes. If skip is set, it resumes
// after all keys that start so.
func (p *path) appendPlace(dst []byte, r *access.Range, request *access.Request) (start []byte, skip bool) {
	columns, at := p.index.columns, p.pinned
	for i, key := range request.Order[:p.sorted] {
		place := request.After[i]
		v, fixed := r.Pinned(key.Column)
		if earlier := keyOn(request.Order[:i], key.Column); earlier >= 0 {
			v, fixed = request.After[earlier], true
		}
		if fixed {
			if c := key.Compare(v, place); c != 0 {
				return dst, c < 0
			}
			continue
		}
		next := skipPinned(p.index, at, r)
		dst = appendPinned(dst, columns[at:next], r)
		if next == len(columns) {
			return dst, false
		}
		if place.IsNull() && !placesNulls(columns[next], key) {
			return dst, !key.NullsFirst
		}
		dst, at = appendKey(dst, columns[next], place), next+1
	}
	return dst, p.sorted == len(request.Order)
}
