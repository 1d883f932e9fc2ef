package changelog

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// dataAt is the data of the record at a position. Tests use every tenth position.
func dataAt(p lsn.Position) []byte { return bytes.Repeat([]byte{byte(p), byte(p >> 8)}, int(p%70)) }

func filled(t *testing.T, dir vfs.Dir, head lsn.Position) *Log {
	t.Helper()
	log, err := Open(dir, Options{SegmentBytes: 500})
	testkit.Check(t, err)
	for p := lsn.Position(10); p <= head; p += 10 {
		testkit.Check(t, log.Append(p, dataAt(p)))
	}
	testkit.Check(t, log.Sync())
	return log
}

// expect reads to the end, and wants each record after a position up to head.
func expect(t *testing.T, reader *Reader, after, head lsn.Position) {
	t.Helper()
	for p := after/10*10 + 10; p <= head; p += 10 {
		record, err := reader.Next()
		if err != nil || record.Position != p || !bytes.Equal(record.Data, dataAt(p)) {
			t.Fatalf("want the record at %d, got the one at %d and %v", p, record.Position, err)
		}
	}
	if _, err := reader.Next(); !errors.Is(err, io.EOF) {
		t.Fatalf("after %d: got %v, want the end", head, err)
	}
}

func TestReaderFollowsSyncedRecords(t *testing.T) {
	dir, err := vfs.OpenDisk(t.TempDir())
	testkit.Check(t, err)
	defer dir.Close()
	log := filled(t, dir, 1000)
	defer log.Close()
	for after := range lsn.Position(1001) {
		reader := log.Read(after)
		expect(t, reader, after, 1000)
		reader.Close()
	}
	reader, grown := log.Read(1000), log.Grown()
	defer reader.Close()
	testkit.Check(t, log.Append(1010, dataAt(1010)))
	expect(t, reader, 1000, 1000)
	testkit.Check(t, log.Sync())
	<-grown
	expect(t, reader, 1000, 1010)
	if log.Append(1010) == nil {
		t.Error("a position was accepted twice")
	}
}

func TestLargeRecordsInParts(t *testing.T) {
	log, err := Open(vfs.NewMemory(), Options{})
	testkit.Check(t, err)
	large := bytes.Repeat([]byte("abc"), writeBufferBytes)
	for p := range lsn.Position(3) {
		testkit.Check(t, log.Append(p+1, []byte("<"), large, []byte(">")))
	}
	testkit.Check(t, log.Sync())
	record, err := log.Read(1).Next()
	if err != nil || record.Position != 2 || string(record.Data) != "<"+string(large)+">" {
		t.Fatalf("got %d bytes at %d, and %v", len(record.Data), record.Position, err)
	}
}

func TestTrim(t *testing.T) {
	log := filled(t, vfs.NewMemory(), 2000)
	testkit.Check(t, log.Trim(log.Within(2000)))
	start, head := log.Bounds()
	if size := log.BytesAfter(0); start == 0 || head != 2000 || size > 2000 || size < 1000 {
		t.Fatalf("holds %d bytes from %d to %d", size, start, head)
	}
	expect(t, log.Read(start), start, head)
	if _, err := log.Read(start - 1).Next(); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("got %v", err)
	}
}

// Whatever a reader could see survives every later power cut, also one during recovery.
func TestPowerCuts(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		dir := vfs.NewMemory()
		var seen lsn.Position
		for range 10 {
			dir.FailAfter(rng.IntN(40))
			if log, err := Open(dir, Options{SegmentBytes: 500}); err == nil {
				start, head := log.Bounds()
				if head < seen {
					t.Fatalf("seed %d: the head went back from %d to %d", seed, seen, head)
				}
				expect(t, log.Read(start), start, head)
				for p := head + 10; log.Append(p, dataAt(p)) == nil; p += 10 {
					if rng.IntN(3) == 0 && errors.Join(log.Sync(), log.Trim(p/2)) != nil {
						break
					}
				}
				_, seen = log.Bounds()
			} else if !errors.Is(err, vfs.ErrPowerCut) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			dir = dir.PowerCut(rng)
		}
	}
}

