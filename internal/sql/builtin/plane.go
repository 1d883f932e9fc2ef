package builtin

import (
	"bytes"
	byteorder "encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// planeBuild names the way in which a build of PostGIS adds the squares of a distance between geometries.
// A compiler may fuse either product with the sum, as those for ARM do. Catalogs hold these names.
type planeBuild string

var planeSums = map[planeBuild]func(x, y float64) float64{
	"":        func(x, y float64) float64 { return float64(x*x) + float64(y*y) },
	"fuses x": func(x, y float64) float64 { return math.FMA(x, x, y*y) },
	"fuses y": func(x, y float64) float64 { return math.FMA(y, y, x*x) },
}

// sampledPoints have other distances from the origin under each of planeSums.
func sampledPoints() (points []value.Point) {
	for i := 1.0; i <= 32; i++ {
		points = append(points, value.Point{X: i / 7, Y: (33 - i) / 11})
	}
	return points
}

// PlanePairs gives the texts of the geometries that a sample measures.
func PlanePairs() (texts [][2][]byte) {
	for _, p := range sampledPoints() {
		texts = append(texts, [2][]byte{[]byte("POINT(0 0)"), fmt.Appendf(nil, "POINT(%v %v)", p.X, p.Y)})
	}
	return texts
}

// PlaneSample names the build that gives these distances for PlanePairs, each in the binary form of a float8.
// It is empty for one that fuses nothing, and if any is missing.
func PlaneSample(distances [][]byte) string {
	points := sampledPoints()
	if len(distances) < len(points) {
		return ""
	}
	for build, sum := range planeSums {
		if slices.EqualFunc(points, distances, func(p value.Point, distance []byte) bool {
			return bytes.Equal(distance, byteorder.BigEndian.AppendUint64(nil, math.Float64bits(math.Sqrt(sum(p.X, p.Y)))))
		}) {
			return string(build)
		}
	}
	return "unknown"
}

// evalOf computes one of PostGIS's functions of two geometries. It is nil unless that measures in the plane.
func (build planeBuild) evalOf(name string) evalFunc {
	switch name {
	case "st_distance", "<->":
		return ofTwo(value.ParsePlace, build.distance)
	case "st_dwithin":
		return ofTwo(value.ParsePlace, build.within)
	}
	return nil
}

func (build planeBuild) distance(a, b value.Place, _ []value.Value) (value.Value, error) {
	sum := planeSums[build]
	if sum == nil {
		return value.Null, sqlerr.Unsupported("a distance between geometries under the database's build of PostGIS")
	}
	apart := math.Sqrt(sum(b.X-a.X, b.Y-a.Y))
	if a.SRID != b.SRID || apart >= math.MaxFloat32 {
		return value.Null, sqlerr.Unsupported("a distance between geometries with mixed SRIDs, or one above 3e38,")
	}
	return value.Float8(apart), nil
}

func (build planeBuild) within(a, b value.Place, rest []value.Value) (value.Value, error) {
	if rest[0].Float() < 0 {
		return value.Null, sqlerr.Unsupported("a negative distance for st_dwithin")
	}
	apart, err := build.distance(a, b, nil)
	return value.Bool(apart.Float() <= rest[0].Float()), err
}
