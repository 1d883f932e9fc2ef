package changelog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sort"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
)

const (
	segmentSuffix = ".log"
	// indexGapBytes is about the most that a reader scans to find a position.
	indexGapBytes   = 64 << 10
	readBufferBytes = 64 << 10
)

// segment is one file of the log. It holds the records after base, up to head, and is named for
// base, so a missing segment shows as a break between one head and the next base.
type segment struct {
	base, head lsn.Position
	size       int64
	index      []indexPoint
}

// indexPoint says that the first record after a position starts at an offset.
type indexPoint struct {
	after  lsn.Position
	offset int64
}

func newSegment(base lsn.Position) *segment {
	return &segment{base: base, head: base, size: fileHeaderSize, index: []indexPoint{{base, fileHeaderSize}}}
}

func (s *segment) name() string { return fmt.Sprintf("%016x%s", uint64(s.base), segmentSuffix) }

// listSegments returns the segments in a directory, oldest first and not yet scanned.
func listSegments(dir vfs.Dir) ([]*segment, error) {
	names, err := dir.List()
	var segments []*segment
	for _, name := range names {
		base, notNumber := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
		if s := newSegment(lsn.Position(base)); notNumber == nil && s.name() == name {
			segments = append(segments, s)
		}
	}
	return segments, err
}

// create makes the file under another name first, so that a segment always has a whole header.
func (s *segment) create(dir vfs.Dir, records []byte) (vfs.File, error) {
	const temporary = "segment" + temporarySuffix
	file, err := dir.Create(temporary)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(append(fileHeader(segmentMagic, formatVersion), records...), 0); err == nil {
		err = publish(dir, file, temporary, s.name())
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// add accounts for one more record.
func (s *segment) add(position lsn.Position, size int64) {
	s.head = position
	s.size += size
	if s.size-s.index[len(s.index)-1].offset >= indexGapBytes {
		s.index = append(s.index, indexPoint{position, s.size})
	}
}

// seek returns an offset at or before the first record after a position, which is not below base.
func (s *segment) seek(after lsn.Position) int64 {
	return s.index[sort.Search(len(s.index), func(i int) bool { return s.index[i].after > after })-1].offset
}

// scan checks and indexes the file, up to the first record that is not whole. Only the last segment
// can have been torn by a power cut. In another, the log's records then fail to join up.
func (s *segment) scan(file vfs.File) error {
	if err := checkFileHeader(file, s.name(), segmentMagic); err != nil {
		return err
	}
	end, err := file.Size()
	if err != nil {
		return err
	}
	source := bufio.NewReaderSize(io.NewSectionReader(file, s.size, end-s.size), readBufferBytes)
	var record Record
	for s.size < end {
		record, err = readRecord(source, end-s.size, record.Data)
		if errors.Is(err, ErrCorrupt) {
			return nil
		}
		if err != nil {
			return err
		}
		s.add(record.Position, record.size())
	}
	return nil
}
