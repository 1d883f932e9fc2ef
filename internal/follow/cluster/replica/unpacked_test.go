package replica

import (
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestALogThatTheTablesLagBehindStaysPacked(t *testing.T) {
	r, err := Create(vfs.NewMemory(), Options{MaxLogBytes: 1 << 30}, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	defer r.Close()
	var first weak.Pointer[entry.Op]
	row := value.NewRow(value.Int(1), value.Text(strings.Repeat("x", maxUnpackedBytes/4)))
	for n := range 6 {
		head, _ := r.Head()
		ops := []entry.Op{{Kind: entry.Update, Table: 1, New: row}}
		run, _, err := chain.NewRun([]*entry.Entry{{Position: head.Position + 1, Parts: []*entry.Part{entry.NewPart(ops)}}}, nil)
		testkit.Check(t, err)
		if r.Append(run.Link(head)); n == 0 {
			first = weak.Make(&ops[0])
		}
	}
	if runtime.GC(); first.Value() != nil {
		t.Error("the first commit's ops are still in memory")
	}
}
