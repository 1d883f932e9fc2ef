package textsearch

import (
	"math"
	"testing"
)

func TestNoLastDigitOfExpChangesANearness(t *testing.T) {
	for distance, want := range nearness() {
		for _, skew := range []float64{-0x1p-48, 0x1p-48} {
			if got := float32(1 / (1.005 + 0.05*math.Exp(float64(distance)/1.5-2)*(1+skew))); got != want {
				t.Errorf("at a distance of %d, got %v and %v", distance, got, want)
			}
		}
	}
}
