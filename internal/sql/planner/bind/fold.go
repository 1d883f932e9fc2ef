package bind

import (
	"errors"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL folds constants as it plans: it computes each immutable expression of literals and parameters,
// so 1/0 fails though no row reaches it. It skips an arm that a constant rules out, and a column of a
// subquery that nothing reads.
//
// The bound tree cannot tell which those are, since it also has the bodies of functions, with their
// arguments in place. So the binder lists them as it goes.

// folding is the constants of the text that has been bound so far.
type folding struct {
	// constants lists them in PostgreSQL's order. Only their errors matter.
	constants []expr
	// written has those that are all the statement's own text, and entered counts the views, functions and policies that were bound.
	written map[expr]bool
	entered int
	varying
	judgement
	// dropped is the call that a NULL argument has just made a constant.
	dropped expr
	// nulled is the call of the application's strict function that has just been given the constant NULL.
	nulled expr
	// paramChecks are those that PostgreSQL makes as it reads the parameters, and those of the token.
	paramChecks []expr
	env         plan.Env
}

// varying counts what keeps an expression from being a constant.
type varying struct {
	// names counts columns and variables, for which PostgreSQL's planner may yet put in a constant.
	names int
	// late counts what it leaves to the run, such as a subquery or a stable function.
	late int
}

// These bound the folding of one statement. Past them, a constant fails only where a row reaches it.
const (
	maxFoldTime  = 100 * time.Millisecond
	maxFoldBytes = value.MaxBytes
)

// folded binds an expression, and lists it if it is a constant.
func (s *scope) folded(node *pg.Node) operand {
	first, before, entered := len(s.constants), s.varying, s.entered
	o := s.computed(s.judged(node))
	o.subquery = node.GetSubLink() != nil
	_, isVar := o.expr.(*logical.Var)
	switch isName := node.GetColumnRef() != nil || node.GetParamRef() != nil && s.routine != nil; {
	case o.expr == s.dropped:
		s.varying, s.dropped = before, nil
	case isName && o.isKnown() && s.routine != nil && s.routine.expanded:
	case node.GetSubLink() != nil, node.GetSqlvalueFunction() != nil, isName && s.routine != nil && s.routine.generic:
		s.late++
	case isName, isVar:
		s.names++
	}
	o.known = nil
	if s.varying != before {
		return o
	}
	if c, ok := o.expr.(*plan.Call); ok { // It computes its arguments, so they need no place of their own.
		for len(s.constants) > first && slices.Contains(c.Args, s.constants[len(s.constants)-1]) {
			s.constants = s.constants[:len(s.constants)-1]
		}
	}
	o = s.asConstant(o)
	if s.fromUser && s.entered == entered && len(s.constants) > first {
		s.written[o.expr] = true
	}
	s.doubtIf(func() bool { return s.isKnownNull(o) })
	return o
}

func (f *folding) asConstant(o operand) operand {
	c, isCall := o.expr.(*plan.Call)
	o.known = o.expr
	if len(logical.Operands(o.expr)) > 0 || isCall && logical.IsRaise(c) {
		f.constants = append(f.constants, o.expr)
	}
	return o
}

func (o operand) isKnown() bool { return o.known != nil && o.known == o.expr }

// withheld binds text whose constants count only if it is used, and gives those.
func (f *folding) withheld(bind func()) (constants []expr) {
	outer := f.constants
	f.constants = nil
	defer func() { constants, f.constants = f.constants, outer }()
	bind()
	return nil
}

// computed notes that a value is used, so that the constants that were withheld for it count.
func (f *folding) computed(o operand) operand {
	f.constants, o.constants = append(f.constants, o.constants...), nil
	return o
}

func (f *folding) computeAll(columns []*column) {
	for _, c := range columns {
		c.operand = f.computed(c.operand)
	}
}

// noteCast and noteCallee count what is not immutable.
func (b *Binder) noteCast(cast resolve.Cast, from resolve.Type, sides ...value.Type) {
	readsState := func(t value.Type) bool {
		return t.Array || value.BoundsOf(t.Base) != "" || slices.Contains([]value.Base{
			value.BaseDate, value.BaseTime, value.BaseTimestamp, value.BaseTimestampTZ, value.BaseInterval, value.BaseEnum, value.BaseRecord, value.BaseOpaque,
		}, t.Base)
	}
	takes := func(args []resolve.Type) bool { return len(args) > 0 && args[0] == b.rules.Base(from) }
	switch {
	case from == resolve.Unknown:
	case slices.ContainsFunc(b.rules.Mutable[cast.Function], takes):
		b.late++
		b.mutable = true
	case cast.Method == resolve.ThroughText && slices.ContainsFunc(sides, readsState):
		b.late++
		b.mutable = b.mutable || b.hasMutableText(sides[0], "out") || b.hasMutableText(sides[1], "in")
	}
}

func (b *Binder) noteCallee(c *callee) {
	mutable := slices.ContainsFunc(b.rules.Mutable[c.function()], func(args []resolve.Type) bool { return slices.Equal(args, c.Args) })
	if mutable && !c.castsToText() {
		b.late++
		b.mutable = true
	}
}

// noteCall is for a call of the application's function, whose body has been bound since before.
// PostgreSQL runs an immutable one on constants, whatever its body does.
func (f *folding) noteCall(function *catalog.Function, before varying) {
	f.dropped = nil
	if function.Volatility == "immutable" && !function.ReturnsSet {
		f.varying = before
	}
}

// noteUnexpanded counts a call that is not sure to be replaced by its body.
func (b *Binder) noteUnexpanded(function *catalog.Function) {
	if triesExpanding(function) && function.Strict {
		b.names++
	} else {
		b.late++
		b.mutable = true
	}
}

// convertedAhead keeps a constant one through an implicit cast, if that is immutable.
func (f *folding) convertedAhead(o operand, convert func(operand) operand) operand {
	before := f.varying
	converted := convert(o)
	if o.isKnown() && f.varying == before && converted.expr != o.expr {
		return f.asConstant(converted)
	}
	return converted
}

// unlessNull is o, the result of a built-in callee. If that is strict and an argument is the constant NULL,
// PostgreSQL computes no other.
func (b *Binder) unlessNull(o operand, args []operand) operand {
	_, compares := o.expr.(*plan.Compare)
	c, calls := o.expr.(*plan.Call)
	if !compares && (!calls || !c.Func.Strict) || !b.dropsArguments(args) {
		return o
	}
	// The call stays in the tree, where GROUP BY checks its columns.
	o.expr = logical.If(logical.True, logical.Null, o.expr)
	b.dropped = o.expr
	return o
}

// dropsArguments reports whether one argument is the constant NULL, and another may fail.
func (b *Binder) dropsArguments(args []operand) bool {
	return slices.ContainsFunc(args, operand.isKnown) &&
		slices.ContainsFunc(args, func(o operand) bool { return !o.isKnown() && b.mayFail(o.expr) }) && slices.ContainsFunc(args, b.isKnownNull)
}

func (f *folding) isKnownNull(o operand) bool {
	return f.is(arm{operand: o, constant: o.isKnown()}, value.Value.IsNull)
}

// closed gives e in a form that needs nothing but the parameters, if it has one.
func closed(e expr) (_ expr, ok bool) {
	var visit func(e expr) expr
	visit = func(e expr) expr {
		switch e := e.(type) {
		case *logical.Literal:
			return &plan.Const{Value: e.Value}
		case *logical.Var, *logical.Let, *logical.Subquery, *logical.Time, *plan.Now, *plan.Setting:
			ok = false
		case *plan.Call:
			ok = ok && !e.Func.Volatile
		case *plan.Case:
			if len(e.Conditions) > 0 && e.Conditions[0] == logical.True {
				return visit(e.Results[0])
			}
		}
		if !ok {
			return e
		}
		return plan.Rewrite(e, visit)
	}
	ok = true
	e = visit(e)
	return e, ok
}

var errNotKnown = sqlerr.New(sqlerr.Internal, "the value is not known while planning")

// fold computes an expression of literals.
func (f *folding) fold(e expr) (value.Value, error) {
	if err := f.env.Meter.Err(); err != nil {
		return value.Null, err
	}
	if e, ok := closed(e); ok && !logical.Summarize(e).Input {
		f.env.Meter.MaxTime, f.env.Meter.MaxBytes = maxFoldTime, maxFoldBytes
		var values []value.Value
		var err error
		f.env.Meter.During(func() { values, err = f.env.AppendValues(nil, []expr{e}) }) // That charges for the result too.
		if err != nil {
			return value.Null, err
		}
		return values[0], nil
	}
	return value.Null, errNotKnown
}

// firstFailure is the error of the first constant that fails and reads no parameter.
func (f *folding) firstFailure(constants []expr) error {
	for _, e := range constants {
		if _, err := f.fold(e); postgreSQLs(&f.env, err) != nil {
			return err
		}
	}
	return nil
}

// beforeDenial gives the error of the first constant that fails, which PostgreSQL meets before it checks privileges.
// That must be the user's own text, since any other could quote what is denied.
func (f *folding) beforeDenial() error {
	return f.firstFailure(slices.DeleteFunc(slices.Clone(f.constants), func(e expr) bool { return !f.written[e] }))
}

// foldingChecks gives what must be computed before a statement reads a row.
func (f *folding) foldingChecks() []plan.Expr {
	checks := f.paramChecks
	for _, e := range f.constants {
		if err := f.firstFailure([]expr{e}); err != nil {
			return append(checks, logical.Raise(err))
		}
		if e, ok := closed(e); ok {
			if sum := logical.Summarize(e); sum.Input && sum.Fallible {
				checks = append(checks, &early{e})
			}
		}
	}
	return checks
}

// postgreSQLs leaves out the errors that are Fanlight's own: its refusals and its limits.
func postgreSQLs(env *plan.Env, err error) error {
	if err == nil || env.Meter.Err() != nil || errors.Is(err, value.ErrTooLarge) ||
		sqlerr.IsOwn(err, sqlerr.FeatureNotSupported) || sqlerr.IsOwn(err, sqlerr.Internal) {
		return nil
	}
	return err
}

// early computes a constant for the errors that PostgreSQL would have.
type early struct{ value expr }

func (e *early) Describe() (string, []expr) { return "early", []expr{e.value} }

func (e *early) Eval(env *plan.Env) (value.Value, error) {
	_, err := e.value.Eval(env)
	return value.Null, postgreSQLs(env, err)
}
