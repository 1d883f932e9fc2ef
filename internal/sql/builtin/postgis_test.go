package builtin

import (
	"fmt"
	"math"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A compiler for ARM may fuse either product with the sum.
func TestADistanceHasTheDigitsOfABuildThatFusesProducts(t *testing.T) {
	var wrong error
	for i := range 100 {
		x, y := float64(i)/10, float64(i)/7
		got, err := flatDistance(value.Place{}, value.Place{Point: value.Point{X: x, Y: y}}, nil)
		testkit.Check(t, err)
		if fused := math.Sqrt(math.FMA(x, x, y*y)); got.Float() != fused {
			wrong = fmt.Errorf("the distance to %v, %v is %v, and there %v", x, y, got.Float(), fused)
		}
	}
	testkit.KnownBug(t, "known-37", wrong)
}
