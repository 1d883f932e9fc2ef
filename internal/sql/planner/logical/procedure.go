package logical

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Elements yields the elements of an array, and none for NULL.
var Elements = &builtin.SetFunc{
	Name: "elements", Infallible: true,
	Eval: func(args []value.Value, yield func([]value.Value) error) error {
		for element := range args[0].All() {
			if err := yield([]value.Value{element}); err != nil {
				return err
			}
		}
		return nil
	},
}

const (
	handlesPrefix = "handles "
	// AnyError stands for OTHERS among the conditions of a handler.
	AnyError sqlerr.Code = "others"
	// AssertFailure is the error of an ASSERT.
	AssertFailure sqlerr.Code = "P0004"
)

// EscapesOthers reports whether only a handler that names an error catches it.
func EscapesOthers(code sqlerr.Code) bool {
	return code == AssertFailure || code == sqlerr.QueryCanceled
}

// Handles is true if a plan.Caught has an error with one of some codes, and otherwise false. A code
// that ends in 000 stands for its class.
func Handles(failure Expr, codes []sqlerr.Code) Expr {
	eval := func(args []value.Value) (value.Value, error) {
		return value.Bool(!args[0].IsNull() && slices.ContainsFunc(codes, func(code sqlerr.Code) bool {
			if code == AnyError {
				return !EscapesOthers(sqlerr.Code(args[0].Str()[:len(AssertFailure)]))
			}
			return strings.HasPrefix(args[0].Str(), strings.TrimSuffix(string(code), "000"))
		})), nil
	}
	return &plan.Call{Func: &builtin.Func{Name: fmt.Sprint(handlesPrefix, codes), Infallible: true, Eval: eval}, Args: []Expr{failure}}
}

// IsHandles reports whether Handles made a condition. What follows it in a Case may fail where it is true.
func IsHandles(e Expr) bool {
	call, ok := e.(*plan.Call)
	return ok && strings.HasPrefix(call.Func.Name, handlesPrefix)
}
