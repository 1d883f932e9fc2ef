package chain

import (
	"encoding/binary"
	"errors"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
)

// MaxBytes bounds a batch, encoded or not. It keeps a damaged length from being believed.
const MaxBytes = 32 << 30

// ErrMalformed says that bytes are not a batch.
var ErrMalformed = errors.New("malformed batch")

// Encode returns the batch's bytes in two pieces, of which the first is appended to dst. The log file
// and the peer protocol each give the version of this format.
func (b *Batch) Encode(dst []byte) (header, body []byte) {
	return b.appendHeader(dst, func(dst []byte, part *entry.Part) []byte { return appendField(dst, part.Bytes) }), b.body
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
