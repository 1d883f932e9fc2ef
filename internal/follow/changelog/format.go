package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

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

// maxHeldBytes is the most data of a record that is read into memory.
const maxHeldBytes = 8 << 20

// digest is the length and the checksum of what is written to it.
type digest struct {
	size uint64
	sum  uint32
}

func (d *digest) Write(data []byte) (int, error) {
	d.size, d.sum = d.size+uint64(len(data)), crc32.Update(d.sum, castagnoli, data)
	return len(data), nil
}

func appendRecordHeader(dst []byte, position lsn.Position, data digest) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(position))
	dst = binary.LittleEndian.AppendUint64(dst, data.size)
	dst = binary.LittleEndian.AppendUint32(dst, data.sum)
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Record is one unit of the log.
type Record struct {
	Position lsn.Position
	Data     []byte
	// Large takes the place of Data if that is too much for memory. It has been checked, and stays
	// readable for as long as it is referred to.
	Large *io.SectionReader

	dataBytes int64
}

func (r Record) size() int64 { return recordHeaderSize + r.dataBytes }

// readRecord reads one record from a source that has left bytes. It reuses buffer if that is large
// enough. It only checks data of more than maxHeldBytes.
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
	record := Record{Position: lsn.Position(binary.LittleEndian.Uint64(header[:])), dataBytes: int64(size)}
	var sum uint32
	if size > maxHeldBytes {
		var read digest
		if _, err := io.CopyN(&read, source, record.dataBytes); err != nil {
			return Record{}, err
		}
		sum = read.sum
	} else {
		record.Data = slices.Grow(buffer[:0], int(size))[:size]
		if _, err := io.ReadFull(source, record.Data); err != nil {
			return Record{}, err
		}
		sum = crc32.Checksum(record.Data, castagnoli)
	}
	if sum != binary.LittleEndian.Uint32(header[16:]) {
		return Record{}, fmt.Errorf("%w: the record at %s has a bad checksum", ErrCorrupt, record.Position)
	}
	return record, nil
}
