package window

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A list of titles must not pay for the bodies beside them. So a row is trimmed as it enters a set: each
// wide cell that nothing reads becomes NULL. Only rows that have passed the policy are.
//
// A shared source keeps what any of its taps reads, and each tap trims further. Trimming twice must give
// what the tap alone would, so that its rows, and what its user is charged, are the same whichever source
// it has. See journal/unread-columns.md.

// wideCellBytes is the size from which a cell is wide. Narrower ones stay, so that windows which show
// different ones can share a source. Tests lower it.
var wideCellBytes = 128

// columnMask is a set of columns, in which those that are 64 apart go together.
type columnMask uint64

func maskOf(column int) columnMask { return 1 << (column % 64) }

// usedColumns is the columns that a scan's rows must keep.
func usedColumns(scan *plan.Scan) (used columnMask) {
	if scan.Reads == nil {
		return ^used
	}
	for _, column := range scan.Reads {
		used |= maskOf(column)
	}
	if d := scan.Derived; d != nil {
		for i := range d.Formulas {
			used |= maskOf(d.Width + i)
		}
	}
	return used
}

// wideColumns is those in which a row has a wide cell.
func wideColumns(row value.Row) (wide columnMask) {
	if len(row) < wideCellBytes {
		return 0
	}
	for column := range row.Len() {
		if len(row.Cell(column)) >= wideCellBytes {
			wide |= maskOf(column)
		}
	}
	return wide
}

// cellList is scratch space for the cells of most rows.
type cellList [32]string

// trimmedCells gives a row's cells, with the wide ones emptied unless they are kept. It gives none if the
// row is to stay as it is. One that would still be big does, since all users then hold the very same bytes.
func trimmedCells(scratch *cellList, row value.Row, kept columnMask) []string {
	if wideColumns(row)&^kept == 0 {
		return nil
	}
	cells, bytes := scratch[:0], 0
	for column := range row.Len() {
		cell := row.Cell(column)
		if len(cell) >= wideCellBytes && kept&maskOf(column) == 0 {
			cell = ""
		}
		cells, bytes = append(cells, cell), bytes+len(cell)
	}
	if bytes >= bigRowBytes {
		return nil
	}
	return cells
}

func trimmed(row value.Row, kept columnMask) value.Row {
	var scratch cellList
	if cells := trimmedCells(&scratch, row, kept); cells != nil {
		return value.JoinCells(cells)
	}
	return row
}

// trimmer trims the rows of one scanner.
type trimmer struct {
	// kept is the columns that are left whole, and wide those in which any row has had a wide cell.
	kept, wide columnMask
}

// meet notes a row, and reports whether it may need trimming.
func (t *trimmer) meet(row value.Row) bool {
	wide := wideColumns(row)
	t.wide |= wide
	return wide&^t.kept != 0
}

func (t *trimmer) trim(row value.Row) value.Row {
	if !t.meet(row) {
		return row
	}
	return trimmed(row, t.kept)
}

// keepTrimmed is p.keep for a row that has yet to be trimmed.
func (t *trimmer) keepTrimmed(p *Pass, row value.Row) value.Row {
	if t.meet(row) {
		var scratch cellList
		if cells := trimmedCells(&scratch, row, t.kept); cells != nil {
			return p.keepCells(row, cells)
		}
	}
	return p.keep(row)
}

// hasWhole reports whether no row can have lost a cell of some columns.
func (t *trimmer) hasWhole(columns columnMask) bool { return t.wide&^t.kept&columns == 0 }

// keepWhole leaves some more columns whole from now on, unless it is too late for that.
func (t *trimmer) keepWhole(columns columnMask) bool {
	if !t.hasWhole(columns) {
		return false
	}
	t.kept |= columns
	return true
}

// hasSurplusFor reports whether a source's rows may have wide cells that a tap does not read.
func (s *source) hasSurplusFor(t *tap) bool { return s.wide != 0 && s.wide&^t.scan.used != 0 }

// rowFrom gives a row of a source as the tap has it.
func (t *tap) rowFrom(s *source, row value.Row) value.Row {
	if !s.hasSurplusFor(t) {
		return row
	}
	return trimmed(row, t.scan.used)
}

func (t *tap) own(row value.Row) value.Row { return t.rowFrom(t.source, row) }
