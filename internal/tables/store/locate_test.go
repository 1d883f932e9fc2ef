package store

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestRowsAreFoundInFewSlabsAndOutlastTheirRelease(t *testing.T) {
	const rows = 50_000
	s := seeded(t, rows, time.Millisecond)
	type found struct {
		want, slab string
		offset     int
	}
	var all []found
	slabs := map[uintptr]bool{}
	for n := range 4 * rows {
		for _, c := range commit(t, s, update(job(n%rows, "open", int64(1+n)))).Changes {
			for _, row := range []value.Row{c.Old, c.New} {
				slab, offset := s.Slab(jobs, row)
				all = append(all, found{string([]byte(row)), slab, offset})
				slabs[address(slab)] = true
			}
		}
	}
	for _, f := range all {
		if got := f.slab[f.offset:][:len(f.want)]; got != f.want {
			t.Fatalf("the slab has %q in the place of %q", got, f.want)
		}
	}
	if len(slabs) > len(all)/20 {
		t.Errorf("%d rows were found in %d slabs", len(all), len(slabs))
	}
	listed := &s.schema.Load().views[jobs].slabs
	if len(listed.byBoundary) > len(listed.usage)-len(listed.blocks.free) {
		t.Error("released slabs are still listed")
	}
	if slab, offset := s.Slab(jobs, job(1, "open", 0)); slab != string(job(1, "open", 0)) || offset != 0 {
		t.Error("a row from elsewhere is not its own slab")
	}
}
