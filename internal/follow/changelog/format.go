package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Errors that callers tell apart with errors.Is.
var (
	// ErrTrimmed says that the log no longer reaches back to a position.
	ErrTrimmed = errors.New("the log has been trimmed past that position")
	// ErrCorrupt says that bytes which had been synced are damaged or missing.
	ErrCorrupt = errors.New("damaged file")
	// ErrVersion says that a file is whole, but in a format that this release does not know.
	ErrVersion = errors.New("unknown format version")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Every file starts with eight bytes of magic, the format version, and a checksum of the two. The
// checksum tells a later version, which must be left alone, from damage.
const (
	formatVersion  = 1
	fileHeaderSize = 16
	segmentMagic   = "FANLTLOG"
	wholeFileMagic = "FANLTFIL"
)

func fileHeader(magic string, version uint32) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(magic), version)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

func checkFileHeader(file io.ReaderAt, name, magic string) error {
	var header [fileHeaderSize]byte
	if _, err := file.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	version := binary.LittleEndian.Uint32(header[len(magic):])
	if string(header[:]) != string(fileHeader(magic, version)) {
		return fmt.Errorf("%w: %s has no valid header", ErrCorrupt, name)
	}
	if version != formatVersion {
		return fmt.Errorf("%w: %s has version %d and this release reads %d, so run the release that wrote it", ErrVersion, name, version, formatVersion)
	}
	return nil
}

// A record is its position, its length, a checksum of its data, a checksum of those three, and then
// its data. The second checksum keeps a torn length from being believed.
const recordHeaderSize = 24

func appendRecordHeader(dst []byte, position lsn.Position, parts [][]byte) []byte {
	var size uint64
	var sum uint32
	for _, part := range parts {
		size += uint64(len(part))
		sum = crc32.Update(sum, castagnoli, part)
	}
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(position))
	dst = binary.LittleEndian.AppendUint64(dst, size)
	dst = binary.LittleEndian.AppendUint32(dst, sum)
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Record is one unit of the log.
type Record struct {
	Position lsn.Position
	Data     []byte
}

func (r Record) size() int64 { return recordHeaderSize + int64(len(r.Data)) }

// readRecord reads one record from a source that has left bytes. It reuses buffer if that is large
// enough.
func readRecord(source io.Reader, left int64, buffer []byte) (Record, error) {
	var header [recordHeaderSize]byte
	if left < recordHeaderSize {
		return Record{}, fmt.Errorf("%w: a record's header is cut short", ErrCorrupt)
	}
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return Record{}, err
	}
	size := binary.LittleEndian.Uint64(header[8:])
	if crc32.Checksum(header[:20], castagnoli) != binary.LittleEndian.Uint32(header[20:]) || size > uint64(left-recordHeaderSize) {
		return Record{}, fmt.Errorf("%w: a record has a bad header or is cut short", ErrCorrupt)
	}
	if uint64(cap(buffer)) < size {
		buffer = make([]byte, size)
	}
	record := Record{Position: lsn.Position(binary.LittleEndian.Uint64(header[:])), Data: buffer[:size]}
	if _, err := io.ReadFull(source, record.Data); err != nil {
		return Record{}, err
	}
	if crc32.Checksum(record.Data, castagnoli) != binary.LittleEndian.Uint32(header[16:]) {
		return Record{}, fmt.Errorf("%w: the record at %s has a bad checksum", ErrCorrupt, record.Position)
	}
	return record, nil
}
