package changelog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

const (
	temporarySuffix = ".tmp"
	// syncEveryBytes keeps a large file from piling up dirty pages, which the log's next sync would
	// have to wait for.
	syncEveryBytes = 1 << 20
	checksumSize   = 4
)

// WriteFile replaces a file, such as a checkpoint, with what write produces. After a failure or a
// power cut the file is the old one or the new one, whole. Calls for one name must not overlap.
func WriteFile(dir vfs.Dir, name string, write func(io.Writer) error) error {
	temporary := name + temporarySuffix
	file, err := dir.Create(temporary)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = fill(file, write); err == nil {
		err = publish(dir, file, temporary, name)
	}
	if err != nil {
		_ = dir.Remove(temporary) // Only to free the space: the next call replaces it anyway.
	}
	return err
}

// Discard removes a file if it is there, and whatever an interrupted WriteFile left of it. It does not sync.
func Discard(dir vfs.Dir, name string) error {
	names, err := dir.List()
	for _, found := range names {
		if err == nil && (found == name || found == name+temporarySuffix) {
			err = dir.Remove(found)
		}
	}
	return err
}

func fill(file vfs.File, write func(io.Writer) error) error {
	sink := &syncingWriter{file: file}
	buffered := bufio.NewWriterSize(sink, readBufferBytes)
	if _, err := buffered.Write(fileHeader(wholeFileMagic, formatVersion)); err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	if err := write(io.MultiWriter(buffered, sum)); err != nil {
		return err
	}
	if _, err := buffered.Write(binary.LittleEndian.AppendUint32(nil, sum.Sum32())); err != nil {
		return err
	}
	return buffered.Flush()
}

// publish gives a finished file its name, durably.
func publish(dir vfs.Dir, file vfs.File, temporary, name string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := dir.Rename(temporary, name); err != nil {
		return err
	}
	return dir.Sync()
}

type syncingWriter struct {
	file           vfs.File
	offset, synced int64
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.offset)
	if w.offset += int64(n); err == nil && w.offset-w.synced >= syncEveryBytes {
		w.synced, err = w.offset, w.file.Sync()
	}
	return n, err
}

// FileReader reads what WriteFile wrote. It goes on working if the file is replaced.
type FileReader struct {
	name      string
	file      vfs.File
	content   *io.SectionReader
	sum, want uint32
}

// OpenFile opens a file that WriteFile made. The error matches fs.ErrNotExist if there is none.
func OpenFile(dir vfs.Dir, name string) (*FileReader, error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	r := &FileReader{name: name, file: file}
	if err := r.start(); err != nil {
		file.Close()
		return nil, err
	}
	return r, nil
}

func (r *FileReader) start() error {
	if err := checkFileHeader(r.file, r.name, wholeFileMagic); err != nil {
		return err
	}
	size, err := r.file.Size()
	if err != nil {
		return err
	}
	if size < fileHeaderSize+checksumSize {
		return fmt.Errorf("%w: %s is cut short", ErrCorrupt, r.name)
	}
	var want [checksumSize]byte
	_, err = r.file.ReadAt(want[:], size-checksumSize)
	r.want = binary.LittleEndian.Uint32(want[:])
	r.content = io.NewSectionReader(r.file, fileHeaderSize, size-fileHeaderSize-checksumSize)
	return err
}

// Size is the length of the content.
func (r *FileReader) Size() int64 { return r.content.Size() }

// Read is not buffered. If the content is damaged, it ends with ErrCorrupt in place of io.EOF.
func (r *FileReader) Read(p []byte) (int, error) {
	n, err := r.content.Read(p)
	r.sum = crc32.Update(r.sum, castagnoli, p[:n])
	if errors.Is(err, io.EOF) && r.sum != r.want {
		err = fmt.Errorf("%w: %s has a bad checksum", ErrCorrupt, r.name)
	}
	return n, err
}

// Close releases the file.
func (r *FileReader) Close() error { return r.file.Close() }

// ReadFile passes the content of a file to read, buffered, and then checks all of it. So what read
// built must not be used unless the error is nil.
func ReadFile(dir vfs.Dir, name string, read func(io.Reader) error) error {
	file, err := OpenFile(dir, name)
	if err != nil {
		return err
	}
	defer file.Close()
	readErr := read(bufio.NewReaderSize(file, readBufferBytes))
	if _, err := io.Copy(io.Discard, file); err != nil {
		return err
	}
	return readErr
}
