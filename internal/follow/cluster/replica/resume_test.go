package replica

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/tables/image"
)

func TestACheckpointArrivesOverConnectionsThatAllBreak(t *testing.T) {
	t.Parallel()
	const files, fileBytes = 6, 32 << 10
	var peers []*Replica
	for seed := range byte(2) {
		peer, err := Create(vfs.NewMemory(), smallLog, 8, firstCopy(t), quiet)
		testkit.Check(t, err)
		defer peer.Close()
		noise := make([]byte, fileBytes)
		for n := range byte(files) {
			_, _ = rand.NewChaCha8([32]byte{seed, n}).Read(noise)
			testkit.Check(t, peer.image.Write(func(w image.Writer) error { return w.Set([]byte{0, 0, 1, n, 0}, noise) }))
		}
		peers = append(peers, peer)
	}
	for _, senders := range [][]*Replica{peers[:1], peers} {
		own := withLog(t)
		var r *Replica
		for try := 0; r == nil; try++ {
			var sent bytes.Buffer
			kept, err := image.Kept(own)
			testkit.Check(t, errors.Join(err, senders[try%len(senders)].Send(&sent, kept...)))
			if r, err = Receive(own, smallLog, io.LimitReader(&sent, 5*fileBytes/2)); err != nil && (try == 2*files || !errors.Is(err, io.ErrUnexpectedEOF)) {
				t.Fatalf("from %d peers, try %d gave %v", len(senders), try, err)
			}
		}
		checkRows(t, r, 1)
		if kept, err := image.Kept(own); errors.Join(err, r.Verify(quiet), r.Close()) != nil || len(kept) > 0 {
			t.Errorf("the checkpoint is not sound, or %v are still kept", kept)
		}
	}
}
