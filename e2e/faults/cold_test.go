package faults

import (
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
)

// ballast makes two of the checker's tables larger than 1 MiB each, with lanes that nobody reads.
const ballast = `
INSERT INTO @.accounts SELECT -1 - n % 100, n, n FROM generate_series(1, 20000) n;
INSERT INTO @.notes SELECT -1 - n % 100, n, 0, 0, repeat('x', 500) FROM generate_series(1, 3000) n`

// A node that opens its own checkpoint or a peer's has no row of those tables in memory, and its clients resume over them.
func TestNodesFailWhileRowsAreOnDisk(t *testing.T) {
	t.Parallel()
	r := prepare(t, standIn, 2, map[string]string{"FANLIGHT_MAX_TABLES_MIB": "1"})
	r.start(r.Nodes...)
	run := r.record()
	r.sql(strings.ReplaceAll(ballast, "@", run.Schema()))
	// Tables that grow stay whole for the length of the history, but a first copy goes straight to the disk.
	for _, node := range r.Nodes {
		node.Kill()
		check(t, os.RemoveAll(node.Dir))
	}
	r.start(r.Nodes...)
	r.settle(run)

	leaveAllTo := func(node *local.Node) {
		t.Helper()
		r.others(node)[0].Kill()
		r.settle(run)
		partial, reads := r.metric("fanlight_partial_tables", node), r.metric("fanlight_disk_reads_total", node)
		t.Logf("%s has %v partial tables, and read the disk %v times", node.Name, partial, reads)
		if partial < 2 || reads == 0 {
			t.Error("its rows were not cold")
		}
	}
	reader := r.withRole("reader")
	leaveAllTo(r.others(reader)[0])
	r.start(reader)
	leaveAllTo(reader)
	if report := verdict(t, run); report.Replayed == 0 || report.Resets["expired"] > 0 {
		t.Error("clients did not resume")
	}
}
