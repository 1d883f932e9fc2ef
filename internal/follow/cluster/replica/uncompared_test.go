package replica

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestWhatIsYetToBeComparedOutlastsARestart(t *testing.T) {
	disk := vfs.NewMemory()
	r, err := Create(disk, smallLog, 7, firstCopy(t), quiet)
	testkit.Check(t, err)
	want := func(after lsn.Position, commits ...entry.Claimed) {
		t.Helper()
		if got, err := r.Uncompared(); err != nil || len(commits) > 0 && got.After != after || !slices.Equal(got.Commits, commits) {
			t.Errorf("got %v and %v, want %v after %s", got, err, commits, after)
		}
	}
	want(0)
	testkit.Check(t, appendRow(t, r))
	want(0)
	compared, _ := r.Head()
	var claimed []entry.Claimed
	for digest := range uint64(3) {
		head, _ := r.Head()
		e := &entry.Entry{Position: head.Position + 1, CommitMicros: head.CommitMicros + 1, Claim: entry.Claim{Digest: digest, ComparedTo: compared.Position}}
		run, _, err := chain.NewRun([]*entry.Entry{e}, nil)
		testkit.Check(t, err)
		r.Append(run.Link(head))
		claimed = append(claimed, entry.Claimed{Position: e.Position, CommitMicros: e.CommitMicros, Digest: digest})
	}
	want(compared.Position, claimed...)
	testkit.Check(t, r.Sync())
	testkit.Check(t, r.Close())
	r, err = Open(disk, smallLog)
	testkit.Check(t, err)
	defer r.Close()
	want(compared.Position, claimed...)
	testkit.Check(t, appendRow(t, r))
	want(0)
}
