package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/base/wait"
)

// Disk is a directory of the real file system, locked against other processes.
type Disk struct {
	dir *os.File
}

// OpenDisk makes the directory if it is missing, and locks it until Close.
func OpenDisk(path string) (*Disk, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	parent, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	lock := func() error { return unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	if err := wait.Released(path, unix.EWOULDBLOCK, lock); err != nil {
		dir.Close()
		return nil, fmt.Errorf("cannot lock %s, which another process may be using: %w", path, err)
	}
	return &Disk{dir: dir}, nil
}

// awaitFile repeats a call while there is no file descriptor for it. Sockets use those up and give them
// back, so that is no failure of the disk until it has lasted for minutes.
func awaitFile[T any](open func() (T, error)) (T, error) {
	const limit, poll = 5 * time.Minute, 20 * time.Millisecond
	began := time.Now()
	for tries := 0; ; tries++ {
		opened, err := open()
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) || time.Since(began) > limit {
			return opened, err
		}
		if tries == 0 {
			slog.Warn("waiting for a file descriptor: raise the limit on open files", "error", err)
		}
		time.Sleep(poll)
	}
}

// Close releases the lock.
func (d *Disk) Close() error { return d.dir.Close() }

func (d *Disk) path(name string) string { return filepath.Join(d.dir.Name(), name) }

// Create implements Dir.
func (d *Disk) Create(name string) (File, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.open(name, os.O_CREATE|os.O_EXCL)
}

// Open implements Dir.
func (d *Disk) Open(name string) (File, error) { return d.open(name, 0) }

func (d *Disk) open(name string, flags int) (File, error) {
	file, err := awaitFile(func() (*os.File, error) { return os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600) })
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

// Rename implements Dir.
func (d *Disk) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements Dir.
func (d *Disk) Remove(name string) error { return os.Remove(d.path(name)) }

// List implements Dir.
func (d *Disk) List() ([]string, error) {
	entries, err := awaitFile(func() ([]os.DirEntry, error) { return os.ReadDir(d.dir.Name()) })
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Sync implements Dir.
func (d *Disk) Sync() error { return d.dir.Sync() }

type diskFile struct{ *os.File }

func (f diskFile) ReadAt(p []byte, offset int64) (int, error) {
	return nonblock.ReadAt(f.File, p, offset)
}

// Scatter says that a file will be read in small pieces, and in no order.
func Scatter(file File) {
	switch f := file.(type) {
	case watchedFile:
		Scatter(f.File)
	case diskFile:
		nonblock.Scatter(f.File)
	}
}

func (f diskFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
