package match

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheLogKeepsWhatIsWantedBeyondItsSpareBytes(t *testing.T) {
	log := NewLog(Mark{}, time.Second)
	log.Wanted, log.SpareBytes = func(lsn.Position) bool { return true }, segmentBytes
	changes := []entry.TableChange{{Change: entry.Change{New: value.NewRow(value.Text(strings.Repeat("x", 1<<20)))}}}
	var wrong error
	for at := lsn.Position(1); at <= 100; at++ {
		if oldest := log.Append([]entry.Commit{{Position: at, ElapsedMicros: int64(at) * 1e6, Changes: changes}}); oldest > 0 {
			wrong = fmt.Errorf("a connected client has lost the steps up to %s", oldest)
		}
	}
	testkit.KnownBug(t, "stress-10", wrong)
}
