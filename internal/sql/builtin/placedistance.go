package builtin

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/geodesic"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// definePlaceDistances declares those of PostGIS.
func definePlaceDistances(r *registry) {
	r.measured("st_distance(geometry, geometry) float8", planeSample, inPlane)
	r.measured("<->(geometry, geometry) float8", planeSample, inPlane)
	r.measured("st_dwithin(geometry, geometry, float8) bool", planeSample, func(way fusing) evalFunc { return ofTwo(value.ParsePlace, way.withinInPlane) })

	sphere := digits{math: []string{"sin", "cos", "atan2"}, samples: []*distanceSample{sphereSample}}
	r.def("<->(geography, geography) float8", onSphere).digits = sphere
	r.def("st_distancesphere(geometry, geometry) float8", betweenPositions(func(a, b geodesic.Position, _ []value.Value) value.Value {
		return roundedMetres(geodesic.OnSphere(a, b))
	})).digits = sphere

	either := digits{math: []string{"sin", "cos", "atan2", "cbrt"}, samples: []*distanceSample{sphereSample, spheroidSample}}
	r.def("st_distance(geography, geography, bool) float8", roundedOnEarth).digits = either
	either.sure = func(args []value.Value) bool {
		sure, err := isClearOfEdge(args)
		return err == nil && sure.IsTrue()
	}
	r.def("st_dwithin(geography, geography, float8, bool) bool", betweenPositions(func(a, b geodesic.Position, rest []value.Value) value.Value {
		return value.Bool(metresToCompare(a, b, rest) <= rest[0].Float())
	})).digits = either
}

func inPlane(way fusing) evalFunc { return ofTwo(value.ParsePlace, way.distanceInPlane) }

func (way fusing) distanceInPlane(a, b value.Place, _ []value.Value) (value.Value, error) {
	x, y := b.X-a.X, b.Y-a.Y
	apart := math.Sqrt(way.add(x, x, y, y))
	if a.SRID != b.SRID || apart >= math.MaxFloat32 {
		return value.Null, sqlerr.Unsupported("a distance between geometries with mixed SRIDs, or one above 3e38,")
	}
	return value.Float8(apart), nil
}

func (way fusing) withinInPlane(a, b value.Place, rest []value.Value) (value.Value, error) {
	if rest[0].Float() < 0 {
		return value.Null, sqlerr.Unsupported("a negative distance for st_dwithin")
	}
	apart, err := way.distanceInPlane(a, b, nil)
	return value.Bool(apart.Float() <= rest[0].Float()), err
}

func betweenPositions(f func(a, b geodesic.Position, rest []value.Value) value.Value) evalFunc {
	return ofTwo(value.ParsePlaceOnEarth, func(a, b value.Place, rest []value.Value) (value.Value, error) {
		return f(geodesic.At(a.X, a.Y), geodesic.At(b.X, b.Y), rest), nil
	})
}

var (
	onSphere = betweenPositions(func(a, b geodesic.Position, _ []value.Value) value.Value {
		return value.Float8(geodesic.OnSphere(a, b))
	})

	roundedOnEarth = betweenPositions(func(a, b geodesic.Position, rest []value.Value) value.Value {
		if optional(rest, 0, value.True).IsTrue() {
			return roundedMetres(geodesic.OnSpheroid(a, b))
		}
		return roundedMetres(geodesic.OnSphere(a, b))
	})

	// isClearOfEdge takes the arguments of st_dwithin. Each build is within 15 nanometres of the true distance, and gives a place none from itself.
	isClearOfEdge = betweenPositions(func(a, b geodesic.Position, rest []value.Value) value.Value {
		const marginMetres = 1e-7
		return value.Bool(a == b || math.Abs(metresToCompare(a, b, rest)-rest[0].Float()) > marginMetres)
	})
)

func roundedMetres(metres float64) value.Value { return value.Float8(math.Round(metres*1e8) / 1e8) }

// metresToCompare takes the arguments of st_dwithin. The sphere is within one percent, and decides all but the close cases.
func metresToCompare(a, b geodesic.Position, rest []value.Value) float64 {
	metres, most := geodesic.OnSphere(a, b), rest[0].Float()
	if optional(rest, 1, value.True).IsTrue() && metres >= 0.95*most && metres <= 1.05*most+1 {
		return geodesic.OnSpheroid(a, b)
	}
	return metres
}
