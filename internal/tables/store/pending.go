package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// pendingOps is a transaction's ops on one table, which wait in the image for its rewrite. Each is filed under its
// row's name and its place among them, so a scan meets them in the order of the rows. Filing them reads nothing.
type pendingOps struct {
	// number is 0 while there are none.
	number tableNumber
	count  uint64
}

const placeBytes, keySizeBytes = 8, 4

// name tells a row from all others as the log does, also from those whose keys clash with its own. Names order as
// primary keys do. In a table without a key, all copies of a row share one, and a few other rows may.
func (v *view) name(b *batch, row value.Row) string {
	if v.primary.keyless {
		return v.hashOf(b, row)
	}
	start := len(b.text)
	keyBytes := len(v.primary.key(b, v, row, none))
	if !v.exact && v.mayClash(row) {
		b.text = v.appendExactly(b.text, row, v.definition.Key)
	}
	b.text = binary.BigEndian.AppendUint32(b.text, uint32(keyBytes))
	return tree.Borrow(b.text[start:])
}

// keyIn gives the primary key that a name begins with, in a table that has a key.
func keyIn(name string) string {
	return name[:binary.BigEndian.Uint32([]byte(name[len(name)-keySizeBytes:]))]
}

// pendingOp is what happens at one key. An update of the key is a delete, and an insert that has movedFrom.
type pendingOp struct {
	key, place, movedFrom string
	kind                  entry.OpKind
	row                   value.Row
}

func (op *pendingOp) appendValue(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, byte(op.kind)), uint64(len(op.movedFrom)))
	return append(append(dst, op.movedFrom...), op.row...)
}

// readPendingOp borrows an entry's memory.
func readPendingOp(key, stored []byte) pendingOp {
	size, n := binary.Uvarint(stored[1:])
	name, rest := tree.Borrow(key[rowPrefixBytes:]), tree.Borrow(stored[1+n:])
	end := len(name) - placeBytes
	return pendingOp{key: name[:end], place: name[end:], movedFrom: rest[:size], kind: entry.OpKind(stored[0]), row: value.Row(rest[size:])}
}

// add files the next ops.
func (p *pendingOps) add(to image.Image, v *view, ops []*entry.Op) error {
	if v.primary.keyless {
		logged := ops
		ops = make([]*entry.Op, 0, len(logged))
		err := v.split(logged, func(row value.Row, copies int) {
			if copies > 0 {
				ops = append(ops, &entry.Op{Kind: entry.Insert, New: row})
			} else {
				ops = append(ops, &entry.Op{Kind: entry.Delete, Old: row})
			}
		})
		if err != nil {
			return err
		}
	}
	return unavailable(p.write(to, v, ops))
}

// write names the rows as netting does: side 2i is the old row of op i, and side 2i+1 its new one.
func (p *pendingOps) write(to image.Image, v *view, ops []*entry.Op) error {
	sides := gather(len(ops), p.count, new(batch), func(first uint64, b *batch, i int) {
		var previous string
		for side, row := range [...]value.Row{ops[i].Old, ops[i].New} {
			if row == "" {
				continue
			}
			start := len(b.text)
			v.name(b, row)
			b.text = binary.BigEndian.AppendUint64(b.text, first+uint64(i))
			key := tree.Borrow(b.text[start:])
			if key == previous {
				b.entries = b.entries[:len(b.entries)-1]
			}
			b.entries, previous = append(b.entries, tree.Entry{Key: key, Slot: uint32(2*i + side)}), key
		}
	})
	tree.Sort(sides)
	p.count += uint64(len(ops))
	return to.Write(func(to image.Writer) (err error) {
		w := &rowWriter{Writer: to, prefix: p.number.rowPrefix(), pace: unpaced()}
		var stored []byte
		var scratch batch
		for i := 0; i < len(sides) && err == nil; i++ {
			side, op := &sides[i], pendingOp{kind: entry.Delete}
			if logged := ops[side.Slot/2]; side.Slot%2 == 1 {
				op.kind, op.row, scratch.text = logged.Kind, logged.New, scratch.text[:0]
				if logged.Old != "" && v.name(&scratch, logged.Old) != side.Key[:len(side.Key)-placeBytes] {
					op.kind, op.movedFrom = entry.Insert, tree.Borrow(scratch.text)
				}
			} else if v.primary.keyless {
				op.row = logged.Old
			} else if logged.Kind == entry.Discard {
				op.kind = entry.Discard
			}
			stored = op.appendValue(stored[:0])
			err = w.put(side.Key, value.Row(tree.Borrow(stored)))
		}
		return err
	})
}

// all gives the ops in order, and leaves the scan's error in failure. Each is good until the next.
func (p *pendingOps) all(from image.Image, failure *error) iter.Seq[pendingOp] {
	return func(yield func(pendingOp) bool) {
		if p.number == 0 {
			return
		}
		*failure = from.Scan(p.number.rowSpan(), func(key, stored []byte) error {
			if !yield(readPendingOp(key, stored)) {
				return errEnough
			}
			return nil
		})
	}
}

// lastBefore finds the op that came last at a key, before a place.
func (p *pendingOps) lastBefore(from image.Image, key, place string) (op pendingOp, found bool, err error) {
	first := string(p.number.rowPrefix()) + key
	err = from.ScanBackward(image.Span{From: first, To: first + place}, func(key, stored []byte) error {
		op = readPendingOp(bytes.Clone(key), bytes.Clone(stored))
		return errEnough
	})
	if errors.Is(err, errEnough) {
		return op, true, nil
	}
	return op, false, err
}
