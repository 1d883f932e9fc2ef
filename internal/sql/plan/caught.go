package plan

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Caught evaluates Value for an EXCEPTION block. It is NULL if that succeeds, and otherwise the error's
// SQLSTATE followed by its message. It holds a Subquery only in an Attempt.
type Caught struct{ Value Expr }

// Attempt yields one row with the value of a Caught that reads no column. A subquery that fails leaves
// nothing behind to notice when it would succeed, so a window needs an operator for that.
type Attempt struct{ Caught *Caught }

func (*Attempt) isNode() {}

// catchable is false for the errors that are Fanlight's own: its refusals, limits and faults. PostgreSQL
// would not have raised them, and a loop that caught a limit would have none.
func catchable(e *sqlerr.Error) bool {
	return e.Raised || !slices.Contains([]sqlerr.Code{"0A", "53", "54", "57", "58", "XX"}, e.Code[:2])
}

// Eval implements Expr.
func (e *Caught) Eval(env *Env) (value.Value, error) {
	_, err := e.Value.Eval(env)
	if err == nil {
		return value.Null, nil
	}
	failure := sqlerr.From(err)
	if !catchable(failure) {
		return value.Null, err
	}
	return value.Text(string(failure.Code) + failure.Message), nil
}

// CaughtError makes an error again of the value of a Caught.
func CaughtError(caught value.Value) error {
	const codeLength = 5
	return sqlerr.New(sqlerr.Code(caught.Str()[:codeLength]), "%s", caught.Str()[codeLength:])
}

// Inputs gives the scans of a subplan and of all that it reads, and reports whether any of those reads the time.
func Inputs(sub *Subplan) (scans []*Scan, clocked bool) {
	p := describe(&Query{Root: sub})
	return p.scans, p.clocked
}
