package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

var probeSteps = flag.Int("probe-steps", 10, "the transactions of the test of probes")

// Generated tables are too small for a node to build an index, stage a commit or give up on a
// subquery's keys. These are large enough. The script is a schema, then queries and writes by line.
func TestProbesOfLargerTablesOnPostgreSQL(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/probes.sql")
	check(t, err)
	schema, rest, _ := strings.Cut(string(script), "\n-- queries\n")
	queries, rest, _ := strings.Cut(rest, "\n-- writes\n")
	writes := strings.Split(strings.TrimSpace(rest), "\n")

	c := newComparison(t, pgtest.Start(t, "jit=off").URL(), schema)
	for sql := range strings.Lines(queries) {
		for _, claims := range []string{
			`{"role": "authenticated", "sub": "1", "owners": ["3", "04", 5]}`,
			`{"role": "authenticated", "sub": "2", "owners": {"7": true}}`,
		} {
			c.watch(sqlgen.User{Role: "authenticated", Claims: claims}, sqlgen.Query{SQL: sql, Ordered: true})
		}
	}
	c.step("")
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	for range *probeSteps {
		statements := []string{fmt.Sprintf("SELECT setseed(%f)", random.Float64())}
		for range 1 + random.IntN(4) {
			statements = append(statements, writes[random.IntN(len(writes))])
		}
		c.step(strings.Join(statements, ";\n"))
	}
}
