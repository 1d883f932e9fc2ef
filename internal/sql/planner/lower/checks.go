package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A condition that logical.After made needs the rows that pass it, and those on which its checks
// fail, so that they are read and raise the error.
//
// Finding the second kind may take reading all rows. A guard, such as a RAISE or a NOT NULL, is worth that,
// and so is an expression of the row. A subquery that may fail only on bad data, as by a division, is like any condition that a probe spares a row.

func isChecked(e *plan.Case) bool { return len(e.Conditions) == 1 && logical.IsForce(e.Conditions[0]) }

func (p prober) checked(e *plan.Case) choice {
	passing := p.implied(e.Else)
	if len(passing) == 0 || passing.trivial() {
		return anything()
	}
	var failing choice
	for _, check := range logical.Operands(e.Conditions[0]) {
		switch sum := p.summarize(check); {
		case sum.Volatile:
		case !sum.Reads.Meets(p.own) && sum.Subquery:
			failing = append(failing, probe{given: []expr{fails(check)}})
		case !sum.Reads.Meets(p.own):
			failing = append(failing, probe{when: []expr{logical.Force(check)}})
		default:
			if column, ok := p.column(fails(check)); ok {
				failing = append(failing, probe{keys: []key{{column: column, values: []expr{logical.True}}}, rating: broad, exceptional: true})
			} else if p.guardsRow(check) || !sum.Subquery && failsOnValues(check) {
				return anything()
			}
		}
	}
	return p.any([]choice{p.unlessFailing(failing), p.unlessFailing(passing)})
}

// failsOnValues is MayFail, but for a whole row, which only a limit on its size can fail.
func failsOnValues(e expr) bool {
	if c, ok := e.(*plan.Call); ok && c.Func.Result.Base == value.BaseRecord {
		return slices.ContainsFunc(c.Args, failsOnValues)
	}
	return logical.MayFail(e)
}

// mayFail is a condition that reads no row, and is true if checks may fail on one.
func (p prober) mayFail(checks expr) expr {
	switch {
	case !p.reads(checks, p.own):
		return &plan.TrueOrFails{Value: checks}
	case p.guardsRow(checks) || !p.summarize(checks).Subquery:
		return logical.True
	default:
		return logical.False
	}
}

// guardsRow reports whether the scan's row decides if e gets to a Raise.
func (p prober) guardsRow(e expr) (found bool) {
	logical.Replace(e, func(e expr) expr {
		p.budget.Spend(1)
		if c, ok := e.(*plan.Case); ok && !found && endsInRaise(c) {
			found = p.summarize(c.Conditions...).Reads.Meets(p.own)
		}
		return nil
	})
	return found
}

func endsInRaise(e expr) bool {
	switch e := e.(type) {
	case *plan.Case:
		return slices.ContainsFunc(e.Results, endsInRaise) || endsInRaise(e.Else)
	case *plan.Call:
		return logical.IsRaise(e) || logical.IsForce(e) && slices.ContainsFunc(e.Args, endsInRaise)
	default:
		return false
	}
}
