package replica

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// checkpointGapBytes is how much log a checkpoint moves over, so that a row which often changes is seldom written.
const checkpointGapBytes = 32 << 20

// note is the replica's part of the image's record.
type note struct {
	History lsn.History
	Mark    chain.Mark
	// Purged is the position up to which the log is not kept, because it has rows of a table that is gone.
	Purged lsn.Position
}

func readNote(from image.Image) (n note, catalog []byte, err error) {
	record, err := store.ReadRecord(from)
	if err != nil {
		return n, nil, err
	}
	if err := json.Unmarshal(record.Note, &n); err != nil || n.Mark.Position != record.Position {
		return n, nil, fmt.Errorf("%w: its record has no place in the log", image.ErrDamaged)
	}
	return n, record.Catalog, nil
}

func (n note) save(snapshot store.Snapshot, to image.Image, progress Progress) error {
	encoded, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return snapshot.Save(to, encoded, progress)
}

// asCorrupt lets callers treat a damaged image as they do a damaged log.
func asCorrupt(err error) error {
	if errors.Is(err, image.ErrDamaged) {
		return fmt.Errorf("%w: %w", changelog.ErrCorrupt, err)
	}
	return err
}

// Progress is told of each piece of a long job. An error from it ends the job.
type Progress func(bytes int) error

// Write implements io.Writer.
func (p Progress) Write(data []byte) (int, error) { return len(data), p(len(data)) }

// Create is Copy for tables that are in memory already.
func Create(dir vfs.Dir, options Options, history lsn.History, tables *store.Store, progress Progress) (*Replica, error) {
	r, _, err := Copy(dir, options, history, func(store.Options) (*store.Store, error) { return tables, nil }, progress)
	return r, err
}

// Copy replaces whatever a directory holds with the first copy of a history, unless load fails. That must pass its options to a store.Loader.
func Copy(dir vfs.Dir, options Options, history lsn.History, load func(store.Options) (*store.Store, error), progress Progress) (*Replica, *store.Store, error) {
	if err := image.DiscardArrived(dir); err != nil {
		return nil, nil, err
	}
	var tables *store.Store
	r, err := replace(dir, options, filledBy(dir, options, func(to image.Image) (err error) {
		loading := options.Store
		loading.Image = to
		tables, err = load(loading)
		if err == nil {
			err = erase(dir)
		}
		if err != nil {
			return err
		}
		pin := tables.PinHead()
		defer pin.Release()
		return note{History: history, Mark: chain.Origin(history, pin.Position())}.save(pin.Snapshot(), to, progress)
	}))
	if err != nil {
		return nil, nil, err
	}
	tables.UseImage(r.image)
	return r, tables, nil
}

// Send writes the checkpoint for Receive, without what has arrived there before. What it wrote is good only if the error is nil.
func (r *Replica) Send(peer io.Writer, arrived ...string) error {
	r.mu.Lock()
	base := r.base
	r.demand.note(base)
	r.mu.Unlock()
	stillSending := Progress(func(int) error { r.demand.note(base); return nil })
	if err := (label{Format: format, History: r.history, Bytes: r.image.Bytes()}).write(peer); err != nil {
		return err
	}
	return asCorrupt(r.image.Send(io.MultiWriter(peer, stillSending), arrived...))
}

// Receive replaces whatever a directory holds with a checkpoint that a peer sends, once all of it has come.
func Receive(dir vfs.Dir, options Options, peer io.Reader) (*Replica, error) {
	source := bufio.NewReader(peer)
	line, err := source.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	l, err := parseLabel(line)
	if err != nil {
		return nil, err
	}
	if l.Format == streamFormat {
		return replace(dir, options, filledBy(dir, options, func(to image.Image) error { return convertStream(to, line, source) }))
	}
	options.Transfer.Start("receiving the tables from a peer", l.Bytes)
	defer options.Transfer.Stop()
	counted := io.TeeReader(source, Progress(func(bytes int) error { options.Transfer.Add(int64(bytes)); return nil }))
	return replace(dir, options, func(prefix string) (image.Image, error) { return options.images().Receive(dir, prefix, counted) })
}

// Load builds the tables from the checkpoint. It finds any damage to those that it reads whole.
func (r *Replica) Load(progress Progress) (*store.Store, error) {
	tables, err := store.Load(r.image, r.options.Store, progress)
	return tables, asCorrupt(err)
}

