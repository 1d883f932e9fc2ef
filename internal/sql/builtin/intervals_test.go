package builtin

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Each release reads malformed intervals in its own way.
func TestMalformedIntervalsAreReadAsTheReleaseReadsThem(t *testing.T) {
	t.Parallel()
	o, interval := anyReleaseOracle(t, pgtest.Start(t).URL()), value.Of(value.BaseInterval)
	parts := strings.Fields(`1 -2 +3 1.5 .5 1. 0 12 1-2 -1-2 1:2 -1:2:3 1:2.5 25:61 99999999999 2147483648 day days d h hour m mm mon s ms y year week
		quarter dec ago at on @ , - + : / . t P PT T Y M W D H S infinity epoch now j timezone dow am jan`)
	for range 100 * *draws {
		var text strings.Builder
		for range 1 + o.random.IntN(5) {
			text.WriteString(parts[o.random.IntN(len(parts))] + strings.Repeat(" ", min(o.random.IntN(3), 1)))
		}
		v, err := o.style.Parse(interval, text.String())
		o.expect(text.String(), "SELECT "+value.Literal(text.String())+"::interval", answerOf(interval, v, err))
	}
}
