package summary

import (
	"testing"
	"testing/synctest"
	"time"
)

// Tests that count shared work set Untimed. These check the rule that they leave out, by a clock that moves only in a sleep.

func TestCheapRowsAreSharedHoweverLongTheCallerPauses(t *testing.T) {
	r := newRig(t, 1<<20)
	r.commit(`INSERT INTO t SELECT n, n % 2, 1 FROM generate_series(1001, 20000) n`)
	synctest.Test(t, func(*testing.T) {
		r.pause = time.Second
		s := r.open(byKind, r.db.Store.Head())
		if s == nil {
			t.Error("there is no summary")
			return
		}
		r.want(s, r.db.Store.Head(), "[10000 10000]")
	})
}

func TestOnlyARunOfCostlyPiecesEndsTheSharing(t *testing.T) {
	const cheap, costly = 50 * time.Microsecond, 60 * time.Microsecond
	for name, c := range map[string]struct {
		perRow []time.Duration
		want   int
	}{
		"cheap":        {[]time.Duration{cheap}, 100},
		"now and then": {[]time.Duration{costly, costly, costly, cheap, cheap, cheap}, 100},
		"costly":       {[]time.Duration{costly}, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			running, shared := tally{Bound: &Bound{}}, 0
			for ; shared < 100; shared++ {
				running.startPiece()
				running.pieceRows = pieceRows
				if time.Sleep(pieceRows * c.perRow[shared%len(c.perRow)]); !running.endPiece() {
					break
				}
			}
			if shared != c.want {
				t.Errorf("%s: %d pieces were shared, want %d", name, shared, c.want)
			}
		})
	}
}
