package fence

import (
	"fmt"
	"strconv"
	"strings"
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
		for i := range tables / 2 { // Each has ten words of its own.
			r.exec(strings.ReplaceAll(`CREATE FUNCTION f#() RETURNS int LANGUAGE plpgsql AS
				'DECLARE a# int; b# int; c# int; d# int; e# int; g# int; h# int; i# int; j# int; k# int; BEGIN RETURN 1; END'`, "#", strconv.Itoa(i)))
		}
		r.letGo()
		r.exec("VACUUM (ANALYZE, INDEX_CLEANUP on)")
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
