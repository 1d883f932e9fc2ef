package engine

import (
	"testing"
	"time"
)

func TestTheLargerARefusedCrowdTheLessOftenEachTries(t *testing.T) {
	for crowd, want := range map[int]time.Duration{10: retryWhenFull, 5000: 5000 * retryGap, 40_000: maxRetryWhenFull} {
		var r retries
		due := make([]time.Duration, crowd)
		for range 5 {
			for i := range due {
				due[i] += r.after(0, due[i])
			}
		}
		if gap := r.after(0, due[0]); gap < want*9/10 || gap > want*11/10 {
			t.Errorf("each of %d tries again after %v", crowd, gap)
		}
		if alone := r.after(0, due[crowd-1]+maxRetryWhenFull); alone != retryWhenFull {
			t.Errorf("after a crowd of %d, a lone one waits %v", crowd, alone)
		}
	}
}
