package logical

import "slices"

// Ties has an operator choose the same rows wherever it is computed. The binder fills it in last, when it knows all readers.
type Ties struct {
	// Taken has the columns that any of them reads.
	Taken Set
	// By, if set, breaks ties ahead of the rows' identity.
	By []Expr
}

// Keys gives By. The Ties may be nil.
func (t *Ties) Keys() []Expr {
	if t == nil {
		return nil
	}
	return t.By
}

// LacksKey reports whether the rows of r come from a table that has no key.
func LacksKey(r Rel) bool { return anyScan(r, func(s *Scan) bool { return len(s.Table.Key) == 0 }) }

// HidesKey reports whether they come from one whose rows only a Secret tells apart.
func HidesKey(r Rel) bool {
	return anyScan(r, func(s *Scan) bool {
		return slices.ContainsFunc(s.Table.Key, func(i int) bool { return s.Vars[i].Secret }) || len(s.Table.Key) == 0 && SetOf(s.Vars).HasSecret()
	})
}

// HasParts reports whether the rows of r come from a union or a list, whose order only their identity holds.
func HasParts(r Rel) (found bool) {
	switch r.(type) {
	case *Union, *Values:
		return true
	}
	parts{rel: func(input Rel) { found = found || HasParts(input) }, expr: func(Expr) {}}.visit(r)
	return found
}

// Readable gives the columns of r that the user may surely read. One that a view computes can come from a secret without being marked.
func Readable(r Rel) Set {
	stored := storedIn(r)
	return SetOf(slices.DeleteFunc(slices.Clone(r.Exposed()), func(v *Var) bool { return v.Secret || v.Withheld && !stored[v] }))
}

// WindowResults gives the columns that the windows in r add.
func WindowResults(r Rel) (columns []*Var) {
	parts{rel: func(input Rel) { columns = append(columns, WindowResults(input)...) }, expr: func(Expr) {}}.visit(r)
	if window, ok := r.(*Window); ok {
		columns = append(columns, window.Vars...)
	}
	return columns
}

// HidesColumn reports whether the rows of r come from a table that has a Secret.
func HidesColumn(r Rel) bool {
	return anyScan(r, func(s *Scan) bool { return SetOf(s.Vars).HasSecret() })
}

func anyScan(r Rel, test func(*Scan) bool) (found bool) {
	if scan, ok := r.(*Scan); ok {
		return test(scan)
	}
	parts{rel: func(input Rel) { found = found || anyScan(input, test) }, expr: func(Expr) {}}.visit(r)
	return found
}

// InTurnOfRows lists the columns of r in the order in which they break ties. The number of a function's row comes
// before all that is computed from that row, so that the function's order holds.
func InTurnOfRows(r Rel) (columns []*Var) {
	switch r := r.(type) {
	case *Expand:
		last := len(r.Vars) - 1
		return slices.Concat(r.Vars[last:], r.Vars[:last])
	case *Select, *Compute, *Window, *Limit:
		parts{rel: func(input Rel) { columns = append(columns, InTurnOfRows(input)...) }, expr: func(Expr) {}}.visit(r)
		return append(columns, ownVars(r)...)
	}
	return r.Exposed()
}

// Expansions gives the numbers of the rows of the functions that r joins to its rows, and the columns that those functions take.
func Expansions(r Rel) (numbers, arguments Set) {
	numbers = Set{}
	var visit func(r Rel)
	visit = func(r Rel) {
		switch r := r.(type) {
		case *Expand:
			numbers[r.Vars[len(r.Vars)-1]], arguments = true, arguments.With(r.Args...)
		case *Select, *Compute, *Window, *Limit:
			parts{rel: visit, expr: func(Expr) {}}.visit(r)
		}
	}
	visit(r)
	return numbers, arguments
}

// Lists gives the aggregates whose results show the order of the rows.
func (r *Group) Lists() []Aggregate {
	return slices.DeleteFunc(slices.Clone(r.Aggregates), func(a Aggregate) bool { return !a.Sequenced || a.Distinct })
}

// Listed gives what those take from a row.
func (r *Group) Listed() (inputs []Expr) {
	for _, a := range r.Lists() {
		inputs = append(append(inputs, a.Args...), a.Filter)
	}
	return inputs
}
