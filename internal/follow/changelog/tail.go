package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
)

// Tail is what Open would cut off a log. Only the log's writer can tell whether that was torn by a
// power cut, or synced and then damaged.
type Tail struct {
	// Head is the position of the last record that stays. It is zero if there is no log.
	Head lsn.Position
	// Bytes start at Offset in File.
	File   string
	Offset int64
	Bytes  []byte
}

// ReadTail looks at the end of a log that is not open, and changes nothing.
func ReadTail(dir vfs.Dir) (Tail, error) {
	segments, err := listSegments(dir)
	if err != nil || len(segments) == 0 {
		return Tail{}, err
	}
	return segments[len(segments)-1].tail(dir)
}

// tail scans the segment. If its header is damaged, all that follows that is the tail, beside ErrCorrupt.
func (s *segment) tail(dir vfs.Dir) (Tail, error) {
	file, err := dir.Open(s.name())
	if err != nil {
		return Tail{}, err
	}
	defer file.Close()
	scanErr := s.scan(file)
	size, err := file.Size()
	tail := Tail{Head: s.head, File: s.name(), Offset: s.size}
	if err == nil && size > s.size {
		tail.Bytes = make([]byte, size-s.size)
		_, err = file.ReadAt(tail.Bytes, s.size)
	}
	return tail, cmp.Or(err, scanErr)
}

// found is a record in a tail. Its header is whole, and its data may not be.
type found struct {
	position   lsn.Position
	sum        uint32
	data, rest []byte
}

func (t Tail) search(yield func(found) bool) {
	for rest := t.Bytes; len(rest) >= recordHeaderSize; {
		position := lsn.Position(binary.LittleEndian.Uint64(rest))
		data := digest{size: binary.LittleEndian.Uint64(rest[8:]), sum: binary.LittleEndian.Uint32(rest[16:])}
		var header [recordHeaderSize]byte
		if position <= t.Head || !bytes.HasPrefix(rest, appendRecordHeader(header[:0], position, data)) {
			rest = rest[1:]
			continue
		}
		if rest = rest[recordHeaderSize:]; data.size > uint64(len(rest)) || !yield(found{position, data.sum, rest[:data.size], rest[data.size:]}) {
			return
		}
		rest = rest[data.size:]
	}
}

// Records yields the data of each record in the tail that is whole.
func (t Tail) Records() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for record := range t.search {
			if crc32.Checksum(record.data, castagnoli) == record.sum && !yield(record.data) {
				return
			}
		}
	}
}

// after gives the bytes from the first record after a position on. It needs the header of the one before that.
func (t Tail) after(position lsn.Position) (rest []byte, ok bool) {
	for record := range t.search {
		if record.position > position {
			return rest, len(rest) == recordHeaderSize+len(record.data)+len(record.rest)
		}
		rest = record.rest
		if record.position == position {
			return rest, true
		}
	}
	return nil, false
}
