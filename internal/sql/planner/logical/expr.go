package logical

import (
	"reflect"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Expr is a plan's expression, with the types below in place of its Column, Arg, Let and Subquery.
type Expr = plan.Expr

// Var is a column. Its address is its identity.
type Var struct {
	unlowered
	Name string
	// Ordinal marks the number of a row of a function or a list, or of a union's side. It breaks ties upward, whatever the order.
	Ordinal bool
	// Secret marks a table's column that the statement's user may not read.
	Secret bool
	// Ungranted marks one that a subscriber has no grant on.
	Ungranted bool
	// Hidden is set if the Var comes from a view or a function that reads with other rights than theirs, and Shown if that shows it as it is.
	Hidden *Hidden
	Shown  bool
	// Withheld marks a column that a view or a function reads for a subscriber with other rights than theirs.
	Withheld bool
}

// Literal is a constant that the user wrote. Unlike a plan.Const, it becomes an argument, so that
// queries which differ only in their literals and parameters have one shape.
type Literal struct {
	unlowered
	Value value.Value
}

// Let computes Value once for the uses of Var in Body.
type Let struct {
	unlowered
	Var         *Var
	Value, Body Expr
	// Loop is that of a plan.Let.
	Loop *plan.Loop
}

// Subquery is the Result of the only row of Rel, or EXISTS if Result is nil.
type Subquery struct {
	unlowered
	Rel    Rel
	Result Expr
	// Withholds is set in a view's column, where the rows that Rel leaves out must leave no trace.
	Withholds bool
	// OfDefiner is set in the body of a definer's function that a subscriber calls. It Withholds if the query can fail.
	OfDefiner bool

	summary *Summary
}

// Time is now() in a live query. It counts as a subquery, and is lowered to one over a Clock.
type Time struct{ unlowered }

type unlowered struct{}

func (unlowered) Eval(*plan.Env) (value.Value, error) {
	return value.Null, sqlerr.New(sqlerr.Internal, "an expression was evaluated before it was planned")
}

// The constants that planning itself needs.
var (
	True  Expr = &plan.Const{Value: value.True}
	False Expr = &plan.Const{Value: value.False}
	Null  Expr = &plan.Const{}
	One   Expr = &plan.Const{Value: value.Int(1)}
)

// NewVars makes n columns.
func NewVars(n int) []*Var {
	vars := make([]*Var, n)
	for i := range vars {
		vars[i] = &Var{}
	}
	return vars
}

// Exprs lists Vars as expressions.
func Exprs(vars []*Var) []Expr {
	exprs := make([]Expr, len(vars))
	for i, v := range vars {
		exprs[i] = v
	}
	return exprs
}

// Keys lists the expressions of an order.
func Keys(order []Sort) []Expr {
	exprs := make([]Expr, len(order))
	for i, key := range order {
		exprs[i] = key.Expr
	}
	return exprs
}

// Constant gives the value of a Literal or a plan.Const.
func Constant(e Expr) (v value.Value, ok bool) {
	switch e := e.(type) {
	case *Literal:
		return e.Value, true
	case *plan.Const:
		return e.Value, true
	default:
		return value.Null, false
	}
}

// Operands lists the direct operands of an expression other than a Let or Subquery.
func Operands(e Expr) []Expr {
	var operands []Expr
	plan.Rewrite(e, func(operand Expr) Expr {
		operands = append(operands, operand)
		return operand
	})
	return operands
}

// Equal reports whether two expressions are written alike.
func (budget *Budget) Equal(a, b Expr) bool { return (&matcher{budget: budget}).expr(a, b) }

// matcher compares trees in which the Vars that subqueries define may differ.
type matcher struct {
	budget  *Budget
	renamed map[*Var]*Var
}

func (m *matcher) expr(a, b Expr) bool {
	m.budget.Spend(1)
	if v, ok := Constant(a); ok {
		other, ok := Constant(b)
		return ok && v == other
	}
	if a == b || reflect.TypeOf(a) != reflect.TypeOf(b) {
		return a == b
	}
	switch a := a.(type) {
	case *Var:
		return m.renamed[a] == b
	case *Let:
		b := b.(*Let)
		return a.Loop == b.Loop && m.expr(a.Value, b.Value) && !Summarize(a.Value).Volatile && m.rename([]*Var{a.Var}, []*Var{b.Var}) && m.expr(a.Body, b.Body)
	case *Subquery:
		b := b.(*Subquery)
		return m.rel(a.Rel, b.Rel) && m.expr(a.Result, b.Result)
	default:
		return sameOperation(a, b) && slices.EqualFunc(Operands(a), Operands(b), m.expr)
	}
}

// rel matches the relations that helper functions are made of, and finds all others different.
func (m *matcher) rel(a, b Rel) bool {
	switch a := a.(type) {
	case *Scan:
		b, ok := b.(*Scan)
		return ok && a.Table == b.Table && a.As == b.As && m.rename(a.Vars, b.Vars)
	case *Select:
		b, ok := b.(*Select)
		sameItem := func(a, b Item) bool { return a.Outer == b.Outer && m.rel(a.Rel, b.Rel) }
		return ok && slices.EqualFunc(a.Items, b.Items, sameItem) && slices.EqualFunc(a.Where, b.Where, m.expr)
	case *Limit:
		b, ok := b.(*Limit)
		return ok && m.rel(a.Input, b.Input) && slices.EqualFunc(a.Order, b.Order, m.sort) && m.expr(a.Count, b.Count) && m.expr(a.Offset, b.Offset)
	case *Expand:
		b, ok := b.(*Expand)
		return ok && a.Func.Name == b.Func.Name && slices.Equal(a.Func.Args, b.Func.Args) && slices.EqualFunc(a.Args, b.Args, m.expr) && m.rename(a.Vars, b.Vars)
	case *Group:
		b, ok := b.(*Group)
		sameKey := func(a, b Def) bool { return m.expr(a.Expr, b.Expr) }
		return ok && m.rel(a.Input, b.Input) && slices.EqualFunc(a.Keys, b.Keys, sameKey) && slices.EqualFunc(a.Aggregates, b.Aggregates, m.aggregate) &&
			m.rename(a.Exposed(), b.Exposed())
	default:
		return false
	}
}

func (m *matcher) rename(a, b []*Var) bool {
	if m.renamed == nil {
		m.renamed = map[*Var]*Var{}
	}
	for i, v := range a {
		m.renamed[v] = b[i]
	}
	return true
}

func (m *matcher) sort(a, b Sort) bool {
	return a.Descending == b.Descending && a.NullsFirst == b.NullsFirst && m.expr(a.Expr, b.Expr)
}

func (m *matcher) aggregate(a, b Aggregate) bool {
	return a.Func.Name == b.Func.Name && a.Func.Result == b.Func.Result && a.Distinct == b.Distinct &&
		slices.EqualFunc(a.Args, b.Args, m.expr) && m.expr(a.Filter, b.Filter) && slices.EqualFunc(a.Order, b.Order, m.sort)
}

func sameOperation(a, b Expr) bool {
	switch a := a.(type) {
	case *plan.Param:
		return *a == *b.(*plan.Param)
	case *plan.Compare:
		return a.Op == b.(*plan.Compare).Op
	case *plan.Call:
		return sameFunc(a.Func, b.(*plan.Call).Func)
	case *plan.Quantified:
		b := b.(*plan.Quantified)
		return a.Op == b.Op && a.All == b.All && sameFunc(a.Func, b.Func)
	default:
		return true
	}
}

func sameFunc(a, b *builtin.Func) bool {
	return a == b || a != nil && b != nil && a.Name == b.Name && a.Result == b.Result && slices.Equal(a.Args, b.Args)
}
