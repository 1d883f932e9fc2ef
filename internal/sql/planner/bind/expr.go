package bind

import (
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (s *scope) exprs(nodes []*pg.Node) []operand { return logical.Each(nodes, s.expr) }

func (s *scope) expr(node *pg.Node) operand {
	return s.phrased(node, func() operand { return s.asKey(node, s.folded(node)) })
}

func (s *scope) byKind(node *pg.Node) operand {
	s.budget.Spend(1)
	s.routine.noteConstruct(node)
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst:
		return s.literal(n.AConst)
	case *pg.Node_ColumnRef:
		return s.columnRef(n.ColumnRef)
	case *pg.Node_ParamRef:
		return s.paramRef(int(n.ParamRef.GetNumber()))
	case *pg.Node_TypeCast:
		return s.typeCast(n.TypeCast)
	case *pg.Node_CollateClause:
		return s.collate(n.CollateClause)
	case *pg.Node_AExpr:
		if n.AExpr.GetKind() != pg.A_Expr_Kind_AEXPR_OP {
			return s.operation(n.AExpr)
		}
		return s.unlessNulled(func() operand { return s.operation(n.AExpr) })
	case *pg.Node_BoolExpr:
		return s.logic(n.BoolExpr)
	case *pg.Node_NullTest:
		return s.nullTest(n.NullTest)
	case *pg.Node_BooleanTest:
		return s.booleanTest(n.BooleanTest)
	case *pg.Node_CaseExpr:
		return s.withoutSets("CASE", func() operand { return s.caseExpr(n.CaseExpr) })
	case *pg.Node_CoalesceExpr:
		return s.withoutSets("COALESCE", func() operand {
			arms := s.newArms()
			var earlier []arm
			terms, common := s.unify(logical.Each(n.CoalesceExpr.GetArgs(), func(n *pg.Node) operand {
				term := s.arm(func() operand { return s.expr(n) })
				o := s.reached(term, func() bool { return s.anyIs(earlier, notNull) })
				earlier = append(earlier, term)
				arms.stopAt(logical.NotNull(o.expr))
				return o
			}))
			arms.end()
			return common.as(&plan.Coalesce{Terms: terms})
		})
	case *pg.Node_MinMaxExpr:
		return s.extreme(n.MinMaxExpr)
	case *pg.Node_FuncCall:
		return s.unlessNulled(func() operand { return s.funcCall(n.FuncCall) })
	case *pg.Node_SqlvalueFunction:
		return s.valueFunction(n.SqlvalueFunction)
	case *pg.Node_SubLink:
		return s.subLink(n.SubLink)
	case *pg.Node_AArrayExpr:
		return s.array(n.AArrayExpr, value.Type{})
	case *pg.Node_RowExpr:
		return s.rowExpr(n.RowExpr)
	case *pg.Node_AIndirection:
		return s.indirection(n.AIndirection)
	case *pg.Node_GroupingFunc:
		return s.groupingFunc(n.GroupingFunc)
	case *pg.Node_JsonObjectConstructor:
		return s.jsonObject(n.JsonObjectConstructor)
	case *pg.Node_JsonArrayConstructor:
		return s.jsonArray(n.JsonArrayConstructor)
	case *pg.Node_JsonArrayAgg:
		return s.jsonArrayAgg(n.JsonArrayAgg)
	case *pg.Node_JsonObjectAgg:
		return s.jsonObjectAgg(n.JsonObjectAgg)
	case *pg.Node_JsonIsPredicate:
		return s.isJSON(n.JsonIsPredicate)
	case *pg.Node_JsonFuncExpr:
		return s.jsonQuery(node)
	case *pg.Node_SetToDefault:
		fail(sqlerr.SyntaxError, "DEFAULT is not allowed in this context")
	}
	refuseNode(node)
	return operand{}
}

