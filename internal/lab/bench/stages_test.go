package bench

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/fanlight/fanlight/internal/follow/stages"
	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestStagesCoverOnlyTheMeasurement(t *testing.T) {
	registry := prometheus.NewRegistry()
	delays := stages.New(registry)
	note := func(commits, rows int, delay time.Duration) {
		for range commits {
			delays.NoteEntries(stages.Fenced, time.UnixMicro(0).Add(delay), &entry.Entry{Ops: make([]entry.Op, rows)})
		}
	}
	read := func() *stageTotals {
		gathered, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		families, totals := map[string]*dto.MetricFamily{}, &stageTotals{}
		for _, family := range gathered {
			families[family.GetName()] = family
		}
		totals.add(families)
		return totals
	}
	note(5, 20_000, time.Second)
	start := read()
	note(98, 1, 3*time.Millisecond)
	note(2, 20_000, 40*time.Millisecond)
	figures := read().since(start)
	if len(figures) != 1 {
		t.Fatalf("got %+v, want one stage", figures)
	}
	if f := figures[0]; f.Stage != "fenced" || f.P50MS < 2.8 || f.P50MS > 4 || f.P99MS < 32 || f.P99MS > 46 || f.LargeMS != 40 {
		t.Errorf("got %+v", f)
	}
}
