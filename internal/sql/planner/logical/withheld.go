package logical

import (
	"maps"

	"github.com/fanlight/fanlight/internal/sql/plan"
)

// Withhold marks the Vars that a view or a function computes from withheld ones.
func Withhold(exprs ...Expr) {
	for _, e := range exprs {
		withholdIn(e)
	}
}

// withholdIn also reports whether e reads anything withheld.
func withholdIn(e Expr) (withheld bool) {
	Replace(e, func(e Expr) Expr {
		switch e := e.(type) {
		case *Var:
			withheld = withheld || e.Withheld
		case *Let:
			e.Var.Withheld = withholdIn(e.Value) || e.Var.Withheld
			withheld = withholdIn(e.Body) || withheld
		case *Subquery:
			withheld = withholdInRel(e.Rel) || withheld
			withheld = withholdIn(e.Result) || withheld
		default:
			return nil
		}
		return e
	})
	return withheld
}

func withholdInRel(r Rel) (withheld bool) {
	if scan, ok := r.(*Scan); ok {
		return len(SetOf(scan.Vars).Withheld()) > 0
	}
	parts{
		rel:  func(input Rel) { withheld = withholdInRel(input) || withheld },
		expr: func(e Expr) { withheld = withholdIn(e) || withheld },
	}.visit(r)
	for _, v := range ownVars(r) {
		v.Withheld = v.Withheld || withheld
	}
	return withheld
}

// Withheld gives those of the columns that are.
func (s Set) Withheld() Set {
	withheld := maps.Clone(s)
	maps.DeleteFunc(withheld, func(v *Var, _ bool) bool { return !v.Withheld })
	return withheld
}

// Hazards lists the calls in e whose failure would tell of a withheld value. For an operator, such as a set function,
// it lists the operands. It leaves out what only a value's size can make fail.
func Hazards(e Expr) []Expr {
	h := hazardSearch{}
	h.expr(e)
	return h.found
}

// HazardsOn is Hazards for the values of a row that has some columns, and for those that subqueries find from it.
func HazardsOn(e Expr, row Set) []Expr {
	h := hazardSearch{reached: Summarize(e).Reads.Withheld()}
	if maps.DeleteFunc(h.reached, func(v *Var, _ bool) bool { return !row[v] }); len(h.reached) > 0 {
		h.expr(e)
	}
	return h.found
}

type hazardSearch struct {
	// reached has the columns that count. If it is nil, all do.
	reached Set
	found   []Expr
}

func (h *hazardSearch) counts(e Expr) bool {
	for v := range Summarize(e).Reads {
		if h.expr(v) {
			return true
		}
	}
	return false
}

func (h *hazardSearch) reach(vars ...*Var) {
	if h.reached != nil {
		maps.Copy(h.reached, SetOf(vars))
	}
}

// expr also reports whether e reads a column that counts. It visits each part once, since no budget pays for it.
func (h *hazardSearch) expr(e Expr) (counts bool) {
	switch e := e.(type) {
	case *Var:
		return e.Withheld && (h.reached == nil || h.reached[e])
	case *plan.Caught, *plan.TrueOrFails:
		return h.counts(e)
	case *Let:
		if counts = h.expr(e.Value); counts {
			h.reach(e.Var)
		}
		return h.expr(e.Body) || counts
	case *Subquery:
		if counts = h.counts(e); counts || h.reached == nil {
			h.rel(e.Rel)
			h.expr(e.Result)
		}
		return counts
	}
	for _, operand := range Operands(e) {
		counts = h.expr(operand) || counts
	}
	if counts && failsOnOperands(e) {
		h.found = append(h.found, e)
	}
	return counts
}

func failsOnOperands(e Expr) bool {
	switch e := e.(type) {
	case *plan.Call:
		return !e.Func.Infallible && !failsOnlyOnSize(e)
	case *plan.Quantified:
		return e.Func != nil && !e.Func.Infallible
	default:
		return false
	}
}

func (h *hazardSearch) rel(r Rel) {
	h.reach(ownVars(r)...)
	parts{rel: h.rel, expr: func(Expr) {}}.visit(r)
	fails := FailsItself(withoutOverflows(r))
	parts{rel: func(Rel) {}, expr: func(e Expr) {
		if h.expr(e) && fails {
			h.found = append(h.found, e)
		}
	}}.visit(r)
}
