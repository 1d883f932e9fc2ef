package geodesic

import (
	"fmt"
	"math"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
)

// A compiler may fuse any product with a sum. Whichever way the node adds, it differs from one of these two builds.
func TestADistanceOnEarthHasTheDigitsOfTheDatabasesBuild(t *testing.T) {
	var wrong error
	for i := 1.0; i < 80; i++ {
		a, b := At(0, i), At(i, i/7)
		apart, from, to := ofRadians(b.east-a.east), ofRadians(a.north), ofRadians(b.north)
		x, y := to.cos*apart.sin, float64(from.cos*to.sin)-float64(from.sin*to.cos*apart.cos)
		along := float64(from.sin*to.sin) + float64(from.cos*to.cos*apart.cos)
		for _, squares := range []float64{math.FMA(x, x, y*y), math.FMA(y, y, x*x)} {
			if got, want := OnSphere(a, b), meanRadius*libm.Atan2(math.Sqrt(squares), along); got != want {
				wrong = fmt.Errorf("a distance is %v, and under a build that fuses products %v", got, want)
			}
		}
	}
	testkit.KnownBug(t, "known-37", wrong)
}
