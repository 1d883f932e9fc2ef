package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// plainBounds are the types that are read and ordered alike under any settings.
var plainBounds = []value.Base{
	value.BaseInt2, value.BaseInt4, value.BaseInt8, value.BaseFloat4, value.BaseFloat8, value.BaseNumeric, value.BaseTime, value.BaseUUID,
}

// ownRange gives nil unless t is a range type of the application's that can be computed with.
func (b *Binder) ownRange(t value.Type) *builtin.OwnRange {
	if t.Base != value.BaseOpaque || t.Array || t.Structured || strings.HasPrefix(t.Name, systemSchema+".") {
		return nil
	}
	for _, n := range readings(resolve.Type(t.Name)) {
		if own := b.catalog.Type(n.Schema, n.Name); own != nil && own.Continuous && slices.Contains(plainBounds, value.Base(own.Over)) {
			return &builtin.OwnRange{Type: t, Bounds: value.Of(value.Base(own.Over))}
		}
	}
	return nil
}

// canonicalRange prints the text of such a range as PostgreSQL does. It leaves a value of any other type as it is.
func (b *Binder) canonicalRange(o operand) operand {
	if r := b.ownRange(o.typ); r != nil {
		return o.as(call(builtin.Store(o.typ, o.typ), call(r.Read(), o.expr)))
	}
	return o
}

// readOwnRange casts a literal to such a range.
func (b *Binder) readOwnRange(o operand, to value.Type) (operand, bool) {
	text, isConstant := logical.Constant(o.expr)
	if o.typ != unknownType || !isConstant || b.ownRange(to) == nil {
		return o, false
	}
	read := b.canonicalRange(operand{expr: &plan.Const{Value: text}, typ: to})
	return read.as(&plan.Const{Value: b.budget.Keep(logical.Must(read.expr.Eval(&plan.Env{})))}), true
}

// newOwnRange binds the call of such a type's constructor.
func (s *scope) newOwnRange(f *catalog.Function, args []operand) (operand, bool) {
	if f.Language != "internal" || !strings.HasPrefix(f.Body, "range_constructor") || s.ownRange(f.Result) == nil {
		return operand{}, false
	}
	s.require(s.user.May("EXECUTE", &f.Object), "function", f.Name)
	s.routine.noteStrict(false)
	bounds := s.coerceAll(args, logical.Each(f.Args, func(arg catalog.Argument) value.Type { return arg.Type }))
	return operand{expr: call(builtin.Store(f.Result, f.Result), call(s.ownRange(f.Result).Constructor(), bounds...)), typ: f.Result}, true
}

// onOwnRange binds a built-in callee that takes any range, if it is given such a one. The arguments have been cast.
func (s *scope) onOwnRange(c *choice, args []operand, returns resolve.Type) (operand, bool) {
	at := slices.Index(c.Takes, "anyrange")
	if at < 0 || s.ownRange(args[at].typ) == nil {
		return operand{}, false
	}
	r, gives := s.ownRange(args[at].typ), s.held(returns, args...)
	read := logical.Each(args, func(o operand) expr {
		if o.typ == r.Type {
			return call(r.Read(), o.expr)
		}
		return o.expr
	})
	if op, compares := comparisons[c.Of.Name.Name]; compares {
		return boolean(&plan.Compare{Op: op, Left: read[0], Right: read[1]}), true
	}
	e := call(logical.Must(r.Function(c.Of.Name.Name, typesOf(args), gives)), read...)
	if gives == r.Type {
		e = call(builtin.Store(gives, gives), e)
	}
	return operand{expr: e, typ: gives}, true
}
