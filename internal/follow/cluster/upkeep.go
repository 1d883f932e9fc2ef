package cluster

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
)

const (
	upkeepEvery = 24 * time.Hour
	// A node has other work just after its start.
	verifyAfter, eraseAfter = time.Minute, time.Hour
	verifyBytesPerSecond    = 32 << 20
)

// kept is the part of a replica that needs upkeep.
type kept interface {
	Verify(replica.Progress) error
	Erase(context.Context, lsn.Position) error
}

// keepUp does what no commit or query need ever bring about, soon after a start and then daily. It finds damage while
// peers still have sound copies, and takes deleted rows off the disk.
func keepUp(ctx context.Context, held kept, head func() lsn.Position) error {
	verify := func() error {
		return held.Verify(func(bytes int) error { return wait.Sleep(ctx, time.Duration(bytes)*time.Second/verifyBytesPerSecond) })
	}
	erase := func() error { return held.Erase(ctx, head()) }
	at := func(due time.Time, work func() error) error {
		if err := wait.Sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		return work()
	}
	for day := time.Now(); ; day = day.Add(upkeepEvery) {
		if err := at(day.Add(verifyAfter), verify); err != nil {
			return err
		}
		if err := at(day.Add(eraseAfter), erase); err != nil {
			return err
		}
	}
}
