package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// An aggregate of the application's gathers its rows as array_agg does, and then folds them in a loop.

// ownAggregate gives what to gather of each row, and what makes the result of the list.
func (s *scope) ownAggregate(c *choice, args []operand, distinct bool) (gathered []operand, fold func(list operand) operand) {
	f := c.Of.aggregate
	types := logical.Must(s.rules.Instantiate(s.identities(args), c.Takes, resolve.Type(f.Aggregate.State)))
	held := s.held(types[len(args)], args...)
	packed := len(args) != 1 || args[0].typ.Array
	unusual := func(t resolve.Type) bool {
		return s.held(t).Base == value.BaseOpaque || s.held(t).Base == value.BaseRecord
	}
	if f.Variadic || len(args) == 0 || c.Places != nil || distinct && packed || slices.ContainsFunc(types, unusual) || s.rules.Base(types[len(args)]) != types[len(args)] {
		s.refuseCallee(c.Of)
	}
	s.require(!f.Restricted || s.user.May("EXECUTE", &f.Object), "aggregate", f.Name)
	for i, arg := range args {
		args[i] = s.convertImplicitly(arg, s.held(types[i], args...), types[i])
	}
	gathered = slices.Clone(args)
	if packed || args[0].typ.Array {
		gathered, packed = []operand{{expr: tuple(logical.Each(args, func(o operand) expr { return o.expr })...), typ: recordType}}, true
	}
	return gathered, func(list operand) operand {
		return s.foldRows(c.Of, result(logical.Null, held, args...), args, list.expr, packed)
	}
}

// overElements is one for all aggregates, so that two calls that are written alike are equal.
var overElements = &plan.Loop{Over: logical.Elements}

// foldRows runs an aggregate over a list of its arguments, which if packed are tuples.
func (s *scope) foldRows(c *callee, like operand, args []operand, list expr, packed bool) operand {
	how, first, round := c.aggregate.Aggregate, like, &logical.Var{Name: "state"}
	if how.Initial != nil {
		first.expr = s.coerce(operand{expr: textConstant(*how.Initial), typ: unknownType}, like.typ, builtin.Implicit).expr
	}
	state, begun := like.as(slot(round, plan.FirstVariableSlot)), slot(round, plan.FirstVariableSlot+1)
	next := func(item, state, begun expr) expr {
		return stateOf(item, 0, logical.Null, []*column{{operand: like.as(state)}, {operand: boolean(begun)}})
	}
	inputs, skipped := []operand{state}, logical.False
	for i, arg := range args {
		arg.expr, arg.known = slot(round, plan.ItemSlot), nil
		if packed {
			arg.expr = slot(arg.expr, i)
		}
		inputs, skipped = append(inputs, arg), logical.Or(skipped, &plan.IsNull{Value: arg.expr})
	}
	stepped, strict := s.callPart(c, how.Step, slices.Clone(inputs)...)
	body := next(logical.Null, s.coerce(stepped, like.typ, builtin.Implicit).expr, logical.True)
	if strict && how.Initial == nil { // The first value becomes the state.
		body = logical.If(begun, body, next(logical.Null, s.coerce(inputs[1], like.typ, builtin.Implicit).expr, logical.True))
	}
	if strict {
		body = logical.If(skipped, next(logical.Null, state.expr, begun), body)
	}
	last := &logical.Let{Var: round, Value: next(tuple(list), first.expr, logical.False), Body: body, Loop: overElements}
	folded := like.as(slot(last, plan.FirstVariableSlot))
	if how.Final.ID != 0 {
		folded, _ = s.callPart(c, how.Final, folded)
	}
	return folded
}

// callPart calls one of an aggregate's functions. PostgreSQL asks whether the aggregate's owner may, so everyone must.
func (s *scope) callPart(c *callee, f catalog.Reference, args ...operand) (o operand, strict bool) {
	if own := s.catalog.Function(f); own != nil && s.catalog.Authority(catalog.Public).May("EXECUTE", &own.Object) && !own.Variadic {
		stored := s.storedText()
		signature := s.signatureOf(own)
		_, o = stored.inline(stored.ownCall(&choice{Of: &callee{own: own, Signature: signature}, Takes: signature.Args}, args))
		refuseIf(!logical.Summarize(o.expr).Plain(), "the aggregate "+c.Name.Name+", whose function has a subquery,")
		return o, own.Strict
	}
	if f.ID < firstOwnID && s.altered(f.Name, nil) == nil {
		in := invocation{schema: f.Schema, name: f.Name, args: args, labels: make([]string, len(args))}
		if _, o = s.storedText().invoke(in); isCallOn(o.expr, len(args)) {
			return o, o.expr.(*plan.Call).Func.Strict
		}
	}
	s.refuseCallee(c)
	return operand{}, false
}

func isCallOn(e expr, args int) bool {
	c, isCall := e.(*plan.Call)
	return isCall && len(c.Args) == args
}
