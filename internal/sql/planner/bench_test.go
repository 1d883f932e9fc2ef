package planner_test

import (
	"encoding/json"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func BenchmarkLive(b *testing.B) {
	cat, err := ddl.Build(read(b, "../../../workloads/tallyhouse/schema.sql"))
	if err != nil {
		b.Fatal(err)
	}
	var workload struct{ Subscriptions []struct{ Name, SQL string } }
	if err := json.Unmarshal([]byte(read(b, "../../../workloads/tallyhouse/workload.json")), &workload); err != nil {
		b.Fatal(err)
	}
	for _, s := range workload.Subscriptions {
		b.Run(s.Name, func(b *testing.B) {
			for b.Loop() {
				if _, err := planner.Live(cat, "authenticated", s.SQL); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
