// Package changelog keeps records on disk in the order of their positions, and replaces whole files
// atomically. Everything that it writes carries a version and checksums.
package changelog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
)

// DefaultSegmentBytes is the size past which the log starts a new file.
const DefaultSegmentBytes = 16 << 20

// writeBufferBytes bounds the buffer of appended records. Larger data goes straight to the file.
const writeBufferBytes = 1 << 20

// Options configure a Log.
type Options struct {
	// Start is the position that a new log begins after. A log that exists ignores it.
	Start lsn.Position
	// SegmentBytes is the unit of trimming. Zero means DefaultSegmentBytes.
	SegmentBytes int64
}

// Log is a sequence of records with rising positions. Readers see only what has been synced.
//
// One goroutine at a time may call Append, Sync and Close. The other methods are safe to call from
// any goroutine, and never wait for a write. After a failed write the log refuses all others,
// because what the file holds is then unknown.
type Log struct {
	dir          vfs.Dir
	segmentBytes int64

	// These belong to the writer.
	file        vfs.File
	written     int64        // the length of file
	writtenBase lsn.Position // of its segment
	buffer      []byte
	unsynced    []pending
	appended    lsn.Position
	failure     error

	// cutAt asks for a new segment once the one being written reaches that position. Zero does not.
	cutAt atomic.Uint64

	// trimming keeps the removals of two calls to Trim in order.
	trimming sync.Mutex

	mu       sync.Mutex
	segments []*segment // never empty
	grown    chan struct{}
}

type pending struct {
	position lsn.Position
	size     int64
}

// Open recovers the log in a directory, or starts one. It cuts off a torn tail and syncs the rest,
// so that a second power cut cannot take back what is read now. Damage anywhere else is ErrCorrupt.
// Other files may share the directory.
func Open(dir vfs.Dir, options Options) (*Log, error) {
	segments, err := listSegments(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{dir: dir, segmentBytes: cmp.Or(options.SegmentBytes, DefaultSegmentBytes), segments: segments, grown: make(chan struct{})}
	if len(segments) == 0 {
		l.segments = []*segment{newSegment(options.Start)}
		l.file, err = l.last().create(dir, nil)
	} else {
		err = l.recover()
	}
	if err != nil {
		if l.file != nil {
			l.file.Close()
		}
		return nil, err
	}
	l.written, l.writtenBase, l.appended = l.last().size, l.last().base, l.last().head
	return l, nil
}

func (l *Log) recover() (err error) {
	for i, s := range l.segments {
		if i > 0 {
			l.file.Close()
			if previous := l.segments[i-1]; previous.head != s.base {
				return fmt.Errorf("%w: %s ends at %s, but the next segment starts after %s", ErrCorrupt, previous.name(), previous.head, s.base)
			}
		}
		if l.file, err = l.dir.Open(s.name()); err != nil {
			return err
		}
		if err := s.scan(l.file); err != nil {
			return err
		}
	}
	return errors.Join(l.file.Truncate(l.last().size), rewrite(l.file, l.last().size), l.file.Sync(), l.dir.Sync())
}

// rewrite writes the start of a file over itself. After a sync has failed, Linux still gives readers
// the bytes that it did not store, and no later sync stores them.
func rewrite(file vfs.File, size int64) error {
	_, err := io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, size), make([]byte, min(size, writeBufferBytes)))
	return err
}

// Remove deletes the log in a directory, which must not be open. If it is interrupted, what remains
// is the start of that log.
func Remove(dir vfs.Dir) error {
	segments, err := listSegments(dir)
	for i := len(segments) - 1; i >= 0 && err == nil; i-- {
		err = errors.Join(dir.Remove(segments[i].name()), dir.Sync())
	}
	return err
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

// Append adds a record whose data is the parts joined. It does not keep them.
func (l *Log) Append(position lsn.Position, parts ...[]byte) error {
	return l.AppendFrom(position, func(w io.Writer) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			_, err = w.Write(parts[i])
		}
		return err
	})
}

