package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL finds the keys of GROUP BY in trees that have its own casts and operators, and finds them again
// once it has folded constants. This file refuses the queries for which the binder cannot tell what it finds.

func refuseRespelledKey() {
	fail(sqlerr.FeatureNotSupported, "a key of GROUP BY that is used with other literals, casts, collations or lists is not supported: write it the same in both places")
}

func refuseRemergedKey(name string) {
	fail(sqlerr.FeatureNotSupported, "this use of %q, which a FULL JOIN and another join both merge, is not supported in a grouped query: move the joins into a subquery", name)
}

// isDoubtful reports whether PostgreSQL may have another tree for p than binding suggests. It has operators
// for mixed types of numbers and texts, and several forms of IN.
func (p *phrase) isDoubtful() bool {
	if p.node.GetCollateClause() != nil || p.listsValues() || p.isCast() && !p.isPlainCast() {
		return true
	}
	isCall := p.node.GetFuncCall() != nil || p.node.GetAExpr() != nil
	return slices.ContainsFunc(p.parts, func(part *phrase) bool {
		textArgument := isCall && part.typ == textType && part.node.GetTypeCast().GetArg().GetAConst().GetSval() != nil
		return part.level == p.level && !textArgument && part.isDoubtful()
	})
}

// isCast matches a cast to a number or a text, also one that is written as a call.
func (p *phrase) isCast() bool {
	asCall := p.node.GetFuncCall() != nil && len(p.parts) == 1 && len(p.casts) > 0 && p.casts[0].typ == p.typ
	kinds := []value.Kind{value.KindInt, value.KindFloat4, value.KindFloat8, value.KindNumeric, value.KindText}
	return (asCall || p.node.GetTypeCast() != nil) && slices.Contains(kinds, p.typ.Kind())
}

// isPlainCast matches the casts that PostgreSQL implies just where binding does.
func (p *phrase) isPlainCast() bool {
	if len(p.parts) != 1 {
		return false
	}
	from := p.parts[0].typ
	return from.Kind() == value.KindInt && p.typ == value.Of(value.BaseNumeric) || from.Base == value.BaseVarchar && p.typ == textType
}

// sharesColumn reports whether two phrases read one of the query's columns.
func (k phraseCheck) sharesColumn(a, b *phrase) bool {
	columns := k.reads(a)
	return slices.ContainsFunc(k.reads(b), func(column expr) bool { return slices.Contains(columns, column) })
}

// checkRespelled is for a phrase that matches keys, and is written like none.
func (k phraseCheck) checkRespelled(p *phrase) {
	if p.isDoubtful() || slices.ContainsFunc(k.keyPhrases, func(key *phrase) bool { return key.isDoubtful() && k.sharesColumn(p, key) }) {
		refuseRespelledKey()
	}
}

// checkComputed looks in p for another spelling of a key that some sets lack. Where that could also be computed from
// other keys, only PostgreSQL's own trees tell whether a total has its value or NULL.
func (k phraseCheck) checkComputed(p *phrase) {
	if len(k.sets) == 1 || p.node == nil || p.aggregate || p.level != k.calls || k.isWrittenAsKey(p) {
		return
	}
	for _, key := range k.keys {
		if key.target == nil || k.inEverySet(key) {
			continue
		}
		if written := key.target.phrase; written != nil && written != p && written.named() == nil && len(k.reads(p)) > 0 && k.mayBeSame(p, written) && k.keyFor(p.expr) == nil {
			refuseRespelledKey()
		}
	}
	for _, part := range p.parts {
		k.checkComputed(part)
	}
}

// checkTwins looks for two spellings of one key. PostgreSQL may take them for one, which changes what each set has.
func (k phraseCheck) checkTwins() {
	if len(k.sets) == 1 {
		return
	}
	var keys []*phrase
	for _, p := range k.keyPhrases {
		if p == nil || p.named() != nil || p.level != k.calls || !k.isWrittenAsKey(p) || len(k.reads(p)) == 0 {
			continue
		}
		if slices.ContainsFunc(keys, func(key *phrase) bool { return k.form(key.node, true) == k.form(p.node, true) }) {
			continue
		}
		if slices.ContainsFunc(keys, func(key *phrase) bool { return k.mayBeSame(p, key) }) {
			refuseRespelledKey()
		}
		keys = append(keys, p)
	}
}

// mayBeSame also matches phrases that are equal once their literals have been cast.
func (k phraseCheck) mayBeSame(a, b *phrase) bool {
	return k.same(a, b) || a.typ == b.typ && k.sharesColumn(a, b) && k.budget.Equal(withCastsDone(k.unfolded(a.expr)), withCastsDone(k.unfolded(b.expr))) &&
		len(a.marked(true))+len(b.marked(true)) == 0
}

