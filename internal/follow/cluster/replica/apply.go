package replica

import (
	"errors"
	"fmt"
	"slices"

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
	// Spill, if set, takes the commits so far whenever their rows pass spillBytes, and before a large commit. So their
	// readers get to work while the rest is applied.
	Spill func([]entry.Commit)
	// Brake, if set, follows a Spill once for every brakeBytes. A few bytes of log can change a large row, so the
	// size of a batch says little.
	Brake func()
	// Read, if set, sees each entry before the tables do. It must not keep them.
	Read func([]*entry.Entry)
	// Starved, if set, is called now and then while nearly all the time goes to reading cold rows, with how many come each second.
	Starved func(rowsPerSecond int)

	diskWait diskWait
	arena    entry.Arena
	commits  []entry.Commit
	// bytes is that of commits, and spilledBytes of those before them since the last Brake.
	bytes, spilledBytes int
}

// A change counts changeBytes beside its row. Applying spillBytes of narrow rows takes about a millisecond.
const spillBytes, brakeBytes, changeBytes = 32 << 10, 16 << 20, 128

func (a *Applier) reset() {
	clear(a.commits)
	a.commits, a.bytes = a.commits[:0], 0
}

func (a *Applier) spill() {
	if a.Spill == nil || len(a.commits) == 0 {
		return
	}
	a.Spill(a.commits)
	a.spilledBytes += a.bytes
	a.reset()
	if a.spilledBytes > brakeBytes && a.Brake != nil {
		a.spilledBytes = 0
		a.Brake()
	}
}

func (a *Applier) add(commit entry.Commit) {
	a.commits = append(a.commits, commit)
	for i := range commit.Changes {
		a.bytes += changeBytes + max(len(commit.Changes[i].Old), len(commit.Changes[i].New))
	}
	a.bytes += commit.UnlistedBytes
}

// Apply applies batches that continue from the head of the tables, and gives the commits that were not
// spilled. The next call reuses the slice.
func (a *Applier) Apply(tables *store.Store, batches []*chain.Batch) ([]entry.Commit, error) {
	a.reset()
	a.spilledBytes = 0
	for count := 0; len(batches) > 0; batches = batches[count:] {
		count = together(tables, batches)
		if err := a.apply(tables, batches[0], batches[1:count]); errors.Is(err, spool.ErrDisk) {
			return nil, err
		} else if errors.Is(err, access.ErrUnavailable) {
			return nil, asCorrupt(err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDiverged, err)
		}
	}
	return a.commits, nil
}

// together counts the first batches that are to share their waits for the disk.
func together(tables *store.Store, batches []*chain.Batch) int {
	count := 1
	for tables.ReadsDisk() && count < len(batches) && len(batches[0].Parts)+len(batches[count].Parts) == 0 && batches[count].Prev == batches[count-1].Last {
		count++
	}
	return count
}

// apply takes a batch, and any that follow it and have no parts.
func (a *Applier) apply(tables *store.Store, batch *chain.Batch, more []*chain.Batch) error {
	head, applied := tables.Head(), 0
	if batch.Prev.Position != head { // A checkpoint may be amid a batch.
		applied = 1 + slices.IndexFunc(batch.Items, func(item chain.Item) bool { return item.Position == head })
	}
	if batch.Prev.Position != head && applied == 0 {
		return fmt.Errorf("they are at %s, and it continues from %s", head, batch.Prev.Position)
	}
	decode, staged := batch.Entries, applied == 0 && len(batch.Parts) > 0 && entry.Joinable(batch.Parts)
	if staged {
		tables.FetchParts(batch.Parts)
		decode = batch.UnjoinedEntries
	}
	defer a.arena.Reset()
	entries, err := decode(&a.arena)
	if err != nil {
		return err
	}
	entries = entries[applied:]
	for _, batch := range more {
		later, err := batch.Entries(&a.arena)
		if err != nil {
			return err
		}
		entries = append(entries, later...)
	}
	if a.Read != nil {
		a.Read(entries)
	}
	if !tables.ReadsDisk() {
		return a.applyEntries(tables, entries, staged)
	}
	return a.applyReadingAhead(tables, entries, func(piece []*entry.Entry) error { return a.applyEntries(tables, piece, staged) })
}

func (a *Applier) applyEntries(tables *store.Store, entries []*entry.Entry, staged bool) error {
	for i, e := range entries {
		if a.bytes > spillBytes || len(e.Parts) > 0 {
			a.spill()
		}
		if staged && len(e.Parts) > 0 {
			tables.Stage(e.Parts) // The last ones come with their commit.
		}
		if i%store.PrefetchEntries == 0 {
			tables.Prefetch(entries[i:min(i+store.PrefetchEntries, len(entries))])
		}
		commit, err := tables.Apply(e)
		if err != nil {
			return err
		}
		a.add(commit)
	}
	return nil
}
