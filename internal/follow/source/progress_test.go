package source

import (
	"testing"
	"time"
)

func TestACopyTellsItsTimeLeftWhileTheGuessHolds(t *testing.T) {
	var p copyProgress
	wantEqual(t, "at first", p.describe(400, time.Minute), "has read 0 rows")
	p.rows.Store(100)
	wantEqual(t, "later", p.describe(400, time.Minute), "has read 100 of about 400 rows, and needs about 3m0s for the rest")
	wantEqual(t, "past the guess", p.describe(50, time.Minute), "has read 100 rows")
	p.read.Store(true)
	wantEqual(t, "at last", p.describe(400, time.Minute), "has read all 100 rows, and is indexing them")
}
