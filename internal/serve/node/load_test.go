package node

import (
	"testing"
	"time"
)

func TestOnlyClientsNearTheEndOfTheHistoryAreHeld(t *testing.T) {
	const head = 1000_000_000
	for staleness, want := range map[time.Duration]int64{0: 955_000_000, 5 * time.Second: 960_000_000, 16 * time.Second: 0} {
		if got := holdBefore(head, staleness, time.Minute); got != want {
			t.Errorf("with tables %s old, clients before %d are held, want %d", staleness, got, want)
		}
	}
}
