package logical

import (
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Query is a relation with its select list and its order.
type Query struct {
	Rel     Rel
	Outputs []Expr
	Order   []Sort
	// Sorted is the number of leading keys of Order that the query's own ORDER BY asked for.
	Sorted int
	// HasViewBarriers is false if no Compute in it has View set.
	HasViewBarriers bool
}

// Step is a plan.Step before lowering. Its expressions read Target, New and the Vars of Source.
type Step struct {
	Action plan.Action
	Table  *catalog.Table
	Source Rel
	Order  []Sort
	// Target is the row that is locked, updated or deleted, or the one in the way of an insert.
	Target []*Var
	// New is the row that Change makes.
	New       []*Var
	Recheck   Expr
	Joined    []int
	Change    plan.Change
	Conflict  *plan.Conflict
	Locking   *plan.Locking
	Returning []Expr
	Output    catalog.TableID
	Unread    bool
}

// Fail abandons planning with an error. Binding and lowering recurse through dozens of functions
// that can do nothing with an error but pass it up, so they unwind as go/parser does.
func Fail(err error) { panic(failure{err}) }

// Must is v, unless there is an error to Fail with.
func Must[T any](v T, err error) T {
	if err != nil {
		Fail(err)
	}
	return v
}

// Catch runs plan, and returns the error that it failed with. Planning changes nothing that is
// shared, so even a fault in the planner costs only the one statement.
func Catch[T any](plan func() T) (result T, err error) {
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case failure:
			err = caught.err
		default:
			err = sqlerr.New(sqlerr.Internal, "the planner failed: %v", caught)
		}
	}()
	return plan(), nil
}

type failure struct{ err error }

// Budget bounds the work of planning. A short query can expand to a huge tree, through views,
// functions, policies and operands that are used twice.
type Budget struct{ Left int }

// TooComplex is the SQLSTATE of a statement that is too large or too deep to plan.
const TooComplex sqlerr.Code = "54001"

// Keep spends the steps for a constant that the plan holds. A literal such as 1e100000 is short,
// and its value is not.
func (budget *Budget) Keep(v value.Value) value.Value {
	const bytesPerStep = 4
	budget.Spend((v.Size() - value.Null.Size()) / bytesPerStep)
	return v
}

// Spend fails if the budget does not cover the steps.
func (budget *Budget) Spend(steps int) {
	if budget.Left -= steps; budget.Left < 0 {
		Fail(sqlerr.New(TooComplex, "the statement is too complex to plan, with its views, functions and policies expanded"))
	}
}
