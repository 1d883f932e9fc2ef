// Package spool keeps bytes on disk for as long as something in memory refers to them.
//
// A spool's file has no name, and the collector closes it with its last piece. So pieces can be shared
// like any immutable value, and a crash leaves nothing to clean up.
package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// ErrDisk is in every error of this package.
var ErrDisk = errors.New("cannot keep a large transaction on disk")

// name is what each file is called for a moment, while naming is held.
const name = "spool.tmp"

var (
	naming     sync.Mutex
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Spool is a file that only grows. It is safe for concurrent use.
type Spool struct {
	dir vfs.Dir

	mu   sync.Mutex
	file vfs.File
	size int64
}

// New makes a spool, which creates its file at the first Put.
func New(dir vfs.Dir) *Spool { return &Spool{dir: dir} }

// Put writes data, which it does not keep.
func (s *Spool) Put(data []byte) (Piece, error) {
	file, offset, err := s.reserve(len(data))
	if err == nil {
		_, err = file.WriteAt(data, offset)
	}
	if err != nil {
		return Piece{}, fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return At(file, offset, data), nil
}

func (s *Spool) reserve(bytes int) (file vfs.File, offset int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		naming.Lock()
		defer naming.Unlock()
		if file, err = s.dir.Create(name); err != nil {
			return nil, 0, err
		}
		if err := s.dir.Remove(name); err != nil {
			return nil, 0, err
		}
		s.file = file
	}
	offset, s.size = s.size, s.size+int64(bytes)
	return s.file, offset, nil
}

// Piece is some bytes in a file. The zero Piece has none.
type Piece struct {
	file   io.ReaderAt
	offset int64
	size   int
	sum    uint32
}

// At is the piece for data that a file holds at an offset, and always will.
func At(file io.ReaderAt, offset int64, data []byte) Piece {
	return Piece{file, offset, len(data), crc32.Checksum(data, castagnoli)}
}

// Size is the number of bytes.
func (p Piece) Size() int { return p.size }

// Read gives the bytes, in the memory of a buffer that it grows as needed.
func (p Piece) Read(buffer *[]byte) ([]byte, error) {
	data := slices.Grow((*buffer)[:0], p.size)[:p.size]
	*buffer = data
	if n, err := p.file.ReadAt(data, p.offset); n < p.size {
		return nil, fmt.Errorf("%w: %w", ErrDisk, err)
	}
	if crc32.Checksum(data, castagnoli) != p.sum {
		return nil, fmt.Errorf("%w: other bytes came back than were written", ErrDisk)
	}
	return data, nil
}
