package builtin

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const radiansPerDegree = math.Pi / 180

func defineMath(r *registry) {
	for name, f := range libm.Functions {
		r.def(name+"(float8) float8", realFunction(name, f)).calling(name)
	}
	for name, f := range libm.Unbounded {
		if declared := r.def(name+"(float8) float8", inDomain(f)); name == "cot" {
			declared.calling("tan")
		} else {
			declared.calling(name)
		}
	}
	r.def("log(float8) float8", realFunction("log10", libm.Functions["log10"])).calling("log10")
	r.def("sqrt(float8) float8", realFunction("sqrt", math.Sqrt))
	r.def("|/(float8) float8", realFunction("sqrt", math.Sqrt))
	r.def("degrees(float8) float8", realFunction("degrees", func(x float64) float64 { return x / radiansPerDegree }))
	r.def("radians(float8) float8", realFunction("radians", radians))
	r.total("pi() float8", func([]value.Value) value.Value { return value.Float8(math.Pi) })
	r.total("atan2(float8, float8) float8", func(a []value.Value) value.Value {
		return makeFloat(value.KindFloat8, libm.Atan2(a[0].Float(), a[1].Float()))
	}).calling("atan2")
	for _, name := range []string{"^", "pow", "power"} {
		r.def(name+"(float8, float8) float8", floatPower).calling("power").digits.sure = isWholePower
		r.styled(name+"(numeric, numeric) numeric", always(value.Release16), func(s *value.Style, a []value.Value) (value.Value, error) {
			if !s.Since(16) {
				return numeric.PowerBefore16(a[0], a[1])
			}
			return numeric.Power(a[0], a[1])
		})
	}
	r.def("sqrt(numeric) numeric", unary(numeric.Sqrt))
	r.def("exp(numeric) numeric", unary(numeric.Exp))
	r.def("ln(numeric) numeric", unary(numeric.Ln))
	r.def("log(numeric, numeric) numeric", binary(numeric.Log))
	for _, name := range []string{"log", "log10"} {
		r.def(name+"(numeric) numeric", func(a []value.Value) (value.Value, error) { return numeric.Log(value.Numeric(10, 0), a[0]) })
	}
	r.def("width_bucket(float8, float8, float8, int4) int4", widthBucket)
	r.def("width_bucket(numeric, numeric, numeric, int4) int4", widthBucket)
}

func radians(degrees float64) float64 { return degrees * radiansPerDegree }

// inDomain is realFunction for one whose result may be infinite, or be rounded to zero.
func inDomain(f func(float64) float64) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		y := f(args[0].Float())
		if math.IsNaN(y) && !math.IsNaN(args[0].Float()) {
			return value.Null, errDomain
		}
		return makeFloat(value.KindFloat8, y), nil
	}
}

// realFunction raises PostgreSQL's errors where C would give NaN or lose the result.
func realFunction(name string, f func(float64) float64) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		x := args[0].Float()
		y := f(x)
		switch {
		case (name == "ln" || name == "log10") && x <= 0:
			return value.Null, numeric.ErrLogDomain
		case name == "sqrt" && x < 0:
			return value.Null, numeric.ErrNegativeRoot
		case math.IsNaN(y) && !math.IsNaN(x):
			return value.Null, errDomain
		}
		return checkFloat(value.KindFloat8, y, isInf(x), isInf(x) || x == 0 || x == 1)
	}
}

func floatPower(args []value.Value) (value.Value, error) {
	x, y := args[0].Float(), args[1].Float()
	if x == 0 && y < 0 || x < 0 && math.Floor(y) < y {
		return value.Null, numeric.ErrPowerDomain
	}
	extreme := isInf(x) || isInf(y)
	return checkFloat(value.KindFloat8, libm.Pow(x, y), extreme, extreme || x == 0)
}

// isWholePower reports whether a float holds a power of whole numbers exactly, which leaves nothing to round.
func isWholePower(args []value.Value) bool {
	x, y := args[0].Float(), args[1].Float()
	return x == math.Trunc(x) && y == math.Trunc(y) && y >= 0 && math.Abs(libm.Pow(x, y)) < 1<<53
}

func widthBucket(args []value.Value) (value.Value, error) {
	v, from, to, count := args[0], args[1], args[2], args[3].Int()
	direction := value.Compare(to, from)
	finite := func(v value.Value) bool {
		return v.Kind() == value.KindNumeric && !v.Special() || v.Kind() == value.KindFloat8 && math.Abs(v.Float()) <= math.MaxFloat64
	}
	switch {
	case count <= 0 || direction == 0 || !finite(from) || !finite(to) || !finite(v) && v.String() == "NaN":
		return value.Null, sqlerr.New("2201G", "width_bucket needs a number, two different finite bounds and a positive count")
	case value.Compare(v, from) == -direction:
		return value.Int(0), nil
	case value.Compare(v, to) != -direction:
		return int4.result(count+1, true)
	case v.Kind() == value.KindFloat8:
		share := (v.Float() - from.Float()) / (to.Float() - from.Float())
		if isInf(to.Float() - from.Float()) {
			share = (v.Float()/2 - from.Float()/2) / (to.Float()/2 - from.Float()/2)
		}
		return value.Int(min(int64(float64(count)*share)+1, count)), nil
	}
	scale := max(v.Scale(), from.Scale(), to.Scale())
	start, offset, length := numeric.Scaled(from, scale), numeric.Scaled(v, scale), numeric.Scaled(to, scale)
	offset.Mul(offset.Sub(offset, start), args[3].Coefficient())
	return value.Int(offset.Quo(offset, length.Sub(length, start)).Int64() + 1), nil
}