func withCastsDone(e expr) expr {
	return logical.Replace(e, func(e expr) expr {
		if v, ok := castLiteral(e); ok {
			return &plan.Const{Value: v}
		}
		return nil
	})
}

// castLiteral gives the value of a constant under any number of casts.
func castLiteral(e expr) (value.Value, bool) {
	call, _ := e.(*plan.Call)
	if !isNamed(e, "cast", "explicit cast") || len(call.Args) != 1 {
		return logical.Constant(e)
	}
	v, ok := castLiteral(call.Args[0])
	if !ok {
		return v, false
	}
	return fixed(&plan.Call{Func: call.Func, Args: []expr{&plan.Const{Value: v}}})
}

// unlessDoubtful runs the search for keys. If that finds an ungrouped column where PostgreSQL may not, the query is refused.
func (g *grouping) unlessDoubtful(search func()) {
	_, err := logical.Catch(func() bool { search(); return true })
	if err == nil {
		return
	}
	if sqlerr.From(err).Code == groupingError {
		check := g.phraseCheck()
		for _, p := range g.calls.phrases {
			check.explainUngrouped(p)
		}
	}
	logical.Fail(err)
}

func (k phraseCheck) explainUngrouped(p *phrase) {
	switch {
	case p.aggregate || k.isWrittenAsKey(p):
		return
	case p.column != nil && p.column.remerged && !k.isKey(p):
		refuseRemergedKey(p.column.name)
	}
	for _, key := range k.keyPhrases {
		if column := key.named(); column != nil && column.column != nil && column.column.remerged && p.node.GetCoalesceExpr() != nil {
			refuseRemergedKey(column.column.name)
		}
		if p.isDoubtful() && (key.isDoubtful() || key.has((*phrase).isCast)) && k.sharesColumn(p, key) {
			refuseRespelledKey()
		}
	}
	for _, part := range p.parts {
		k.explainUngrouped(part)
	}
}

// checkFolded is for a key that is found inside a larger expression. If PostgreSQL folds that key, or folds
// another into it, it may compute the expression without the NULL of a set that lacks the key.
func (g *grouping) checkFolded(found groupKey) {
	if len(g.sets) == 1 {
		return
	}
	for _, key := range g.keys {
		v, _ := key.Expr.(*logical.Var)
		if g.written[v] == nil || g.inEverySet(key) && g.inEverySet(found) {
			continue
		}
		written := g.unfolded(v)
		reads := g.reuse(1, written).Reads
		if column, _ := found.Expr.(*logical.Var); key.Var != found.Var && !reads[column] {
			continue
		}
		if mayBecomeColumn(written) || !reads.Meets(g.own) || g.folds(written) {
			fail(sqlerr.FeatureNotSupported, "an expression on a key that a constant simplifies, in only some grouping sets, is not supported: compute the key in a subquery")
		}
	}
}

// mayBecomeColumn matches what is left of the likes of NOT NOT b and b = true.
func mayBecomeColumn(e expr) bool {
	switch e.(type) {
	case *logical.Var:
		return true
	case *plan.Compare:
		return hasConstant(e, func(v value.Value) bool { return v.Kind() == value.KindBool })
	default:
		return false
	}
}

func hasConstant(e expr, test func(value.Value) bool) bool {
	return slices.ContainsFunc(logical.Operands(e), func(operand expr) bool {
		v, known := logical.Constant(operand)
		return known && test(v)
	})
}

// folds reports whether a constant may decide some part of e.
func (g *grouping) folds(e expr) bool {
	constant := func(e expr) bool {
		sum := g.reuse(1, e)
		return len(sum.Reads) == 0 && sum.Plain() && !sum.Session
	}
	operands := logical.Operands(e)
	var deciders []expr
	switch e := e.(type) {
	case *plan.Coalesce:
		deciders = e.Terms[:len(e.Terms)-1]
	case *plan.Case:
		deciders = e.Conditions
	case *plan.And, *plan.Or, *plan.IsNull:
		deciders = operands
	case *plan.Call, *plan.Compare:
		testsRow := len(operands) == 1 && isRowCall(operands[0]) && slices.ContainsFunc(logical.Operands(operands[0]), constant)
		if testsRow || hasConstant(e, value.Value.IsNull) {
			return true
		}
	}
	return slices.ContainsFunc(deciders, constant) || slices.ContainsFunc(operands, g.folds)
}
