package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var comparisons = map[string]plan.Operator{
	"=": plan.Equal, "<>": plan.NotEqual, "<": plan.Less, "<=": plan.LessOrEqual, ">": plan.Greater, ">=": plan.GreaterOrEqual,
}

func (s *scope) operation(e *pg.A_Expr) operand {
	schema, name := qualified(names(e.GetName()))
	left, right := e.GetLexpr(), e.GetRexpr()
	switch kind := e.GetKind(); kind {
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		return s.qualifiedBy(schema).quantified(name, kind == pg.A_Expr_Kind_AEXPR_OP_ALL, s.expr(left), s.expr(right))
	case pg.A_Expr_Kind_AEXPR_DISTINCT:
		return boolean(s.distinct(left, right))
	case pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return boolean(logical.Not(s.distinct(left, right)))
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return s.nullIf(s.expr(left), s.expr(right))
	case pg.A_Expr_Kind_AEXPR_IN:
		return s.in(comparisons[name], left, right.GetList().GetItems())
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return s.between(kind, left, right)
	}
	refuseIf(name == "=" && (s.isMarker(left) || s.isMarker(right)) && s.settingIsOn("transform_null_equals"),
		"EXECUTE of a text with = and a quoted value, under transform_null_equals,")
	switch {
	case left == nil:
		return s.qualifiedBy(schema).operator(name, s.expr(right))
	case len(e.GetName()) == 1 && name == "=" && (left.GetAConst().GetIsnull() || right.GetAConst().GetIsnull()) && s.settingIsOn("transform_null_equals"):
		if left.GetAConst().GetIsnull() {
			left = right
		}
		return s.nullTest(&pg.NullTest{Arg: left, Nulltesttype: pg.NullTestType_IS_NULL})
	case s.testsUnstored(schema, name, left, right), s.testsUnstored(schema, name, right, left):
		s.late++
		return boolean(&plan.Const{Value: value.Bool(name == "<>")})
	case left.GetRowExpr() != nil && right.GetRowExpr() != nil:
		return s.qualifiedBy(schema).rowOperator(name, s.fields(left.GetRowExpr()), s.fields(right.GetRowExpr()))
	case left.GetRowExpr() != nil && right.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK:
		return s.rowSubquery(schema, name, s.fields(left.GetRowExpr()), right.GetSubLink())
	default:
		return s.qualifiedBy(schema).operator(name, s.expr(left), s.expr(right))
	}
}

// operator applies an operator to two operands, or a prefix one to one.
func (s *scope) operator(name string, args ...operand) operand {
	if _, compares := comparisons[name]; compares && s.options.Function != nil && !slices.ContainsFunc(args, isPlainText) {
		args = logical.Each(args, s.asOID)
	}
	chosen := s.chooseOperator(name, s.identities(args)...)
	if f := chosen.Of.own; f != nil && !f.ReturnsSet {
		_, o := s.inline(s.ownCall(chosen, args))
		return o
	}
	args, returns := s.systemArgs(chosen, args)
	if chosen.Of.extension != nil {
		_, o := s.callExtension(chosen, args, returns)
		return o
	}
	if o, ok := s.onOwnRange(chosen, args, returns); ok {
		return o
	}
	if op, ok := comparisons[name]; ok {
		left, right := s.alike(args[0], args[1])
		var key *builtin.Func
		if orders(op) {
			both := left.from(right)
			key = s.sortKey(both)
			if !both.hasCollation() { // That fails only if neither side is NULL.
				return boolean(&plan.Compare{Op: op, Left: call(key, left.expr, right.expr), Right: logical.Null})
			}
		}
		return s.unlessNull(boolean(&plan.Compare{Op: op, Left: call(key, left.expr), Right: call(key, right.expr)}), args)
	}
	if o, ok := s.holdsPresent(name, args); ok {
		return o
	}
	applied := s.apply(builtinOperator(chosen.Of, typesOf(args)), args...)
	return s.unlessNull(s.returning(narrowingClaims(matchingTexts(applied)), returns, args), args)
}

