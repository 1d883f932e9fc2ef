package encode

import (
	"slices"
	"unsafe"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// promptBytes is about as much of a step as AppendStep encodes itself.
const promptBytes = 128 << 10

// Later is a heading, rows or edits that AppendStep has left out. A step can be far larger than the results
// behind it, since any number of subscriptions may share one. So the rest of a large step keeps only
// references to its rows, which are immutable, and is encoded as fast as the client takes it.
type Later struct {
	// At is where in AppendStep's output it belongs.
	At int
	// Bytes is about its size, and Held the memory that it keeps alive and no earlier one of its step does.
	Bytes, Held int
	// Widest is about the most that one call of Append writes.
	Widest int

	output []int
	rows   []value.Row
	edits  []delivery.Edit
	// patch, if set, writes the rows.
	patch *patch
	// heading, if set, is the result whose heading is all that it writes.
	heading *delivery.Result
}

// Len is the number of its pieces.
func (l *Later) Len() int {
	if l.heading != nil {
		return 1
	}
	return len(l.rows) + len(l.edits)
}

func (l *Later) count(pieceBytes int) {
	l.Bytes, l.Widest = l.Bytes+pieceBytes, max(l.Widest, pieceBytes)
}

// Append appends one of them. They must be taken in order, and once.
func (l *Later) Append(dst []byte, i int) []byte {
	if l.heading != nil {
		return appendHeading(dst, l.heading)
	}
	if l.patch != nil {
		return l.patch.appendRow(dst, i)
	}
	if l.rows != nil {
		return appendRow(dst, l.rows[i], l.output)
	}
	return appendEdit(dst, &l.edits[i], l.output)
}

// What a list takes by itself, and for each of its rows or edits.
const (
	heldPerList = int(unsafe.Sizeof(Later{}) + unsafe.Sizeof(delivery.Result{}))
	heldPerRow  = int(unsafe.Sizeof(value.Row("")))
	heldPerEdit = int(unsafe.Sizeof(delivery.Edit{}))
)

// leftOut gathers what one step leaves for later.
type leftOut struct {
	list []Later
	// measured has each list that was measured. Subscriptions to one window have the same lists.
	measured     map[listKey]*Later
	patchedBytes int
}

// listKey names a list by its first item.
type listKey struct {
	row    *value.Row
	edit   *delivery.Edit
	column *plan.ResultColumn
	length int
}

// measure calls describe only for a list that is new to the step.
func (o *leftOut) measure(key listKey, describe func() Later) *Later {
	if o.measured[key] == nil {
		if o.measured == nil {
			o.measured = map[listKey]*Later{}
		}
		o.measured[key] = new(describe())
	}
	return o.measured[key]
}

func (o *leftOut) leave(later *Later, at int) {
	later.At, later.Held = at, later.Held+heldPerList
	o.list, later.Held = append(o.list, *later), 0
}

// appendEdits appends the edits that show, or leaves them for later if they take more than room.
func (o *leftOut) appendEdits(dst []byte, update *delivery.Update, room int) (_ []byte, shown bool) {
	if edits := update.Edits; !surelyWithin(update, room) {
		later := o.measure(listKey{edit: &edits[0], length: len(edits)}, func() (later Later) {
			for i := range edits {
				later.count(shownBytes(&edits[i], update.Output))
			}
			later.Held = later.Bytes + heldPerEdit*len(edits)
			return later
		})
		if later.Bytes == 0 {
			return dst, false
		}
		if later.Bytes > room {
			if later.edits == nil {
				later.output, later.edits = slices.Clone(update.Output), slices.Clone(edits)
			}
			o.leave(later, len(dst))
			return dst, true
		}
	}
	start := len(dst)
	for i := range update.Edits {
		dst = appendEdit(dst, &update.Edits[i], update.Output)
	}
	return dst, len(dst) > start
}

// appendHeading appends a result's heading, or leaves it for later if it takes more than room and that saves memory.
func (o *leftOut) appendHeading(dst []byte, result *delivery.Result, room int) []byte {
	bytes := result.HeadingBytes()
	if bytes <= max(room, heldPerList) {
		return appendHeading(dst, result)
	}
	later := o.measure(listKey{column: &result.Columns[0], length: len(result.Columns)}, func() Later {
		return Later{Bytes: bytes, Widest: bytes, Held: bytes + len(result.Columns)*int(unsafe.Sizeof(result.Columns[0]))}
	})
	later.heading = new(*result)
	o.leave(later, len(dst))
	return dst
}

// appendRows appends a result's rows, or leaves them for later if they take more than room.
func (o *leftOut) appendRows(dst []byte, result *delivery.Result, room int) []byte {
	if len(result.Rows) == 0 {
		return dst
	}
	later := o.measureRows(result)
	if later.Bytes > room {
		o.leave(later, len(dst))
		return dst
	}
	dst = slices.Grow(dst, later.Bytes)
	for _, row := range result.Rows {
		dst = appendRow(dst, row, result.Output)
	}
	return dst
}

// measureRows takes a result that has rows.
func (o *leftOut) measureRows(result *delivery.Result) *Later {
	return o.measure(listKey{row: &result.Rows[0], length: len(result.Rows)}, func() Later {
		later := Later{output: result.Output, rows: result.Rows}
		for _, row := range result.Rows {
			later.count(1 + row.TextBound(result.Output))
			later.Held += heldPerRow + len(row)
		}
		return later
	})
}

// editBytes is about what an edit takes besides its cells.
const editBytes = 4

// surelyWithin settles the usual case without comparing cells.
func surelyWithin(update *delivery.Update, room int) bool {
	for i := range update.Edits {
		if row := update.Edits[i].New; row != "" {
			room -= row.TextBound(update.Output)
		}
		if room -= editBytes; room < 0 {
			return false
		}
	}
	return true
}

// shownBytes is zero exactly if the edit does not show.
func shownBytes(edit *delivery.Edit, output []int) (bytes int) {
	switch {
	case edit.Old == "":
		return editBytes + edit.New.TextBound(output)
	case edit.New == "":
		return editBytes
	case edit.From != edit.To:
		bytes = editBytes
	}
	for _, column := range output {
		if cell := edit.New.Cell(column); cell != edit.Old.Cell(column) {
			bytes += editBytes + value.CellTextBound(cell)
		}
	}
	return bytes
}
