package changelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Whatever is read as a record is exactly how that record is written.
func FuzzReadRecord(f *testing.F) {
	f.Add(append(appendRecordHeader(nil, 30, digestOf(dataAt(30))), dataAt(30)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := readRecord(bytes.NewReader(data), int64(len(data)), nil)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
		if written := append(appendRecordHeader(nil, record.Position, digestOf(record.Data)), record.Data...); err == nil && !bytes.HasPrefix(data, written) {
			t.Errorf("read %+v", record)
		}
	})
}

// A log with any bytes written over it gives an error, or only records that were appended.
func FuzzDamagedLog(f *testing.F) {
	f.Add(uint8(0), uint16(3), []byte{1})
	f.Add(uint8(1), uint16(fileHeaderSize+8), []byte{0xff, 0xff, 0xff, 0xff, 0xff})
	f.Add(uint8(2), uint16(600), make([]byte, 100))
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, damage []byte) {
		dir := vfs.NewMemory()
		testkit.Check(t, filled(t, dir, 300).Close())
		names, err := dir.List()
		testkit.Check(t, err)
		file, err := dir.Open(names[int(which)%len(names)])
		testkit.Check(t, err)
		_, err = file.WriteAt(damage, int64(offset))
		testkit.Check(t, errors.Join(err, file.Close()))
		log, err := Open(dir, Options{SegmentBytes: 500})
		if err != nil {
			return
		}
		defer log.Close()
		reader := log.Read(0)
		defer reader.Close()
		for want := lsn.Position(10); ; want += 10 {
			record, err := reader.Next()
			if err != nil {
				return
			}
			if record.Position != want || !bytes.Equal(record.Data, dataAt(want)) {
				t.Fatalf("got %+v in place of the record at %d", record, want)
			}
		}
	})
}

// A file that is read without an error is exactly how its content is written.
func FuzzReadFile(f *testing.F) {
	encode := func(content []byte) []byte {
		return binary.LittleEndian.AppendUint32(append(fileHeader(wholeFileMagic, formatVersion), content...), crc32.Checksum(content, castagnoli))
	}
	f.Add(encode([]byte("content")))
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := vfs.NewMemory()
		file, err := dir.Create("file")
		testkit.Check(t, err)
		_, err = file.WriteAt(data, 0)
		testkit.Check(t, errors.Join(err, file.Close()))
		var content bytes.Buffer
		err = ReadFile(dir, "file", func(r io.Reader) error {
			_, err := content.ReadFrom(r)
			return err
		})
		if whole := bytes.Equal(data, encode(content.Bytes())); whole && err != nil || !whole && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrVersion) {
			t.Errorf("got %q, %v", &content, err)
		}
	})
}

func digestOf(data []byte) (d digest) {
	_, _ = d.Write(data)
	return d
}
