package builtin

import (
	byteorder "encoding/binary"
	"math"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// distanceAsBuilt gives PostGIS's operator for a database that measures from the origin in a given way.
func distanceAsBuilt(t *testing.T, measure func(x, y float64) float64) func(x, y float64) (value.Value, error) {
	var distances [][]byte
	for _, pair := range PlanePairs() {
		p, err := value.ParsePlace(string(pair[1]))
		testkit.Check(t, err)
		distances = append(distances, byteorder.BigEndian.AppendUint64(nil, math.Float64bits(measure(p.X, p.Y))))
	}
	geometry := value.Type{Base: value.BaseOpaque, Name: "public.geometry"}
	f := OfExtension("postgis", "<->", []resolve.Type{"geometry", "geometry"}).Func([]value.Type{geometry, geometry}, value.Of(value.BaseFloat8)).
		AsBuilt(func(string) string { return PlaneSample(distances) })
	return func(x, y float64) (value.Value, error) {
		return f.Eval([]value.Value{value.Place{}.Value(), value.Place{Point: value.Point{X: x, Y: y}}.Value()})
	}
}

// A compiler for ARM may fuse either product with the sum.
func TestADistanceBetweenGeometriesHasTheDigitsOfTheDatabasesBuild(t *testing.T) {
	for name, measure := range map[string]func(x, y float64) float64{
		"neither":    func(x, y float64) float64 { return math.Sqrt(float64(x*x) + float64(y*y)) },
		"the first":  func(x, y float64) float64 { return math.Sqrt(math.FMA(x, x, y*y)) },
		"the second": func(x, y float64) float64 { return math.Sqrt(math.FMA(y, y, x*x)) },
	} {
		distance := distanceAsBuilt(t, measure)
		for i := range 200 {
			x, y := float64(i)/13, float64(i)/3
			if got, err := distance(x, y); err != nil || got.Float() != measure(x, y) {
				t.Fatalf("with %s fused, the distance to %v, %v is %v, %v, want %v", name, x, y, got, err, measure(x, y))
			}
		}
	}
}

func TestADistanceBetweenGeometriesIsRefusedUnderAnUnknownBuild(t *testing.T) {
	distance := distanceAsBuilt(t, func(x, y float64) float64 { return float64(float32(math.Hypot(x, y))) })
	if _, err := distance(1, 2); err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
		t.Errorf("got %v, want a refusal", err)
	}
}
