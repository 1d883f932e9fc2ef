package workload

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestUsersMoveToAnotherPlaceByItsScreensWeight(t *testing.T) {
	screens, r := Screens{{Weight: 1}, {Weight: 50}, {Weight: 3}}, rand.New(rand.NewPCG(1, 1))
	places := []Place{{Screen: 0}, {Screen: 2}, {Screen: 2}, {Screen: 2}}
	const draws = 40_000
	shares := make([]float64, len(places))
	for range draws {
		shares[screens.Next(r, places, 1)] += 1.0 / draws
	}
	for i, want := range []float64{0.25, 0, 0.375, 0.375} {
		if math.Abs(shares[i]-want) > want/20 {
			t.Errorf("place %d has a share of %.3f, want %.3f", i, shares[i], want)
		}
	}
	if next := screens.Next(r, places[:1], 0); next != Nowhere {
		t.Errorf("a user with one place went to %d", next)
	}
}
