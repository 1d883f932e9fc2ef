package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A derived column lets a scan be probed or ordered by an expression of its table's columns. It
// only finds rows: whatever needs the expression's value computes that again.
//
// Stores index derived columns and routers hash them, outside any user's budget and for rows that
// policies hide. So only small expressions of cheap functions qualify, and none that looks like it
// differs from user to user.
//
// An expression that can fail comes with a second column that says whether it does. Rows for which
// it does are always read, and sort first. If the user can see one, the query raises the error.
const (
	maxDerivedSize = 24
	// maxDerived bounds the expressions that are considered for one scan.
	maxDerived = 8
)

// derivable reports whether e can be a derived column of a scan that has these columns.
func (l *Lowerer) derivable(e expr, own logical.Set) bool {
	sum := l.summarize(e)
	return l.live && sum.Plain() && sum.Size <= maxDerivedSize && len(sum.Reads) > 0 && sum.Reads.Within(own) && isCheap(e, false)
}

// isCheap takes the catalog's numbers too inside a check, as in a domain's VALUE > 0.
func isCheap(e expr, inCheck bool) bool {
	operands := logical.Operands(e)
	switch e := e.(type) {
	case *logical.Var:
		return true
	case *logical.Literal, *plan.Const:
		// A word is taken to be a JSON key, a unit or a status. A number may be one user's own.
		v, _ := logical.Constant(e)
		_, stored := e.(*plan.Const)
		return plan.Fixed(v) == plan.Small && (inCheck && stored || v.IsNull() || slices.Contains([]value.Kind{value.KindText, value.KindBool, value.KindArray}, v.Kind()))
	case *plan.Call:
		inCheck = inCheck || logical.IsForce(e)
		if e.Func != logical.Evaluated && !plan.IsCheap(e.Func) {
			return false
		}
	case *plan.Case:
		operands = slices.Concat(e.Conditions, slices.DeleteFunc(append(slices.Clone(e.Results), e.Else), isConstant))
	case *plan.Coalesce:
		operands = slices.DeleteFunc(operands, isConstant)
	case *plan.Compare, *plan.In, *plan.IsNull, *plan.Not, *plan.And, *plan.Or, *plan.TrueOrFails:
	default:
		return false
	}
	return !slices.ContainsFunc(operands, func(e expr) bool { return !isCheap(e, inCheck) })
}

func isConstant(e expr) bool {
	v, ok := logical.Constant(e)
	return ok && plan.Fixed(v) == plan.Small
}

// fails says whether any of some expressions raises an error.
func fails(exprs ...expr) expr {
	return &plan.TrueOrFails{Value: logical.Force(exprs...)}
}

// canFail reports whether a derived column needs a second one that says so.
func (l *Lowerer) canFail(e expr) bool {
	_, isGuard := e.(*plan.TrueOrFails)
	return !isGuard && l.summarize(e).Fallible
}

// guarded gives a limit's order. Before each key that a scan could derive, and that can fail, it
// puts whether it does.
func (l *Lowerer) guarded(r *logical.Limit) (all []logical.Sort) {
	own := logical.SetOf(scanned(r.Input))
	for _, key := range r.Order {
		if l.canFail(key.Expr) && l.derivable(fails(key.Expr), own) {
			all = append(all, logical.Sort{Expr: fails(key.Expr), Descending: true, NullsFirst: true})
		}
		all = append(all, key)
	}
	return all
}

// scanned lists the columns of the scans that could drive r.
func scanned(r logical.Rel) (vars []*logical.Var) {
	switch r := r.(type) {
	case *logical.Scan:
		return r.Vars
	case *logical.Compute:
		return scanned(r.Input)
	case *logical.Select:
		for _, item := range r.Items {
			vars = append(vars, scanned(item.Rel)...)
		}
	}
	return vars
}

// column gives the number of the scan's column that holds e, and derives one if need be. Those
// numbers are the prober's own, until a deriver has picked the ones that are used.
func (p prober) column(e expr) (column int, ok bool) {
	if v, isVar := e.(*logical.Var); isVar {
		return slices.Index(p.scan.Vars, v), p.own[v]
	}
	if !p.derivable(e, p.own) || p.canFail(e) && !p.derivable(fails(e), p.own) {
		return 0, false
	}
	known := p.derived[p.scan]
	i := slices.IndexFunc(known, func(other expr) bool { return p.budget.Equal(e, other) })
	if i < 0 && len(known) < maxDerived {
		i, p.derived[p.scan] = len(known), append(known, e)
	}
	return len(p.scan.Vars) + i, i >= 0
}

func (p prober) isDerived(column int) bool { return column >= len(p.scan.Vars) }

