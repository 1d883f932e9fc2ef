package image

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// These are Pebble's names for its sorted files, its lists of them, and the files that name the current list and the format.
const sortedSuffix, manifestPrefix, markerPrefix = ".sst", "MANIFEST-", "marker."

// files is Pebble's file system: the files of a vfs.Dir that have a prefix. So a stalled call is
// noticed as the log's would be, and tests can fail any call.
//
// Pebble ends the process, or panics, if it cannot write its manifest or sync its directory. So it is not
// told. The first failure stops all changes to the disk, as a crash would. From then on writing a sorted
// file fails, which Pebble can bear, and other changes seem to succeed. Callers must check err.
type files struct {
	dir    vfs.Dir
	prefix string

	failure atomic.Pointer[error]
	// working ends at the first failure.
	working    context.Context
	endWorking context.CancelFunc
	// changing is held for reading during each change.
	changing sync.RWMutex
}

func newFiles(dir vfs.Dir, prefix string) *files {
	f := &files{dir: dir, prefix: prefix}
	f.working, f.endWorking = context.WithCancel(context.Background())
	return f
}

// Pebble makes an empty log even if it is told to keep none. That must not look like a part of the node's.
const logSuffix, walSuffix = ".log", ".wal"

func (f *files) onDisk(name string) string {
	return f.prefix + strings.Replace(name, logSuffix, walSuffix, 1)
}

func (f *files) stop(err error) {
	f.failure.CompareAndSwap(nil, &err)
	f.endWorking()
}

// settle waits for the changes that began before stop.
func (f *files) settle() {
	f.changing.Lock()
	defer f.changing.Unlock()
}

func (f *files) err() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// explain takes an error from Pebble for damage, unless the disk failed first.
func (f *files) explain(err error) error {
	if err != nil {
		f.stop(fmt.Errorf("%w: %s", ErrDamaged, err.Error())) // A missing file must not match fs.ErrNotExist.
	}
	return f.err()
}

// change does something to a file unless changes have stopped, and gives the error that Pebble may see.
func (f *files) change(name string, do func() error) error {
	f.changing.RLock()
	defer f.changing.RUnlock()
	if f.err() == nil {
		if err := do(); err != nil {
			f.stop(err)
		}
	}
	if strings.HasSuffix(name, sortedSuffix) {
		return f.err()
	}
	return nil
}

// noteRead tells a disk that cannot be read from a file that is short or missing.
func (f *files) noteRead(err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		f.stop(err)
	}
	return err
}

func (f *files) removeStaged(prefix string) error {
	return f.removeAll(func(name string) bool { return strings.HasPrefix(name, prefix) })
}

func (f *files) removeAll(unwanted func(name string) bool) error {
	names, err := f.List("")
	for _, name := range names {
		if err == nil && unwanted(name) {
			err = f.dir.Remove(f.onDisk(name))
		}
	}
	return err
}

// beforeMarker orders a marker's move, which Pebble expects of the file system: first what the new
// marker names, then that marker, and then the old one's removal.
func (f *files) beforeMarker(name string) error {
	if strings.HasPrefix(name, markerPrefix) {
		return f.dir.Sync()
	}
	return nil
}

func (f *files) Create(name string, _ pebblefs.DiskWriteCategory) (pebblefs.File, error) {
	created := &file{files: f, name: name}
	err := f.change(name, func() (err error) {
		if err := f.beforeMarker(name); err != nil {
			return err
		}
		opened, err := f.dir.Create(f.onDisk(name))
		if err == nil {
			created.open = opened
		}
		return err
	})
	if err != nil {
		created.Close()
		return nil, err
	}
	return created, nil
}

func (f *files) Open(name string, options ...pebblefs.OpenOption) (pebblefs.File, error) {
	opened, err := f.dir.Open(f.onDisk(name))
	if err != nil {
		return nil, f.noteRead(err)
	}
	if slices.Contains(options, pebblefs.RandomReadsOption) { // For a long scan, Pebble opens the file again.
		vfs.Scatter(opened)
	}
	return &file{files: f, name: name, open: opened}, nil
}

func (f *files) OpenDir(string) (pebblefs.File, error) { return directory{&file{files: f}}, nil }

func (f *files) Remove(name string) error {
	_ = f.change(name, func() error {
		err := f.beforeMarker(name)
		if err == nil {
			err = f.dir.Remove(f.onDisk(name))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return nil
}

func (f *files) Rename(from, to string) error {
	return f.change(to, func() error { return f.dir.Rename(f.onDisk(from), f.onDisk(to)) })
}

// Link moves the file. Pebble links only the staged files that it takes in, and then removes them.
func (f *files) Link(from, to string) error { return f.Rename(from, to) }

func (f *files) List(string) (names []string, err error) {
	all, err := f.dir.List()
	for _, name := range all {
		if own, found := strings.CutPrefix(name, f.prefix); found {
			names = append(names, strings.Replace(own, walSuffix, logSuffix, 1))
		}
	}
	return names, f.noteRead(err)
}

func (f *files) Stat(name string) (pebblefs.FileInfo, error) {
	if name == "" || name == "." {
		return fileInfo{mode: fs.ModeDir}, nil
	}
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return opened.Stat()
}

// Lock has nothing to do, since the node has locked the whole directory.
func (*files) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (*files) MkdirAll(string, fs.FileMode) error { return nil }
func (*files) PathBase(name string) string        { return path.Base(name) }
func (*files) PathJoin(parts ...string) string    { return path.Join(parts...) }
func (*files) PathDir(name string) string         { return path.Dir(name) }
func (*files) Unwrap() pebblefs.FS                { return nil }
func (*files) RemoveAll(string) error             { return errors.ErrUnsupported }

func (*files) GetDiskUsage(string) (pebblefs.DiskUsage, error) {
	return pebblefs.DiskUsage{}, pebblefs.ErrUnsupported
}

func (*files) OpenReadWrite(string, pebblefs.DiskWriteCategory, ...pebblefs.OpenOption) (pebblefs.File, error) {
	return nil, errors.ErrUnsupported
}

func (*files) ReuseForWrite(string, string, pebblefs.DiskWriteCategory) (pebblefs.File, error) {
	return nil, errors.ErrUnsupported
}
