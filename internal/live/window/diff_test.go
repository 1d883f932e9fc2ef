package window

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestDiffTurnsOneResultIntoAnother(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	random := func(column int) (result delivery.Result, texts []string) {
		result.Output = []int{column}
		for range r.IntN(8) {
			result.Rows = append(result.Rows, value.NewRow(value.Int(r.Int64N(6)), value.Int(r.Int64N(6))))
			texts = append(texts, rowText(result.Rows[len(texts)], result.Output))
		}
		return result, texts
	}
	h := &harness{t: t}
	for range 2000 {
		from, before := random(0)
		to, want := random(1)
		output, edits := Diff(from, to)
		if got := h.edit(slices.Clone(before), output, edits); !slices.Equal(got, want) || slices.Equal(before, want) && len(edits) > 0 {
			t.Fatalf("from %q: got %q in %d edits, want %q", before, got, len(edits), want)
		}
	}
}
