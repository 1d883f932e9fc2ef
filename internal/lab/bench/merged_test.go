package bench

import (
	"slices"
	"testing"
)

func TestAMergedStepIsAsLateAsItsFirstCommit(t *testing.T) {
	merging := &user{samples: []sample{{commitMicros: 900, delayMicros: 5}}, spans: []span{{first: 19, last: 90}}}
	other := &user{samples: []sample{{commitMicros: 100, delayMicros: 3}, {commitMicros: 200, delayMicros: 4}}, spans: []span{{10, 10}, {20, 20}}}
	backdate([]*user{merging, other})
	got := slices.Concat(merging.samples, other.samples)
	if want := []sample{{commitMicros: 200, delayMicros: 705}, {commitMicros: 100, delayMicros: 3}, {commitMicros: 200, delayMicros: 4}}; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
