package host

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const migratedTables = 100

// migration has five statements for each table. Its round keeps it apart from earlier ones.
func migration(round int) (statements []string) {
	for i := range migratedTables {
		for _, format := range []string{
			"ALTER TABLE t%[1]d ADD note%[2]d text",
			"CREATE INDEX ON t%[1]d (note%[2]d)",
			"CREATE POLICY own%[2]d ON t%[1]d USING (owner = auth.jwt() ->> 'sub')",
			"CREATE TABLE t%[1]d_%[2]d (id int PRIMARY KEY, parent int REFERENCES t%[1]d)",
			"GRANT SELECT ON t%[1]d_%[2]d TO authenticated",
		} {
			statements = append(statements, fmt.Sprintf(format, i, round))
		}
	}
	return statements
}

// Each iteration times the same work on a server that three nodes follow and on one without them, in
// turns. It reports the medians, their ratio, and how long the last table's subscriber waited afterwards.
func BenchmarkMigration(b *testing.B) {
	var schema strings.Builder
	for i := range migratedTables {
		fmt.Fprintf(&schema, "CREATE TABLE t%d (id int PRIMARY KEY, owner text); GRANT SELECT ON t%[1]d TO authenticated; ALTER TABLE t%[1]d ENABLE ROW LEVEL SECURITY;", i)
	}
	for name, work := range map[string]func(round int) []string{
		"500 transactions": migration,
		"one transaction": func(round int) []string {
			return slices.Concat([]string{"BEGIN"}, migration(round), []string{"COMMIT"})
		},
		"an extension": func(int) []string { return []string{"CREATE EXTENSION btree_gist", "DROP EXTENSION btree_gist"} },
	} {
		b.Run(name, func(b *testing.B) {
			sites := []*site{newSite(b, schema.String()), newSite(b, schema.String()).start(3)}
			last := sites[1].view(fmt.Sprint("SELECT * FROM t", migratedTables-1))
			var took [2][]time.Duration
			var waited []time.Duration
			for round := 0; b.Loop(); round++ {
				for i, s := range sites {
					conn, started := s.connect(s.owner), time.Now()
					for _, sql := range work(round) {
						check(b, conn.Exec(b.Context(), sql).Close())
					}
					took[i] = append(took[i], time.Since(started))
				}
				ended := time.Now()
				last.agree()
				waited = append(waited, time.Since(ended))
				time.Sleep(2 * time.Second) // The nodes' own work should not slow the other server.
			}
			b.Logf("without Fanlight %v, with it %v", took[0], took[1])
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(medianMillis(took[0]), "ms-without")
			b.ReportMetric(medianMillis(took[1]), "ms-with")
			b.ReportMetric(medianMillis(took[1])/medianMillis(took[0]), "ratio")
			b.ReportMetric(medianMillis(waited), "ms-to-reset")
		})
	}
}

func medianMillis(durations []time.Duration) float64 {
	return slices.Sorted(slices.Values(durations))[len(durations)/2].Seconds() * 1000
}
