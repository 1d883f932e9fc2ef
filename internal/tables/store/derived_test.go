package store

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// dueTimes asks for the rows whose due time, counted from the seed's and multiplied, is that factor.
func dueTimes(factor int64) access.Request {
	width := job(1, "open", 0).Len()
	f := &access.Formula{ID: -int(factor), Reads: []int{due}, Value: func(row value.Row) value.Value {
		return value.Int((row.Value(due).Int() - 8e14) * factor)
	}}
	return access.Request{
		Table: jobs, Derived: access.Derive(width, []*access.Formula{f}),
		Ranges: []access.Range{{Equal: []access.Equal{{Column: width, Value: value.Int(factor)}}}},
	}
}

func TestADerivedIndexFollowsWritesAndKeepsThePast(t *testing.T) {
	s := seeded(t, 2*patientRows, time.Minute)
	commit(t, s, update(job(5, "open", 1)))
	past, request := s.PinHead(), dueTimes(3)
	commit(t, s, update(job(5, "open", 2)), update(job(6, "open", 1)))
	examined(t, s.PinHead().Snapshot().Patient(await), request, 10)
	commit(t, s, update(job(6, "open", 2)), update(job(7, "open", 1)))
	for number, pin := range map[int]*Pin{5: past, 7: s.PinHead()} {
		want := []value.Row{value.Concat(job(number, "open", 1), value.NewRow(value.Int(3)))}
		if got := readAll(t, pin.Snapshot(), &request); !sameRows(got, want) || examined(t, pin.Snapshot(), request, 10) != 1 {
			t.Errorf("got %q, want %q from an index", got, want)
		}
	}
}

func TestDerivedIndexesLeaveRoomForOthers(t *testing.T) {
	s := seeded(t, 2*patientRows, 0)
	commit(t, s, update(job(5, "open", 1)))
	reader := s.PinHead().Snapshot().Patient(await)
	for factor := range int64(maxAutomatic) {
		if request := dueTimes(factor + 1); len(readAll(t, reader, &request)) != 1 {
			t.Errorf("with the factor %d, the row was not found", factor+1)
		}
	}
	if examined(t, reader, dueOnce, 10); s.Stats().AutomaticIndexes != maxDerivedIndexes+1 {
		t.Errorf("got %+v", s.Stats())
	}
}

func TestAReadOfASmallShareStartsAnIndexAndDoesNotWait(t *testing.T) {
	s, request := seeded(t, 32*patientRows, 0), dueOnce
	request.Ranges = []access.Range{{Equal: dueOnce.Ranges[0].Equal, Span: &access.Span{Column: id, High: value.Int(2 * patientRows)}}}
	examined(t, s.PinHead().Snapshot().Patient(func(<-chan struct{}) error { t.Error("the read waited"); return nil }), request, 10)
	if awaitBuilds(s); s.Stats().AutomaticIndexes != 1 {
		t.Errorf("got %+v", s.Stats())
	}
}
