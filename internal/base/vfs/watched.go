package vfs

import (
	"slices"
	"sync"
)

// Watched is a Dir that knows which calls, its files' included, have yet to return. A lost network
// volume gives no error: its calls merely never end.
type Watched struct {
	dir Dir

	mu    sync.Mutex
	calls uint64
	open  []uint64 // oldest first
}

// Watch wraps a directory.
func Watch(dir Dir) *Watched { return &Watched{dir: dir} }

// Oldest numbers the call that has lasted longest, or is zero if there is none. It never waits for the disk.
func (w *Watched) Oldest() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.open) == 0 {
		return 0
	}
	return w.open[0]
}

func (w *Watched) begin() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls++
	w.open = append(w.open, w.calls)
	return w.calls
}

func (w *Watched) end(call uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.open, call)
	w.open = slices.Delete(w.open, i, i+1)
}

func (w *Watched) watch(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w}, nil
}

// Create implements Dir.
func (w *Watched) Create(name string) (File, error) {
	defer w.end(w.begin())
	return w.watch(w.dir.Create(name))
}

// Open implements Dir.
func (w *Watched) Open(name string) (File, error) {
	defer w.end(w.begin())
	return w.watch(w.dir.Open(name))
}

// Rename implements Dir.
func (w *Watched) Rename(from, to string) error {
	defer w.end(w.begin())
	return w.dir.Rename(from, to)
}

// Remove implements Dir.
func (w *Watched) Remove(name string) error {
	defer w.end(w.begin())
	return w.dir.Remove(name)
}

// List implements Dir.
func (w *Watched) List() ([]string, error) {
	defer w.end(w.begin())
	return w.dir.List()
}

// Sync implements Dir.
func (w *Watched) Sync() error {
	defer w.end(w.begin())
	return w.dir.Sync()
}

type watchedFile struct {
	File
	dir *Watched
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.dir.end(f.dir.begin())
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.dir.end(f.dir.begin())
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Truncate(size int64) error {
	defer f.dir.end(f.dir.begin())
	return f.File.Truncate(size)
}

func (f watchedFile) Sync() error {
	defer f.dir.end(f.dir.begin())
	return f.File.Sync()
}
