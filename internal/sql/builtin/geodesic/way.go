package geodesic

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
)

// way is the problem to solve: two reduced latitudes, and the longitude between them.
type way struct {
	from, to, apart angle
	apartRadians    float64
}

func newWay(from, to, apart angle, apartRadians float64) way {
	// Latitudes that differ only by rounding are made equal.
	if polar := from.cos < -from.sin; polar && to.cos == from.cos {
		to.sin = math.Copysign(from.sin, to.sin)
	} else if !polar && math.Abs(to.sin) == -from.sin {
		to.cos = from.cos
	}
	return way{from, to, apart, apartRadians}
}

// arc is part of a great circle on the auxiliary sphere, measured from where that crosses the equator.
type arc struct {
	from, to           angle
	radians, parameter float64
}

func stretch(latitude angle) float64 { return math.Sqrt(1 + bulge*square(latitude.sin)) }

// parameterFor gives that of the series, from the cosine of the course at the equator.
func parameterFor(cosine float64) float64 {
	k := square(cosine) * bulge
	return k / (2*(1+math.Sqrt(1+k)) + k)
}

// lengths gives an arc's distance and its reduced length, in polar radii.
func (w way) lengths(a arc) (distance, reduced float64) {
	first := (distanceScale.at(square(a.parameter)) + a.parameter) / (1 - a.parameter)
	second := (reducedScale.at(square(a.parameter)) - a.parameter) / (1 + a.parameter)
	along := integral(distanceSines, a)
	excess := (first-second)*a.radians + ((1+first)*along - (1+second)*integral(reducedSines, a))
	return (1 + first) * (a.radians + along),
		stretch(w.to)*(a.from.cos*a.to.sin) - stretch(w.from)*(a.from.sin*a.to.cos) - a.from.cos*a.to.cos*excess
}

// solve finds the course that arrives at the right longitude, by Newton's method within a bracket, and gives its metres.
func (w way) solve() float64 {
	course, metres, isShort := w.guess()
	if isShort {
		return metres
	}
	const newtonRounds, rounds = 20, 83
	low, high := angle{tiny, 1}, angle{tiny, -1}
	for round, tolerance := 0, epsilon; ; round++ {
		a, miss := w.follow(course)
		distance, reduced := w.lengths(a)
		if math.Abs(miss) < tolerance || round == rounds {
			return distance * polarRadius
		}
		if slant := course.cos / course.sin; miss > 0 && (round > newtonRounds || slant > high.cos/high.sin) {
			high = course
		} else if miss < 0 && (round > newtonRounds || slant < low.cos/low.sin) {
			low = course
		}
		slope := -2 * axisRatio * stretch(w.from) / w.from.sin
		if arrival := w.arrival(course); arrival != 0 {
			slope = reduced * (axisRatio / (arrival * w.to.cos))
		}
		turn := ofRadians(-miss / slope)
		next := angle{course.sin*turn.cos + course.cos*turn.sin, course.cos*turn.cos - course.sin*turn.sin}
		tolerance = epsilon
		if converges := round < newtonRounds && slope > 0 && math.Abs(miss/slope) < math.Pi && next.sin > 0; !converges {
			next = angle{(low.sin + high.sin) / 2, (low.cos + high.cos) / 2}
		} else if math.Abs(miss) <= 16*epsilon {
			tolerance = 8 * epsilon
		}
		course = next.unit()
	}
}

// arrival is the cosine of the course at the second latitude.
func (w way) arrival(course angle) float64 {
	if w.to.cos == w.from.cos && math.Abs(w.to.sin) == -w.from.sin {
		return math.Abs(course.cos)
	}
	change := (w.from.sin - w.to.sin) * (w.from.sin + w.to.sin)
	if w.from.cos < -w.from.sin {
		change = (w.to.cos - w.from.cos) * (w.from.cos + w.to.cos)
	}
	return math.Sqrt(square(course.cos*w.from.cos)+change) / w.to.cos
}

