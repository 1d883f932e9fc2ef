package plan

import "slices"

// Common says which arguments of a subplan follow from the query's parameters, its literals and the time alone.
// The others may come from the claims, or from a row that a policy has passed. Nil says that none does.
type Common []bool

// Has reports whether an expression reads only the row, constants and common arguments.
func (c Common) Has(e Expr) bool {
	switch e := e.(type) {
	case *Arg:
		return e.Index < len(c) && c[e.Index]
	case *Setting, *Now, *Subquery:
		return false
	}
	has := true
	Rewrite(e, func(operand Expr) Expr {
		has = has && c.Has(operand)
		return operand
	})
	return has
}

// MarkCommon sets the Common of each Scan of a finished query. On its way it hoists the time out of groups.
func MarkCommon(q *Query) {
	marker{}.apply(Apply{Plan: q.Root, Args: q.Args}, nil)
}

// marker has what is common to all uses of each subplan so far.
type marker map[*Subplan]Common

func (m marker) apply(a Apply, outer Common) { m.applyTo(a, outer, nil) }

// applyTo is apply for a row of which some columns are common too.
func (m marker) applyTo(a Apply, outer Common, columns []bool) {
	before, seen := m[a.Plan]
	inner := make(Common, len(a.Args))
	for i, arg := range a.Args {
		inner[i] = outer.Has(arg) && (!seen || before[i])
		EachColumn(func(column int) { inner[i] = inner[i] && column < len(columns) && columns[column] }, arg)
	}
	if !seen || !slices.Equal(before, inner) {
		m[a.Plan] = inner
		m.node(&a.Plan.Node, inner)
	}
}

// commonColumns says which columns of a node's rows follow from the time and common arguments alone.
func commonColumns(node Node, common Common) (columns []bool) {
	if m, ok := node.(*Map); ok {
		for _, e := range m.Columns {
			columns = append(columns, timeOf(e) != nil && !slices.ContainsFunc(e.(*Subquery).Args, func(arg Expr) bool { return !common.Has(arg) }))
		}
	}
	return columns
}

func (m marker) node(node *Node, common Common) {
	switch n := (*node).(type) {
	case *Scan:
		n.Common = common
		m.scan(n)
		m.exprs(common, n.Filter...)
	case *Map:
		m.exprs(common, n.Where)
		m.exprs(common, n.Columns...)
		m.node(&n.Input, common)
	case *Join:
		m.applyTo(n.Right, common, commonColumns(n.Left, common))
		m.node(&n.Left, common)
	case *Lookup:
		m.apply(n.From, common)
	case *Expand:
		m.node(&n.Input, common)
	case *Group:
		if hoisted := hoistTimes(n, len(common)); hoisted != nil {
			*node = hoisted
			m.node(node, common)
		} else {
			m.node(&n.Input, common)
		}
	case *Partition:
		m.node(&n.Input, common)
	case *Limit:
		m.node(&n.Input, common)
	case *Attempt:
		m.exprs(common, n.Caught)
	case *Recurse:
		m.apply(n.Step, common)
		m.node(&n.Seed, common)
	case *Union:
		for i := range n.Inputs {
			m.node(&n.Inputs[i], common)
		}
	}
}

// scan leaves nothing common in the subplans that a scan reads, in case the query reads them too.
func (m marker) scan(n *Scan) {
	m.exprs(nil, n.Policy, n.Gate)
	for _, probe := range n.Probes {
		for _, given := range probe.Given {
			m.apply(given, nil)
		}
		for _, key := range probe.Keys {
			if key.From != nil {
				m.apply(*key.From, nil)
			}
		}
		if probe.Span != nil {
			m.exprs(nil, probe.Span.Low, probe.Span.High)
		}
	}
}

func (m marker) exprs(common Common, exprs ...Expr) {
	for _, e := range exprs {
		if subquery, ok := e.(*Subquery); ok {
			m.apply(subquery.Apply, common)
		}
		Rewrite(e, func(operand Expr) Expr {
			m.exprs(common, operand)
			return operand
		})
	}
}
