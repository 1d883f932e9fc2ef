package plan

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxProduct bounds the ranges that one probe makes by combining the values of several columns.
const maxProduct = 4096

const (
	// maxRangeBytes bounds the ranges of a scan. Whoever reads, routes or keeps a range handles its keys
	// whole, so a key counts once for each of its ranges. Those are at least rangeBytes, with a route.
	maxRangeBytes, rangeBytes = 64 << 20, 128
	// maxRepeatedBytes bounds the copies of one column's keys.
	maxRepeatedBytes = 8 << 20
)

// KeySource gives the first column of a subplan's rows, in any order. Ranges copies the result,
// and the function must not keep args.
type KeySource = func(sub *Subplan, args []value.Value) ([]value.Value, error)

// Ranges evaluates probes. The ranges hold every row that any probe wants, and may hold more where
// their keys would be too many or too large. None contains another, though they may overlap. Their
// order depends only on the probes and on the sets of values.
func Ranges(env *Env, probes []Probe, keys KeySource) ([]access.Range, error) {
	if len(probes) == 1 && probes[0].isPoint() {
		return probes[0].point(env)
	}
	return rangesOfGrids(env, probes, keys)
}

// isPoint reports whether a probe only wants one value in each of some columns, as nearly every cell's does.
func (p *Probe) isPoint() bool {
	for i := range p.Keys {
		if k := &p.Keys[i]; k.Null || k.From != nil || k.Array != nil || len(k.Values) != 1 || i > 0 && k.Column <= p.Keys[i-1].Column {
			return false
		}
	}
	return p.When == nil && p.Given == nil && p.Span == nil && len(p.Keys) > 0 && len(p.Keys) <= maxPointKeys
}

const maxPointKeys = 2

// point is Ranges for such a probe, in one allocation.
func (p *Probe) point(env *Env) ([]access.Range, error) {
	room := new(struct {
		ranges [1]access.Range
		equal  [maxPointKeys]access.Equal
	})
	for i := range p.Keys {
		var one [1]value.Value
		values, err := env.AppendValues(one[:0], p.Keys[i].Values)
		if err == nil {
			err = env.Meter.spend(workPerCall)
		}
		if err != nil || values[0].IsNull() {
			return nil, err
		}
		room.equal[i] = access.Equal{Column: p.Keys[i].Column, Value: values[0]}
	}
	room.ranges[0].Equal = room.equal[:len(p.Keys):len(p.Keys)]
	return room.ranges[:], nil
}

func rangesOfGrids(env *Env, probes []Probe, keys KeySource) ([]access.Range, error) {
	var scratch [4]grid
	grids, room := scratch[:0], maxRangeBytes
	for i := range probes {
		g, possible, err := newGrid(env, &probes[i], keys)
		if err != nil {
			return nil, err
		}
		if possible {
			room -= g.fit(room)
			grids = append(grids, g)
		}
	}
	var ranges []access.Range
	for i := range grids {
		start := len(ranges)
		ranges = grids[i].appendRanges(ranges)
		kept := slices.DeleteFunc(ranges[start:], func(r access.Range) bool { return redundant(&r, grids, i) })
		ranges = ranges[:start+len(kept)]
	}
	return ranges, nil
}

// grid is an evaluated probe: a range for each way to pick one value on each axis.
type grid struct {
	axes []axis // sorted by column
	span *access.Span
}

// axis lists the values wanted in a column: sorted and distinct.
type axis struct {
	column int
	values []value.Value
}

// newGrid evaluates a probe. It is not possible if its conditions contradict each other.
func newGrid(env *Env, probe *Probe, keys KeySource) (g grid, possible bool, err error) {
	if open, err := probe.open(env, keys); !open {
		return g, false, err
	}
	g.axes = make([]axis, 0, len(probe.Keys))
	for i := range probe.Keys {
		values, err := probe.Keys[i].values(env, keys)
		if err != nil || !g.require(probe.Keys[i].Column, values) {
			return g, false, err
		}
	}
	if probe.Span != nil {
		if g.span, possible, err = probe.Span.eval(env); !possible {
			return g, false, err
		}
	}
	if g.span != nil {
		if at, found := g.find(g.span.Column); found {
			span := g.span
			g.span = nil
			if !g.axes[at].keep(span.Contains) {
				return g, false, nil
			}
		}
	}
	g.shrink()
	return g, true, nil
}

// open evaluates the probe's guards.
func (p *Probe) open(env *Env, keys KeySource) (bool, error) {
	if holds, err := env.Holds(p.When); !holds {
		return false, err
	}
	for _, given := range p.Given {
		if values, err := keys(given.Plan, env.AppendArgs(nil, given.Args)); err != nil || len(values) == 0 {
			return false, err
		}
	}
	return true, nil
}

func (k *Key) values(env *Env, keys KeySource) (values []value.Value, err error) {
	switch {
	case k.Null:
		return []value.Value{value.Null}, nil
	case k.From != nil:
		values, err = keys(k.From.Plan, env.AppendArgs(nil, k.From.Args))
		values = slices.Clone(values)
	case k.Array != nil:
		var array value.Value
		if array, err = k.Array.Eval(env); err == nil && !array.IsNull() {
			values = slices.Clone(array.Elements())
		}
	default:
		values, err = env.AppendValues(make([]value.Value, 0, len(k.Values)), k.Values)
	}
	if err == nil {
		err = env.Meter.spend(workPerCall * len(values))
	}
	values = slices.DeleteFunc(values, value.Value.IsNull)
	slices.SortFunc(values, value.Compare)
	return slices.CompactFunc(values, func(a, b value.Value) bool { return value.Compare(a, b) == 0 }), err
}

