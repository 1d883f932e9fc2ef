// Package replica is one node's copy of one history: a checkpoint of the tables, and the log of
// batches that follows it. Only its image starts goroutines. Its user calls Sync and Maintain,
// each from one goroutine at a time.
//
// The checkpoint is an image, which moves on by the rows that have changed. On disk, the log always
// reaches from the checkpoint or before to the checkpoint or after. A directory without a label
// holds no replica, whatever else is in it.
package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Options configure a Replica.
type Options struct {
	// MaxLogBytes bounds the log. Past it the replica is backlogged until a checkpoint lets it trim.
	MaxLogBytes int64
	Store       store.Options
	// Images is image.Pebble unless it is set. A simulation needs one without goroutines.
	Images image.Format
}

func (o Options) images() image.Format { return cmp.Or[image.Format](o.Images, image.Pebble{}) }

func (o Options) segmentBytes() int64 { return min(changelog.DefaultSegmentBytes, o.MaxLogBytes/16) }

// tailBytes is how much of the synced log also stays in memory, for readers that are nearly current.
func (o Options) tailBytes() int64 { return min(16<<20, o.MaxLogBytes/8) }

// shelvedSyncs is how long the tail keeps a batch that has a spool, however small. The spool goes with it.
const shelvedSyncs = 50

// unsyncedBytes is how far the disk may fall behind before the replica is backlogged.
func (o Options) unsyncedBytes() int64 { return min(256<<20, o.MaxLogBytes/2) }

// Replica is safe for concurrent use. Append and the methods that describe it never wait for the disk.
type Replica struct {
	dir     vfs.Dir
	options Options
	history lsn.History
	image   image.Image
	log     *changelog.Log
	// large is the last batch that was read and left its parts in the log. Checking it can take longer
	// than a peer waits, which then gets it at once when it asks again.
	large  atomic.Pointer[chain.Batch]
	demand demand
	// sent is set from a Send until peers no longer need the log before the checkpoint.
	sent atomic.Bool
	// expired is the last position that Erase was given.
	expired atomic.Uint64
	// soundFrom is a position before which the log has proved damaged.
	soundFrom atomic.Uint64

	// These belong to Maintain. purged and removed are as in the note, and purging is the removal that is next to be purged.
	purged, removed, purging lsn.Position
	// shelved belongs to Sync. It is the last batch in the tail that keeps a spool, and the syncs since it came.
	shelved struct {
		position lsn.Position
		syncs    int
	}

	mu      sync.Mutex
	head    chain.Mark
	catalog []byte // at head
	// tail ends at head. Its last unsynced batches are not in the log yet.
	tail                     []*chain.Batch
	unsynced                 int
	tailBytes, unsyncedBytes int64
	ahead                    ahead
	unpacked                 unpacked
	grown                    chan struct{}
	base                     lsn.Position // of the checkpoint
	// huge is the last batch that would take much of the log's bound by itself.
	huge struct {
		position lsn.Position
		bytes    int64
	}
}

// Open recovers the replica in a directory. The error matches fs.ErrNotExist if there is none, and
// changelog.ErrCorrupt if it cannot be trusted.
func Open(dir vfs.Dir, options Options) (*Replica, error) {
	if err := image.DropKept(dir); err != nil {
		return nil, err
	}
	l, err := tidy(dir)
	if err == nil && l.Format == streamFormat {
		l, err = migrate(dir, options)
	}
	if err == nil && l.Format < format { // The earlier release would misread what this one adds.
		l.Format = format
		err = changelog.WriteFile(dir, labelName, l.write)
	}
	if err != nil {
		return nil, asCorrupt(err)
	}
	opened, err := options.images().Open(dir, l.Image)
	if err != nil {
		return nil, asCorrupt(err)
	}
	r, err := openWith(dir, options, opened)
	if err != nil {
		opened.Close()
	}
	return r, asCorrupt(err)
}

func openWith(dir vfs.Dir, options Options, opened image.Image) (*Replica, error) {
	note, catalog, err := readNote(opened)
	if err != nil {
		return nil, err
	}
	base := note.Mark.Position
	log, err := openLog(dir, options, base)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		dir: dir, options: options, history: note.History, image: opened, log: log,
		head: note.Mark, catalog: catalog, base: base, purged: note.Purged, removed: note.Removed, grown: make(chan struct{}),
	}
	if err := r.recover(); err != nil {
		log.Close()
		return nil, err
	}
	return r, nil
}

