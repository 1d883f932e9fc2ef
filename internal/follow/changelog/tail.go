package changelog

import (
	"bytes"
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
	last := segments[len(segments)-1]
	file, err := dir.Open(last.name())
	if err != nil {
		return Tail{}, err
	}
	defer file.Close()
	if err := last.scan(file); err != nil {
		return Tail{}, err
	}
	size, err := file.Size()
	tail := Tail{Head: last.head, File: last.name(), Offset: last.size}
	if err == nil && size > last.size {
		tail.Bytes = make([]byte, size-last.size)
		_, err = file.ReadAt(tail.Bytes, last.size)
	}
	return tail, err
}

// Records yields the data of each record in the tail that is whole.
func (t Tail) Records() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := t.Bytes; len(rest) >= recordHeaderSize; {
			position := lsn.Position(binary.LittleEndian.Uint64(rest))
			data := digest{size: binary.LittleEndian.Uint64(rest[8:]), sum: binary.LittleEndian.Uint32(rest[16:])}
			var header [recordHeaderSize]byte
			if position <= t.Head || !bytes.HasPrefix(rest, appendRecordHeader(header[:0], position, data)) {
				rest = rest[1:]
				continue
			}
			if rest = rest[recordHeaderSize:]; data.size > uint64(len(rest)) {
				return
			}
			if crc32.Checksum(rest[:data.size], castagnoli) == data.sum && !yield(rest[:data.size]) {
				return
			}
			rest = rest[data.size:]
		}
	}
}