func (s *scope) literal(c *pg.A_Const) operand {
	switch v := c.GetVal().(type) {
	case *pg.A_Const_Ival:
		return s.constant(value.Int(int64(v.Ival.GetIval())), int4Type)
	case *pg.A_Const_Fval:
		return s.number(v.Fval.GetFval())
	case *pg.A_Const_Boolval:
		return boolean(&plan.Const{Value: value.Bool(v.Boolval.GetBoolval())})
	case *pg.A_Const_Sval:
		if s.routine != nil && s.routine.quoted[v.Sval.GetSval()].expr != nil {
			s.names++
			return s.use(&column{operand: s.routine.quoted[v.Sval.GetSval()]})
		}
		s.checkString(v.Sval.GetSval())
		return s.constant(value.Text(v.Sval.GetSval()), unknownType)
	case *pg.A_Const_Bsval:
		return s.constant(logical.Must(builtin.ReadBits.Eval([]value.Value{value.Text(v.Bsval.GetBsval())})), builtin.Bit)
	}
	return operand{expr: logical.Null, typ: unknownType}
}

// number types a literal that the grammar could not hold in 32 bits.
func (s *scope) number(text string) operand {
	v, err := value.Parse(int8Type, text)
	switch {
	case err != nil:
		numeric := value.Of(value.BaseNumeric)
		return s.constant(s.budget.Keep(logical.Must(value.Parse(numeric, text))), numeric)
	case v.Int() == math.MinInt32:
		return s.constant(v, int4Type)
	default:
		return s.constant(v, int8Type)
	}
}

// once lets build use an operand several times. A volatile one is still computed only once.
func (b *Binder) once(o operand, build func(operand) operand) operand {
	if !b.reuse(3, o.expr).Volatile {
		return build(o)
	}
	v := &logical.Var{}
	body := build(o.as(v))
	return body.as(&logical.Let{Var: v, Value: o.expr, Body: body.expr})
}

// onceEach is once for several operands.
func (b *Binder) onceEach(operands []operand, build func([]operand) operand) operand {
	operands = slices.Clone(operands)
	var from func(i int) operand
	from = func(i int) operand {
		if i == len(operands) {
			return build(operands)
		}
		return b.once(operands[i], func(o operand) operand {
			operands[i] = o
			return from(i + 1)
		})
	}
	return from(0)
}

func (s *scope) logic(e *pg.BoolExpr) operand {
	if e.GetBoolop() == pg.BoolExprType_AND_EXPR && s.isOnlyForUnstored(e.GetArgs()[0]) {
		return s.expr(e.GetArgs()[0])
	}
	word := strings.TrimSuffix(e.GetBoolop().String(), "_EXPR")
	arms := s.newArms()
	or := e.GetBoolop() == pg.BoolExprType_OR_EXPR
	bound := logical.Each(e.GetArgs(), func(n *pg.Node) arm {
		term := s.arm(func() operand { return boolean(s.condition(n, word)) })
		if term.constant {
			term.known = term.expr
		}
		arms.stopAt(decisive(or, term.expr))
		return term
	})
	arms.end()
	settled := func() bool { return s.anyIs(bound, func(v value.Value) bool { return v == value.Bool(or) }) }
	s.doubtIf(settled)
	if before := bound[0].mutableBefore; s.mutable != before && settled() {
		s.restoreMutable(before)
	}
	if len(bound) > 1 && s.decided(bound, value.Bool(or)) {
		s.dropped = logical.False
		if or {
			s.dropped = logical.True
		}
		return boolean(s.dropped)
	}
	terms := s.knownFirst(logical.Each(bound, func(a arm) operand {
		s.denial.add(a.denied)
		return a.operand
	}))
	switch e.GetBoolop() {
	case pg.BoolExprType_AND_EXPR:
		return boolean(logical.And(terms...))
	case pg.BoolExprType_OR_EXPR:
		return boolean(logical.Or(terms...))
	default:
		s.reuse(1, terms...)
		return boolean(logical.Not(terms[0]))
	}
}