// AppendFrom adds a record of any size. It calls write twice, and must get the same data each time.
func (l *Log) AppendFrom(position lsn.Position, write func(io.Writer) error) error {
	if position <= l.appended {
		return fmt.Errorf("a record at %s cannot follow the one at %s", position, l.appended)
	}
	cutAt := lsn.Position(l.cutAt.Load())
	cut := cutAt <= l.appended && cutAt > l.writtenBase
	if size := l.written + int64(len(l.buffer)); (cut || size >= l.segmentBytes) && size > fileHeaderSize {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	var data digest
	if err := write(&data); err != nil {
		return err
	}
	l.buffer = appendRecordHeader(l.buffer, position, data)
	if err := write(appender{l}); l.failure == nil {
		l.failure = err
	}
	l.appended = position
	l.unsynced = append(l.unsynced, pending{position, recordHeaderSize + int64(data.size)})
	return l.failure
}

// appender takes the data of a record.
type appender struct{ *Log }

func (l appender) Write(data []byte) (int, error) {
	if len(l.buffer)+len(data) <= writeBufferBytes {
		l.buffer = append(l.buffer, data...)
	} else {
		l.flush()
		l.write(data)
	}
	return len(data), l.failure
}

func (l *Log) write(data []byte) {
	if l.failure == nil {
		_, l.failure = l.file.WriteAt(data, l.written)
		l.written += int64(len(data))
	}
}

func (l *Log) flush() {
	l.write(l.buffer)
	l.buffer = l.buffer[:0]
}

// Sync makes every appended record durable, and then visible to readers.
func (l *Log) Sync() error {
	if len(l.unsynced) == 0 {
		return l.failure
	}
	if l.flush(); l.failure == nil {
		l.failure = l.file.Sync()
	}
	if l.failure != nil {
		return l.failure
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, record := range l.unsynced {
		l.last().add(record.position, record.size)
	}
	l.unsynced = l.unsynced[:0]
	close(l.grown)
	l.grown = make(chan struct{})
	return nil
}

// rotate syncs the full segment before the next one exists, so only the last can ever be torn.
func (l *Log) rotate() error {
	if err := l.Sync(); err != nil {
		return err
	}
	next := newSegment(l.appended)
	file, err := next.create(l.dir, nil)
	if err != nil {
		l.failure = err
		return err
	}
	l.file.Close()
	l.file, l.written, l.writtenBase = file, next.size, next.base
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, next)
	return nil
}

// Cut gives the first position, from one on, at which a segment ends. If there is none yet, it has the
// segment being written end once it gets there.
func (l *Log) Cut(from lsn.Position) (end lsn.Position, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if s.base >= from {
			return s.base, true
		}
	}
	l.cutAt.Store(uint64(from))
	return 0, false
}

// Trim deletes the segments that hold nothing after a position, except the one being written.
func (l *Log) Trim(through lsn.Position) error {
	l.trimming.Lock()
	defer l.trimming.Unlock()
	for {
		l.mu.Lock()
		oldest := l.segments[0]
		if len(l.segments) == 1 || oldest.head > through {
			l.mu.Unlock()
			return nil
		}
		l.segments = l.segments[1:]
		l.mu.Unlock()
		// One sync for each, or a power cut could leave a hole in the log.
		if err := errors.Join(l.dir.Remove(oldest.name()), l.dir.Sync()); err != nil {
			return err
		}
	}
}

// Bounds says that the log holds every synced record after start, up to head.
func (l *Log) Bounds() (start, head lsn.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments[0].base, l.last().head
}

// BytesAfter returns about how many synced bytes follow a position. It errs on the high side.
func (l *Log) BytesAfter(position lsn.Position) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var bytes int64
	for _, s := range l.segments {
		if s.head > position {
			bytes += s.size - s.seek(max(position, s.base))
		}
	}
	return bytes
}

// Within returns the earliest position at which a Trim leaves at most that many bytes, or else just
// the segment being written.
func (l *Log) Within(bytes int64) lsn.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := len(l.segments) - 1
	for bytes -= l.segments[i].size; i > 0 && l.segments[i-1].size <= bytes; i-- {
		bytes -= l.segments[i-1].size
	}
	return l.segments[i].base
}

// Grown returns a channel that is closed when more records are synced. To follow the log, take the
// channel, read until Next reports the end, and then wait on it.
func (l *Log) Grown() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.grown
}

// Close releases the file. It does not sync.
func (l *Log) Close() error { return l.file.Close() }
