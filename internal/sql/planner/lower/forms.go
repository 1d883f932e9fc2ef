package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Equal values may differ in form, as 1.0 and 1.00 do, or two spellings of a citext. A condition that
// can tell them apart would split a group or a partition, so it must not go below one.

// hasOneForm reports whether equal values of a type cannot be told apart, so that one can stand for another.
func hasOneForm(t value.Type) bool {
	return slices.Contains(oneForm, t.Kind())
}

var oneForm = []value.Kind{value.KindBool, value.KindInt, value.KindText, value.KindUUID}

// withoutKeys blanks out the uses of keys in a condition that have one value for all equal keys: direct
// comparisons, and any use of a key of one form. The rows of r are what the keys are computed from.
func (l *Lowerer) withoutKeys(condition expr, keys []expr, r logical.Rel) expr {
	isKey := func(e expr) bool {
		return slices.ContainsFunc(keys, func(key expr) bool { return l.budget.Equal(e, key) })
	}
	var blank func(e expr) expr
	blank = func(e expr) expr {
		if isKey(e) && l.inOneForm(e, r) {
			return logical.Null
		}
		if !comparesDirectly(e) {
			return nil
		}
		return plan.Rewrite(e, func(operand expr) expr {
			if isKey(operand) {
				return logical.Null
			}
			return logical.Replace(operand, blank)
		})
	}
	return logical.Replace(condition, blank)
}

func comparesDirectly(e expr) bool {
	switch e := e.(type) {
	case *plan.Compare, *plan.In, *plan.IsNull:
		return true
	case *plan.Quantified:
		return e.Func == nil
	case *plan.Call:
		return e.Func.Name == plan.IsDistinct
	default:
		return false
	}
}

// inOneForm reports whether an expression over the rows of r is known to have a type of one form.
func (l *Lowerer) inOneForm(e expr, r logical.Rel) bool {
	l.budget.Spend(1)
	all := func(exprs ...expr) bool {
		return !slices.ContainsFunc(exprs, func(e expr) bool { return !l.inOneForm(e, r) })
	}
	if v, ok := logical.Constant(e); ok {
		return v.IsNull() || slices.Contains(oneForm, v.Kind())
	}
	switch e := e.(type) {
	case *plan.Call:
		return typeInOneForm(e.Func.Result) || logical.Unsealed(e) != nil && all(e.Args...)
	case *plan.Coalesce:
		return all(e.Terms...)
	case *plan.Case:
		return all(e.Results...) && all(e.Else)
	case *plan.Compare, *plan.In, *plan.IsNull, *plan.Not, *plan.And, *plan.Or:
		return true
	case *logical.Var:
		return l.columnInOneForm(e, r)
	default:
		return false
	}
}

func typeInOneForm(t value.Type) bool {
	moments := []value.Kind{value.KindDate, value.KindTimestamp, value.KindTimestampTZ}
	return t.Base != "" && (hasOneForm(t) || slices.Contains(moments, t.Kind()))
}

func (l *Lowerer) columnInOneForm(v *logical.Var, r logical.Rel) bool {
	defined := func(defs []logical.Def, input logical.Rel) bool {
		if i := slices.IndexFunc(defs, func(d logical.Def) bool { return d.Var == v }); i >= 0 {
			return l.inOneForm(defs[i].Expr, input)
		}
		return l.columnInOneForm(v, input)
	}
	switch r := r.(type) {
	case *logical.Scan:
		i := slices.Index(r.Vars, v)
		return i >= 0 && typeInOneForm(r.Table.Columns[i].Type)
	case *logical.Select:
		return slices.ContainsFunc(r.Items, func(item logical.Item) bool { return l.columnInOneForm(v, item.Rel) })
	case *logical.Limit:
		return l.columnInOneForm(v, r.Input)
	case *logical.Window:
		return l.columnInOneForm(v, r.Input)
	case *logical.Compute:
		return defined(r.Defs, r.Input)
	case *logical.Group:
		return defined(r.Keys, r.Input)
	case *logical.Union:
		i := slices.Index(r.Vars, v)
		return i >= 0 && !slices.ContainsFunc(r.Branches, func(b logical.Branch) bool { return !l.inOneForm(b.Exprs[i], b.Rel) })
	default:
		return false
	}
}
