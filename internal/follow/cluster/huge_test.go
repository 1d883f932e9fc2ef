package cluster

import (
	"fmt"
	"testing"
)

// The transaction is larger than what a reader or a follower holds in memory. One node
// gets it as it comes, one from a peer's disk, and one from its own.
func TestAHugeTransactionReachesEveryNode(t *testing.T) {
	const rows = 200_000
	f := newFixture(t, 4)
	for _, n := range f.nodes {
		n.config.MaxLogBytes = 256 << 20
	}
	f.converge(f.nodes...)
	reader, others := f.reader()
	others[0].stop()
	f.exec(fmt.Sprintf(`BEGIN; UPDATE counter SET n = n + 1;
		INSERT INTO filler SELECT i, md5(i::text) || md5(i || 'a') || md5(i || 'b') || md5(i || 'c') FROM generate_series(1, %d) i; COMMIT`, rows))
	f.count++
	f.converge(reader, others[1], others[2])
	others[1].stop()
	f.converge(f.nodes...)
	for _, n := range f.nodes {
		if got, want := n.seen().tables.Stats(), reader.seen().tables.Stats(); got.Rows < rows || got.Rows != want.Rows {
			t.Errorf("%s has %d rows, and the reader %d", n.config.PeerListen, got.Rows, want.Rows)
		}
	}
}
