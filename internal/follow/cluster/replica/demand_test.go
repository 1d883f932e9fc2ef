package replica

import (
	"math"
	"testing"
)

func TestADemandForTheLogLapses(t *testing.T) {
	var d demand
	d.note(5)
	for round := 1; round <= 2*demandRounds; round++ {
		d.note(9) // Another peer keeps reading.
		if got := d.round(); round <= demandRounds && got != 5 || round == 2*demandRounds && got != 9 {
			t.Fatalf("in round %d the log is needed after %s", round, got)
		}
	}
	for range demandRounds {
		d.round()
	}
	if got := d.round(); got != math.MaxUint64 {
		t.Errorf("the log is still needed after %s", got)
	}
}
