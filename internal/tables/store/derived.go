package store

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Requests number their derived columns from the table's width on, each in its own way. An index
// names one by its formula's ID, which is negative.

const (
	// A table has at most maxDerivedIndexes with a derived column, of at most maxDerivedBytes an
	// entry, because the writer computes those columns.
	maxDerivedIndexes = 6
	maxDerivedBytes   = 512
)

// inIndexTerms gives a request with its columns named as indexes name them.
func inIndexTerms(request *access.Request) *access.Request {
	if request.Derived == nil {
		return request
	}
	rename := func(column *int) {
		if f := request.Derived.Formula(*column); f != nil {
			*column = f.ID
		}
	}
	renamed := *request
	renamed.Order, renamed.Ranges = slices.Clone(request.Order), slices.Clone(request.Ranges)
	for i := range renamed.Order {
		rename(&renamed.Order[i].Column)
	}
	for i := range renamed.Ranges {
		r := &renamed.Ranges[i]
		r.Equal = slices.Clone(r.Equal)
		for j := range r.Equal {
			rename(&r.Equal[j].Column)
		}
		if r.Span != nil {
			r.Span = new(*r.Span)
			rename(&r.Span.Column)
		}
	}
	return &renamed
}

// derive gives a new index the formulas of its derived columns.
func (ix *index) derive(derived *access.Derived) {
	for _, column := range ix.columns {
		if column.Column < 0 {
			f := derived.Formulas[slices.IndexFunc(derived.Formulas, func(f *access.Formula) bool { return f.ID == column.Column })]
			ix.formulas, ix.reads = append(ix.formulas, f), append(ix.reads, f.Reads...)
		}
	}
}

// compute gives one of the index's derived columns for a stored row.
func (ix *index) compute(v *view, row value.Row, column int) value.Value {
	return ix.formulas[slices.IndexFunc(ix.formulas, func(f *access.Formula) bool { return f.ID == column })].Value(v.shown(row))
}

// allowsDerived reports whether the table may get an index as far as its derived columns go.
func (v *view) allowsDerived(ix *index) bool {
	others := slices.DeleteFunc(v.automatic(), func(other *index) bool { return other.formulas == nil })
	return ix.formulas == nil || len(others) < maxDerivedIndexes && ix.rowBytes <= maxDerivedBytes
}

// canKeep reports whether every column that an index is made from still exists, with the type that its formulas take.
func (v *view) canKeep(ix *index) bool {
	own := slices.DeleteFunc(slices.Clone(ix.columns), func(key value.Order) bool { return key.Column < 0 })
	return v.supports(&index{columns: own, hashed: ix.hashed}) && !slices.ContainsFunc(ix.reads, func(column int) bool {
		return v.lacks(column) || v.definition.Columns[column].Type != ix.view.definition.Columns[column].Type
	})
}
