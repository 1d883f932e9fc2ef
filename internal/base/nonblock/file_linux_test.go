package nonblock

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReadAtGivesAFileWhetherItIsCachedOrNot(t *testing.T) {
	const pieceBytes, pieces = 5000, 30
	want := make([]byte, pieces*pieceBytes)
	_, _ = rand.Read(want)
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.Write(want); errors.Join(err, file.Sync()) != nil {
		t.Fatal("the file was not written", err)
	}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(runtime.GC)
		readers.Go(func() {
			got := make([]byte, pieceBytes)
			for at := 0; at < len(want); at += pieceBytes {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				if n, err := ReadAt(file, got, int64(at)); err != nil || !bytes.Equal(got[:n], want[at:][:pieceBytes]) {
					t.Errorf("at %d it read %d other bytes: %v", at, n, err)
				}
			}
		})
	}
	readers.Wait()
	if n, err := ReadAt(file, make([]byte, 10), int64(len(want)-3)); n != 3 || !errors.Is(err, io.EOF) {
		t.Errorf("at the end it gave %d, %v", n, err)
	}
	file.Close()
	if _, err := ReadAt(file, make([]byte, 10), 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a closed file gave %v", err)
	}
}
