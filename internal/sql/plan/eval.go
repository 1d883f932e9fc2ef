package plan

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Holds reports whether a condition is true. A nil condition is.
func (env *Env) Holds(condition Expr) (bool, error) {
	if condition == nil {
		return true, nil
	}
	v, err := condition.Eval(env)
	return v.IsTrue(), err
}

// Permits is Holds for a scan's Policy or Gate.
func (env *Env) Permits(policy Expr) (bool, error) {
	holds, err := env.Holds(policy)
	return holds, OfPolicy(err)
}

// OfPolicy is what a user is told of a policy's error, which may quote a value that the user has no right to see.
// Of a data exception only the code is kept. Any other still says what is refused or missing.
func OfPolicy(err error) error {
	if !MayQuote(err) {
		return err
	}
	told := *sqlerr.From(err)
	told.Message = value.WithoutLiterals(told.Message)
	if isDataException(told.Code) {
		told.Message = "a row security policy failed on an invalid value, in a row or in the claims"
	}
	return &told
}

// MayQuote reports whether an error's message may hold a value.
func MayQuote(err error) bool {
	if err == nil {
		return false
	}
	failure := sqlerr.From(err)
	if failure.Code == sqlerr.FeatureNotSupported || failure.Code == sqlerr.UndefinedObject {
		return value.WithoutLiterals(failure.Message) != failure.Message
	}
	return isDataException(failure.Code)
}

func isDataException(code sqlerr.Code) bool { return strings.HasPrefix(string(code), "22") }

// AppendValues evaluates exprs and appends their values to dst.
func (env *Env) AppendValues(dst []value.Value, exprs []Expr) ([]value.Value, error) {
	mark := env.Meter.mark()
	dst, err := env.holdValues(dst, exprs)
	env.Meter.release(mark)
	return dst, err
}

func (env *Env) holdValues(dst []value.Value, exprs []Expr) ([]value.Value, error) {
	for _, e := range exprs {
		v, err := e.Eval(env)
		if err == nil {
			err = env.Meter.hold(v.Size())
		}
		if err != nil {
			return dst, err
		}
		dst = append(dst, v)
	}
	return dst, nil
}

// AppendArgs is AppendValues for the arguments of a Subplan. It defers their errors, because the
// subplan may never read them.
func (env *Env) AppendArgs(dst []value.Value, exprs []Expr) []value.Value {
	mark := env.Meter.mark()
	for _, e := range exprs {
		dst = append(dst, env.deferred(e))
	}
	env.Meter.release(mark)
	return dst
}

func (env *Env) deferred(e Expr) value.Value {
	v, err := e.Eval(env)
	if err == nil {
		err = env.Meter.hold(v.Size())
	}
	if err != nil {
		return value.Failed(err)
	}
	return v
}

// NewRow evaluates exprs into a row.
func (env *Env) NewRow(exprs []Expr) (value.Row, error) {
	var scratch [16]value.Value
	values, err := env.AppendValues(scratch[:0], exprs)
	if err != nil {
		return "", err
	}
	return value.NewRow(values...), nil
}

// Eval implements Expr.
func (e *Const) Eval(*Env) (value.Value, error) { return e.Value, nil }

// Eval implements Expr.
func (e *Column) Eval(env *Env) (value.Value, error) { return env.Row.Value(e.Index), nil }

// Eval implements Expr.
func (e *Arg) Eval(env *Env) (value.Value, error) {
	v := env.Args[e.Index]
	if err := v.Err(); err != nil {
		return value.Null, err
	}
	return v, nil
}

