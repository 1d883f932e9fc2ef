package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// cutFile keeps the bytes that recovery last cut off the log.
const cutFile = "cut-tail"

// openOrSalvageLog opens the log, without the part before the checkpoint if that is damaged. Only slots need that part.
func (s *Storage) openOrSalvageLog() error {
	damage := s.openLog()
	if !errors.Is(damage, changelog.ErrCorrupt) {
		return damage
	}
	if salvaged, err := changelog.Salvage(s.dir, s.Tables.Head()); !salvaged {
		return errors.Join(damage, err)
	}
	slog.Warn("the log is damaged before the checkpoint, which has those commits. Its files up to there are set aside, and nodes that are behind copy the tables again",
		"suffix", changelog.DamagedSuffix)
	return s.openLog()
}

func (s *Storage) openLog() (err error) {
	if err = s.checkTail(); err == nil {
		segmentBytes := min(changelog.DefaultSegmentBytes, s.options.CheckpointBytes/4+1)
		s.log, err = changelog.Open(s.dir, changelog.Options{Start: firstPosition, SegmentBytes: segmentBytes})
	}
	return err
}

// checkTail runs before the log is opened, and fails if that would cut off records that were synced. It needs the checkpoint.
func (s *Storage) checkTail() error {
	tail, err := changelog.ReadTail(s.dir)
	if err != nil {
		return err
	}
	synced, err := s.readMark()
	if err != nil {
		return err
	}
	lost := synced > tail.Head
	for _, slot := range s.Slots.saved {
		lost = lost || slot.Confirmed > tail.Head
	}
	for data := range tail.Records() {
		lost = lost || len(data) > 1 && data[1]&followsSync != 0
	}
	switch {
	case lost && tail.File == "":
		return fmt.Errorf("%w: the log's files are missing", changelog.ErrCorrupt)
	case s.Tables.Head() > max(tail.Head, firstPosition): // No cut would leave a log that goes on from there.
		return fmt.Errorf("%w: the log is readable up to %s, and the checkpoint is at %s", changelog.ErrCorrupt, tail.Head, s.Tables.Head())
	case lost:
		return fmt.Errorf("%w: %s is unreadable from byte %d on, and commits after %s were confirmed "+
			"(to give those up, copy the directory, truncate the file to %[3]d bytes and remove the file %[5]q)",
			changelog.ErrCorrupt, tail.File, tail.Offset, tail.Head, slotsFile)
	case len(tail.Bytes) == 0:
		return nil
	}
	slog.Warn("the log ends in a write that was not finished, which is cut off", "file", tail.File, "bytes", len(tail.Bytes), "kept_in", cutFile)
	err = changelog.WriteFile(s.dir, cutFile, func(w io.Writer) error { _, err := w.Write(tail.Bytes); return err })
	if err != nil {
		slog.Warn("the bytes that are cut off could not be kept", "error", err) // A full disk is a usual cause of them.
	}
	return nil
}

func (s *Storage) recover() error {
	skipped, err := s.replay()
	if err != nil {
		return fmt.Errorf("replaying the log: %w", err)
	}
	if err = s.Slots.start(skipped); err == nil && skipped {
		err = s.Checkpoint() // No later start meets those commits, and drops the slots again.
	}
	if err != nil {
		return err
	}
	return s.startMark()
}

// replay skips a commit that does not apply. It cannot have been confirmed, as that follows its
// being applied, but it may have been streamed.
func (s *Storage) replay() (skipped bool, _ error) {
	reader := transactionReader{records: s.log.Read(max(s.Tables.Head(), firstPosition))}
	defer reader.records.Close()
	lastID := s.lastID()
	for {
		tx, err := reader.next()
		if errors.Is(err, io.EOF) {
			return skipped, nil
		}
		if err != nil {
			return false, err
		}
		ops, err := tx.ops()
		if err != nil {
			return false, err
		}
		e := &entry.Entry{Position: tx.position, CommitMicros: tx.micros, Ops: ops}
		applied, err := s.Tables.Apply(e)
		if err != nil {
			slog.Warn("a commit that was never confirmed does not fit the tables. It is left out, and nodes copy the tables again", "error", err)
			e.Ops, skipped = nil, true
			if applied, err = s.Tables.Apply(e); err != nil {
				return false, err
			}
		}
		s.Sequences.Forget(lastID, applied.Catalog.StandIn.LastID)
		lastID = applied.Catalog.StandIn.LastID
		s.Sequences.restore(tx.sequences)
	}
}

// lastID is the highest ID that a commit has given out.
func (s *Storage) lastID() catalog.TableID {
	pin := s.Tables.PinHead()
	defer pin.Release()
	return pin.Snapshot().Catalog().StandIn.LastID
}
