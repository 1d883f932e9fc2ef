package bind

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// Binding expands subqueries and functions and simplifies conditions, so bound expressions cannot
// tell which part of a select list is a key of GROUP BY. While a grouped query is bound, a Var stands
// in for each column of FROM that is not one, and for each expression that is written like a key.
type standIns struct {
	// actuals has what each stands for, and written has that with other stand-ins left in.
	actuals, written map[*logical.Var]expr
	// nested has the column for each Var by which a subquery reads one.
	nested map[*logical.Var]expr
	// keys has a Var for each form that a key has, once it has been bound.
	keys map[int]*logical.Var
	// forms numbers the trees that are written alike.
	forms  map[string]int
	formOf map[proto.Message]int
}

func (s *selection) prepareGroups() {
	s.standIns = &standIns{
		actuals: map[*logical.Var]expr{}, written: map[*logical.Var]expr{}, keys: map[int]*logical.Var{},
		nested: map[*logical.Var]expr{}, forms: map[string]int{}, formOf: map[proto.Message]int{},
	}
	s.tellColumnsApart()
	var listed []*pg.ResTarget
	for _, node := range s.stmt.GetTargetList() {
		count := 1
		if ref := node.GetResTarget().GetVal().GetColumnRef(); isStar(ref) {
			count = len(s.starred(ref))
		}
		listed = append(listed, slices.Repeat([]*pg.ResTarget{node.GetResTarget()}, count)...)
	}
	s.noteKeys(s.stmt.GetGroupClause(), listed)
}

func (s *selection) tellColumnsApart() {
	own, first, done := logical.SetOf(s.rel.Exposed()), map[expr]expr{}, map[*column]bool{}
	for _, e := range s.entries {
		if e.merged {
			continue
		}
		for _, c := range e.columns {
			actual := c.expr
			if v, _ := actual.(*logical.Var); !own[v] || first[v] != nil {
				v = &logical.Var{Name: c.name}
				s.standIns.actuals[v], c.expr = actual, v
			}
			done[c] = true
			if first[actual] == nil {
				first[actual] = c.expr
			}
		}
	}
	// What is left are the columns that USING merges, which are made of the others.
	for _, c := range s.columns {
		if !done[c] {
			c.expr = logical.Replace(c.expr, func(e expr) expr { return first[e] })
		}
	}
}

// noteKeys finds the expressions that GROUP BY has, or names in the select list.
func (s *selection) noteKeys(items []*pg.Node, listed []*pg.ResTarget) {
	note := func(node *pg.Node) {
		if node.GetColumnRef() == nil && node.GetAConst() == nil && node.GetParamRef() == nil {
			s.standIns.keys[s.form(node, true)] = nil
		}
	}
	for _, node := range items {
		parts, position := names(node.GetColumnRef().GetFields()), int(node.GetAConst().GetIval().GetIval())
		switch {
		case node.GetGroupingSet() != nil:
			s.noteKeys(node.GetGroupingSet().GetContent(), listed)
		case isKeyList(node):
			s.noteKeys(node.GetRowExpr().GetArgs(), listed)
		case position > 0 && position <= len(listed):
			note(listed[position-1].GetVal())
		case len(parts) == 1 && s.lookUpColumn(s.columns, parts[0]) == nil:
			s.budget.Spend(len(listed) / 8)
			if i := slices.IndexFunc(listed, func(t *pg.ResTarget) bool { return s.targetName(t) == parts[0] }); i >= 0 {
				note(listed[i].GetVal())
			}
		default:
			note(node)
		}
	}
}

func isKeyList(node *pg.Node) bool {
	return node.GetRowExpr().GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST
}