func builtinOperator(c *callee, takes []value.Type) *builtin.Func {
	if c.extension != nil { // Only ANY and ALL come here for such.
		return c.extension.Func(takes, boolType)
	}
	f := logical.Must(builtin.Function(c.Name.Name, takes))
	if c.origin == "intarray" {
		return builtin.WithoutNullElements(f)
	}
	return f
}

// alike casts the two sides of a built-in comparison to one type, in which they compare as they do there.
func (s *scope) alike(left, right operand) (operand, operand) {
	common := logical.Must(builtin.Comparable(left.typ, right.typ))
	s.requireComparable(left, right)
	left, right = s.toCompare(left, common), s.toCompare(right, common)
	left = left.as(s.comparedWith(left, right))
	return left.as(s.unlessDissimilar(left, right)), right
}

// toCompare casts one side of a comparison. PostgreSQL compares a date with a timestamp without a cast that could fail.
func (b *Binder) toCompare(o operand, common value.Type) operand {
	converted := b.coerce(o, common, builtin.Implicit)
	if cast, ok := converted.expr.(*plan.Call); ok && o.typ == value.Of(value.BaseDate) && common != o.typ {
		converted.expr = call(builtin.ToCompare(cast.Func), cast.Args...)
	}
	return converted
}

func orders(op plan.Operator) bool { return op != plan.Equal && op != plan.NotEqual }

// compare applies the operator that syntax such as USING stands for.
func (s *scope) compare(op plan.Operator, left, right operand) expr {
	return s.implying().test(op, left, right)
}

func (s *scope) test(op plan.Operator, left, right operand) expr {
	return s.asCondition(s.operator(op.String(), left, right), "a comparison")
}

func sameWidth(left, right int) {
	if left != right || left == 0 {
		fail(sqlerr.SyntaxError, "unequal number of entries in row expressions")
	}
}

// rowOperator applies an operator to two rows. A row of one field is that field.
func (s *scope) rowOperator(name string, left, right []operand) operand {
	sameWidth(len(left), len(right))
	if len(left) == 1 {
		o := s.operator(name, left[0], right[0])
		if o.typ != boolType {
			fail(sqlerr.DatatypeMismatch, "row comparison operator must yield type boolean, not type %s", o.typ)
		}
		return o
	}
	op, ok := comparisons[name]
	refuseIf(!ok, "operator "+name+" on rows")
	return s.onceEach(slices.Concat(left, right), func(both []operand) operand {
		return boolean(s.compareRows(op, both[:len(left)], both[len(left):]))
	})
}

func (s *scope) compareRows(op plan.Operator, left, right []operand) expr {
	// PostgreSQL also wants to find it in an operator class.
	if chosen := s.chooseOperator(op.String(), s.typeOf(left[0]), s.typeOf(right[0])); chosen.Of.system == nil {
		s.refuseCallee(chosen.Of)
	}
	if len(left) == 1 {
		return s.test(op, left[0], right[0])
	}
	s.budget.Spend(len(left))
	switch first, rest := s.test(op, left[0], right[0]), s.implying().compareRows(op, left[1:], right[1:]); op {
	case plan.Equal:
		return logical.And(first, rest)
	case plan.NotEqual:
		return logical.Or(first, rest)
	default:
		// The first conjunct bounds the leading column, which is what a keyset page needs.
		c, compares := first.(*plan.Compare)
		if !compares { // One side is the constant NULL.
			return first
		}
		if logical.FailsByRow(rest) { // PostgreSQL stops at a NULL, where OR goes on.
			rest = logical.If(&plan.Compare{Op: plan.Equal, Left: c.Left, Right: c.Right}, rest, logical.Null)
		}
		return logical.And(
			&plan.Compare{Op: op | plan.Equal, Left: c.Left, Right: c.Right},
			logical.Or(&plan.Compare{Op: op &^ plan.Equal, Left: c.Left, Right: c.Right}, rest))
	}
}