// computed gives the probes of a condition on an expression of the scan's columns, or of IS NULL
// or LIKE on anything. It gives nil for any other.
func (p prober) computed(e expr) choice {
	var subject expr
	var found probe
	switch e := e.(type) {
	case *plan.IsNull:
		subject, found.keys = e.Value, []key{{null: true}}
	case *plan.In:
		subject, found.keys = e.Value, []key{{values: e.List}}
	case *plan.Quantified:
		if e.Op == plan.Equal && !e.All && e.Func == nil {
			subject, found.keys = e.Value, []key{{array: e.Array}}
		}
	case *plan.Compare:
		subject, found = p.compared(e)
	case *plan.Call:
		if logical.Unsealed(e) != nil {
			subject, found.keys = e, []key{{values: []expr{logical.True}}}
		} else if prefix, ok := builtin.PrefixOf(e.Func); ok {
			subject, found.bounds = applied(prefix.Fold, e.Args[0]), []bound{{value: applied(prefix.Of, applied(prefix.Fold, e.Args[1]))}}
		}
	}
	if subject == nil || !p.live || !p.fixed(&plan.And{Terms: found.operands()}, p.own) {
		return nil
	}
	column, ok := p.column(subject)
	if !ok {
		return nil
	}
	found.rating = broad
	if len(found.bounds) > 0 {
		found.bounds[0].column = column
	} else {
		found.keys[0].column = column
		if !found.keys[0].null {
			found.rating = p.rateKey(found.keys[0])
		}
	}
	return choice{found}
}

func (p prober) compared(e *plan.Compare) (subject expr, found probe) {
	subject, op, other := e.Left, e.Op, e.Right
	if !p.reads(subject, p.own) {
		subject, op, other = other, op.Flipped(), subject
	}
	switch op {
	case plan.NotEqual:
		return nil, found
	case plan.Equal:
		return subject, probe{keys: []key{{values: []expr{other}}}}
	default:
		return subject, probe{bounds: []bound{{op: op, value: other}}}
	}
}

func applied(f *builtin.Func, e expr) expr {
	if f == nil {
		return e
	}
	return &plan.Call{Func: f, Args: []expr{e}}
}

// deriver gathers the derived columns that one lowered scan uses.
type deriver struct {
	prober
	used []expr
}

// place gives the column of the scan's rows that holds e, which is a Var or is derivable.
func (d *deriver) place(e expr) int {
	if v, ok := e.(*logical.Var); ok {
		return slices.Index(d.scan.Vars, v)
	}
	i := slices.IndexFunc(d.used, func(other expr) bool { return d.budget.Equal(e, other) })
	if i < 0 {
		i, d.used = len(d.used), append(d.used, e)
	}
	return len(d.scan.Vars) + i
}

// order gives as much of the start of an order as the scan can follow.
func (d *deriver) order(keys []logical.Sort) (order []value.Order) {
	for i, key := range keys {
		placed := d.derivable(key.Expr, d.own) || d.isVar(key.Expr) || d.hashesRow(key.Expr)
		if !placed || d.canFail(key.Expr) && (i == 0 || !d.budget.Equal(keys[i-1].Expr, fails(key.Expr))) {
			break
		}
		order = append(order, value.Order{Column: d.place(key.Expr), Descending: key.Descending, NullsFirst: key.NullsFirst})
	}
	return order
}

// hashesRow reports whether e is the hash by which the scan's rows tie. With an index of that, an unordered page reads only its own rows.
func (d *deriver) hashesRow(e expr) bool {
	values := logical.Hashed(e)
	return d.live && values != nil && !slices.ContainsFunc(values, func(e expr) bool { return !d.isVar(e) })
}

func (d *deriver) isVar(e expr) bool {
	v, ok := e.(*logical.Var)
	return ok && d.own[v]
}

// settle gives probes their final columns, and adds those for the rows on which an expression fails.
func (d *deriver) settle(c choice) (settled choice) {
	for _, p := range c {
		plain := p
		plain.keys, _ = partition(p.keys, func(k key) bool { return !d.isDerived(k.column) })
		plain.bounds, _ = partition(p.bounds, func(b bound) bool { return !d.isDerived(b.column) })
		if p.rating == narrowest {
			settled = append(settled, plain)
			continue
		}
		var guards []int
		place := func(column *int) {
			if d.isDerived(*column) {
				e := d.derived[d.scan][*column-len(d.scan.Vars)]
				if d.canFail(e) && !slices.Contains(guards, d.place(fails(e))) {
					guards = append(guards, d.place(fails(e)))
				}
				*column = d.place(e)
			}
		}
		p.keys, p.bounds = slices.Clone(p.keys), slices.Clone(p.bounds)
		for i := range p.keys {
			place(&p.keys[i].column)
		}
		for i := range p.bounds {
			place(&p.bounds[i].column)
		}
		for _, guard := range guards {
			failing := plain
			failing.keys = append(slices.Clip(plain.keys), key{column: guard, values: []expr{logical.True}})
			p.keys, settled = append(p.keys, key{column: guard, values: []expr{logical.False}}), append(settled, failing)
		}
		settled = append(settled, p)
	}
	return settled
}

// finish adds the columns to the scan. Literals go into them, as they are part of an index's identity.
func (d *deriver) finish(node *plan.Scan) {
	var lower func(e expr) expr
	lower = func(e expr) expr {
		switch e := e.(type) {
		case *logical.Var:
			return &plan.Column{Index: d.place(e)}
		case *logical.Literal:
			return &plan.Const{Value: e.Value}
		}
		return plan.Rewrite(e, lower)
	}
	node.Derive(logical.Each(d.used, lower))
}
