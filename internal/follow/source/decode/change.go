package decode

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/base/large"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// rowDecoder holds the buffers of one goroutine that decodes changes.
type rowDecoder struct {
	old, new []value.Value
	encoded  []byte
}

// change decodes an Insert, Update or Delete message. It adds to filled the vacant columns whose values it leaves out.
func (d *rowDecoder) change(l *layout, message string, filled *[]Filled) (entry.Op, error) {
	if len(message) >= large.Bytes {
		defer func() { *d = rowDecoder{} }() // Its values refer to the message.
	}
	r := reader{rest: message[changeHeader:]}
	op := entry.Op{Table: l.table.ID}
	tag := r.byte()
	hasOld, wholeOld := tag == tupleKey || tag == tupleOld, tag == tupleOld
	if hasOld {
		d.old = l.tuple(&r, d.old, filled)
	}
	switch kind := message[0]; {
	case kind == messageInsert && tag == tupleNew:
		op.Kind = entry.Insert
	case kind == messageDelete && hasOld:
		op.Kind, op.Old = entry.Delete, d.row(d.old)
	case kind == messageUpdate && (tag == tupleNew || hasOld && r.byte() == tupleNew):
		op.Kind = entry.Update
	default:
		return op, errMalformed
	}
	if op.Kind != entry.Delete {
		d.new = l.tuple(&r, d.new, filled)
		if hasOld && d.compare(l.table.Key, wholeOld) {
			op.Old = d.row(d.old)
		}
		op.New = d.row(d.new)
	}
	if len(l.table.Key) == 0 && op.Kind != entry.Insert && !wholeOld && r.err == nil {
		return op, fmt.Errorf("%w: table %q has no key, and the log lacks its old row", ErrDiverged, l.table.Name)
	}
	return op, r.err
}

// compare completes the new row of an update from the old one, and reports whether the old one is
// needed to find the row. A large key that did not change is sent only in the old row.
func (d *rowDecoder) compare(key []int, wholeOld bool) bool {
	for i, v := range d.new {
		if v == value.Unchanged && (wholeOld || slices.Contains(key, i)) {
			d.new[i] = d.old[i]
		}
	}
	return len(key) == 0 || slices.ContainsFunc(key, func(i int) bool { return d.old[i] != d.new[i] })
}

func (d *rowDecoder) row(values []value.Value) value.Row {
	bytes := 0
	for i := range values {
		bytes += values[i].MaxCellBytes()
	}
	d.encoded = value.AppendRow(large.Grow(d.encoded, bytes), values)
	return value.Row(large.Take(&d.encoded))
}

// blank returns a row without any sent value, reusing buffer.
func (l *layout) blank(buffer []value.Value) []value.Value {
	return append(append(buffer[:0], make([]value.Value, len(l.table.Columns)-len(l.later))...), l.later...)
}

func (l *layout) tuple(r *reader, buffer []value.Value, filled *[]Filled) []value.Value {
	values := l.blank(buffer)
	if r.number(2) != uint64(len(l.fields)) {
		r.fail(errMalformed)
		return values
	}
	for i := range l.fields {
		f := &l.fields[i]
		switch kind, text := r.field(); {
		case f.column < 0:
		case f.fills(kind, text):
			*filled = withFilled(*filled, Filled{l.table.ID, f.column})
		case kind == fieldText:
			values[f.column] = value.Stored(f.typ, text)
		case kind == fieldUnchanged:
			values[f.column] = value.Unchanged
		}
	}
	return values
}