func (s *scope) nullTest(test *pg.NullTest) operand {
	o, wantNull := s.expr(test.GetArg()), test.GetNulltesttype() == pg.NullTestType_IS_NULL
	s.tested = append(s.tested, o)
	if o.typ.Composite {
		o = s.opened(o)
	}
	refuseIf(o.typ.Composite && !o.typ.Array, "IS NULL on type "+o.typ.Name)
	switch {
	case o.typ == recordType:
		return boolean(call(fieldsAreNull(wantNull), o.expr))
	case wantNull:
		return boolean(&plan.IsNull{Value: o.expr})
	default:
		return boolean(logical.NotNull(o.expr))
	}
}

func (s *scope) booleanTest(test *pg.BooleanTest) operand {
	kind := test.GetBooltesttype().String()
	e := s.condition(test.GetArg(), strings.ReplaceAll(kind, "_", " "))
	switch {
	case strings.HasSuffix(kind, "TRUE"):
		e = logical.IsTrue(e)
	case strings.HasSuffix(kind, "FALSE"):
		e = logical.IsTrue(logical.Not(e))
	default:
		e = &plan.IsNull{Value: e}
	}
	if strings.Contains(kind, "NOT") {
		e = logical.Not(e)
	}
	return boolean(e)
}

func (s *scope) caseExpr(e *pg.CaseExpr) operand {
	if e.GetArg() == nil {
		return s.branches(e, true, func(n *pg.Node) expr { return s.condition(n, "CASE/WHEN") })
	}
	written := s.expr(e.GetArg())
	return s.once(s.resolve(written), func(subject operand) operand {
		s.reuse(len(e.GetArgs()), subject.expr)
		return s.branches(e, written.isKnown(), func(n *pg.Node) expr { return s.compare(plan.Equal, subject, s.expr(n)) })
	})
}

// branches binds the arms of CASE. None is a constant unless its subject, if it has one, is.
func (s *scope) branches(e *pg.CaseExpr, constant bool, test func(*pg.Node) expr) operand {
	bound := &plan.Case{}
	// PostgreSQL gives ELSE the first say in the type.
	results := []operand{{expr: logical.Null, typ: unknownType}}
	arms := s.newArms()
	var earlier []arm
	stopped := func() bool { return s.anyIs(earlier, value.Value.IsTrue) }
	result := func(n *pg.Node, ruledOut func() bool) operand {
		return s.reached(s.arm(func() operand { return s.expr(n) }), ruledOut)
	}
	for _, when := range e.GetArgs() {
		tested := s.arm(func() operand { return boolean(test(when.GetCaseWhen().GetExpr())) })
		tested.constant = tested.constant && constant
		condition := logical.Truth(s.reached(tested, stopped).expr)
		bound.Conditions = append(bound.Conditions, condition)
		arms.when(condition, func() {
			results = append(results, result(when.GetCaseWhen().GetResult(), func() bool { return stopped() || s.is(tested, notTrue) }))
		})
		earlier = append(earlier, tested)
	}
	if e.GetDefresult() != nil {
		results[0] = result(e.GetDefresult(), stopped)
	}
	arms.end()
	exprs, common := s.unify(results)
	bound.Else, bound.Results = exprs[0], exprs[1:]
	return common.as(bound)
}

func (s *scope) extreme(e *pg.MinMaxExpr) operand {
	args, common := s.unify(s.exprs(e.GetArgs()))
	return common.as(call(extreme(e.GetOp() == pg.MinMaxOp_IS_GREATEST, s.sortKey(common)), args...))
}

// array binds ARRAY[...]. A cast around it gives the type of its elements.
func (s *scope) array(e *pg.A_ArrayExpr, want value.Type) operand {
	elements := logical.Each(e.GetElements(), func(n *pg.Node) operand {
		if nested := n.GetAArrayExpr(); nested != nil {
			return s.array(nested, want)
		}
		element := s.expr(n)
		if want.Array && !element.typ.Array {
			return s.cast(s.asRowOf(element, want.Element(), builtin.Explicit), want.Element())
		}
		return element
	})
	if len(elements) > 0 {
		exprs, each := s.unify(elements)
		array := s.builtin("array", logical.Each(exprs, each.as)...)
		if each.typ.Array {
			refuseIf(!slices.ContainsFunc(elements, s.isPlainArray), "an array of a domain over an array")
			return s.typed(array, s.rules.Base(s.typeOf(each)))
		}
		return s.typed(array, s.typeOf(each).Array())
	}
	if !want.Array {
		fail(indeterminateType, "cannot determine type of empty array")
	}
	return operand{expr: &plan.Const{Value: value.Array(nil)}, typ: want}
}

