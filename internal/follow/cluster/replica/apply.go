package replica

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// ErrDiverged says that an entry does not fit the tables.
var ErrDiverged = errors.New("the log does not fit the tables")

// Applier applies batches to tables. The zero Applier is ready to use.
type Applier struct {
	arena   entry.Arena
	commits []entry.Commit
}

// Apply applies batches that continue from the head of the tables. The next call reuses the slice.
func (a *Applier) Apply(tables *store.Store, batches []*chain.Batch) ([]entry.Commit, error) {
	clear(a.commits)
	a.commits = a.commits[:0]
	for _, batch := range batches {
		if err := a.apply(tables, batch); err != nil {
			return nil, diverged(err)
		}
	}
	return a.commits, nil
}

func (a *Applier) apply(tables *store.Store, batch *chain.Batch) error {
	if head := tables.Head(); batch.Prev.Position != head {
		return fmt.Errorf("they are at %s, and it continues from %s", head, batch.Prev.Position)
	}
	if len(batch.Parts) > 0 && entry.Joinable(batch.Parts) {
		tables.Stage(batch.Parts) // The last ones come with their commit.
	}
	defer a.arena.Reset()
	entries, err := batch.Entries(&a.arena)
	if err != nil {
		return err
	}
	for i, e := range entries {
		if i%store.PrefetchEntries == 0 {
			tables.Prefetch(entries[i:min(i+store.PrefetchEntries, len(entries))])
		}
		commit, err := tables.Apply(e)
		if err != nil {
			return err
		}
		a.commits = append(a.commits, commit)
	}
	return nil
}

// diverged takes an error from applying the log, or nil.
func diverged(err error) error {
	if err == nil || errors.Is(err, spool.ErrDisk) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDiverged, err)
}
