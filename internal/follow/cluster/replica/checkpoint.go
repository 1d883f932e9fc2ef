package replica

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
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
	// Removed is the last commit at which a table went. If it is past Purged, a purge is still to come.
	Removed lsn.Position `json:",omitzero"`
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
	if err := image.DropKept(dir); err != nil {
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

// Send writes the checkpoint for Receive. What it wrote is good only if the error is nil. kept is the peer's image.Kept.
func (r *Replica) Send(peer io.Writer, kept ...string) error {
	r.mu.Lock()
	base := r.base
	r.demand.note(base)
	r.mu.Unlock()
	stillSending := Progress(func(int) error {
		r.demand.note(base)
		r.sent.Store(true)
		return nil
	})
	if err := (label{Format: format, History: r.history}).write(peer); err != nil {
		return err
	}
	return asCorrupt(r.image.Send(io.MultiWriter(peer, stillSending), kept...))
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
		return replace(dir, options, filledBy(dir, options, func(to image.Image) error { return convertStream(to, options, line, source) }))
	}
	return replace(dir, options, func(prefix string) (image.Image, error) { return options.images().Receive(dir, prefix, source) })
}

// Load builds the tables from the checkpoint. It finds any damage to those that it reads whole.
func (r *Replica) Load(progress Progress) (*store.Store, error) {
	tables, err := store.Load(r.image, r.options.Store, progress)
	return tables, asCorrupt(err)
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
		target, due = max(target, purged, r.base), true
	}
	if due {
		if wrote, err = r.checkpoint(tables, target, purged, progress); errors.Is(err, store.ErrKeyTaken) {
			return false, fmt.Errorf("%w: %w", ErrDiverged, err)
		} else if err != nil {
			return false, asCorrupt(err)
		}
	}
	if _, err := tables.Tend(r.image, progress); err != nil {
		return wrote, asCorrupt(err)
	}
	err = r.log.Trim(r.unneeded())
	start, _ := r.log.Bounds()
	if large := r.large.Load(); large != nil && large.Last.Position <= start {
		r.large.Store(nil) // It would keep its segment on the disk.
	}
	return wrote, err
}

// unneeded gives the end of the log that can go. What is before the checkpoint is for peers that are behind, or still
// receiving the last one.
//
// For the latter, the log may pass its bound by up to the checkpoint's size. A link that is quick enough to ever
// catch up has brought that by then.
func (r *Replica) unneeded() lsn.Position {
	limit, wanted := r.options.MaxLogBytes, r.demand.round()
	end := r.log.Within(limit)
	if wanted > r.base {
		r.sent.Store(false)
	} else if wanted < end && r.sent.Load() {
		end = max(wanted, r.log.Within(max(limit, limit/2+r.image.Bytes())))
	}
	return min(r.base, max(end, min(r.purged, wanted)))
}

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
	return target, target > r.base && (backlog-r.log.BytesAfter(target) >= gap || backlog > limit || tables.WantsSave())
}

// purgeThrough gives the end of the log that has rows of tables which are gone, once no client can resume
// from there. Such a table may have been left out to keep it off the disks. The
// log is cut for one at a time, so a run of migrations costs at most one checkpoint for each history's length.
func (r *Replica) purgeThrough(tables *store.Store) lsn.Position {
	r.removed = max(r.removed, tables.LastRemoval(), lsn.Position(r.expired.Load()))
	if r.purging <= r.purged {
		r.purging = r.removed
	}
	if r.purging > r.purged {
		if end, cut := r.log.Cut(r.purging); cut && end <= tables.Retained() {
			return end
		}
	}
	return r.purged
}

// markFrom gives that of the first commit from a position on, which is at least the base. The base's own batch may have been trimmed.
func (r *Replica) markFrom(position lsn.Position) (chain.Mark, error) {
	if position == r.base {
		n, _, err := readNote(r.image)
		return n.Mark, err
	}
	reader := r.log.Read(position - 1)
	defer reader.Close()
	batch, err := r.readBatch(reader)
	if err != nil {
		return chain.Mark{}, err
	}
	return batch.MarkFrom(position), nil
}

// checkpoint saves the tables as of the first commit from target on. That may be amid a batch, whose changes need not
// fit in memory together. If the tables have moved on meanwhile, it leaves the work to the next call.
func (r *Replica) checkpoint(tables *store.Store, target, purged lsn.Position, progress Progress) (bool, error) {
	pin, err := tables.Pin(target)
	if errors.Is(err, store.ErrTooOld) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer pin.Release()
	mark, err := r.markFrom(target)
	if err != nil || mark.Position > tables.Head() {
		return false, err
	}
	if err := (note{History: r.history, Mark: mark, Purged: purged, Removed: max(r.removed, tables.LastRemoval())}).save(pin.At(mark.Position), r.image, progress); err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.base, r.purged = mark.Position, purged
	return true, nil
}
