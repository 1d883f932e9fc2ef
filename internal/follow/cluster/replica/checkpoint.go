package replica

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	checkpointName = "checkpoint"
	// arrivingName holds a peer's checkpoint until it is whole.
	arrivingName = "arriving"
	// format rises whenever the copies of earlier releases cannot be read or trusted.
	format = 2
	// minCheckpointGapBytes keeps small tables from being written out again and again.
	minCheckpointGapBytes = 32 << 20
	compressBlockBytes    = 64 << 10
)

// ErrOutdated says that a replica is an earlier release's. It may hold wrong rows, so it counts as none.
var ErrOutdated = errors.New("the copy of the tables is from an earlier release")

// header is the first line of a checkpoint. The store's own stream follows, compressed.
type header struct {
	Format  int // missing in format 1
	History lsn.History
	Mark    chain.Mark
	Catalog json.RawMessage
	// Purged is the position up to which the log is not kept, because it has rows of a table that is gone.
	Purged lsn.Position
}

func readHeader(source *bufio.Reader) (h header, err error) {
	line, err := source.ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return h, err
	}
	if err := json.Unmarshal(line, &h); err != nil {
		return h, fmt.Errorf("%w: the checkpoint's header: %w", changelog.ErrCorrupt, err)
	}
	return h, nil
}

// openHeader checks the whole file, because the node will offer it to peers and count toward a
// majority on the strength of it.
func openHeader(dir vfs.Dir) (h header, size int64, err error) {
	file, err := changelog.OpenFile(dir, checkpointName)
	if err != nil {
		return h, 0, err
	}
	defer file.Close()
	source := bufio.NewReaderSize(file, compressBlockBytes)
	if h, err = readHeader(source); err == nil {
		_, err = source.WriteTo(io.Discard)
	}
	if err == nil {
		err = h.check()
	}
	return h, file.Size(), err
}

func (h header) check() error {
	switch {
	case h.Format > format:
		return fmt.Errorf("%w: the checkpoint has format %d and this release reads %d, so run the release that wrote it", changelog.ErrVersion, h.Format, format)
	case h.History == 0:
		return fmt.Errorf("%w: its checkpoint is not a node's", changelog.ErrKind)
	case h.Format < format:
		return ErrOutdated
	}
	return nil
}

// Progress is told of each piece of a long job. An error from it ends the job.
type Progress func(bytes int) error

// Write implements io.Writer.
func (p Progress) Write(data []byte) (int, error) { return len(data), p(len(data)) }

// writeCheckpoint fills in the header's format and catalog.
func writeCheckpoint(dir vfs.Dir, h header, snapshot store.Snapshot, progress Progress) (size int64, err error) {
	h.Format = format
	if h.Catalog, err = snapshot.Catalog().Encode(); err != nil {
		return 0, err
	}
	count := Progress(func(bytes int) error { size += int64(bytes); return progress(bytes) })
	err = changelog.WriteFile(dir, checkpointName, func(file io.Writer) error {
		file = io.MultiWriter(file, count)
		if err := json.NewEncoder(file).Encode(h); err != nil {
			return err
		}
		compressor := s2.NewWriter(file, s2.WriterConcurrency(1), s2.WriterBlockSize(compressBlockBytes))
		_, err := snapshot.WriteTo(compressor)
		return errors.Join(err, compressor.Close())
	})
	return size, err
}

// Create replaces whatever a directory holds with the first copy of a history.
func Create(dir vfs.Dir, options Options, history lsn.History, tables *store.Store, progress Progress) (*Replica, error) {
	if err := erase(dir); err != nil {
		return nil, err
	}
	pin := tables.PinHead()
	defer pin.Release()
	if _, err := writeCheckpoint(dir, header{History: history, Mark: chain.Origin(history, tables.Head())}, pin.Snapshot(), progress); err != nil {
		return nil, err
	}
	return Open(dir, options)
}

// Send writes the checkpoint for Receive. What it wrote is good only if the error is nil.
func (r *Replica) Send(peer io.Writer) error {
	r.mu.Lock()
	base := r.base
	r.demand.note(base)
	r.mu.Unlock()
	stillSending := Progress(func(int) error { r.demand.note(base); return nil })
	return changelog.ReadFile(r.dir, checkpointName, func(file io.Reader) error {
		_, err := io.Copy(io.MultiWriter(peer, stillSending), file)
		return err
	})
}

// Receive replaces whatever a directory holds with a checkpoint that a peer sends, once all of it has come.
func Receive(dir vfs.Dir, options Options, peer io.Reader) (*Replica, error) {
	err := changelog.WriteFile(dir, arrivingName, func(file io.Writer) error {
		_, err := io.Copy(file, peer)
		return err
	})
	if err == nil {
		err = erase(dir)
	}
	if err == nil {
		err = errors.Join(dir.Rename(arrivingName, checkpointName), dir.Sync())
	}
	if err != nil {
		return nil, err
	}
	return Open(dir, options)
}

// Load builds the tables from the checkpoint.
func (r *Replica) Load(progress Progress) (tables *store.Store, err error) {
	file, err := changelog.OpenFile(r.dir, checkpointName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	source := bufio.NewReaderSize(io.TeeReader(file, progress), compressBlockBytes)
	if _, err := readHeader(source); err != nil {
		return nil, err
	}
	return store.ReadFrom(s2.NewReader(source, s2.ReaderMaxBlockSize(compressBlockBytes)), r.options.Store)
}

// CheckpointBytes is the size of the checkpoint.
func (r *Replica) CheckpointBytes() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.baseBytes
}

// Maintain writes a new checkpoint if one is due, and trims the log. It runs beside the writer of
// the tables.
func (r *Replica) Maintain(tables *store.Store, progress Progress) (wrote bool, err error) {
	target, due := r.checkpointTarget(tables)
	purged := r.purgeThrough(tables)
	if purged > r.purged {
		target, due = max(target, purged), true
	}
	if due {
		if wrote, err = r.checkpoint(tables, target, purged, progress); err != nil {
			return false, err
		}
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

// checkpointTarget aims at the oldest version of the tables, so that replaying the log from there
// brings back all the history that clients can resume in. It aims later if the log would not fit.
func (r *Replica) checkpointTarget(tables *store.Store) (target lsn.Position, due bool) {
	limit := r.options.MaxLogBytes
	_, durable := r.log.Bounds()
	target = max(tables.Oldest(), r.log.Within(limit/2))
	if r.log.BytesAfter(target) > limit/2 {
		target = durable
	}
	target = min(target, durable, tables.Head())
	// Checkpoints cost in proportion to the tables, so larger tables are written out less often.
	gap := min(limit/4, max(minCheckpointGapBytes, r.baseBytes))
	backlog := r.log.BytesAfter(r.base)
	return target, target > r.base && (backlog-r.log.BytesAfter(target) >= gap || backlog > limit)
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

// checkpoint writes the tables as of the end of the batch that holds target. If they have moved on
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
	size, err := writeCheckpoint(r.dir, header{History: r.history, Mark: mark, Purged: purged}, pin.At(mark.Position), progress)
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.base, r.baseBytes, r.purged = mark.Position, size, purged
	return true, nil
}
