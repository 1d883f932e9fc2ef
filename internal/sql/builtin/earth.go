package builtin

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Point is PostgreSQL's own type.
var Point = value.Type{Base: value.BaseOpaque, Name: "pg_catalog." + value.PointType}

func definePoints(r *registry) {
	r.total("point(float8, float8) point", func(a []value.Value) value.Value { return value.Point{X: a[0].Float(), Y: a[1].Float()}.Value() })
	r.measured("<->(point, point) float8", pointSample, pointDistance)
}

// Coordinate is the subscript of a point.
var Coordinate = &Func{
	Name: "coordinate", Args: []value.Type{Point, value.Of(value.BaseInt4)}, Result: value.Of(value.BaseFloat8), Strict: true, Infallible: true,
	Eval: ofOne(value.ParsePoint, func(p value.Point, a []value.Value) (value.Value, error) {
		if i := a[0].Int(); i == 0 || i == 1 {
			return value.Float8([...]float64{p.X, p.Y}[i]), nil
		}
		return value.Null, nil
	}),
}

func pointDistance(way fusing) evalFunc { return ofTwo(value.ParsePoint, way.betweenPoints) }

// betweenPoints scales by the longer side, as PostgreSQL does. The C library's hypot rounds in another way.
func (way fusing) betweenPoints(a, b value.Point, _ []value.Value) (value.Value, error) {
	across, up := math.Abs(a.X-b.X), math.Abs(a.Y-b.Y)
	length, shorter := max(across, up), min(across, up)
	if shorter > 0 {
		ratio := shorter / length
		length *= math.Sqrt(way.add(ratio, ratio, 1, 1))
	}
	if math.IsNaN(length) || math.IsInf(length, 0) {
		return value.Null, sqlerr.Unsupported("a distance between points that is not finite")
	}
	return value.Float8(length), nil
}

// These are typed, so that each product is rounded as the extension's is.
const (
	earthMetres, earthMiles float64 = 6378168, 3958.747716
	halfTurn, oneDegree     float64 = math.Pi, math.Pi / 180
)

func defineEarthDistance(r *registry) {
	r.total("earth() float8", func([]value.Value) value.Value { return value.Float8(earthMetres) })
	r.total("sec_to_gc(float8) float8", func(a []value.Value) value.Value { return value.Float8(arcOver(a[0].Float())) }).calling("asin")
	r.total("gc_to_sec(float8) float8", func(a []value.Value) value.Value { return value.Float8(chordUnder(a[0].Float())) }).calling("sin")
	r.def("ll_to_earth(float8, float8) earth", binary(onEarth)).calling("sin", "cos")
	r.def("latitude(earth) float8", ofOne(value.ParseCube, func(c value.Cube, _ []value.Value) (value.Value, error) {
		return value.Float8(libm.Asin(max(-1, min(sideOf(c, 2).low/earthMetres, 1))) / oneDegree), nil
	})).calling("asin")
	r.def("longitude(earth) float8", ofOne(value.ParseCube, func(c value.Cube, _ []value.Value) (value.Value, error) {
		return value.Float8(libm.Atan2(sideOf(c, 1).low, sideOf(c, 0).low) / oneDegree), nil
	})).calling("atan2")
	r.measured("earth_distance(earth, earth) float8", cubeSample, func(way fusing) evalFunc {
		return ofTwo(value.ParseCube, func(a, b value.Cube, _ []value.Value) (value.Value, error) {
			return value.Float8(arcOver(way.cubeDistance(a, b))), nil
		})
	}).calling("asin")
	r.def("earth_box(earth, float8) cube", ofOne(value.ParseCube, func(c value.Cube, a []value.Value) (value.Value, error) {
		return enlarge(c, chordUnder(a[0].Float()), 3)
	})).calling("sin")
	for _, name := range []string{"<@>", "geo_distance"} {
		r.measured(name+"(point, point) float8", milesSample, milesBetween).calling("sin", "cos", "asin")
	}
}

// arcOver and chordUnder are written in SQL, where NaN is the greatest number.
func arcOver(chord float64) float64 {
	switch sine := chord / (2 * earthMetres); {
	case chord < 0:
		return 0
	case sine <= 1:
		return 2 * earthMetres * libm.Asin(sine)
	default:
		return halfTurn * earthMetres
	}
}

func chordUnder(arc float64) float64 {
	switch {
	case arc < 0:
		return 0
	case arc/earthMetres <= halfTurn:
		return 2 * earthMetres * libm.Sin(arc/(2*earthMetres))
	default:
		return 2 * earthMetres
	}
}

func onEarth(latitude, longitude value.Value) (value.Value, error) {
	north, east := latitude.Float()*oneDegree, longitude.Float()*oneDegree
	fromAxis := earthMetres * libm.Cos(north)
	point := []float64{fromAxis * libm.Cos(east), fromAxis * libm.Sin(east), earthMetres * libm.Sin(north)}
	return checkedCube(value.Cube{From: point, To: point})
}

func milesBetween(way fusing) evalFunc { return ofTwo(value.ParsePoint, way.haversine) }

// haversine takes two points that are a longitude and a latitude.
func (way fusing) haversine(a, b value.Point, _ []value.Value) (value.Value, error) {
	angle := func(degrees float64) float64 { return float64(degrees / 360 * (2 * halfTurn)) }
	apart := math.Abs(angle(a.X) - angle(b.X))
	if apart > halfTurn {
		apart = 2*halfTurn - apart
	}
	north, east := libm.Sin(math.Abs(angle(a.Y)-angle(b.Y))/2), libm.Sin(apart/2)
	sine := math.Sqrt(way.add(north, north, libm.Cos(angle(a.Y))*libm.Cos(angle(b.Y))*east, east))
	return value.Float8(2 * earthMiles * libm.Asin(min(sine, 1))), nil
}
