package builtin

import (
	"cmp"
	"math"
	"math/big"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// pairTotals is what the statistics of two variables are made of. The squares and products are those of the distances from the means.
type pairTotals struct{ count, sumX, sumY, squaresX, squaresY, products float64 }

// pairStatistics reports false where the result is NULL.
var pairStatistics = map[string]func(t pairTotals) (float64, bool){
	"regr_avgx":  func(t pairTotals) (float64, bool) { return t.sumX / t.count, true },
	"regr_avgy":  func(t pairTotals) (float64, bool) { return t.sumY / t.count, true },
	"regr_sxx":   func(t pairTotals) (float64, bool) { return t.squaresX, true },
	"regr_syy":   func(t pairTotals) (float64, bool) { return t.squaresY, true },
	"regr_sxy":   func(t pairTotals) (float64, bool) { return t.products, true },
	"covar_pop":  func(t pairTotals) (float64, bool) { return t.products / t.count, true },
	"covar_samp": func(t pairTotals) (float64, bool) { return t.products / (t.count - 1), t.count > 1 },
	"regr_slope": func(t pairTotals) (float64, bool) { return t.products / t.squaresX, t.squaresX != 0 },
	"regr_intercept": func(t pairTotals) (float64, bool) {
		return (t.sumY - t.sumX*t.products/t.squaresX) / t.count, t.squaresX != 0
	},
	"corr": func(t pairTotals) (float64, bool) {
		return t.products / math.Sqrt(t.squaresX*t.squaresY), t.squaresX != 0 && t.squaresY != 0
	},
	"regr_r2": func(t pairTotals) (float64, bool) {
		if t.squaresY == 0 {
			return 1, t.squaresX != 0
		}
		return t.products * t.products / (t.squaresX * t.squaresY), t.squaresX != 0
	},
}

func defineRegressions(r *registry) {
	r.aggregate("regr_count(float8, float8) int8", func() Accumulator { return new(regression) })
	for name, statistic := range pairStatistics {
		r.aggregate(name+"(float8, float8) float8", func() Accumulator { return &regression{statistic: statistic} })
	}
}

// regression takes inputs of y and x, and keeps exact sums of those that have both. Without a statistic, it counts them.
type regression struct {
	statistic func(pairTotals) (float64, bool)
	x, y      floatSpread
	products  dyadic
}

func (r *regression) Add(input []value.Value)    { r.change(input[0], input[1], 1) }
func (r *regression) Remove(input []value.Value) { r.change(input[0], input[1], -1) }

func (r *regression) change(y, x value.Value, times int64) {
	if x.IsNull() || y.IsNull() {
		return
	}
	r.x.change(x, times)
	r.y.change(y, times)
	if math.Abs(x.Float()) <= math.MaxFloat64 && math.Abs(y.Float()) <= math.MaxFloat64 {
		r.products.addProduct(x.Float(), y.Float(), times)
	}
}

func (r *regression) Merge(part Accumulator, sign int) {
	other := part.(*regression)
	r.x.Merge(&other.x, sign)
	r.y.Merge(&other.y, sign)
	r.products.merge(&other.products, int64(sign))
}

func (r *regression) Result() (value.Value, error) {
	x, y := &r.x.values, &r.y.values
	switch {
	case r.statistic == nil:
		return value.Int(x.count), nil
	case x.count == 0:
		return value.Null, nil
	}
	var failure error
	rounded := func(v value.Value, err error) float64 {
		failure = cmp.Or(failure, err)
		return v.Float()
	}
	result, defined := r.statistic(pairTotals{
		count: float64(x.count), sumX: rounded(x.Result()), sumY: rounded(y.Result()),
		squaresX: rounded(aboutMeans(&r.x.squares, x, x)), squaresY: rounded(aboutMeans(&r.y.squares, y, y)), products: rounded(aboutMeans(&r.products, x, y)),
	})
	if failure != nil || !defined {
		return value.Null, failure
	}
	return makeFloat(value.KindFloat8, result), nil
}

// aboutMeans turns the sum of the products of two variables into that of their distances from their means.
func aboutMeans(products *dyadic, a, b *floatSum) (value.Value, error) {
	if !a.allFinite() || !b.allFinite() {
		return value.Float8(math.NaN()), nil
	}
	exact := excessOf(products, a, b)
	result, _ := exact.Quo(exact, big.NewRat(a.count, 1)).Float64()
	return checkFloat(value.KindFloat8, result, false, true)
}
