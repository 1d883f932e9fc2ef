package vfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

// ErrPowerCut is what a Memory answers once its power has failed.
var ErrPowerCut = errors.New("the power failed")

// Memory is a Dir for tests. It keeps apart what was written and what was synced, and can lose
// power or fill up.
type Memory struct {
	mu       sync.Mutex
	files    map[string]*inode
	synced   map[string]*inode
	capacity int64
	// changesLeft counts down to a power failure.
	changesLeft int
}

type inode struct {
	data []byte
	// synced is the content at the last sync. It shares memory with data until that part changes.
	synced []byte
}

// NewMemory returns an empty directory with no limit on its size.
func NewMemory() *Memory {
	return &Memory{files: map[string]*inode{}, synced: map[string]*inode{}, capacity: math.MaxInt64, changesLeft: math.MaxInt}
}

// SetCapacity makes writes fail with ENOSPC when the files would together exceed bytes.
func (m *Memory) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// FailAfter lets that many more changes and syncs succeed. Later ones fail with ErrPowerCut.
func (m *Memory) FailAfter(changes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changesLeft = changes
}

// PowerCut ends the use of m, and returns what is found when the power is back. With a nil rng that
// is just what was synced. Otherwise each name and each file keeps a random part of its unsynced
// changes, and an unsynced tail may have a hole in it.
func (m *Memory) PowerCut(rng *rand.Rand) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changesLeft = 0
	after := NewMemory()
	names := maps.Clone(m.synced)
	maps.Copy(names, m.files)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		node := m.synced[name]
		if rng != nil && rng.IntN(2) == 0 {
			node = m.files[name]
		}
		if node != nil {
			data := node.survivor(rng)
			after.files[name] = &inode{data: data, synced: data}
		}
	}
	after.synced = maps.Clone(after.files)
	return after
}

func (n *inode) survivor(rng *rand.Rand) []byte {
	if rng == nil || rng.IntN(3) == 0 {
		return slices.Clone(n.synced)
	}
	unsynced := len(n.data) - len(n.synced)
	if unsynced <= 0 {
		return slices.Clone(n.data)
	}
	data := slices.Clone(n.data[:len(n.synced)+rng.IntN(unsynced+1)])
	if tail := data[len(n.synced):]; len(tail) > 0 && rng.IntN(3) == 0 {
		start := rng.IntN(len(tail))
		clear(tail[start : start+1+rng.IntN(len(tail)-start)])
	}
	return data
}

// Clone returns a backup of the files as they are now.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMemory()
	for name, node := range m.files {
		data := slices.Clone(node.data)
		clone.files[name] = &inode{data: data, synced: data}
	}
	clone.synced = maps.Clone(clone.files)
	return clone
}

// change runs an operation that a power failure can prevent.
func (m *Memory) change(operation func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.changesLeft <= 0 {
		return ErrPowerCut
	}
	m.changesLeft--
	return operation()
}

func missing(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist} }

// Create implements Dir.
func (m *Memory) Create(name string) (File, error) {
	node := &inode{}
	if err := m.change(func() error { m.files[name] = node; return nil }); err != nil {
		return nil, err
	}
	return &memoryFile{m, node}, nil
}

// Open implements Dir.
func (m *Memory) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[name] == nil {
		return nil, missing("open", name)
	}
	return &memoryFile{m, m.files[name]}, nil
}

// Rename implements Dir.
func (m *Memory) Rename(from, to string) error {
	return m.change(func() error {
		node := m.files[from]
		if node == nil {
			return missing("rename", from)
		}
		delete(m.files, from)
		m.files[to] = node
		return nil
	})
}

// Remove implements Dir.
func (m *Memory) Remove(name string) error {
	return m.change(func() error {
		if m.files[name] == nil {
			return missing("remove", name)
		}
		delete(m.files, name)
		return nil
	})
}

// List implements Dir.
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Sync implements Dir.
func (m *Memory) Sync() error {
	return m.change(func() error { m.synced = maps.Clone(m.files); return nil })
}

type memoryFile struct {
	dir  *Memory
	node *inode
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	n := copy(p, f.node.data[min(offset, int64(len(f.node.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// WriteAt writes as much as fits, as a real disk does when it fills.
func (f *memoryFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.dir.change(func() error {
		room := f.dir.capacity - offset
		for _, node := range f.dir.files {
			if node != f.node {
				room -= int64(len(node.data))
			}
		}
		n = int(max(0, min(room, int64(len(p)))))
		f.node.resize(max(len(f.node.data), int(offset)+n), int(offset))
		copy(f.node.data[offset:], p[:n])
		if n < len(p) {
			return &fs.PathError{Op: "write", Path: "memory", Err: syscall.ENOSPC}
		}
		return nil
	})
	return n, err
}

// resize sets the length, and makes the bytes from changeAt on safe to change.
func (n *inode) resize(size, changeAt int) {
	if changeAt < len(n.synced) {
		n.data = slices.Clone(n.data)
	}
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(0, size-len(n.data)))...)
}

func (f *memoryFile) Truncate(size int64) error {
	return f.dir.change(func() error { f.node.resize(int(size), int(size)); return nil })
}

func (f *memoryFile) Sync() error {
	return f.dir.change(func() error { f.node.synced = f.node.data; return nil })
}

func (f *memoryFile) Size() (int64, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *memoryFile) Close() error { return nil }
