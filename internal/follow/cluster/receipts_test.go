package cluster

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// takeReceipt runs statements, then the receipt's, and then an ending, in one transaction.
func (f *fixture) takeReceipt(statements, ending string) receipt.Receipt {
	f.t.Helper()
	f.exec("BEGIN; " + statements)
	var text string
	check(f.t, f.owner.QueryRow(f.t.Context(), receipt.SQL).Scan(&text))
	f.exec(ending)
	r, err := receipt.Parse(text)
	check(f.t, err)
	return r
}

func TestEveryNodeKnowsReceiptsAfterTakeoversAndRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	want := map[receipt.Receipt]receipt.Outcome{f.takeReceipt("", "COMMIT"): receipt.Unknown}
	f.converge(f.nodes...)
	write := func() {
		const fill = "INSERT INTO filler SELECT i, '' FROM generate_series(1, 3000) i; DELETE FROM filler"
		for _, statements := range []string{"", "UPDATE filler SET body = ''", fill} {
			want[f.takeReceipt(statements, "COMMIT")] = receipt.Committed
			want[f.takeReceipt(statements, "ROLLBACK")] = receipt.Absent
		}
		want[f.takeReceipt("SAVEPOINT s", "ROLLBACK TO s; COMMIT")] = receipt.Absent
	}
	verify := func(when string) {
		f.converge(f.nodes...)
		for _, n := range f.nodes {
			at := n.seen()
			for r, outcome := range want {
				got := n.FindReceipt(r, at.history, at.position)
				if got.Outcome != outcome || outcome == receipt.Committed && (got.Position <= r.After || got.Position > at.position) {
					t.Errorf("%s, %s is %+v, want %d", when, r, got, outcome)
				}
				if got := n.FindReceipt(r, at.history+1, 0); got.Outcome != receipt.Unknown {
					t.Errorf("%s, in another history %s is %+v", when, r, got)
				}
			}
		}
	}
	write()
	verify("at first")

	reader, others := f.reader()
	reader.stop()
	write()
	f.converge(others...)
	reader.disk = vfs.NewMemory()
	verify("after a takeover, and with an empty disk")

	f.stopNodes()
	write()
	verify("after all have restarted")
}
