package image

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble builds, compresses and merges a block whole, which takes many times the size of its largest value. So a
// value of more than pieceBytes is stored as an empty one, and its pieces lie in a section that follows all keys.
// A piece's key is the value's in hexadecimal, which keeps their order, then a dash and a number. Piece 0 has the value's size.
const (
	pieceBytes    = 256 << 10
	piecesSection = "\xff\x00\x00\x00"
)

var errMissingPiece = errors.New("a large value lacks a piece")

// appendPiecePrefix appends what the keys of all of a value's pieces begin with.
func appendPiecePrefix(dst, key []byte) []byte {
	return append(hex.AppendEncode(append(dst, piecesSection...), key), '-')
}

// pieces is where those of the span's values lie.
func (s Span) pieces() Span {
	return Span{piecesSection + hex.EncodeToString([]byte(s.From)), piecesSection + hex.EncodeToString([]byte(s.To))}
}

func (s Span) bounds() *pebble.IterOptions {
	bounds := &pebble.IterOptions{UpperBound: []byte(s.To)}
	if s.From != "" {
		bounds.LowerBound = []byte(s.From)
	}
	return bounds
}

// cutter is the Writer that cuts large values, and removes the pieces of those that go.
type cutter struct {
	values, pieces Writer
	// old is at the first piece that may be of a key to come. It is nil once there is none.
	old    *pebble.Iterator
	files  *files
	prefix []byte
}

// cutting passes the changes that fill gives through a cutter.
func (d *database) cutting(values, pieces Writer, fill func(Writer) error) error {
	old, err := d.db.NewIter(Everything.pieces().bounds())
	if err != nil {
		return d.files.explain(err)
	}
	c := &cutter{values: values, pieces: pieces, old: old, files: d.files}
	defer c.moved(false)
	c.moved(old.First())
	return cmp.Or(fill(c), d.Err())
}

// moved follows each move of old. It lets go of it at its end, since it keeps files on the disk.
func (c *cutter) moved(found bool) {
	if !found && c.old != nil {
		_ = c.files.explain(c.old.Close()) // Err reports it.
		c.old = nil
	}
}

// seek gives the first old piece from a key on, or nil.
func (c *cutter) seek(key []byte) []byte {
	if c.old != nil && bytes.Compare(c.old.Key(), key) < 0 {
		c.moved(c.old.SeekGE(key))
	}
	if c.old == nil {
		return nil
	}
	return c.old.Key()
}

func (c *cutter) Set(key, value []byte) error {
	if len(value) <= pieceBytes {
		return cmp.Or(c.values.Set(key, value), c.deletePieces(key, 0))
	}
	c.prefix = appendPiecePrefix(c.prefix[:0], key)
	pieces := slices.AppendSeq([][]byte{binary.AppendUvarint(nil, uint64(len(value)))}, slices.Chunk(value, pieceBytes))
	for i, piece := range pieces {
		if err := c.pieces.Set(binary.BigEndian.AppendUint32(c.prefix, uint32(i)), piece); err != nil {
			return err
		}
	}
	return cmp.Or(c.values.Set(key, nil), c.deletePieces(key, len(pieces)))
}

func (c *cutter) Delete(key []byte) error {
	return cmp.Or(c.values.Delete(key), c.deletePieces(key, 0))
}

// deletePieces removes those of a key's old value, from a number on.
func (c *cutter) deletePieces(key []byte, from int) (err error) {
	if c.old == nil {
		return nil
	}
	c.prefix = appendPiecePrefix(c.prefix[:0], key)
	first := binary.BigEndian.AppendUint32(c.prefix, uint32(from))
	for c.prefix = first[:len(c.prefix)]; err == nil && bytes.HasPrefix(c.seek(first), c.prefix); c.moved(c.old.Next()) {
		err = c.pieces.Delete(c.old.Key())
	}
	return err
}

func (c *cutter) Clear(span Span) error {
	pieces := span.pieces()
	if first := c.seek([]byte(pieces.From)); first == nil || string(first) >= pieces.To {
		return c.values.Clear(span)
	}
	return cmp.Or(c.values.Clear(span), c.pieces.Clear(pieces))
}

// joiner is an iterator whose values are whole.
type joiner struct {
	*pebble.Iterator
	// pieces is of the same moment. It is nil until a value is empty.
	pieces         *pebble.Iterator
	prefix, joined []byte
}

func (j *joiner) close() {
	if j.Close(); j.pieces != nil {
		j.pieces.Close()
	}
}

// value is good until the next call.
func (j *joiner) value() ([]byte, error) {
	value, err := j.ValueAndErr()
	if err == nil && len(value) == 0 && j.pieces == nil {
		j.pieces, err = j.Clone(pebble.CloneOptions{IterOptions: Everything.pieces().bounds()})
	}
	if err != nil || len(value) > 0 {
		return value, err
	}
	j.prefix = appendPiecePrefix(j.prefix[:0], j.Key())
	if !j.pieces.SeekGE(j.prefix) || !bytes.HasPrefix(j.pieces.Key(), j.prefix) {
		return nil, j.pieces.Error()
	}
	piece, err := j.pieces.ValueAndErr()
	size, _ := binary.Uvarint(piece)
	for j.joined = slices.Grow(j.joined[:0], int(size)); err == nil && len(j.joined) < int(size); j.joined = append(j.joined, piece...) {
		if !j.pieces.Next() || !bytes.HasPrefix(j.pieces.Key(), j.prefix) {
			return nil, cmp.Or(j.pieces.Error(), errMissingPiece)
		}
		piece, err = j.pieces.ValueAndErr()
	}
	return j.joined, err
}
