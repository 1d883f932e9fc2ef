// Package storage keeps the stand-in's committed state: the tables, the write-ahead log,
// checkpoints, sequences and replication slots. It knows no SQL.
//
// A commit is confirmed, visible and streamed only after its records are synced. Streams may send
// the rows of a large transaction earlier, but not its commit.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// formatVersion covers the log's records, the checkpoint's header and the slots file.
const formatVersion = 1

// Defaults of Options.
const (
	DefaultHistory         = time.Minute
	DefaultMaxSlotBytes    = 4 << 30
	DefaultCheckpointBytes = 256 << 20
)

// firstPosition is where a new log starts.
const firstPosition lsn.Position = 1 << 24

// Options configure a Storage. A zero field takes its default.
type Options struct {
	// History is how long a past position stays readable.
	History time.Duration
	// MaxSlotBytes is how much log a slot may retain before it is lost.
	MaxSlotBytes int64
	// CheckpointBytes is the least log between two checkpoints. As the tables grow it becomes the
	// size of the last checkpoint, so that checkpoints take at most half of what is written.
	CheckpointBytes int64
	// OnCommit, if set, is called with each new commit once it is visible, in order.
	OnCommit func(*entry.Entry)
	// OrderSecret, if set, is that of a new database, so that a test can be repeated.
	OrderSecret string
}

// Storage is one database directory. Its methods are safe for concurrent use.
type Storage struct {
	Tables    *store.Store
	Sequences Sequences
	Slots     Slots

	dir     vfs.Dir
	options Options
	log     *changelog.Log
	mark    vfs.File
	commits pipeline
	aheads  aheads
	// checkpointed is the position and size of the checkpoint on disk. Its writer holds the mutex.
	checkpointed struct {
		sync.Mutex
		position atomic.Uint64
		bytes    atomic.Int64
	}

	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
}

// ErrClosed is the failure of a Storage that was closed.
var ErrClosed = errors.New("the database has shut down")

// Open recovers the database in a directory. In an empty one the tables have no catalog yet.
func Open(dir vfs.Dir, options Options) (_ *Storage, err error) {
	defer func() {
		if errors.Is(err, changelog.ErrCorrupt) {
			err = fmt.Errorf("%w. Restore the directory from a backup if you can", err)
		}
	}()
	if err := changelog.CheckForStandIn(dir); err != nil {
		return nil, fmt.Errorf("checking the directory: %w", err)
	}
	options.History = cmp.Or(options.History, DefaultHistory)
	options.MaxSlotBytes = cmp.Or(options.MaxSlotBytes, DefaultMaxSlotBytes)
	options.CheckpointBytes = cmp.Or(options.CheckpointBytes, DefaultCheckpointBytes)
	s := &Storage{dir: dir, options: options, aheads: aheads{grown: make(chan struct{})}}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	if err := s.Slots.load(s); err != nil {
		return nil, fmt.Errorf("reading the slots: %w", err)
	}
	if err := s.loadCheckpoint(); err != nil {
		return nil, fmt.Errorf("reading the checkpoint: %w", err)
	}
	// Opening the log syncs the directory, so what is read from it below cannot be taken back.
	if err := s.openOrSalvageLog(); err != nil {
		return nil, fmt.Errorf("opening the log: %w", err)
	}
	if err := s.recover(); err != nil {
		return nil, errors.Join(err, s.log.Close())
	}
	s.startCommits()
	s.workers.Go(func() { s.repeat(s.tendSlots) })
	s.workers.Go(func() { s.repeat(s.checkpointIfDue) })
	return s, nil
}

// tendingInterval is how often slots are saved, and the log is measured and trimmed.
const tendingInterval = 500 * time.Millisecond

// repeat runs a chore until the storage stops. A failure stops it.
func (s *Storage) repeat(chore func() error) {
	ticker := time.NewTicker(tendingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			if err := chore(); err != nil {
				s.stop(err)
			}
		}
	}
}

// Context ends when the storage is closed or its disk fails. Its cause says which. After a failed
// write nobody knows what the disk holds, so the only way on is to recover.
func (s *Storage) Context() context.Context { return s.ctx }

// Close stops the storage. Commits in progress may or may not take effect.
func (s *Storage) Close() error {
	if s.ctx.Err() == nil && s.Sequences.owes() {
		_, _ = s.Commit(nil, nil, nil) // If it fails, values are given again as they are after a crash.
	}
	s.stop(ErrClosed)
	s.workers.Wait()
	_, err := s.Slots.save()
	return errors.Join(err, s.log.Close(), s.mark.Close())
}

func checkVersion(version int) error {
	if version != formatVersion {
		return fmt.Errorf("%w: it is %d, and this release reads %d", changelog.ErrVersion, version, formatVersion)
	}
	return nil
}
