package access

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"
	"weak"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Derived is further columns that are computed from a table's own, such as lower(email) or the
// sort key of collated text. They follow the table's columns, and can be probed, sorted by, indexed
// and routed on like those. Equal ones have one address. Nil stands for none.
type Derived struct {
	// Width is the number of the table's own columns.
	Width    int
	Formulas []*Formula
}

// Formula computes one derived column.
type Formula struct {
	// ID is equal for formulas that compute the same. It is negative, and so is no column's number.
	ID int
	// Reads lists the columns that Value reads.
	Reads []int
	// Value cannot fail, takes time in proportion to what it reads, and may run on any goroutine.
	Value func(value.Row) value.Value
	// IsSketch is set for that of a Search.
	IsSketch bool
}

// FormulaID gives the ID for a formula's canonical text.
func FormulaID(text string) int {
	sum := sha256.Sum256([]byte(text))
	return ^int(binary.LittleEndian.Uint64(sum[:]) >> 1)
}

// known holds a weak pointer to each Derived that is in use.
var known sync.Map

// Derive gives the columns that some formulas add to a table.
func Derive(width int, formulas []*Formula) *Derived {
	if len(formulas) == 0 {
		return nil
	}
	key := binary.AppendVarint(nil, int64(width))
	for _, f := range formulas {
		key = binary.AppendVarint(key, int64(f.ID))
	}
	for fresh, name := (&Derived{Width: width, Formulas: formulas}), string(key); ; {
		pointer, found := known.LoadOrStore(name, weak.Make(fresh))
		if !found {
			runtime.AddCleanup(fresh, func(name string) { known.CompareAndDelete(name, pointer) }, name)
			return fresh
		}
		if d := pointer.(weak.Pointer[Derived]).Value(); d != nil {
			return d
		}
		known.CompareAndDelete(name, pointer)
	}
}

// Formula gives what computes a column, or nil if that is one of the table's own.
func (d *Derived) Formula(column int) *Formula {
	if d == nil || column < d.Width {
		return nil
	}
	return d.Formulas[column-d.Width]
}

// Extend appends the derived columns to a row of the table, in place of any that it has gained since. No row stays no row.
func (d *Derived) Extend(row value.Row) value.Row {
	if d == nil || row == "" {
		return row
	}
	return d.extend(row)
}

func (d *Derived) extend(row value.Row) value.Row {
	var scratch [32]value.Value
	values := row.AppendValues(scratch[:0])[:d.Width]
	for _, f := range d.Formulas {
		values = append(values, f.Value(row))
	}
	return value.NewRow(values...)
}

// Without gives a range without its conditions on derived columns. That holds at least the same rows.
func (d *Derived) Without(r Range) Range {
	for len(r.Equal) > 0 && d.Formula(r.Equal[len(r.Equal)-1].Column) != nil {
		r.Equal = r.Equal[:len(r.Equal)-1]
	}
	if r.Span != nil && d.Formula(r.Span.Column) != nil {
		r.Span = nil
	}
	return r
}
