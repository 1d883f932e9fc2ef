package progress

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobTellsItsTimeLeftWhileTheGuessHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		check := func(want string) {
			t.Helper()
			if got := m.String(); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		m.Start("sorting", 400)
		time.Sleep(time.Minute)
		check("sorting")
		m.Add(100)
		check("sorting: 25% done, about 3m0s left")
		m.Add(400)
		check("sorting")
		m.Stop()
		check("")
	})
}
