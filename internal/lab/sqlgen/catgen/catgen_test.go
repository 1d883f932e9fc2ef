package catgen

import (
	"reflect"
	"testing"
)

func TestSeedDecidesEverything(t *testing.T) {
	run := func(seed uint64) (all []any) {
		g := New(seed, 18)
		for range 200 {
			all = append(all, g.Schema(), g.ServerSettings(), g.User(), g.Query(), g.Family(), g.Transaction(), g.Migration())
		}
		return all
	}
	for seed := range uint64(16) {
		if !reflect.DeepEqual(run(seed), run(seed)) {
			t.Errorf("the seed %d gave two runs", seed)
		}
		if reflect.DeepEqual(run(seed), run(seed+1)) {
			t.Errorf("the seed %d and the next gave one run", seed)
		}
	}
}
