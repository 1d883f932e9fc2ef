package plan

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Not negates a boolean.
type Not struct{ Value Expr }

// IsNull tests for NULL. It does not look inside a record.
type IsNull struct{ Value Expr }

// Case gives the result that follows the first true condition, or else Else. It evaluates no other.
type Case struct {
	Conditions, Results []Expr
	Else                Expr
}

// Coalesce gives the first term that is not NULL, and evaluates none after it.
type Coalesce struct{ Terms []Expr }

// Quantified is Value op ANY (Array), or ALL. The operator is Func if that is set, or else Op.
type Quantified struct {
	Op           Operator
	Func         *builtin.Func
	All          bool
	Value, Array Expr
}

// Let computes Value once, for the Locals in Body. A volatile operand that is read twice needs it.
type Let struct {
	Value, Body Expr
	// Loop, if set, evaluates Body again and again.
	Loop *Loop
}

// Local reads the value of an enclosing Let: the innermost one if Depth is 0.
type Local struct{ Depth int }

// TrueOrFails is true unless Value is false or NULL. It guards a Probe with a condition that the
// query itself evaluates only for some rows: if that fails, those rows are read and raise the error.
type TrueOrFails struct{ Value Expr }

// Eval implements Expr.
func (e *TrueOrFails) Eval(env *Env) (value.Value, error) {
	holds, err := env.Holds(e.Value)
	return value.Bool(holds || err != nil), nil
}

// Eval implements Expr.
func (e *Not) Eval(env *Env) (value.Value, error) {
	v, err := e.Value.Eval(env)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	return value.Bool(!v.IsTrue()), nil
}

// Eval implements Expr.
func (e *IsNull) Eval(env *Env) (value.Value, error) {
	v, err := e.Value.Eval(env)
	if err != nil {
		return value.Null, err
	}
	return value.Bool(v.IsNull()), nil
}

// Eval implements Expr.
func (e *Case) Eval(env *Env) (value.Value, error) {
	for i, condition := range e.Conditions {
		switch holds, err := env.Holds(condition); {
		case err != nil:
			return value.Null, err
		case holds:
			return e.Results[i].Eval(env)
		}
	}
	return e.Else.Eval(env)
}

// Eval implements Expr.
func (e *Coalesce) Eval(env *Env) (value.Value, error) {
	for _, term := range e.Terms {
		if v, err := term.Eval(env); err != nil || !v.IsNull() {
			return v, err
		}
	}
	return value.Null, nil
}

// Eval implements Expr.
func (e *Quantified) Eval(env *Env) (value.Value, error) {
	v, err := e.Value.Eval(env)
	if err != nil {
		return value.Null, err
	}
	array, err := env.beside(v, e.Array)
	if err != nil || array.IsNull() {
		return value.Null, err
	}
	if err := env.Meter.spend(array.Size()); err != nil {
		return value.Null, err
	}
	result := value.Bool(e.All)
	for _, element := range array.Elements() {
		switch outcome, err := e.test(env, v, element); {
		case err != nil:
			return value.Null, err
		case outcome.IsNull():
			result = value.Null
		case outcome.IsTrue() != e.All:
			return outcome, nil
		}
	}
	return result, nil
}

func (e *Quantified) test(env *Env, v, element value.Value) (value.Value, error) {
	switch {
	case v.IsNull() || element.IsNull():
		return value.Null, nil
	case e.Func != nil:
		if err := env.Meter.spend(v.Size() + workPerCall); err != nil {
			return value.Null, err
		}
		return e.Func.Eval([]value.Value{v, element})
	default:
		return value.Bool(e.Op.Accepts(value.Compare(v, element))), nil
	}
}

// Eval implements Expr.
func (e *Let) Eval(env *Env) (value.Value, error) {
	v, err := e.Value.Eval(env)
	if err != nil {
		return value.Null, err
	}
	if e.Loop != nil {
		return e.Loop.run(env, v, e.Body)
	}
	return env.with(v, e.Body)
}

// with evaluates a body whose innermost Local is v.
func (env *Env) with(v value.Value, body Expr) (value.Value, error) {
	env.locals = append(env.locals, v)
	v, err := env.beside(v, body)
	env.locals = env.locals[:len(env.locals)-1]
	return v, err
}

// Eval implements Expr.
func (e *Local) Eval(env *Env) (value.Value, error) {
	return env.locals[len(env.locals)-1-e.Depth], nil
}