// eval reports whether any row can lie in the span. It gives nil if all do.
func (s *Span) eval(env *Env) (span *access.Span, possible bool, err error) {
	if s.Prefix == nil {
		span, err = s.between(env)
		return span, span != nil, err
	}
	prefix, failure := s.Prefix.Eval(env)
	if failure != nil || prefix.Str() == "" {
		return nil, failure != nil || !prefix.IsNull(), nil
	}
	// No text has the byte 0xff.
	return &access.Span{Column: s.Column, Low: prefix, High: value.Text(prefix.Str() + "\xff")}, true, nil
}

// between gives nil for a span that no value lies in.
func (s *Span) between(env *Env) (*access.Span, error) {
	span := &access.Span{Column: s.Column}
	var err error
	if s.Low != nil {
		if span.Low, err = s.Low.Eval(env); err != nil || span.Low.IsNull() {
			return nil, err
		}
		span.ExcludeLow = s.ExcludeLow
	}
	if s.High != nil {
		if span.High, err = s.High.Eval(env); err != nil || span.High.IsNull() {
			return nil, err
		}
		span.ExcludeHigh = s.ExcludeHigh
	}
	if s.Low != nil && s.High != nil {
		if c := value.Compare(span.Low, span.High); c > 0 || c == 0 && (s.ExcludeLow || s.ExcludeHigh) {
			return nil, nil
		}
	}
	return span, nil
}

func (g *grid) find(column int) (at int, found bool) {
	return slices.BinarySearchFunc(g.axes, column, func(a axis, column int) int { return cmp.Compare(a.column, column) })
}

// require narrows a column to values, and reports whether any is left.
func (g *grid) require(column int, values []value.Value) bool {
	wanted := axis{column, values}
	at, found := g.find(column)
	if found {
		return g.axes[at].keep(wanted.has)
	}
	g.axes = slices.Insert(g.axes, at, wanted)
	return len(values) > 0
}

func (a *axis) has(v value.Value) bool {
	_, found := slices.BinarySearchFunc(a.values, v, value.Compare)
	return found
}

func (a *axis) keep(wanted func(value.Value) bool) (anyLeft bool) {
	a.values = slices.DeleteFunc(a.values, func(v value.Value) bool { return !wanted(v) })
	return len(a.values) > 0
}

// shrink drops axes until the product is small or only one axis has several values. The shortest
// lists go first, because a long list suggests a column with many values, which narrows more.
func (g *grid) shrink() {
	for {
		product, several, shortest := 1, 0, -1
		for i, a := range g.axes {
			if len(a.values) > 1 {
				product, several = min(product*len(a.values), maxProduct+1), several+1
				if shortest < 0 || len(a.values) < len(g.axes[shortest].values) {
					shortest = i
				}
			}
		}
		if product <= maxProduct || several == 1 {
			return
		}
		g.axes = slices.Delete(g.axes, shortest, shortest+1)
	}
}

// fit drops the costliest axes until the ranges take at most so many bytes, and gives what they take.
func (g *grid) fit(room int) (bytes int) {
	for len(g.axes) > 0 {
		count := g.count()
		bytes = count * rangeBytes
		costliest, most, repeats := 0, 0, false
		for i, a := range g.axes {
			once := 0
			for _, v := range a.values {
				once += v.Size()
			}
			all := once * (count / len(a.values))
			bytes += all
			if cost := all + rangeBytes*len(a.values); cost > most {
				costliest, most, repeats = i, cost, all-once > maxRepeatedBytes
			}
		}
		if bytes <= room && !repeats {
			return bytes
		}
		g.axes = slices.Delete(g.axes, costliest, costliest+1)
	}
	return 0
}

func (g *grid) count() int {
	count := 1
	for _, a := range g.axes {
		count *= len(a.values)
	}
	return count
}

func (g *grid) appendRanges(dst []access.Range) []access.Range {
	count, width := g.count(), len(g.axes)
	dst = slices.Grow(dst, count)
	cells := make([]access.Equal, count*width)
	for n := range count {
		equal := cells[n*width : (n+1)*width : (n+1)*width]
		for i, rest := width-1, n; i >= 0; i-- {
			values := g.axes[i].values
			equal[i] = access.Equal{Column: g.axes[i].column, Value: values[rest%len(values)]}
			rest /= len(values)
		}
		dst = append(dst, access.Range{Equal: equal, Span: g.span})
	}
	return dst
}

// redundant reports whether another grid makes a range that contains r, which grids[own] made.
// Of equal ranges, the first stays.
func redundant(r *access.Range, grids []grid, own int) bool {
	for i := range grids {
		if g := &grids[i]; i != own && g.covers(r) {
			if i < own || len(g.axes) < len(r.Equal) || !spanCovers(r.Span, g.span) {
				return true
			}
		}
	}
	return false
}

// covers reports whether one of the grid's ranges contains r.
func (g *grid) covers(r *access.Range) bool {
	for i := range g.axes {
		if v, pinned := r.Pinned(g.axes[i].column); !pinned || !g.axes[i].has(v) {
			return false
		}
	}
	if g.span != nil {
		if v, pinned := r.Pinned(g.span.Column); pinned {
			return g.span.Contains(v)
		}
	}
	return spanCovers(g.span, r.Span)
}

// spanCovers reports whether every row in inner is in outer. A nil span holds every row.
func spanCovers(outer, inner *access.Span) bool {
	if outer == nil || inner == nil {
		return outer == nil
	}
	if outer.Column != inner.Column {
		return false
	}
	low := value.Order{NullsFirst: true}.Compare(outer.Low, inner.Low)
	high := value.Compare(inner.High, outer.High)
	return (low < 0 || low == 0 && (inner.ExcludeLow || !outer.ExcludeLow)) &&
		(high < 0 || high == 0 && (inner.ExcludeHigh || !outer.ExcludeHigh))
}
