package geodesic

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
)

const (
	degree  float64 = math.Pi / 180
	epsilon float64 = 0x1p-52
	tiny    float64 = 0x1p-511
)

// angle is a sine and a cosine, or a multiple of them.
type angle struct{ sin, cos float64 }

func square(x float64) float64 { return x * x }

func ofRadians(x float64) angle { return angle{libm.Sin(x), libm.Cos(x)} }

// ofDegrees is exact at each right angle. The slack is a small correction.
func ofDegrees(x, slack float64) angle {
	rest := math.Remainder(x, 90)
	a := ofRadians(coarse(rest+slack) * degree)
	for range int(math.Round((x-rest)/90)) & 3 {
		a = angle{a.cos, 0 - a.sin}
	}
	if a.sin == 0 {
		a.sin = math.Copysign(0, x)
	}
	return a
}

func (a angle) radians() float64 { return libm.Atan2(a.sin, a.cos) }

func (a angle) unit() angle {
	size := libm.Hypot(a.sin, a.cos)
	return angle{a.sin / size, a.cos / size}
}

// until is b less a, where that is known to be at most half a turn.
func (a angle) until(b angle) angle {
	return angle{max(0, a.cos*b.sin-a.sin*b.cos), a.cos*b.cos + a.sin*b.sin}
}

// reduced gives the latitude on the auxiliary sphere.
func reduced(latitude float64) angle {
	a := ofDegrees(latitude, 0)
	a = angle{a.sin * axisRatio, a.cos}.unit()
	return angle{a.sin, max(tiny, a.cos)}
}

// coarse rounds tiny angles, so that none underflows.
func coarse(degrees float64) float64 {
	const small = 1.0 / 16
	if size := math.Abs(degrees); size < small {
		return math.Copysign(small-(small-size), degrees)
	}
	return degrees
}

// exactSum gives a sum, and what rounding it has lost.
func exactSum(a, b float64) (sum, lost float64) {
	sum = a + b
	ofA := sum - b
	return sum, 0 - ((ofA - a) + (sum - ofA - b))
}

// difference is exactSum for the degrees from one longitude to another, within half a turn.
func difference(from, to float64) (degrees, lost float64) {
	degrees, lost = exactSum(math.Remainder(-from, 360), math.Remainder(to, 360))
	degrees, lost = exactSum(math.Remainder(degrees, 360), lost)
	if math.Abs(degrees) == 180 && lost != 0 {
		degrees = math.Copysign(degrees, -lost)
	}
	return degrees, lost
}
