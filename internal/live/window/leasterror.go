package window

import (
	"cmp"
	"errors"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Operators meet rows in the order of a key or an index. If the first row that fails decided the error, a user could
// list a view's rows in the order of a column that it hides. So for such a query an operator goes through all rows
// of its input, and fails with the least of their errors. It gives no rows then, so nothing behind a failed guard runs.

// maxFailedCells bounds the failures that are remembered meanwhile.
const maxFailedCells = 1024

// leastError is the part of a budget that serves this.
type leastError struct {
	seeksLeast bool
	// failedCells spares each row the work on a subquery that fails for all.
	failedCells map[string]error
}

// goesOn takes the outcome for one row, and reports whether the next is due. It leaves in kept what the operator must fail with.
func (p *Pass) goesOn(kept *error, outcome error) bool {
	return outcome == nil || p.outlasts(kept, outcome)
}

func (p *Pass) outlasts(kept *error, err error) bool {
	if !p.seeksLeast || !p.isOfRow(err) {
		*kept = err
		return false
	}
	if *kept == nil || compareErrors(sqlerr.From(err), sqlerr.From(*kept)) < 0 {
		*kept = err
	}
	err = p.look(1)
	*kept = cmp.Or(err, *kept)
	return err == nil
}

func compareErrors(a, b *sqlerr.Error) int {
	return cmp.Or(cmp.Compare(a.Code, b.Code), strings.Compare(a.Message, b.Message))
}

// isOfRow reports whether an error comes from a row's values, and not from the state of the work.
func (p *Pass) isOfRow(err error) bool {
	if _, isSQL := errors.AsType[*sqlerr.Error](err); !isSQL || IsRefusal(err) || p.broken != nil || p.env.Meter.Err() != nil || p.abandoned() != nil {
		return false
	}
	return !sqlerr.IsOwn(err, sqlerr.ProgramLimitExceeded) || p.examinedRows <= p.maxRows && !p.set.metLimit
}

// newCellOnce is newCell, unless that has failed for the key.
func (p *Pass) newCellOnce(key []byte, sub *plan.Subplan) (*cell, error) {
	if !p.seeksLeast {
		return p.newCell(key, sub)
	}
	if err := p.failedCells[string(key)]; err != nil {
		return nil, err
	}
	name := string(key) // The cell's work overwrites the key.
	c, err := p.newCell(key, sub)
	if err != nil && len(p.failedCells) < maxFailedCells && p.isOfRow(err) {
		if p.failedCells == nil {
			p.failedCells = map[string]error{}
		}
		p.failedCells[name] = err
	}
	return c, err
}
