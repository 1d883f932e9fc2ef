package builtin

import (
	"math/big"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Divisible is an Accumulator whose inputs can be counted in parts. The result is exactly what the
// parts' inputs would give together.
type Divisible interface {
	Accumulator
	// Merge counts a part that the same New made, or with sign -1 takes back one that it counted. It
	// takes only what a result can need of the part, so the part's inputs cannot be removed one by
	// one. It neither changes the part nor keeps it.
	Merge(part Accumulator, sign int)
}

// base finds the accumulator that a part is, or embeds.
func base[T any](part Accumulator) *T { return part.(interface{ self() *T }).self() }

func (c *rowCount) self() *rowCount     { return c }
func (s *decimalSum) self() *decimalSum { return s }
func (s *floatSum) self() *floatSum     { return s }

func (c *rowCount) Merge(part Accumulator, sign int) { *c += rowCount(sign) * *base[rowCount](part) }

func (c *boolCount) Merge(part Accumulator, sign int) {
	other, times := part.(*boolCount), int64(sign)
	c.all += times * other.all
	c.decided += times * other.decided
}

func (c *bitCount) Merge(part Accumulator, sign int) {
	other, times := part.(*bitCount), int64(sign)
	c.all += times * other.all
	for i, set := range &other.set {
		c.set[i] += times * set
	}
}

func (e *extreme) Merge(part Accumulator, sign int) {
	other := part.(*extreme)
	if !other.failures.empty() {
		e.failures.change(0, other.failures.least(), sign)
	}
	if !other.values.empty() {
		best := other.values.least()
		if e.greatest {
			best = other.values.greatest()
		}
		e.values.change(value.Rank(best.value), best, sign)
	}
}

func (s *smallSum) Merge(part Accumulator, sign int) {
	other, times := part.(*smallSum), int64(sign)
	s.count += times * other.count
	s.sum += times * other.sum
}

func (w *wideInt) merge(other *wideInt, times int64) {
	if w.add(other.small, times); other.rest != nil {
		w.addBig(new(big.Int).Set(other.rest), times)
	}
}

func (s *decimalSum) Merge(part Accumulator, sign int) {
	other, times := base[decimalSum](part), int64(sign)
	s.count += times * other.count
	for j := range other.subtotals {
		from := &other.subtotals[j]
		i := s.subtotalOf(from.class)
		s.subtotals[i].sum.merge(&from.sum, times)
		if s.subtotals[i].count += times * from.count; s.subtotals[i].count == 0 {
			s.subtotals = slices.Delete(s.subtotals, i, i+1)
		}
	}
}

func (s *decimalSpread) Merge(part Accumulator, sign int) {
	other := part.(*decimalSpread)
	s.values.Merge(&other.values, sign)
	s.squares.Merge(&other.squares, sign)
}

func (s *intervalSum) Merge(part Accumulator, sign int) {
	other, times := part.(*intervalSum), int64(sign)
	s.count += times * other.count
	for i, n := range other.infinities {
		s.infinities[i] += times * n
	}
	s.months += times * other.months
	s.days += times * other.days
	s.micros.merge(&other.micros, times)
}

func (d *dyadic) merge(other *dyadic, times int64) {
	d.term.Set(&other.mantissa)
	d.addTerm(other.exponent, times)
}

func (s *floatSum) Merge(part Accumulator, sign int) {
	other, times := base[floatSum](part), int64(sign)
	s.count += times * other.count
	s.nans += times * other.nans
	s.above += times * other.above
	s.below += times * other.below
	s.negativeZeros += times * other.negativeZeros
	s.finite.merge(&other.finite, times)
}

func (s *floatSpread) Merge(part Accumulator, sign int) {
	other := part.(*floatSpread)
	s.values.Merge(&other.values, sign)
	s.squares.merge(&other.squares, int64(sign))
}
