package replica

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// ErrDiverged says that an entry does not fit the tables.
var ErrDiverged = errors.New("the log does not fit the tables")

// Applier applies batches to tables. The zero Applier is ready to use.
type Applier struct {
	// Spill, if set, takes the commits so far whenever their rows pass spillBytes. A few bytes of log can
	// change a large row, so the size of a batch says little.
	Spill func([]entry.Commit)

	arena   entry.Arena
	commits []entry.Commit
	bytes   int
}

const spillBytes = 16 << 20

func (a *Applier) reset() {
	clear(a.commits)
	a.commits, a.bytes = a.commits[:0], 0
}

func (a *Applier) add(commit entry.Commit) {
	a.commits = append(a.commits, commit)
	for i := range commit.Changes {
		a.bytes += len(commit.Changes[i].New)
	}
}

// Apply applies batches that continue from the head of the tables, and gives the commits that were not
// spilled. The next call reuses the slice.
func (a *Applier) Apply(tables *store.Store, batches []*chain.Batch) ([]entry.Commit, error) {
	a.reset()
	for len(batches) > 0 {
		together := 1
		for together < len(batches) && len(batches[together].Parts) == 0 {
			together++
		}
		if err := a.apply(tables, batches[:together]); errors.Is(err, spool.ErrDisk) {
			return nil, err
		} else if errors.Is(err, access.ErrUnavailable) {
			return nil, asCorrupt(err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDiverged, err)
		}
		batches = batches[together:]
	}
	return a.commits, nil
}

func (a *Applier) decode(head lsn.Position, batches []*chain.Batch) (entries []*entry.Entry, err error) {
	for _, batch := range batches {
		if batch.Prev.Position != head {
			return nil, fmt.Errorf("they are at %s, and it continues from %s", head, batch.Prev.Position)
		}
		own, err := batch.Entries(&a.arena)
		if err != nil || len(batches) == 1 {
			return own, err
		}
		entries, head = append(entries, own...), batch.Last.Position
	}
	return entries, nil
}

// apply takes batches of which only the first has parts. They wait for the disk once, together.
func (a *Applier) apply(tables *store.Store, batches []*chain.Batch) error {
	if parts := batches[0].Parts; len(parts) > 0 && entry.Joinable(parts) {
		tables.FetchParts(parts)
		tables.Stage(parts) // The last ones come with their commit.
	}
	defer a.arena.Reset()
	entries, err := a.decode(tables.Head(), batches)
	if err != nil {
		return err
	}
	tables.Fetch(entries)
	for i, e := range entries {
		if i%store.PrefetchEntries == 0 {
			tables.Prefetch(entries[i:min(i+store.PrefetchEntries, len(entries))])
		}
		if a.Spill != nil && a.bytes > spillBytes {
			a.Spill(a.commits)
			a.reset()
		}
		commit, err := tables.Apply(e)
		if err != nil {
			return err
		}
		a.add(commit)
	}
	return nil
}
