package vectorsum

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// onARM and the distances below are from the loops of pgvector 0.8.1, as GCC 12 builds them for aarch64.
const onARM = "40e2545f8275332a 2e98fe0d39c4779f 5547d761a9ac5dda 2278345f9eb3ef37 4785618da137a7c1 3f40a202c93087d3 5c07facb002718e5 6a9dcccb4fcf8ee4 20f2ed5a9dff6beb"

func TestDistancesHaveTheDigitsOfTheDatabasesBuild(t *testing.T) {
	a, b, differ := sampleVector(100, 1), sampleVector(100, 2), false
	for measure, want := range []float64{-1.24906815488e+11, 3.993909551079994e+06, 1.015910207769725} {
		if got, err := BuildOf(onARM).Measure(measure, a, b); got != want {
			t.Errorf("measure %d is %v (%v), want %v", measure, got, err, want)
		}
		usual, _ := BuildOf("").Measure(measure, a, b)
		differ = differ || usual != want
	}
	if !differ {
		t.Error("the build for x86-64 gives the same")
	}
}

func TestOnlyTheSizesThatABuildAddsInAnUnknownWayAreRefused(t *testing.T) {
	build := BuildOf(strings.Replace(onARM, "5547", "0000", 1))
	for size, refused := range map[int]bool{3: false, 100: true, 1536: false} {
		_, err := build.Measure(InnerProduct, sampleVector(size, 1), sampleVector(size, 2))
		if (err != nil) != refused || refused && sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
			t.Errorf("%d dimensions give %v", size, err)
		}
	}
}
