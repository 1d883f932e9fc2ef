// Package vfs is the small part of a file system that logs and checkpoints need, so that they can
// also run on a disk that fails on demand.
package vfs

import "io"

// Dir is one flat directory. A file's bytes survive a power cut only after File.Sync, and its
// creation, renaming or removal only after Dir.Sync. Its methods are safe for concurrent use, and
// their errors match fs.ErrNotExist and syscall.ENOSPC where those apply.
type Dir interface {
	// Create makes an empty file, in place of any that has the name.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Rename replaces any file that has the new name.
	Rename(from, to string) error
	// Remove unlinks a file. Whoever has it open can go on reading.
	Remove(name string) error
	// List returns the names of the files, sorted.
	List() ([]string, error)
	Sync() error
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}
