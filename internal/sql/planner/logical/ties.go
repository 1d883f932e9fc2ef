package logical

import "slices"

// Ties has an operator choose the same rows wherever it is computed. The binder fills it in last, when it knows all readers.
type Ties struct {
	// Taken has the columns that any of them reads.
	Taken Set
	// By, if set, breaks ties ahead of the rows' identity.
	By []Expr
	// Veiled is set if the order of any copy keeps rows together by a Secret, so that each must act as if its own did.
	Veiled bool
}

// Veils gives Veiled. The Ties may be nil.
func (t *Ties) Veils() bool { return t != nil && t.Veiled }

// Keys gives By. The Ties may be nil.
func (t *Ties) Keys() []Expr {
	if t == nil {
		return nil
	}
	return t.By
}

// LacksKey reports whether the rows of r come from a table that has no key.
func LacksKey(r Rel) bool { return anyScan(r, func(s *Scan) bool { return len(s.Table.Key) == 0 }) }

// HidesKey reports whether it may take a Secret to tell the rows of r apart.
func HidesKey(r Rel) (found bool) {
	switch r := r.(type) {
	case *Scan:
		return slices.ContainsFunc(r.Table.Key, func(i int) bool { return r.Vars[i].Secret }) || len(r.Table.Key) == 0 && SetOf(r.Vars).HasSecret()
	case *Group:
		found = SetOf(defined(r.Keys)).HasSecret()
	case *Recursive:
		found = SetOf(r.Vars).HasSecret()
	case *Expand, *Values, *Union:
		found = slices.ContainsFunc(r.Exposed(), func(v *Var) bool { return v.Ordinal && v.Secret })
	}
	parts{rel: func(input Rel) { found = found || HidesKey(input) }, expr: func(Expr) {}}.visit(r)
	return found
}

// RanksSecret reports whether an order keeps rows together by a Secret.
func RanksSecret(order []Sort) bool {
	return slices.ContainsFunc(order, func(key Sort) bool { return key.Among != nil && Summarize(key.Expr).Reads.HasSecret() })
}

// TotalsOf gives the columns that a window adds to all the rows of r alike.
func TotalsOf(r Rel) []*Var {
	if items := Join(r).Items; len(items) == 1 && !items[0].Outer {
		switch r := items[0].Rel.(type) {
		case *Window:
			if len(r.By) == 0 && len(r.Totals) == len(r.Calls) {
				return r.Vars
			}
		case *Compute:
			return TotalsOf(r.Input)
		case *Limit:
			return TotalsOf(r.Input)
		}
	}
	return nil
}

// HasUngranted reports whether the rows of r come from a table with a column that the user has no grant on.
func HasUngranted(r Rel) bool {
	return anyScan(r, func(s *Scan) bool { return slices.ContainsFunc(s.Vars, func(v *Var) bool { return v.Ungranted }) })
}

func anyScan(r Rel, test func(*Scan) bool) (found bool) {
	if scan, ok := r.(*Scan); ok {
		return test(scan)
	}
	parts{rel: func(input Rel) { found = found || anyScan(input, test) }, expr: func(Expr) {}}.visit(r)
	return found
}

// InTurnOfRows lists the columns of r in the order in which they break ties. The number of a function's row, a list's row or
// a union's side comes before all that is computed from that, so that its order holds.
func InTurnOfRows(r Rel) (columns []*Var) {
	switch r := throughCopies(r).(type) {
	case *Expand:
		last := len(r.Vars) - 1
		return slices.Concat(r.Vars[last:], r.Vars[:last])
	case *Select, *Compute, *Window, *Limit:
		parts{rel: func(input Rel) { columns = append(columns, InTurnOfRows(input)...) }, expr: func(Expr) {}}.visit(r)
		return append(columns, ownVars(r)...)
	case *Union, *Values:
		leading := slices.DeleteFunc(slices.Clone(r.Exposed()), func(v *Var) bool { return !v.Leads })
		return append(leading, slices.DeleteFunc(slices.Clone(r.Exposed()), func(v *Var) bool { return v.Leads })...)
	default:
		return r.Exposed()
	}
}

// throughCopies looks through a union whose branches are one relation under different guards.
func throughCopies(r Rel) Rel {
	union, ok := r.(*Union)
	if !ok || slices.ContainsFunc(union.Branches, func(b Branch) bool {
		return !slices.Equal(b.Exprs, Exprs(union.Vars)) || !slices.Equal(b.Rel.Exposed(), union.Vars)
	}) {
		return r
	}
	return union.Branches[0].Rel
}

// Numbering gives the numbers that hold the order of the functions, lists and unions in r, and the columns
// that keep together the rows which those give for one row.
func Numbering(r Rel) (numbers, sources Set) {
	numbers, sources = Set{}, Set{}
	var visit func(r Rel)
	visit = func(r Rel) {
		switch r := throughCopies(r).(type) {
		case *Expand:
			numbers[r.Vars[len(r.Vars)-1]], sources = true, sources.With(r.Args...)
		case *Select, *Compute, *Window, *Limit:
			parts{rel: visit, expr: func(Expr) {}}.visit(r)
		case *Union, *Values:
			for _, v := range r.Exposed() {
				if v.Leads && v.Ordinal {
					numbers[v] = true
				} else if v.Leads {
					sources[v] = true
				}
			}
		}
	}
	visit(r)
	return numbers, sources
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