// follow goes on a course as far as the second latitude, and gives by how much longitude that misses.
func (w way) follow(course angle) (a arc, miss float64) {
	if w.from.sin == 0 && course.cos == 0 {
		course.cos = -tiny
	}
	atEquator := angle{course.sin * w.from.cos, libm.Hypot(course.cos, course.sin*w.from.sin)}
	from, to := angle{w.from.sin, course.cos * w.from.cos}, angle{w.to.sin, w.arrival(course) * w.to.cos}
	gone := angle{atEquator.sin * from.sin, from.cos}.until(angle{atEquator.sin * to.sin, to.cos})
	a = arc{from: from.unit(), to: to.unit(), parameter: parameterFor(atEquator.cos)}
	a.radians = a.from.until(a.to).radians()
	beyond := angle{gone.sin*w.apart.cos - gone.cos*w.apart.sin, gone.cos*w.apart.cos + gone.sin*w.apart.sin}
	return a, beyond.radians() + longitudeLag(a, atEquator.sin)
}

// guess gives a first course from a sphere. For a very short way, that also gives the distance.
func (w way) guess() (course angle, metres float64, isShort bool) {
	from, to := w.from, w.to
	rise, sum := angle{to.sin*from.cos - to.cos*from.sin, to.cos*from.cos + to.sin*from.sin}, to.sin*from.cos+to.cos*from.sin
	apart, scale := w.apart, 0.0
	isNear := rise.cos >= 0 && rise.sin < 0.5 && to.cos*w.apartRadians < 0.5
	if isNear {
		middle := square(from.sin + to.sin)
		scale = math.Sqrt(1 + bulge*(middle/(middle+square(from.cos+to.cos))))
		apart = ofRadians(w.apartRadians / (axisRatio * scale))
	}
	backwards := func(apart angle) angle {
		return angle{to.cos * apart.sin, sum - to.cos*from.sin*square(apart.sin)/(1-apart.cos)}
	}
	course = angle{to.cos * apart.sin, rise.sin + to.cos*from.sin*square(apart.sin)/(1+apart.cos)}
	if apart.cos < 0 {
		course = backwards(apart)
	}
	length := angle{libm.Hypot(course.sin, course.cos), from.sin*to.sin + from.cos*to.cos*apart.cos}
	if isNear && length.sin < 0.1*math.Sqrt(epsilon)/math.Sqrt(flattening*(1-flattening/2)/2) {
		return course, length.radians() * polarRadius * scale, true
	}
	if length.cos < 0 && length.sin < 6*thirdFlattening*math.Pi*square(from.cos) {
		// Near the antipode, the geodesics fan out around an astroid.
		width := flattening * from.cos * polynomial(longitudeScale, parameterFor(from.sin)) * math.Pi
		x, y := libm.Atan2(-w.apart.sin, -w.apart.cos)/width, sum/(width*from.cos)
		if y > -200*epsilon && x > -1-1000*math.Sqrt(epsilon) {
			course = angle{min(1, -x), -math.Sqrt(1 - square(min(1, -x)))}
		} else {
			k := astroid(x, y)
			apart = ofRadians(width * (-x * k / (1 + k)))
			course = backwards(angle{apart.sin, -apart.cos})
		}
	}
	if course.sin <= 0 {
		return angle{1, 0}, 0, false
	}
	return course.unit(), 0, false
}

// astroid gives the positive root of k⁴ + 2k³ − (x² + y² − 1)k² − 2y²k − y².
func astroid(x, y float64) float64 {
	p, q := square(x), square(y)
	r := (p + q - 1) / 6
	if q == 0 && r <= 0 {
		return 0
	}
	s, cube, u := p*q/4, r*square(r), r
	if discriminant := s * (s + 2*cube); discriminant < 0 {
		u += 2 * r * libm.Cos(libm.Atan2(math.Sqrt(-discriminant), -(s+cube))/3)
	} else if t := libm.Cbrt(s + cube + math.Copysign(math.Sqrt(discriminant), s+cube)); t != 0 {
		u += t + square(r)/t
	}
	v := math.Sqrt(square(u) + q)
	sum := u + v
	if u < 0 {
		sum = q / (v - u)
	}
	half := (sum - q) / (2 * v)
	return sum / (math.Sqrt(sum+square(half)) + half)
}
