package value

import "strings"

// largeCellBytes is the size from which a cell is worth sharing between the versions of a row.
// PostgreSQL leaves such a value out of its log if an update does not change it.
const largeCellBytes = 1 << 10

// SharedRow is a row that may share its large cells with the version before it. It is immutable.
type SharedRow struct {
	whole Row
	cells []string // if whole is empty
}

// Unshared holds a row as it is.
func Unshared(row Row) *SharedRow { return &SharedRow{whole: row} }

// Row gives the row, in new memory if it shares any.
func (s *SharedRow) Row() Row {
	if s.whole != "" {
		return s.whole
	}
	return JoinCells(s.cells)
}

func (s *SharedRow) cell(i int) string {
	switch {
	case s.whole != "" && i < s.whole.Len():
		return s.whole.Cell(i)
	case i < len(s.cells):
		return s.cells[i]
	}
	return ""
}

// Next holds a later version of the row, and gives the bytes that it shares with this one. If those would
// be less than half of it, it shares none. Otherwise it does not refer to the memory of row.
func (s *SharedRow) Next(row Row) (next *SharedRow, sharedBytes int) {
	cells := make([]string, row.Len())
	for i := range cells {
		if cell := s.cell(i); len(cell) >= largeCellBytes && cell == row.Cell(i) {
			cells[i], sharedBytes = cell, sharedBytes+len(cell)
		}
	}
	if 2*sharedBytes < len(row) {
		return Unshared(row), 0
	}
	for i, cell := range cells {
		if cell == "" {
			cells[i] = strings.Clone(row.Cell(i))
		}
	}
	return &SharedRow{cells: cells}, sharedBytes
}

// MaxCellBytes is at least what a value adds to a row.
func (v Value) MaxCellBytes() int { return 24 + len(v.s) }
