package libm

import (
	"errors"
	"math"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// A release of a library may mend the rounding of a few arguments.
func TestALibraryThatDiffersOnlyForHugeArgumentsHasAnotherDigest(t *testing.T) {
	other := func(d draw) float64 {
		if math.Abs(d.wide) > 1e22 {
			return math.Nextafter(Sin(d.wide), 0)
		}
		return Sin(d.wide)
	}
	var wrong error
	if digestOf(other) == Digest("sin") {
		wrong = errors.New("it passes for the node's own")
	}
	testkit.KnownBug(t, "known-37", wrong)
}
