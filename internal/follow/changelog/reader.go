package changelog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
)

// Reader goes through a log's synced records while the log grows. It is for one goroutine.
type Reader struct {
	log   *Log
	after lsn.Position

	segment     *segment
	file        vfs.File
	source      *bufio.Reader // gives the bytes of file from offset to end
	offset, end int64
	// lent is set if a record refers to file. The collector then closes it.
	lent bool
}

// Read returns a reader of the records after a position, which need not be a record's own.
func (l *Log) Read(after lsn.Position) *Reader {
	return &Reader{log: l, after: after, source: bufio.NewReaderSize(nil, readBufferBytes)}
}

// Next returns the next record, whose data the caller may keep. It returns io.EOF while there is
// none, and can then be called again. It returns ErrTrimmed if the record is gone.
func (r *Reader) Next() (Record, error) {
	for {
		if r.offset == r.end {
			if err := r.extend(); err != nil {
				return Record{}, err
			}
		}
		record, err := readRecord(r.source, r.end-r.offset, nil)
		if err != nil {
			return Record{}, fmt.Errorf("reading %s: %w", r.segment.name(), err)
		}
		r.offset += record.size()
		if record.Position > r.after {
			r.after = record.Position
			if record.dataBytes > maxHeldBytes {
				record.Large, r.lent = io.NewSectionReader(r.file, r.offset-record.dataBytes, record.dataBytes), true
			}
			return record, nil
		}
	}
}

// extend points the source at the synced bytes that come next.
func (r *Reader) extend() error {
	s, offset, end, err := r.log.locate(r.after)
	if err != nil {
		return err
	}
	if s != r.segment {
		file, err := r.log.dir.Open(s.name())
		if errors.Is(err, fs.ErrNotExist) {
			return ErrTrimmed
		}
		if err != nil {
			return err
		}
		r.Close()
		r.segment, r.file, r.offset, r.lent = s, file, offset, false
	}
	r.end = end
	r.source.Reset(io.NewSectionReader(r.file, r.offset, r.end-r.offset))
	return nil
}

// locate returns the segment and the span of it in which the first record after a position lies.
func (l *Log) locate(after lsn.Position) (s *segment, offset, end int64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if after < l.segments[0].base {
		return nil, 0, 0, ErrTrimmed
	}
	if after >= l.last().head {
		return nil, 0, 0, io.EOF
	}
	s = l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].head > after })]
	return s, s.seek(after), s.size, nil
}

// Close releases the reader's file.
func (r *Reader) Close() {
	if r.file != nil && !r.lent {
		r.file.Close()
	}
}
