package fence

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// BenchmarkRound gives what commits wait for: a quiet tick, a false alarm, and a look that describes a change.
func BenchmarkRound(b *testing.B) {
	for _, tables := range []int{200, 5000} {
		r := newRig(b, pgtest.Start(b, "autovacuum=off", "fsync=off"), true)
		for i := range tables {
			r.exec(fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, a text, b int); CREATE POLICY p ON t%[1]d USING (b > 0)", i))
		}
		r.exec("VACUUM ANALYZE")
		r.findings()
		for _, kind := range [][2]string{
			{"quiet", ""}, {"temporary", "CREATE TEMP TABLE scratch (); DROP TABLE scratch"},
			{"policy", "ALTER POLICY seen ON notes TO PUBLIC"}, {"function", "ALTER FUNCTION shown STABLE"},
			{"everything", "COMMENT ON SCHEMA fanlight IS 'Describe everything again.'"},
		} {
			b.Run(fmt.Sprintf("tables=%d/%s", tables, kind[0]), func(b *testing.B) {
				for b.Loop() {
					if kind[1] != "" {
						b.StopTimer()
						r.exec(kind[1])
						r.pace.SetLimit(1e9)
						r.account.spans = nil
						b.StartTimer()
					}
					_, err := r.round(b.Context())
					check(b, err)
				}
			})
		}
	}
}
