package store

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/sketch"
)

// searchFor asks for the jobs with a status, by a formula of its own. The status "unknown" has no sketch.
func searchFor(word string, formula int) access.Request {
	const column = 3
	f := &access.Formula{ID: -formula, Reads: []int{column}, IsSketch: true, Value: func(row value.Row) value.Value {
		if row.Value(column).Str() == "unknown" {
			return value.Null
		}
		return value.Text(sketch.Of(sketch.AppendTrigrams(nil, row.Value(column).Str())))
	}}
	search := &access.Search{Sketch: f, Need: sketch.All(sketch.AppendTrigrams(nil, word))}
	return access.Request{Table: jobs, Ranges: []access.Range{{}}, Search: func() *access.Search { return search }}
}

func TestSketchesFollowWritesAndKeepThePast(t *testing.T) {
	s, request := seeded(t, 2*minSearchedRows, time.Minute), searchFor("escalated", 1)
	commit(t, s, update(job(3000, "escalated", 0)), update(job(3001, "unknown", 0)))
	past := s.PinHead()
	commit(t, s, update(job(3000, "open", 0)), update(job(3002, "escalated", 0)))
	readAll(t, s.PinHead().Snapshot(), &request)
	awaitBuilds(s)
	commit(t, s, update(job(3002, "open", 0)), update(job(3003, "escalated", 0)))
	for number, pin := range map[int]*Pin{3000: past, 3003: s.PinHead()} {
		want := []value.Row{job(number, "escalated", 0), job(3001, "unknown", 0)}
		got := readAll(t, pin.Snapshot(), &request)
		if len(got) != reportRows+2 || !slices.Contains(got, want[0]) || !slices.Contains(got, want[1]) {
			t.Errorf("got %d rows, want the first %d and %q", len(got), reportRows, want)
		}
	}
}

func TestSketchesLeaveRoomForOtherIndexes(t *testing.T) {
	s := seeded(t, 2*minSearchedRows, 0)
	for formula := range maxDerivedIndexes {
		request := searchFor("escalated", 1+formula)
		readAll(t, s.PinHead().Snapshot(), &request)
		awaitBuilds(s)
	}
	if s.Stats().AutomaticIndexes != maxSketchIndexes {
		t.Errorf("got %+v", s.Stats())
	}
}