func TestFullDisk(t *testing.T) {
	dir := vfs.NewMemory()
	log := filled(t, dir, 100)
	dir.SetCapacity(1)
	if err := errors.Join(log.Append(110, dataAt(110)), log.Sync()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	dir.SetCapacity(1 << 20)
	if log.Sync() == nil {
		t.Fatal("a sync succeeded after a failed write")
	}
	log, err := Open(dir, Options{})
	testkit.Check(t, err)
	expect(t, log.Read(0), 0, 100)
}

func TestOpenRefuses(t *testing.T) {
	first := newSegment(0).name()
	for name, test := range map[string]struct {
		offset int64
		data   []byte
		want   error
	}{
		"a damaged record": {100, []byte("rot"), ErrCorrupt},
		"a damaged header": {8, []byte{9}, ErrCorrupt},
		"a later version":  {0, fileHeader(segmentMagic, formatVersion+1), ErrVersion},
	} {
		dir := vfs.NewMemory()
		filled(t, dir, 1000)
		file, err := dir.Open(first)
		testkit.Check(t, err)
		_, err = file.WriteAt(test.data, test.offset)
		testkit.Check(t, err)
		if _, err := Open(dir, Options{}); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func writeText(dir vfs.Dir, text string) error {
	return WriteFile(dir, "f", func(w io.Writer) error { _, err := io.WriteString(w, text); return err })
}

func readText(dir vfs.Dir) (text string, err error) {
	err = ReadFile(dir, "f", func(r io.Reader) error { data, err := io.ReadAll(r); text = string(data); return err })
	return text, err
}

func TestFilesAreReplacedWhole(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		dir := vfs.NewMemory()
		testkit.Check(t, writeText(dir, "old"))
		dir.FailAfter(rng.IntN(7))
		failed := writeText(dir, "newer") != nil
		text, err := readText(dir.PowerCut(rng))
		if err != nil || text != "newer" && (!failed || text != "old") {
			t.Fatalf("seed %d: got %q and %v", seed, text, err)
		}
	}
}

func TestDamagedFile(t *testing.T) {
	dir := vfs.NewMemory()
	if _, err := readText(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("got %v", err)
	}
	testkit.Check(t, writeText(dir, "some text"))
	file, err := dir.Open("f")
	testkit.Check(t, err)
	_, err = file.WriteAt([]byte("X"), fileHeaderSize+5)
	testkit.Check(t, err)
	if err := ReadFile(dir, "f", func(io.Reader) error { return nil }); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// forgetful is a disk whose failed sync drops the pending writes, which reads still see.
type forgetful struct {
	vfs.Dir
	failing bool
	// lostFrom and lostTo bound the bytes that are not stored.
	lostFrom, lostTo int64
}

type forgetfulFile struct {
	vfs.File
	disk *forgetful
}

func (d *forgetful) Open(name string) (vfs.File, error) {
	file, err := d.Dir.Open(name)
	return forgetfulFile{file, d}, err
}

func (f forgetfulFile) WriteAt(p []byte, offset int64) (int, error) {
	if d, end := f.disk, offset+int64(len(p)); d.failing {
		d.lostFrom, d.lostTo = offset, end
	} else if offset <= d.lostFrom {
		d.lostFrom = max(d.lostFrom, end)
	}
	return f.File.WriteAt(p, offset)
}

func (f forgetfulFile) Sync() error {
	if f.disk.failing {
		return syscall.EIO
	}
	return f.File.Sync()
}

func TestRecoveryStoresWhatAFailedSyncDropped(t *testing.T) {
	disk := &forgetful{Dir: vfs.NewMemory()}
	filled(t, disk, 10)
	log, err := Open(disk, Options{})
	testkit.Check(t, err)
	disk.failing = true
	if err := errors.Join(log.Append(20, dataAt(20)), log.Sync()); !errors.Is(err, syscall.EIO) || disk.lostFrom >= disk.lostTo {
		t.Fatalf("got %v, want a record that is not stored", err)
	}
	disk.failing = false
	log, err = Open(disk, Options{})
	testkit.Check(t, err)
	expect(t, log.Read(0), 0, 20)
	if disk.lostFrom < disk.lostTo {
		t.Errorf("bytes %d to %d are served, and not stored", disk.lostFrom, disk.lostTo)
	}
}
