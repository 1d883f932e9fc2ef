package window

import (
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A row may be met at thousands of depths. To go through all of them for each change took minutes.
func TestSettlingARowLooksOnlyAtItsDepthAndTheNext(t *testing.T) {
	row, s := value.NewRow(value.Int(1)), &sightings{}
	for depth := range 100 {
		s.all = append(s.all, sighting{depth: depth, row: row, count: 1, shown: depth > 0})
	}
	due := agenda{}
	if c := new(recurseOp).settle(s, 0, due); c.New != row || len(due) != 1 || len(due[1]) != 1 {
		t.Errorf("got the change %q, and work for %d depths", c, len(due))
	}
}
