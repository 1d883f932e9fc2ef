package geodesic

// fraction is a polynomial, from its highest power down, followed by a divisor.
type fraction []float64

func (f fraction) at(x float64) float64 { return polynomial(f[:len(f)-1], x) / f[len(f)-1] }

func polynomial(coefficients []float64, x float64) (y float64) {
	for _, c := range coefficients {
		y = y*x + c
	}
	return y
}

// sines has the coefficients of sin 2x, sin 4x and so on.
type sines [6]float64

// at is Clenshaw's sum.
func (c *sines) at(x angle) float64 {
	twice := 2 * (x.cos - x.sin) * (x.cos + x.sin)
	var last, before float64
	for i := len(c) - 1; i >= 0; i-- {
		last, before = twice*last-before+c[i], last
	}
	return 2 * x.sin * x.cos * last
}

func (c *sines) over(a arc) float64 { return c.at(a.to) - c.at(a.from) }

// These are the series for the distance and for the reduced length, in the square of an arc's parameter.
var (
	distanceScale = fraction{1, 4, 64, 0, 256}
	distanceSines = []fraction{{-1, 6, -16, 32}, {-9, 64, -128, 2048}, {9, -16, 768}, {3, -5, 512}, {-7, 1280}, {-7, 2048}}
	reducedScale  = fraction{-11, -28, -192, 0, 256}
	reducedSines  = []fraction{{1, 2, 16, 32}, {35, 64, 384, 2048}, {15, 80, 768}, {7, 35, 512}, {63, 1280}, {77, 2048}}
)

func integral(series []fraction, a arc) float64 {
	var c sines
	power := a.parameter
	for i, f := range series {
		c[i] = power * polynomial(f[:len(f)-1], square(a.parameter)) / f[len(f)-1]
		power *= a.parameter
	}
	return c.over(a)
}

// These are the series for the longitude, whose coefficients depend on the third flattening.
var (
	longitudeScale = forEarth(fraction{-3, 128}, fraction{-2, -3, 64}, fraction{-1, -3, -1, 16}, fraction{3, -1, -2, 8}, fraction{1, -1, 2}, fraction{1, 1})
	longitudeSines = [][]float64{
		forEarth(fraction{3, 128}, fraction{2, 5, 128}, fraction{-1, 3, 3, 64}, fraction{-1, 0, 1, 8}, fraction{-1, 1, 4}),
		forEarth(fraction{5, 256}, fraction{1, 3, 128}, fraction{-3, -2, 3, 64}, fraction{1, -3, 2, 32}),
		forEarth(fraction{7, 512}, fraction{-10, 9, 384}, fraction{5, -9, 5, 192}),
		forEarth(fraction{7, 512}, fraction{-14, 7, 512}),
		forEarth(fraction{21, 2560}),
	}
)

func forEarth(series ...fraction) (coefficients []float64) {
	for _, f := range series {
		coefficients = append(coefficients, f.at(thirdFlattening))
	}
	return coefficients
}

// longitudeLag is how far the longitude falls behind that on the auxiliary sphere, given the sine of the course at the equator.
func longitudeLag(a arc, course float64) float64 {
	var c sines
	power := 1.0
	for i, coefficients := range longitudeSines {
		power *= a.parameter
		c[i] = power * polynomial(coefficients, a.parameter)
	}
	return -flattening * polynomial(longitudeScale, a.parameter) * course * (a.radians + c.over(a))
}
