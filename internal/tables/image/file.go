package image

import (
	"io/fs"
	"time"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// file is one of files. It is either read or written.
type file struct {
	files *files
	name  string
	// open is nil if the file was made after changes had stopped.
	open   vfs.File
	offset int64
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.open.ReadAt(p, offset)
	return n, f.files.noteRead(err)
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 {
		return n, nil // The next call meets the error again.
	}
	return 0, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	err := f.files.change(f.name, func() error {
		_, err := f.open.WriteAt(p, offset)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) Sync() error { return f.files.change(f.name, func() error { return f.open.Sync() }) }

func (f *file) SyncData() error                     { return f.Sync() }
func (f *file) SyncTo(int64) (full bool, err error) { return true, f.Sync() }
func (*file) Preallocate(_, _ int64) error          { return nil }
func (*file) Prefetch(_, _ int64) error             { return nil }
func (*file) Fd() uintptr                           { return pebblefs.InvalidFd }

func (f *file) Stat() (pebblefs.FileInfo, error) {
	if f.open == nil {
		return fileInfo{name: f.name, size: f.offset}, nil
	}
	size, err := f.open.Size()
	return fileInfo{name: f.name, size: size}, f.files.noteRead(err)
}

func (f *file) Close() error {
	if f.open != nil {
		_ = f.open.Close() // All that counts was synced.
	}
	return nil
}

// directory is what Pebble syncs to make names last.
type directory struct{ *file }

func (d directory) Sync() error { return d.files.change("", d.files.dir.Sync) }

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (i fileInfo) Name() string              { return i.name }
func (i fileInfo) Size() int64               { return i.size }
func (i fileInfo) Mode() fs.FileMode         { return i.mode }
func (i fileInfo) IsDir() bool               { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time          { return time.Time{} }
func (fileInfo) Sys() any                    { return nil }
func (fileInfo) DeviceID() pebblefs.DeviceID { return pebblefs.DeviceID{} }
