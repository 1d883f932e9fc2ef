// Package geodesic measures distances on the earth as PostGIS does, to the last bit. So the order of each
// formula's operations matters, and the C library computes its functions.
//
// The spheroid follows C. F. F. Karney, "Algorithms for geodesics" (2013), with series of the sixth order.
package geodesic

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
)

// The shape of WGS 84. These are variables, so that each step is rounded.
var (
	major           = 6378137.0
	minor           = major * (1 - 1/298.257223563)
	meanRadius      = (2*major + minor) / 3
	flattening      = (major - minor) / major
	axisRatio       = 1 - flattening
	polarRadius     = major * axisRatio
	thirdFlattening = flattening / (2 - flattening)
	// bulge is the square of the second eccentricity.
	bulge = flattening * (2 - flattening) / (axisRatio * axisRatio)
)

// Position is a longitude and a latitude in radians.
type Position struct{ east, north float64 }

// At takes degrees that are in range.
func At(longitude, latitude float64) Position {
	p := Position{math.Pi * longitude / 180, math.Pi * latitude / 180}
	if p.east == -math.Pi {
		p.east = math.Pi
	}
	return p
}

func coincide(a, b Position) bool {
	const tolerance = 5e-14
	return math.Abs(a.north-b.north) <= tolerance && math.Abs(a.east-b.east) <= tolerance
}

// OnSphere gives metres along a great circle.
func OnSphere(a, b Position) float64 {
	if coincide(a, b) {
		return 0
	}
	apart, from, to := ofRadians(b.east-a.east), ofRadians(a.north), ofRadians(b.north)
	across := math.Sqrt(square(to.cos*apart.sin) + square(from.cos*to.sin-from.sin*to.cos*apart.cos))
	return meanRadius * libm.Atan2(across, from.sin*to.sin+from.cos*to.cos*apart.cos)
}

// OnSpheroid gives metres along the shortest way.
func OnSpheroid(a, b Position) float64 {
	if coincide(a, b) {
		return 0
	}
	degrees := func(radians float64) float64 { return radians * 180 / math.Pi }
	apart, slack := difference(degrees(a.east), degrees(b.east))
	if math.Signbit(apart) {
		apart, slack = -apart, -slack
	}
	// By symmetry the way leads east, from the end that is nearer to a pole, which is the southern one.
	first, second := coarse(degrees(a.north)), coarse(degrees(b.north))
	if math.Abs(first) < math.Abs(second) {
		first, second = second, first
	}
	if !math.Signbit(first) {
		first, second = -first, -second
	}
	w := newWay(reduced(first), reduced(second), ofDegrees(apart, slack), apart*degree)
	switch {
	case first == -90 || w.apart.sin == 0:
		from, to := angle{w.from.sin, w.apart.cos * w.from.cos}, w.to
		length, _ := w.lengths(arc{from, to, from.until(to).radians(), thirdFlattening})
		return max(length, 0) * polarRadius
	case w.from.sin == 0 && 180-apart-slack >= flattening*180:
		return major * w.apartRadians
	default:
		return w.solve()
	}
}
