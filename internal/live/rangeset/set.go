package rangeset

import (
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxRunValues bounds the values of a run, as a row holds only so many.
const maxRunValues = 8192

// MinPacked is how many ranges stay unpacked. Tests lower it.
var MinPacked = 64

// Set is a scanner's ranges. A range takes 72 bytes for a key of 16, and a scan reads them
// seldom, so once many are routed they lie packed.
type Set struct {
	// Loose is those that came since, or all.
	Loose List
	runs  *[]run
}

// run is ranges, in order, that differ from a pattern only in their values.
type run struct {
	pattern access.Range
	values  value.Row
	len     int
}

func (s *Set) packed() []run {
	if s.runs == nil {
		return nil
	}
	return *s.runs
}

// Len counts the ranges.
func (s *Set) Len() int {
	n := len(s.Loose)
	for _, r := range s.packed() {
		n += r.len
	}
	return n
}

// List gives all the ranges. The caller must not change it.
func (s *Set) List() List {
	if s.runs == nil {
		return s.Loose
	}
	all := append(make(List, 0, s.Len()), s.Loose...)
	for _, r := range *s.runs {
		width := len(r.pattern.Equal)
		equal := slices.Repeat(r.pattern.Equal, r.len)
		for i := range equal {
			equal[i].Value = r.values.Value(i)
		}
		for i := range r.len {
			all = append(all, access.Range{Equal: equal[i*width : (i+1)*width : (i+1)*width], Span: r.pattern.Span})
		}
	}
	return NewList(all)
}

// Pack gives the set of some ranges, in as little memory as pays.
func Pack(all List) Set {
	if len(all) <= MinPacked {
		return Set{Loose: all}
	}
	var runs []run
	var values []value.Value
	for rest := slices.Clone(all); len(rest) > 0; {
		if len(runs) > Few+len(all)/256 { // They have little in common.
			return Set{Loose: all}
		}
		r := run{pattern: access.Range{Equal: slices.Clone(rest[0].Equal), Span: rest[0].Span}}
		values = values[:0]
		rest = slices.DeleteFunc(rest, func(one access.Range) bool {
			if len(values) >= maxRunValues || !r.resembles(&one) {
				return false
			}
			for _, eq := range one.Equal {
				values = append(values, eq.Value)
			}
			r.len++
			return true
		})
		r.values = value.NewRow(values...)
		runs = append(runs, r)
	}
	return Set{runs: &runs}
}

func (r *run) resembles(other *access.Range) bool {
	return compareColumns(&r.pattern, other) == 0 && compareSpans(r.pattern.Span, other.Span) == 0
}

// has reports whether one of the run's ranges wants just the values that a function gives for its columns.
func (r *run) has(valueOf func(column int) value.Value) bool {
	_, found := sort.Find(r.len, func(i int) int {
		for j, eq := range r.pattern.Equal {
			if c := value.Compare(valueOf(eq.Column), r.values.Value(i*len(r.pattern.Equal)+j)); c != 0 {
				return c
			}
		}
		return 0
	})
	return found
}

// Holding counts the ranges that a row lies in.
func (s *Set) Holding(row value.Row) int {
	count := s.Loose.Holding(row)
	for _, r := range s.packed() {
		if span := r.pattern.Span; (span == nil || span.Contains(row.Value(span.Column))) && r.has(row.Value) {
			count++
		}
	}
	return count
}

// Add puts in some ranges, and gives those that are new.
func (s *Set) Add(ranges List) List {
	ranges = slices.DeleteFunc(ranges.Without(s.Loose), func(one access.Range) bool {
		return slices.ContainsFunc(s.packed(), func(r run) bool {
			return r.resembles(&one) && r.has(func(column int) value.Value {
				v, _ := one.Pinned(column)
				return v
			})
		})
	})
	s.Loose = s.Loose.With(ranges)
	return ranges
}
