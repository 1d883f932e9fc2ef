package sqlgen

import (
	"reflect"
	"testing"
)

func TestSeedDecidesEverything(t *testing.T) {
	run := func(seed uint64) (all []any) {
		g := New(seed)
		for range 200 {
			all = append(all, g.Schema(), g.User(), g.Query(), g.Family(), g.Transaction(), g.Migration())
		}
		return all
	}
	if !reflect.DeepEqual(run(1), run(1)) {
		t.Error("one seed gave two runs")
	}
	if reflect.DeepEqual(run(1), run(2)) {
		t.Error("two seeds gave one run")
	}
}
