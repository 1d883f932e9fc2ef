package plan

import (
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Derive gives the scan its derived columns. Each expression reads only the table's columns and
// constants. Where one fails, its column is NULL.
func (n *Scan) Derive(exprs []Expr) {
	formulas := make([]*access.Formula, len(exprs))
	for i, e := range exprs {
		f := &access.Formula{ID: access.FormulaID(Format(e, nil))}
		checked := checkCells(e)
		f.Value = func(row value.Row) value.Value { return orNull(checked, row) }
		EachColumn(func(column int) { f.Reads = append(f.Reads, column) }, e)
		formulas[i] = f
	}
	n.derivations, n.Derived = exprs, access.Derive(len(n.Table.Columns), formulas)
}

// TieHash starts the names of the hashes by which hidden rows tie.
const TieHash = "tie hash" + NameTag

// IsTieHash reports whether e is one.
func IsTieHash(e Expr) bool {
	call, ok := e.(*Call)
	return ok && strings.HasPrefix(call.Func.Name, TieHash)
}

// RowOf gives a row of the table as the scan has it: with its derived columns, and without any that the table has gained since.
func (n *Scan) RowOf(stored value.Row) value.Row {
	if n.Derived != nil {
		return n.Derived.Extend(stored)
	}
	return stored.Prefix(len(n.Table.Columns))
}

// RowRead is RowOf for a row that was read with the derived columns.
func (n *Scan) RowRead(row value.Row) value.Row {
	if n.Derived != nil {
		return row
	}
	return row.Prefix(len(n.Table.Columns))
}

// checkedCell is a Column that fails on an unreadable value. An index or a route may meet one that the
// plan which it was made for never does.
type checkedCell struct{ index int }

func (e *checkedCell) Eval(env *Env) (value.Value, error) {
	v := env.Row.Value(e.index)
	return v, v.Err()
}

func checkCells(e Expr) Expr {
	if column, ok := e.(*Column); ok {
		return &checkedCell{column.Index}
	}
	if IsTieHash(e) { // It takes any value, and must give what the limit above computes again.
		return e
	}
	return Rewrite(e, checkCells)
}

var envs = sync.Pool{New: func() any { return new(Env) }}

func orNull(e Expr, row value.Row) value.Value {
	v, err := evalOn(e, row)
	if err != nil {
		return value.Null
	}
	return v
}

func evalOn(e Expr, row value.Row) (value.Value, error) {
	env := envs.Get().(*Env)
	env.Row = row
	v, err := e.Eval(env)
	env.Row, env.Meter = "", Meter{}
	envs.Put(env)
	return v, err
}

// EachColumn calls f for each use of a column in some expressions, which may be nil.
func EachColumn(f func(column int), exprs ...Expr) {
	var visit func(Expr) Expr
	visit = func(e Expr) Expr {
		if column, ok := e.(*Column); ok {
			f(column.Index)
		}
		return Rewrite(e, visit)
	}
	for _, e := range exprs {
		visit(e)
	}
}

// ColumnName describes a column of the scan's rows for people.
func (n *Scan) ColumnName(column int) string {
	if column < len(n.Table.Columns) {
		return n.Table.Columns[column].Name
	}
	p := printer{within: n}
	p.expr(n.derivations[column-len(n.Table.Columns)])
	return string(p.text)
}
