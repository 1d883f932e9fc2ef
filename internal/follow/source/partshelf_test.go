package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheRowsThatACopyIsAheadByWaitOnDisk(t *testing.T) {
	shelf, held := partShelf{spool: spool.New(vfs.NewMemory()), room: 1000}, 0
	for n := range int64(200) {
		row := value.NewRow(value.Int(n))
		part, err := shelf.pack(inserts(1, []value.Row{row}))
		testkit.Check(t, err)
		ops, err := part.Ops()
		testkit.Check(t, err)
		if held += len(part.Bytes); held > shelf.room || len(ops) != 1 || ops[0].New != row {
			t.Fatalf("%d bytes are in memory, and a part has %v", held, ops)
		}
	}
}
