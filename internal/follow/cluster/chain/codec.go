package chain

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// MaxBytes bounds a part, and a batch without its parts. It keeps a damaged length from being believed.
const MaxBytes = 32 << 30

// ErrMalformed says that bytes are not a batch.
var ErrMalformed = errors.New("malformed batch")

// Encode returns the batch's bytes in two pieces, of which the first is appended to dst. The log file
// and the peer protocol each give the version of this format. No part may be shelved.
func (b *Batch) Encode(dst []byte) (header, body []byte) {
	return b.appendHeader(dst, func(dst []byte, part *entry.Part) []byte { return appendField(dst, part.Bytes) }), b.body
}

// EncodeLarge writes the same bytes for any batch, with one part in memory at a time.
func (b *Batch) EncodeLarge(w io.Writer) (err error) {
	write := func(data []byte) {
		if err == nil {
			_, err = w.Write(data)
		}
	}
	var buffer []byte
	rest := b.appendHeader(nil, func(dst []byte, part *entry.Part) []byte {
		var data []byte
		if err == nil {
			data, err = part.Load(&buffer)
		}
		write(binary.AppendUvarint(dst, uint64(len(data))))
		write(data)
		return dst[:0]
	})
	write(rest)
	write(b.body)
	return err
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func (b *Batch) appendHeader(dst []byte, appendPart func([]byte, *entry.Part) []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(b.Prev.Position))
	dst = binary.AppendUvarint(dst, uint64(b.Prev.CommitMicros))
	dst = binary.AppendUvarint(dst, b.Prev.Hash)
	dst = binary.AppendUvarint(dst, uint64(b.plainBytes))
	dst = binary.AppendUvarint(dst, uint64(len(b.Parts)))
	for _, part := range b.Parts {
		dst = appendPart(dst, part)
	}
	dst = binary.AppendUvarint(dst, uint64(len(b.Items)))
	last := Item{Position: b.Prev.Position, CommitMicros: b.Prev.CommitMicros}
	for _, item := range b.Items {
		if item.reader != 0 { // No item is at a distance of zero from the one before.
			dst = binary.AppendUvarint(append(dst, 0), item.reader)
		}
		dst = binary.AppendUvarint(dst, uint64(item.Position-last.Position))
		// Timestamps can step back. The difference then wraps around, here and in Decode.
		dst = binary.AppendUvarint(dst, uint64(item.CommitMicros-last.CommitMicros))
		dst = binary.AppendUvarint(dst, uint64(item.bytes))
		dst = binary.AppendUvarint(dst, uint64(item.parts))
		last = item
	}
	return appendField(dst, b.Catalog)
}

// Decode reads the two pieces of Encode, joined. The batch keeps data.
func Decode(data []byte) (*Batch, error) {
	return decode(data, func(d *decoder) *entry.Part { return &entry.Part{Bytes: d.field()} })
}

// DecodeLarge is Decode for bytes in a file, where it leaves the parts.
func DecodeLarge(file *io.SectionReader) (*Batch, error) {
	source := io.NewSectionReader(file, 0, file.Size())
	buffered := bufio.NewReader(source)
	// others is the batch with empty parts, whose count is its fifth number.
	var others, data []byte
	var count uint64
	for range 5 {
		var err error
		if count, err = readNumber(buffered, math.MaxUint64); err != nil {
			return nil, err
		}
		others = binary.AppendUvarint(others, count)
	}
	var parts []*entry.Part
	for range count {
		size, err := readNumber(buffered, uint64(file.Size()))
		if err != nil {
			return nil, err
		}
		ahead, _ := source.Seek(0, io.SeekCurrent) // It cannot fail.
		offset := ahead - int64(buffered.Buffered())
		data = slices.Grow(data[:0], int(size))[:size]
		if _, err := io.ReadFull(buffered, data); err != nil {
			return nil, malformed(err)
		}
		parts, others = append(parts, entry.ShelvedPart(spool.At(file, offset, data))), append(others, 0)
	}
	rest, err := io.ReadAll(buffered)
	if err != nil {
		return nil, err
	}
	return decode(append(others, rest...), func(d *decoder) (part *entry.Part) {
		d.field()
		part, parts = parts[0], parts[1:]
		return part
	})
}

func readNumber(source *bufio.Reader, limit uint64) (uint64, error) {
	data, err := source.Peek(binary.MaxVarintLen64)
	number, size := binary.Uvarint(data)
	if size <= 0 || number > limit {
		return 0, malformed(err)
	}
	_, err = source.Discard(size)
	return number, err
}

// malformed takes the reason why bytes were not as expected, which may be the disk's.
func malformed(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrMalformed
	}
	return err
}

func decode(data []byte, readPart func(*decoder) *entry.Part) (*Batch, error) {
	d := decoder{rest: data}
	b := &Batch{Prev: Mark{lsn.Position(d.number()), int64(d.number()), d.number()}}
	b.plainBytes = d.size(MaxBytes)
	for range d.size(len(d.rest)) {
		b.Parts = append(b.Parts, readPart(&d))
	}
	b.Items = make([]Item, d.size(len(d.rest)/4))
	last, total, parts := Item{Position: b.Prev.Position, CommitMicros: b.Prev.CommitMicros}, 0, len(b.Parts)
	for i := range b.Items {
		distance, reader := d.number(), uint64(0)
		if distance == 0 {
			reader, distance = d.number(), d.number()
		}
		item := Item{last.Position + lsn.Position(distance), last.CommitMicros + int64(d.number()), d.size(MaxBytes - total), d.size(parts), reader}
		d.failed = d.failed || item.Position <= last.Position
		b.Items[i], last, total, parts = item, item, total+item.bytes, parts-item.parts
	}
	b.Catalog = d.field()
	b.body = d.rest
	if d.failed || len(b.Items) == 0 || b.plainBytes == 0 && total > len(b.body) || b.plainBytes > 0 && total > b.plainBytes {
		return nil, ErrMalformed
	}
	b.seal()
	return b, nil
}

type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) number() uint64 {
	number, n := binary.Uvarint(d.rest)
	d.failed = d.failed || n <= 0
	d.rest = d.rest[max(n, 0):]
	return number
}

func (d *decoder) field() (field []byte) {
	size := d.size(MaxBytes)
	if d.failed = d.failed || size > len(d.rest); !d.failed {
		field, d.rest = d.rest[:size], d.rest[size:]
	}
	return field
}

func (d *decoder) size(limit int) int {
	size := d.number()
	if size > uint64(limit) {
		d.failed = true
		return 0
	}
	return int(size)
}