// form numbers a tree by how it is written. Outside subqueries, a column counts by which one it is.
func (s *scope) form(tree proto.Message, byColumn bool) int {
	if known, ok := s.standIns.formOf[tree]; ok {
		return known
	}
	s.budget.Spend(1)
	var text []byte
	if c := s.ownColumn(tree); c != nil && byColumn {
		text = fmt.Appendf(nil, "%p", c.expr)
	} else {
		_, isQuery := tree.(*pg.SelectStmt)
		text = append(text, tree.ProtoReflect().Descriptor().Name()...)
		eachField(tree, func(field protoreflect.FieldDescriptor, v protoreflect.Value) {
			if field.Message() != nil {
				text = fmt.Appendf(text, " %d:%d", field.Number(), s.form(v.Message().Interface(), byColumn && !isQuery))
			} else if field.Name() != "location" {
				text = fmt.Appendf(text, " %d=%q", field.Number(), v.String())
			}
		})
	}
	if _, ok := s.standIns.forms[string(text)]; !ok {
		s.standIns.forms[string(text)] = len(s.standIns.forms)
	}
	s.standIns.formOf[tree] = s.standIns.forms[string(text)]
	return s.standIns.formOf[tree]
}

// ownColumn finds the column of this query that a tree is the name of, or gives nil.
func (s *scope) ownColumn(tree proto.Message) *column {
	ref, _ := tree.(*pg.ColumnRef)
	parts, columns := names(ref.GetFields()), s.columns
	if len(parts) == 2 {
		i := slices.IndexFunc(s.entries, func(e *entry) bool { return e.name == parts[0] })
		if i < 0 {
			return nil
		}
		parts, columns = parts[1:], s.entries[i].columns
	}
	s.budget.Spend(len(parts) * len(columns) / 64)
	if i := slices.IndexFunc(columns, func(c *column) bool { return len(parts) == 1 && c.name == parts[0] }); i >= 0 {
		return columns[i]
	}
	return nil
}

// asKey gives the stand-in for an expression that is written like a key, and any other as it is.
func (s *scope) asKey(node *pg.Node, o operand) operand {
	if s.standIns == nil || len(s.standIns.keys) == 0 || s.clause != "" && s.clause != "GROUP BY" {
		return o
	}
	form := s.form(node, true)
	v, isKey := s.standIns.keys[form]
	if _, isConstant := logical.Constant(o.expr); !isKey || isConstant {
		return o
	}
	if slices.ContainsFunc(s.columns, func(c *column) bool { return c.expr == o.expr && c.typ == o.typ }) && node.GetTypeCast() != nil {
		return o // PostgreSQL drops a cast to the type that a column has.
	}
	if v == nil {
		v = &logical.Var{}
		s.standIns.keys[form], s.standIns.written[v], s.standIns.actuals[v] = v, o.expr, s.actual(o.expr)
	}
	return o.as(v)
}

// useGrouped reads a column. A subquery reads one of a grouped query through a stand-in, since the
// column itself must then be a key, and no expression on it counts as one.
func (s *scope) useGrouped(c *column) operand {
	o := s.use(c)
	s.noteColumn(c)
	for level := s.parent; level != nil; level = level.parent {
		has := func(e *entry) bool { return slices.Contains(e.columns, c) }
		if level.standIns != nil && level.clause == "" && (slices.Contains(level.columns, c) || slices.ContainsFunc(level.entries, has)) {
			return o.as(level.nestedVar(c.name, o.expr))
		}
	}
	return o
}

// nestedVar is the same for each use of a column, so that subqueries that are written alike stay equal.
func (s *scope) nestedVar(name string, e expr) *logical.Var {
	s.budget.Spend(len(s.standIns.nested) / 64)
	for v, column := range s.standIns.nested {
		if column == e {
			return v
		}
	}
	v := &logical.Var{Name: name}
	s.standIns.nested[v], s.standIns.actuals[v] = e, s.actual(e)
	return v
}

// actual puts back what the stand-ins in e stand for.
func (s *scope) actual(e expr) expr {
	if s.standIns == nil || len(s.standIns.actuals) == 0 {
		return e
	}
	e = logical.Substitute(e, s.standIns.actuals)
	s.reuse(1, e)
	return e
}

func (s *scope) actualRel(r logical.Rel) logical.Rel {
	return s.actual(&logical.Subquery{Rel: r}).(*logical.Subquery).Rel
}