// Eval implements Expr.
func (e *Call) Eval(env *Env) (value.Value, error) {
	base, mark := len(env.stack), env.Meter.mark()
	defer func() {
		env.stack = env.stack[:base]
		env.Meter.release(mark)
	}()
	anyNull := false
	for _, arg := range e.Args {
		v, err := arg.Eval(env)
		if err == nil {
			err = env.Meter.hold(v.Size() + workPerCall)
		}
		if err != nil {
			return value.Null, err
		}
		anyNull = anyNull || v.IsNull()
		env.stack = append(env.stack, v)
	}
	if anyNull && e.Func.Strict {
		return value.Null, nil
	}
	if e.Func.ByElement && env.stack[base].Len() > maxUnmeteredElements {
		return env.inPieces(e.Func, env.stack[base])
	}
	return e.Func.Eval(env.stack[base:])
}

const maxUnmeteredElements = 256

// inPieces converts a long array with looks at the meter, since each element can cost as much as a call.
func (env *Env) inPieces(f *builtin.Func, array value.Value) (value.Value, error) {
	return array.MapPieces(func(piece value.Value) (value.Value, error) {
		if err := env.Meter.spend(piece.Len() * workPerCall); err != nil {
			return value.Null, err
		}
		return f.Eval([]value.Value{piece})
	})
}

// Eval implements Expr.
func (e *Compare) Eval(env *Env) (value.Value, error) {
	left, err := e.Left.Eval(env)
	if err != nil {
		return value.Null, err
	}
	right, err := env.beside(left, e.Right)
	if err != nil || left.IsNull() || right.IsNull() {
		return value.Null, err
	}
	return value.Bool(e.Op.Accepts(value.Compare(left, right))), nil
}

// beside evaluates e for a caller that holds another operand meanwhile.
func (env *Env) beside(operand value.Value, e Expr) (v value.Value, err error) {
	mark := env.Meter.mark()
	if err = env.Meter.hold(operand.Size()); err == nil {
		v, err = e.Eval(env)
	}
	env.Meter.release(mark)
	return v, err
}

// Eval implements Expr.
func (e *In) Eval(env *Env) (value.Value, error) {
	v, err := e.Value.Eval(env)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	result := value.False
	for _, item := range e.List {
		switch other, err := env.beside(v, item); {
		case err != nil:
			return value.Null, err
		case other.IsNull():
			result = value.Null
		case value.Compare(v, other) == 0:
			return value.True, nil
		}
	}
	return result, nil
}

// Eval implements Expr.
func (e *And) Eval(env *Env) (value.Value, error) { return connect(env, e.Terms, false) }

// Eval implements Expr.
func (e *Or) Eval(env *Env) (value.Value, error) { return connect(env, e.Terms, true) }

// connect evaluates terms in three-valued logic until one has the deciding value.
func connect(env *Env, terms []Expr, deciding bool) (value.Value, error) {
	result := value.Bool(!deciding)
	for _, term := range terms {
		switch v, err := term.Eval(env); {
		case err != nil:
			return value.Null, err
		case v.IsNull():
			result = value.Null
		case v.IsTrue() == deciding:
			return v, nil
		}
	}
	return result, nil
}

// Eval implements Expr.
func (e *Subquery) Eval(env *Env) (value.Value, error) {
	base, mark := len(env.stack), env.Meter.mark()
	for _, arg := range e.Args {
		v := env.deferred(arg)
		env.stack = append(env.stack, v)
	}
	row, count, err := env.Subqueries.First(e.Plan, env.stack[base:])
	env.stack = env.stack[:base]
	env.Meter.release(mark)
	switch {
	case err != nil:
		return value.Null, err
	case e.Exists:
		return value.Bool(count > 0), nil
	case count == 0:
		return value.Null, nil
	case count > 1:
		return value.Null, sqlerr.New(sqlerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")
	default:
		return row.Value(0), nil
	}
}

// HoldsAll reports whether every conjunct is true. It evaluates them in order, until one is not.
func (env *Env) HoldsAll(conjuncts []Expr) (bool, error) {
	for _, conjunct := range conjuncts {
		if holds, err := env.Holds(conjunct); !holds {
			return false, err
		}
	}
	return true, nil
}
