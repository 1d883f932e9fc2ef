package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Row is a row of a result as text. Each cell starts with a mark and ends with a NUL, which no
// text value holds.
type Row string

const (
	markNull = 'n'
	markText = 't'
	cellEnd  = "\x00"
)

func appendCell(dst []byte, cell client.Cell) []byte {
	if cell.Null {
		return append(append(dst, markNull), cellEnd...)
	}
	return append(append(append(dst, markText), cell.Text...), cellEnd...)
}

func appendRow(dst []byte, cells []client.Cell) []byte {
	for _, cell := range cells {
		dst = appendCell(dst, cell)
	}
	return dst
}

// rowOf prints the columns that the user sees.
func rowOf(row value.Row, output []int) Row {
	var scratch [512]byte
	text := scratch[:0]
	for _, column := range output {
		if v := row.Value(column); v.IsNull() {
			text = appendCell(text, client.Null)
		} else {
			text = append(value.AppendText(append(text, markText), v), cellEnd...)
		}
	}
	return Row(text)
}

// cells gives each cell with its mark.
func (r Row) cells() []string {
	cells := strings.Split(string(r), cellEnd)
	return cells[:len(cells)-1]
}

func (r Row) String() string {
	cells := r.cells()
	for i, cell := range cells {
		cells[i] = "NULL"
		if cell[0] == markText {
			cells[i] = strconv.Quote(cell[1:])
		}
	}
	return "(" + strings.Join(cells, ", ") + ")"
}

// answer is a query's rows, or else the error that it fails with.
type answer struct {
	rows []Row
	code sqlerr.Code
}

func (a answer) equal(b answer) bool { return a.code == b.code && slices.Equal(a.rows, b.rows) }

// difference describes where got first departs from want.
func difference(got, want answer) string {
	i := 0
	for i < len(got.rows) && i < len(want.rows) && got.rows[i] == want.rows[i] {
		i++
	}
	return fmt.Sprintf("%s, and the right answer has %s", got.describe(i), want.describe(i))
}

func (a answer) describe(row int) string {
	switch {
	case a.code != "":
		return "error " + string(a.code)
	case row < len(a.rows):
		return fmt.Sprintf("%s as row %d of %d", a.rows[row], row+1, len(a.rows))
	default:
		return fmt.Sprintf("%d rows", len(a.rows))
	}
}
