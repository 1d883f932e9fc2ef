package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// This is the stand-in's checkpoint. Nodes keep an image instead: see record.go.
//
// A checkpoint is checkpointMagic, a byte for its format, and then frames. A frame is the size of
// its body, a CRC-32C of all bodies so far, and the body, so frames cannot go missing or swap.
//
// The first body is the position, its NowMicros and the catalog's document. Each later one is a table's ID and
// rows, each after its size. An empty body ends the checkpoint. Indexes are built again on reading.
const (
	checkpointMagic  = "fanlight tables\n"
	checkpointFormat = 1

	frameHeaderBytes = 8
	frameBytes       = 1 << 20 // the size at which a frame of rows ends
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("it is damaged")
)

// WriteTo writes a checkpoint of the snapshot, beside the store's writer.
func (s Snapshot) WriteTo(w io.Writer) (int64, error) {
	document, err := s.Catalog().Encode()
	if err != nil {
		return 0, err
	}
	out := frameWriter{w: w}
	out.write(append([]byte(checkpointMagic), checkpointFormat))
	body := binary.LittleEndian.AppendUint64(nil, uint64(s.position))
	body = binary.LittleEndian.AppendUint64(body, uint64(s.store.nowAt(s.position)))
	out.frame(append(body, document...))
	for _, table := range s.Catalog().Tables {
		body = binary.AppendUvarint(body[:0], uint64(table.ID))
		start := len(body)
		err := s.store.each(s.schema.views[table.ID], s.position, func(row value.Row) bool {
			if body = append(binary.AppendUvarint(body, uint64(len(row))), row...); len(body) >= frameBytes {
				out.frame(body)
				body = body[:start]
			}
			return out.err == nil
		})
		if err != nil {
			return out.written, err
		}
		if len(body) > start {
			out.frame(body)
		}
	}
	out.frame(nil)
	return out.written, out.err
}

// frameWriter remembers its first error, and writes nothing after it.
type frameWriter struct {
	w        io.Writer
	checksum uint32
	written  int64
	err      error
}

func (f *frameWriter) write(data []byte) {
	if f.err == nil && len(data) > 0 {
		var n int
		n, f.err = f.w.Write(data)
		f.written += int64(n)
	}
}

func (f *frameWriter) frame(body []byte) {
	f.checksum = crc32.Update(f.checksum, castagnoli, body)
	f.write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), f.checksum))
	f.write(body)
}

// ReadFrom makes a store from what Snapshot.WriteTo wrote. It reads no byte beyond that.
func ReadFrom(r io.Reader, options Options) (*Store, error) {
	loader, err := readCheckpoint(&frameReader{r: r}, options)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	return loader.Finish()
}

func readCheckpoint(in *frameReader, options Options) (*Loader, error) {
	loader, err := readHead(in, options)
	if err != nil {
		return nil, err
	}
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for {
		body, err := in.frame()
		if len(body) == 0 {
			return loader, errors.Join(err, decoders.Wait())
		}
		decoders.Go(func() error {
			defer bodies.Put(&body)
			return loader.addFrame(body)
		})
	}
}

func readHead(in *frameReader, options Options) (*Loader, error) {
	var head [len(checkpointMagic) + 1]byte
	if _, err := io.ReadFull(in.r, head[:]); err != nil {
		return nil, err
	}
	if string(head[:len(checkpointMagic)]) != checkpointMagic {
		return nil, errDamaged
	}
	if format := head[len(checkpointMagic)]; format != checkpointFormat {
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", format, checkpointFormat)
	}
	body, err := in.frame()
	if err != nil {
		return nil, err
	}
	if len(body) < 16 {
		return nil, errDamaged
	}
	c, err := catalog.Decode(body[16:])
	if err != nil {
		return nil, err
	}
	loader := NewLoader(c, lsn.Position(binary.LittleEndian.Uint64(body)), options)
	loader.nowMicros = int64(binary.LittleEndian.Uint64(body[8:]))
	return loader, nil
}

func (l *Loader) addFrame(body []byte) error {
	table, size := binary.Uvarint(body)
	if size <= 0 || table > math.MaxUint32 {
		return errDamaged
	}
	var rows []value.Row
	for body = body[size:]; len(body) > 0; {
		length, size := binary.Uvarint(body)
		if size <= 0 || length > uint64(len(body)-size) {
			return errDamaged
		}
		row := value.Row(tree.Borrow(body[size:][:length]))
		if err := value.CheckRow(row); err != nil {
			return err
		}
		rows, body = append(rows, row), body[size+len(row):]
	}
	l.Add(catalog.TableID(table), rows...)
	return nil
}

type frameReader struct {
	r        io.Reader
	checksum uint32
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// frame gives the next body, which is empty at the end or with an error.
func (f *frameReader) frame() ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(f.r, header[:]); err != nil {
		return nil, err
	}
	// The buffer grows as bytes arrive, so a damaged size cannot take much memory.
	body := bytes.NewBuffer((*bodies.Get().(*[]byte))[:0])
	if _, err := io.CopyN(body, f.r, int64(binary.LittleEndian.Uint32(header[:]))); err != nil {
		return nil, err
	}
	if f.checksum = crc32.Update(f.checksum, castagnoli, body.Bytes()); f.checksum != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errDamaged
	}
	return body.Bytes(), nil
}
