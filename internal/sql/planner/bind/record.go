package bind

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const rowFuncPrefix = "row["

// record makes a composite value of columns.
func record(columns []*column) operand {
	labels := logical.Each(columns, func(c *column) string { return c.name })
	build := &builtin.Func{
		Name: fmt.Sprintf("%s%q]", rowFuncPrefix, labels), Result: recordType,
		Eval: func(args []value.Value) (value.Value, error) {
			if err := value.CheckList(args); err != nil {
				return value.Null, err
			}
			return value.Record(labels, args), nil
		},
	}
	return operand{expr: &plan.Call{Func: build, Args: exprsOf(columns)}, typ: recordType, shape: columns}
}

func isRowCall(e expr) bool {
	c, ok := e.(*plan.Call)
	return ok && strings.HasPrefix(c.Func.Name, rowFuncPrefix)
}

// repeatsLabel reports whether two fields of a row have one name.
func repeatsLabel(row *plan.Call) bool {
	labels := strings.Split(strings.TrimSuffix(strings.TrimPrefix(row.Func.Name, rowFuncPrefix+`["`), `"]]`), `" "`)
	slices.Sort(labels)
	return len(slices.Compact(labels)) < len(labels)
}

// fields lists the values of a ROW, with each name.* expanded.
func (s *scope) fields(row *pg.RowExpr) []operand {
	var fields []operand
	for _, arg := range row.GetArgs() {
		if !isStar(arg.GetColumnRef()) {
			fields = append(fields, s.expr(arg))
			continue
		}
		for _, c := range logical.Each(s.starred(arg.GetColumnRef()), s.starredItem) {
			fields = append(fields, c.operand)
		}
	}
	return fields
}

func (s *scope) rowExpr(row *pg.RowExpr) operand {
	var columns []*column
	for i, o := range s.fields(row) {
		s.leaveUntyped(o)
		columns = append(columns, &column{name: "f" + strconv.Itoa(i+1), operand: s.resolve(o), untyped: o.typ == unknownType})
	}
	// PostgreSQL prints the whole row of such an alias as a ROW of its columns, which have other names there.
	for level := s; level != nil && s.printed(); level = level.parent {
		refuseIf(slices.ContainsFunc(level.entries, func(e *entry) bool { return e.merged && len(e.columns) == len(columns) }),
			"a row that may be that of a USING alias")
	}
	whole := record(columns)
	whole.listed = true
	return whole
}

func fieldNamed(o operand, name string) operand {
	refuseIf(o.shape == nil, "selecting a field of a value whose fields are not known")
	c := findColumn(o.shape, name)
	if c == nil {
		fail(sqlerr.UndefinedColumn, "could not identify column %q in record data type", name)
	}
	return c.as(field(o.expr, slices.Index(o.shape, c)))
}

// expand lists all fields of a record.
func (b *Binder) expand(o operand) []*column {
	columns := make([]*column, len(o.shape))
	for i, c := range o.shape {
		columns[i] = &column{name: c.name, operand: c.as(field(o.expr, i)), untyped: c.untyped}
		b.reuse(1, columns[i].expr)
	}
	return columns
}

// field selects from a record. Where it can see how that is made, it makes only the one field, so
// that a change to the others wakes nobody.
func field(e expr, index int) expr {
	of := func(e expr) expr { return field(e, index) }
	switch e := e.(type) {
	case *plan.Call:
		if isRowCall(e) {
			return e.Args[index]
		}
	case *plan.Case:
		return &plan.Case{Conditions: e.Conditions, Results: logical.Each(e.Results, of), Else: of(e.Else)}
	case *logical.Subquery:
		return &logical.Subquery{Rel: e.Rel, Result: of(e.Result), Withholds: e.Withholds, OfDefiner: e.OfDefiner}
	}
	if e == logical.Null {
		return e
	}
	return call(&builtin.Func{
		Name: fmt.Sprint("field ", index), Strict: true, Infallible: true,
		Eval: func(args []value.Value) (value.Value, error) { return args[0].Elements()[index], nil },
	}, e)
}

// sameFields reports whether columns have exactly the declared types, as they must where PostgreSQL
// passes on a row and converts nothing.
func sameFields(columns, declared []*column) bool {
	return slices.EqualFunc(columns, declared, func(c, want *column) bool {
		sameType := c.typ == want.typ || c.typ.Unmodified() == want.typ || c.isRowOf(want.typ)
		refuseIf(!sameType && (c.typ.Nondeterministic || want.typ.Nondeterministic), "returning a field under another collation, where one is nondeterministic,")
		return !c.untyped && c.domain == want.domain && (sameType || c.domain != "")
	})
}

// sameRow gives a row the names of the row that a function is declared to return.
func (s *scope) sameRow(o, declared operand) operand {
	o = s.opened(o)
	refuseIf(o.shape == nil, "returning a row whose fields are not known")
	fields := s.expand(o)
	row := logical.Raise(sqlerr.New(sqlerr.DatatypeMismatch, "returned record type does not match expected record type"))
	if sameFields(fields, declared.shape) {
		for i, c := range declared.shape {
			fields[i].name = c.name
		}
		row = record(fields).expr
	}
	if !isRowCall(o.expr) {
		row = logical.If(&plan.IsNull{Value: o.expr}, logical.Null, row)
	}
	return declared.as(row)
}

// unlessDissimilar is the left side of a comparison. For records it fails as PostgreSQL does, which is
// when it gets to a pair of fields that differ in type, or to the end of only one.
func (b *Binder) unlessDissimilar(left, right operand) expr {
	if left.shape == nil || right.shape == nil {
		return left.expr
	}
	similar := 0
	for similar < min(len(left.shape), len(right.shape)) && b.typeOf(left.shape[similar].operand) == b.typeOf(right.shape[similar].operand) {
		similar++
	}
	if similar == max(len(left.shape), len(right.shape)) {
		return left.expr
	}
	b.reuse(similar+1, left.expr, right.expr)
	reached := []expr{logical.NotNull(left.expr), logical.NotNull(right.expr)}
	for i := range similar {
		reached = append(reached, logical.Not(call(isDistinct, field(left.expr, i), field(right.expr, i))))
	}
	err := sqlerr.New(sqlerr.DatatypeMismatch, "cannot compare records that differ in the type of column %d, or in their number of columns", similar+1)
	return logical.If(logical.And(reached...), logical.Raise(err), left.expr)
}

// shownType is the type that a result's column is said to have. A whole row's is named after its table.
func (o operand) shownType() value.Type {
	t := o.typ
	if t.Base == value.BaseRecord {
		t.Name = o.rowType
	}
	return t
}
