package encode

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// promptBytes is about as much of a step as AppendStep encodes itself.
const promptBytes = 128 << 10

// Later is rows or edits that AppendStep has left out. A step can be far larger than the results
// behind it, since any number of subscriptions may share one. So the rest of a large step keeps only
// references to its rows, which are immutable, and is encoded as fast as the client takes it.
type Later struct {
	// At is where in AppendStep's output it belongs.
	At int
	// Bytes is about its size, and Shared says that it holds the same rows as the one before it.
	Bytes  int
	Shared bool

	output []int
	rows   []value.Row
	edits  []delivery.Edit
}

// Len is the number of its rows or edits.
func (l *Later) Len() int { return len(l.rows) + len(l.edits) }

// Append appends one of them.
func (l *Later) Append(dst []byte, i int) []byte {
	if l.rows != nil {
		return appendRow(dst, l.rows[i], l.output)
	}
	return appendEdit(dst, &l.edits[i], l.output)
}

// leftOut gathers what one step leaves for later.
type leftOut struct {
	list []Later
	// measured is the first of the edits that were last measured, and bytes their size. Subscriptions to one
	// window follow each other, and have the same edits.
	measured *delivery.Edit
	bytes    int
	listed   bool
}

// appendEdits appends the edits that show, or leaves them for later if they take more than room.
func (o *leftOut) appendEdits(dst []byte, update *delivery.Update, room int) (_ []byte, shown bool) {
	if !surelyWithin(update.Edits, room) {
		if o.measured != &update.Edits[0] {
			o.measured, o.bytes, o.listed = &update.Edits[0], editsBytes(update), false
		}
		if o.bytes == 0 {
			return dst, false
		}
		if o.bytes > room {
			later := Later{At: len(dst), Bytes: o.bytes, Shared: o.listed, output: slices.Clone(update.Output)}
			if o.listed {
				later.edits = o.list[len(o.list)-1].edits
			} else {
				later.edits = slices.Clone(update.Edits)
			}
			o.list, o.listed = append(o.list, later), true
			return dst, true
		}
	}
	start := len(dst)
	for i := range update.Edits {
		dst = appendEdit(dst, &update.Edits[i], update.Output)
	}
	return dst, len(dst) > start
}

// appendRows appends a result's rows, or leaves them for later if they take more than room.
func (o *leftOut) appendRows(dst []byte, result *delivery.Result, room int) []byte {
	bytes := 0
	for _, row := range result.Rows {
		bytes += rowBytes(row, result.Output)
	}
	if bytes > max(room, 0) {
		o.list = append(o.list, Later{At: len(dst), Bytes: bytes, output: slices.Clone(result.Output), rows: slices.Clone(result.Rows)})
		return dst
	}
	dst = slices.Grow(dst, bytes)
	for _, row := range result.Rows {
		dst = appendRow(dst, row, result.Output)
	}
	return dst
}

// editBytes is about what an edit takes besides its cells.
const editBytes = 4

// surelyWithin settles the usual case without a look at any cell.
func surelyWithin(edits []delivery.Edit, room int) bool {
	for i := range edits {
		if room -= editBytes + len(edits[i].New); room < 0 {
			return false
		}
	}
	return true
}

// editsBytes goes by the cells' stored sizes. It is zero exactly if no edit shows.
func editsBytes(update *delivery.Update) (bytes int) {
	for i := range update.Edits {
		switch edit := &update.Edits[i]; {
		case edit.Old == "":
			bytes += editBytes + rowBytes(edit.New, update.Output)
		case edit.New == "":
			bytes += editBytes
		default:
			if edit.From != edit.To {
				bytes += editBytes
			}
			for _, column := range update.Output {
				if cell := edit.New.Cell(column); cell != edit.Old.Cell(column) {
					bytes += editBytes + len(cell)
				}
			}
		}
	}
	return bytes
}

func rowBytes(row value.Row, output []int) int {
	bytes := 1
	for _, column := range output {
		bytes += 1 + len(row.Cell(column))
	}
	return bytes
}