// row binds one side of a comparison as a list of fields.
func (s *scope) row(node *pg.Node) []operand {
	if row := node.GetRowExpr(); row != nil {
		return s.fields(row)
	}
	return []operand{s.expr(node)}
}

func (s *scope) distinct(leftNode, rightNode *pg.Node) expr {
	switch {
	case rightNode.GetAConst().GetIsnull():
		return logical.NotNull(s.expr(leftNode).expr)
	case leftNode.GetAConst().GetIsnull():
		return logical.NotNull(s.expr(rightNode).expr)
	}
	left, right := s.row(leftNode), s.row(rightNode)
	sameWidth(len(left), len(right))
	terms := make([]expr, len(left))
	for i := range terms {
		both := s.equated(left[i], right[i])
		a, b := s.alike(both[0], both[1])
		terms[i] = call(isDistinct, a.expr, b.expr)
	}
	return logical.Or(terms...)
}

// equated casts two operands for the = behind a construct, which must be a built-in one.
func (s *scope) equated(left, right operand) []operand {
	args, _ := s.systemArgs(s.implying().chooseOperator("=", s.typeOf(left), s.typeOf(right)), []operand{left, right})
	return args
}

func (s *scope) nullIf(left, right operand) operand {
	// The result has the type that = takes on its left.
	both := s.equated(left, right)
	return s.once(both[0], func(left operand) operand {
		a, b := s.alike(left, both[1])
		if left.collatable() {
			left = left.from(both[1])
		}
		return left.as(logical.If(&plan.Compare{Op: plan.Equal, Left: a.expr, Right: b.expr}, logical.Null, left.expr))
	})
}

// in binds IN, whose operator is =, or NOT IN, whose operator is <>.
func (s *scope) in(op plan.Operator, leftNode *pg.Node, list []*pg.Node) operand {
	sets, arms := s.setCalls, s.newArms()
	return s.onceEach(s.row(leftNode), func(left []operand) operand {
		// The items that read no column of this query take a common type. The others are compared one by one.
		var fixed []operand
		var terms []expr
		var items, others [][]operand
		for _, node := range list {
			var item []operand
			before := s.resolved
			if constants := s.withheld(func() { item = s.row(node) }); len(item) > 0 {
				item[0].constants = constants
			}
			items = append(items, item)
			if s.resolved == before && len(item) == 1 {
				fixed = append(fixed, item[0])
			} else {
				others = append(others, item)
			}
		}
		add := func(term expr, of ...operand) {
			for _, o := range of {
				s.computed(o)
			}
			terms = append(terms, term)
			arms.stopAt(decisive(op == plan.Equal, term))
		}
		if len(left) == 1 && len(fixed) > 1 {
			if term := s.inList(op, left[0], fixed); term != nil {
				add(term, fixed...)
				items = others
			}
		}
		for _, item := range items {
			s.reuse(1, left[0].expr)
			s.requireNoSet(sets, "IN")
			add(s.rowOperator(op.String(), left, item).expr, item...)
		}
		arms.end()
		return boolean(joined(op, terms))
	})
}

// joined combines the comparisons of IN or of NOT IN.
func joined(op plan.Operator, terms []expr) expr {
	if op == plan.NotEqual {
		return logical.And(terms...)
	}
	return logical.Or(terms...)
}