// recover follows the chain from the checkpoint to the end of the log.
func (r *Replica) recover() error {
	start, end := r.log.Bounds()
	if r.base < start || r.base > end {
		return fmt.Errorf("%w: the checkpoint is at %s, but the log goes from %s to %s", changelog.ErrCorrupt, r.base, start, end)
	}
	reader := r.log.Read(r.base)
	defer reader.Close()
	for r.head.Position < end {
		batch, err := r.readBatch(reader)
		if err != nil {
			return err
		}
		if r.head.Position == r.base {
			batch, err = batch.After(r.head)
		}
		if err != nil || batch.Prev != r.head {
			return fmt.Errorf("%w: the log does not continue from %s", changelog.ErrCorrupt, r.head.Position)
		}
		r.advance(batch)
	}
	return nil
}

func (r *Replica) advance(batch *chain.Batch) {
	r.head = batch.Last
	if bytes := int64(batch.Bytes()); bytes > r.options.unsyncedBytes() {
		r.huge.position, r.huge.bytes = batch.Last.Position, bytes
	}
	if len(batch.Catalog) > 0 {
		r.catalog = append([]byte(nil), batch.Catalog...) // The batch's own would keep its body alive.
	}
}

// History names the history that the replica holds.
func (r *Replica) History() lsn.History { return r.history }

// Head returns the end of the chain, and the catalog document there.
func (r *Replica) Head() (chain.Mark, []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.head, r.catalog
}

// Bounds says how far back the log reaches, and how far it is synced.
func (r *Replica) Bounds() (start, durable lsn.Position) {
	start, durable = r.log.Bounds()
	return max(start, lsn.Position(r.soundFrom.Load())), durable
}

// LogBytes is the size of the log on disk.
func (r *Replica) LogBytes() int64 { return r.log.BytesAfter(0) }

// Backlogged reports that the disk or the tables are too far behind. The caller then holds batches back.
//
// One huge transaction is no backlog. The slot is confirmed past it only after later commits, and
// a reader that gave way before that would have it read again.
func (r *Replica) Backlogged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting, logged := r.unsyncedBytes, r.log.BytesAfter(r.base)
	if r.unsynced > 0 && r.huge.position > r.tail[len(r.tail)-r.unsynced].Prev.Position {
		waiting -= r.huge.bytes
	}
	if r.huge.position > r.base {
		logged -= r.huge.bytes
	}
	return waiting > r.options.unsyncedBytes() || logged > r.options.MaxLogBytes
}

// Append adds a batch that continues the chain. Cursors see it at once, before it is synced: the
// primary has it on disk already, so nobody can be shown a commit that a power cut takes back.
func (r *Replica) Append(batch *chain.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if batch.Prev != r.head {
		panic(fmt.Sprintf("a batch after %v cannot follow %v", batch.Prev, r.head))
	}
	r.advance(batch)
	r.tail = append(r.tail, batch)
	r.unsynced++
	r.tailBytes += int64(batch.Bytes())
	r.unsyncedBytes += int64(batch.Bytes())
	r.ahead.drop(batch)
	r.unpacked.add(batch.Parts)
	r.wake()
}

func (r *Replica) wake() {
	close(r.grown)
	r.grown = make(chan struct{})
}

// Sync writes what has been appended to disk.
func (r *Replica) Sync() error {
	r.mu.Lock()
	batches := r.tail[len(r.tail)-r.unsynced:]
	r.mu.Unlock()
	var header, body []byte
	var bytes int64
	for _, batch := range batches {
		var err error
		if entry.Joinable(batch.Parts) {
			header, body = batch.Encode(header[:0])
			err = r.log.Append(batch.Last.Position, header, body)
		} else {
			err = r.log.AppendFrom(batch.Last.Position, batch.EncodeLarge)
		}
		if err != nil {
			return err
		}
		bytes += int64(batch.Bytes())
		if slices.ContainsFunc(batch.Parts, (*entry.Part).Shelved) {
			r.shelved.position, r.shelved.syncs = batch.Last.Position, 0
		}
	}
	if err := r.log.Sync(); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsynced -= len(batches)
	r.unsyncedBytes -= bytes
	r.shelved.syncs++
	for r.tailBytes-r.unsyncedBytes > r.options.tailBytes() || r.shelved.syncs > shelvedSyncs && len(r.tail) > 0 && r.tail[0].Last.Position <= r.shelved.position {
		r.tailBytes -= int64(r.tail[0].Bytes())
		r.tail[0], r.tail = nil, r.tail[1:]
	}
	return nil
}

// Close releases the image and the log. It does not sync.
func (r *Replica) Close() error {
	r.image.Close()
	return r.log.Close()
}