// Warm reads the cold rows that the log goes on to change, for tables that Load has just given.
func (r *Replica) Warm(tables *store.Store, progress Progress) error {
	if !tables.ReadsDisk() {
		return nil
	}
	var readErr error
	err := tables.Warm(func(yield func([]entry.Op) bool) { readErr = r.readOps(tables.Head(), yield) }, progress)
	return cmp.Or(readErr, err)
}

// CheckpointBytes is the size of the checkpoint.
func (r *Replica) CheckpointBytes() int64 { return r.image.Bytes() }

// Maintain moves the checkpoint on if that is due, tends its image, and trims the log. It runs beside the writer of
// the tables, which must be those that Load gave or Create took.
func (r *Replica) Maintain(tables *store.Store, progress Progress) (wrote bool, err error) {
	if err := r.image.Err(); err != nil {
		return false, asCorrupt(err)
	}
	target, due := r.nextBase(tables)
	purged := r.purgeThrough(tables)
	if purged > r.purged {
		target, due = max(target, purged), true
	}
	if due {
		if wrote, err = r.checkpoint(tables, target, purged, progress); err != nil {
			return false, asCorrupt(err)
		}
	}
	if _, err := tables.Tend(r.image, progress); err != nil {
		return wrote, asCorrupt(err)
	}
	// The log before the checkpoint is for peers that are behind, or still receiving the last one.
	unneeded := min(r.purged, r.demand.round())
	err = r.log.Trim(min(r.base, max(unneeded, r.log.Within(r.options.MaxLogBytes))))
	start, _ := r.log.Bounds()
	if large := r.large.Load(); large != nil && large.Last.Position <= start {
		r.large.Store(nil) // It would keep its segment on the disk.
	}
	return wrote, err
}

// maxEdits is how many edits of the catalog are worth a checkpoint. A new reader applies all since the last.
const maxEdits = 64

// nextBase aims at the oldest version of the tables, so that replaying the log from there
// brings back all the history that clients can resume in. It aims later if the log would not fit.
func (r *Replica) nextBase(tables *store.Store) (target lsn.Position, due bool) {
	limit := r.options.MaxLogBytes
	_, durable := r.log.Bounds()
	target = max(tables.Oldest(), r.log.Within(limit/2))
	if r.log.BytesAfter(target) > limit/2 {
		target = durable
	}
	target = min(target, durable, tables.Head())
	gap := min(limit/4, checkpointGapBytes)
	backlog := r.log.BytesAfter(r.base)
	_, catalog := r.Head()
	return target, target > r.base && (catalog.Edits(target) >= maxEdits || backlog-r.log.BytesAfter(target) >= gap || backlog > limit || tables.WantsSave())
}

// purgeThrough gives the end of the log that has rows of tables which are gone, once no client can resume
// from there. Such a table may have been left out to keep it off the disks. The
// log is cut for one at a time, so a run of migrations costs at most one checkpoint for each history's length.
func (r *Replica) purgeThrough(tables *store.Store) lsn.Position {
	if r.purging <= r.purged {
		r.purging = tables.LastRemoval()
	}
	if r.purging > r.purged {
		if end, cut := r.log.Cut(r.purging); cut && end <= tables.Retained() {
			return end
		}
	}
	return r.purged
}

// checkpoint saves the tables as of the end of the batch that holds target. If they have moved on
// meanwhile, or are in the middle of that batch, it leaves the work to the next call.
func (r *Replica) checkpoint(tables *store.Store, target, purged lsn.Position, progress Progress) (bool, error) {
	pin, err := tables.Pin(target)
	if errors.Is(err, store.ErrTooOld) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer pin.Release()
	reader := r.log.Read(target - 1)
	defer reader.Close()
	batch, err := r.readBatch(reader)
	if err != nil || batch.Last.Position > tables.Head() {
		return false, err
	}
	mark := batch.Last
	if err := (note{History: r.history, Mark: mark, Purged: purged}).save(pin.At(mark.Position), r.image, progress); err != nil {
		return false, err
	}
	_, catalog, err := readNote(r.image)
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.base, r.purged, r.catalog = mark.Position, purged, r.catalog.Folded(mark.Position, catalog)
	return true, nil
}
