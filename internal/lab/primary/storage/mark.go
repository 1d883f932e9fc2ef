package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// markFile says how far the log was synced. It is written after each sync and before any of those
// commits is confirmed, which tells damage to the last write from a write that a crash cut short.
const markFile = "synced"

// encodeMark names the system, so that the mark ends with the slots file, which holds that.
func encodeMark(system uint64, synced lsn.Position) []byte {
	mark := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(synced)), system)
	return binary.LittleEndian.AppendUint32(mark, crc32.ChecksumIEEE(mark))
}

// readMark gives zero for a mark that is missing or torn. The last write then was not confirmed, and vouches for those before it.
func (s *Storage) readMark() (lsn.Position, error) {
	file, err := s.dir.Open(markFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	mark := encodeMark(0, 0)
	if _, err := file.ReadAt(mark, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if synced := lsn.Position(binary.LittleEndian.Uint64(mark)); bytes.Equal(mark, encodeMark(s.Slots.system, synced)) {
		return synced, nil
	}
	return 0, nil
}

// startMark follows recovery, and vouches for all that it has read.
func (s *Storage) startMark() (err error) {
	if s.mark, err = s.dir.Open(markFile); errors.Is(err, fs.ErrNotExist) {
		s.mark, err = s.dir.Create(markFile)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.writeMark(), s.dir.Sync()); err != nil {
		return errors.Join(err, s.mark.Close())
	}
	return nil
}

func (s *Storage) writeMark() error {
	if _, err := s.mark.WriteAt(encodeMark(s.Slots.system, s.Position()), 0); err != nil {
		return err
	}
	return s.mark.Sync()
}