// inList compares a value with items of a common type. It gives nil if they have none.
func (s *scope) inList(op plan.Operator, left operand, items []operand) expr {
	all := append([]operand{left}, items...)
	id, err := s.commonType(all)
	common := s.held(id, all...)
	if err != nil || common.Array || common == recordType {
		return nil
	}
	chosen := s.chooseOperator(op.String(), s.typeOf(left), id)
	if chosen.Of.own != nil {
		return joined(op, logical.Each(items, func(o operand) expr {
			s.reuse(1, left.expr)
			return s.test(op, left, s.typed(s.coerce(o, common, builtin.Implicit), id))
		}))
	}
	takes, _ := s.systemTypes(chosen, []operand{left, s.typed(operand{typ: common}, id)})
	compared := logical.Must(builtin.Comparable(takes[0], takes[1]))
	as := func(o operand, types ...value.Type) expr {
		for _, t := range types {
			o = s.coerce(o, t, builtin.Implicit)
		}
		return o.expr
	}
	left.expr = s.comparedWith(left, items...)
	in := &plan.In{Value: as(left, takes[0], compared), List: logical.Each(items, func(o operand) expr { return as(o, common, takes[1], compared) })}
	if op == plan.NotEqual {
		return logical.Not(in)
	}
	return in
}

func (s *scope) between(kind pg.A_Expr_Kind, subject, bounds *pg.Node) operand {
	low, high, both, either := plan.GreaterOrEqual, plan.LessOrEqual, logical.And, logical.Or
	if kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		low, high, both, either = plan.Less, plan.Greater, either, both
	}
	sets, arms, ends := s.setCalls, s.newArms(), bounds.GetList().GetItems()
	operands := []operand{s.expr(subject), s.expr(ends[0]), s.item(ends[1]).operand}
	return s.onceEach(operands, func(o []operand) operand {
		s.requireNoSet(sets, "BETWEEN")
		test := func(op plan.Operator, bound operand) expr { return s.test(op, s.inferred(o[0]), s.inferred(bound)) }
		first, symmetric := test(low, o[1]), kind == pg.A_Expr_Kind_AEXPR_BETWEEN_SYM || kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM
		if !symmetric {
			arms.stopAt(decisive(low == plan.Less, first))
		}
		ordered := both(first, test(high, s.computed(o[2])))
		if arms.end(); symmetric {
			return boolean(either(ordered, both(test(low, o[2]), test(high, o[1]))))
		}
		return boolean(ordered)
	})
}

// quantified binds `left op ANY (array)` or ALL.
func (s *scope) quantified(name string, all bool, left, array operand) operand {
	array = s.listed(array)
	element := array
	if array.typ != unknownType {
		id, isArray := s.rules.Base(s.typeOf(array)).Element()
		if !isArray {
			fail(wrongObjectType, "op ANY/ALL (array) requires array on right side")
		}
		refuseIf(!array.typ.Array, "ANY or ALL over type "+s.spell(id.Array()))
		element.typ = array.typ.Element()
		element = s.typed(element, id)
	}
	chosen := s.chooseOperator(name, s.typeOf(left), s.typeOf(element))
	takes, returns := s.systemTypes(chosen, []operand{left, element})
	if returns != "bool" {
		fail(wrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	} else if takes[1].Array {
		fail(sqlerr.UndefinedObject, "could not find array type for data type %s", takes[1])
	}
	left, array = s.coerce(left, takes[0], builtin.Implicit), s.coerce(array, takes[1].ArrayOf(), builtin.Implicit)
	bound := &plan.Quantified{All: all}
	if op, ok := comparisons[name]; ok {
		common := logical.Must(builtin.Comparable(takes[0], takes[1]))
		s.requireComparable(left, array)
		left.expr = s.comparedWith(left, array)
		takes, bound.Op = []value.Type{common, common}, op
		if orders(op) {
			if key := s.sortKey(result(nil, common, left, array)); key != nil {
				bound.Op, bound.Func = 0, ordering(op, key)
			}
		}
	} else {
		f := builtinOperator(chosen.Of, takes)
		takes, bound.Func = f.Args, s.collated(f, left, array)
	}
	bound.Value = s.toCompare(left, takes[0]).expr
	bound.Array = s.coerce(array, takes[1].ArrayOf(), builtin.Implicit).expr
	return boolean(bound)
}
