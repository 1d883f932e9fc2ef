package bind

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// holdsPresent binds `during @> now()` as two comparisons, which are exact and wake a reader once each.
// It reports whether the operator and its operands are of that kind.
func (s *scope) holdsPresent(name string, args []operand) (operand, bool) {
	if name != "@>" && name != "<@" {
		return operand{}, false
	}
	during, at := args[0], args[1]
	if name == "<@" {
		during, at = at, during
	}
	if _, isNow := at.expr.(*logical.Time); !isNow || during.typ != value.Of("tstzrange") {
		return operand{}, false
	}
	return s.once(during, func(during operand) operand {
		return boolean(logical.And(
			&plan.Compare{Op: plan.LessOrEqual, Left: call(builtin.FirstInstant, during.expr), Right: at.expr},
			&plan.Compare{Op: plan.GreaterOrEqual, Left: call(builtin.LastInstant, during.expr), Right: at.expr}))
	}), true
}
