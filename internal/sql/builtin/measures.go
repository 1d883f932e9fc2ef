package builtin

import (
	"math"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// These two are held as they are printed, in the plain style and the locale C.
var (
	Point = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.point"}
	Money = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.money"}
)

// defineMeasures declares distances and sizes.
func defineMeasures(r *registry) {
	r.total("point(float8, float8) point", func(a []value.Value) value.Value { return value.Text("(" + a[0].String() + "," + a[1].String() + ")") })
	r.def("<->(point, point) float8", binary(distance))
	r.def("pg_size_pretty(numeric) text", unary(prettySize))
	r.def("pg_size_pretty(int8) text", unary(conversion(toNumeric).then(prettySize)))
}

func coordinates(point value.Value) (x, y float64) {
	first, second, _ := strings.Cut(strings.Trim(point.Str(), "()"), ",")
	a, _ := value.Parse(value.Of(value.BaseFloat8), first) // They were printed from floats.
	b, _ := value.Parse(value.Of(value.BaseFloat8), second)
	return a.Float(), b.Float()
}

// distance scales by the longer side, as PostgreSQL does. The C library's hypot rounds in another way.
func distance(a, b value.Value) (value.Value, error) {
	ax, ay := coordinates(a)
	bx, by := coordinates(b)
	length, shorter := max(math.Abs(ax-bx), math.Abs(ay-by)), min(math.Abs(ax-bx), math.Abs(ay-by))
	if ratio := shorter / length; shorter > 0 {
		length *= math.Sqrt(1 + float64(ratio*ratio))
	}
	if math.IsNaN(length) || math.IsInf(length, 0) {
		return value.Null, sqlerr.Unsupported("a distance between points that is not finite")
	}
	return value.Float8(length), nil
}

// moneyAmount is the cast to numeric, in a locale with cents.
func moneyAmount(v value.Value) (value.Value, error) {
	return value.Parse(value.Of(value.BaseNumeric), strings.NewReplacer("$", "", ",", "").Replace(v.Str()))
}

// prettySize takes the first unit in which the rounded size is below 10,240.
func prettySize(size value.Value) (value.Value, error) {
	if size.Special() {
		return value.Null, sqlerr.Unsupported("pg_size_pretty of a number that is not finite")
	}
	limit, shown, unit := value.Numeric(10240, 0), size, "bytes"
	for i, next := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if value.Compare(numeric.Abs(shown), limit) < 0 {
			break
		}
		halves, err := numeric.Quotient(size, value.Numeric(512<<(10*i), 0))
		if err == nil {
			shown, err = numeric.Multiply(halves, value.Numeric(5, 1))
		}
		if err == nil {
			shown, err = shown.Round(0)
		}
		if unit = next; err != nil {
			return value.Null, err
		}
	}
	return value.Text(shown.String() + " " + unit), nil
}