func (s *scope) indirection(e *pg.A_Indirection) operand {
	o, steps := s.expr(e.GetArg()), e.GetIndirection()
	// A field that is taken straight from a relation's row goes by the name that its alias gives it.
	if parts := names(e.GetArg().GetColumnRef().GetFields()); o.rowType != "" && len(parts) > 0 && steps[0].GetString_() != nil {
		if from := s.entryNamed(parts[:1]); from != nil && from.fields != nil && (isStar(e.GetArg().GetColumnRef()) || len(parts) == 1 && s.columnNamed(parts[0]) == nil) {
			s.forgetParts()
			o, steps = s.columnRef(&pg.ColumnRef{Fields: []*pg.Node{pg.MakeStrNode(parts[0]), steps[0]}}), steps[1:]
		}
	}
	return s.inside(o, steps)
}

// inside takes fields and elements of a value in turn.
func (s *scope) inside(o operand, steps []*pg.Node) operand {
	for ; len(steps) > 0 && steps[0].GetString_() != nil; steps = steps[1:] {
		o = s.opened(o)
		name, row := steps[0].GetString_().GetSval(), o
		if s.refuseRepeatedField(o, name); o.shape != nil && findColumn(o.shape, name) == nil {
			o = s.computedField(name, row, func() operand { return row }, name)
		} else {
			o = s.fieldOf(o, name)
		}
	}
	if len(steps) == 0 {
		return o
	}
	o = s.opened(o)
	indices := logical.Each(steps, (*pg.Node).GetAIndices)
	refuseIf(indices[0] == nil, "(...).* outside a select list")
	if end := slices.Index(indices, nil); end > 0 {
		return s.inside(s.inside(o, steps[:end]), steps[end:])
	}
	if o.typ == value.Of(value.BaseJSONB) {
		for _, index := range indices {
			refuseIf(index.GetIsSlice(), "a slice of jsonb")
			key := s.resolve(s.expr(index.GetUidx()))
			if s.converts(key, int4Type, builtin.Implicit) == s.converts(key, textType, builtin.Implicit) {
				fail(sqlerr.DatatypeMismatch, "subscript type %s is not supported", key.typ)
			}
			o = s.builtin("subscript", o, s.coerce(key, textType, builtin.Assignment))
		}
		return o
	}
	if o.typ.Base == value.BaseOpaque && !o.typ.Array {
		return s.opaqueSubscript(o, indices)
	}
	refuseIf(o.typ == value.Of(value.BaseName), "a subscript of type "+o.typ.String())
	if !o.typ.Array {
		fail(sqlerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", o.typ)
	}
	whole := s.rules.Base(s.typeOf(o))
	position := func(n *pg.Node, open int64) operand {
		if n == nil {
			return operand{expr: &plan.Const{Value: value.Int(open)}, typ: int4Type}
		}
		return s.assign(s.expr(n), int4Type, "an array subscript")
	}
	if slices.ContainsFunc(indices, (*pg.A_Indices).GetIsSlice) {
		refuseIf(len(indices) > 1, "a slice in several dimensions")
		return s.typed(s.builtin("slice", o, position(indices[0].GetLidx(), math.MinInt32), position(indices[0].GetUidx(), math.MaxInt32)), whole)
	}
	args := []operand{o}
	for _, index := range indices {
		args = append(args, position(index.GetUidx(), 0))
	}
	each, _ := whole.Element()
	return s.typed(s.builtin("subscript", args...), each)
}
