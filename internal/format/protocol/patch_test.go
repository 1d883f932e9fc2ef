package protocol

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestRunsAreHeldRowsAndAnEditCostsAtMostItsPiece(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		held := make([]uint32, 1+random.IntN([]int{4, 300, 10_000}[random.IntN(3)]))
		for i := range held {
			held[i] = random.Uint32()
		}
		fresh, edits := slices.Clone(held), random.IntN(6)
		for range edits {
			at := random.IntN(len(fresh) + 1)
			fresh = slices.Replace(fresh, at, min(at+random.IntN(2), len(fresh)), []uint32{random.Uint32()}[:random.IntN(2)]...)
		}
		sent, end, runs := len(fresh), 0, Summarize(held).Find(fresh)
		for _, run := range runs {
			if run.At < end || !slices.Equal(fresh[run.At:][:run.Rows], held[run.From:][:run.Rows]) {
				t.Fatalf("%+v is not among the %d held rows", run, len(held))
			}
			sent, end = sent-run.Rows, run.At+run.Rows
		}
		if sent > edits*(pieceRows(len(held))+1) || len(runs) > edits+1 {
			t.Fatalf("%d edits of %d rows send %d, with %d runs", edits, len(held), sent, len(runs))
		}
	}
}

func TestEqualRowsAreOneRun(t *testing.T) {
	rows := slices.Repeat([]uint32{7}, 1001)
	if runs := Summarize(rows).Find(rows); !slices.Equal(runs, []Run{{Rows: 1001}}) {
		t.Errorf("got %v", runs)
	}
}

func TestASummaryMustFitItsRows(t *testing.T) {
	for _, rows := range []int{1, 256, 257, 10_000} {
		resume := Request{Kind: RequestResume, Summary: Summarize(make([]uint32, rows))}
		if got, err := ParseRequest(resume.Append(nil)); err != nil || !reflect.DeepEqual(got.Summary, resume.Summary) {
			t.Errorf("%d rows: got %+v, %v", rows, got.Summary, err)
		}
		resume.Summary.Pieces = append(resume.Summary.Pieces, 0)
		if _, err := ParseRequest(resume.Append(nil)); !errors.Is(err, ErrViolation) {
			t.Errorf("%d rows and a piece too many: got %v", rows, err)
		}
	}
	if runs := (&Summary{Rows: 1<<31 - 1, Pieces: make([]uint32, MaxPieces)}).Find(make([]uint32, 9)); runs != nil {
		t.Errorf("pieces longer than the result gave %v", runs)
	}
}
