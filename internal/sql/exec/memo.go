package exec

import (
	"errors"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// memoRows bounds the results and rows that are remembered for one subplan.
const memoRows = 1 << 18

// memo remembers what subplans gave for their arguments. A subplan that always gets the same ones
// runs once, as an uncorrelated subquery does in PostgreSQL, which matters if it is volatile.
type memo[T any] map[*plan.Subplan]*results[T]

type results[T any] struct {
	byArgs map[value.Row]T
	rows   int
}

func (m *memo[T]) get(x *Executor, sub *plan.Subplan, args []value.Value, compute func() (result T, rows int, err error)) (T, error) {
	if *m == nil {
		*m = memo[T]{}
	}
	known := (*m)[sub]
	if known == nil {
		known = &results[T]{byArgs: map[value.Row]T{}}
		(*m)[sub] = known
	}
	var scratch [128]byte
	key := value.AppendRow(scratch[:0], args)
	if result, found := known.byArgs[value.Row(key)]; found {
		return result, nil
	}
	before := x.currentReads
	result, rows, err := compute()
	// The body of a call is forgotten. A query around the call is volatile, and runs once all the same.
	if err != nil || x.currentReads != before && !sub.Volatile {
		return result, err
	}
	if known.rows > memoRows {
		clear(known.byArgs)
		known.rows = 0
	}
	known.byArgs[value.Row(key)] = result
	known.rows += 1 + rows
	return result, nil
}

type first struct {
	row   value.Row
	count int
}

var errEnough = errors.New("enough rows")

// First implements plan.Subqueries.
func (x *Executor) First(sub *plan.Subplan, args []value.Value) (row value.Row, count int, err error) {
	result, err := x.firsts.get(x, sub, args, func() (result first, rows int, err error) {
		err = x.Each(sub, args, func(row value.Row) error {
			if result.count++; result.count > 1 {
				return errEnough
			}
			result.row = row
			return nil
		})
		if errors.Is(err, errEnough) {
			err = nil
		}
		return result, 0, err
	})
	return result.row, result.count, err
}

// keyValues is a plan.KeySource.
func (x *Executor) keyValues(sub *plan.Subplan, args []value.Value) ([]value.Value, error) {
	return x.keys.get(x, sub, args, func() (values []value.Value, rows int, err error) {
		err = x.Each(sub, args, func(row value.Row) error {
			values = append(values, row.Value(0))
			return nil
		})
		return values, len(values), err
	})
}

// remembered is collect for a subplan that may be asked for the same rows again.
func (x *Executor) remembered(sub *plan.Subplan, args []value.Value) ([]value.Row, error) {
	return x.results.get(x, sub, args, func() ([]value.Row, int, error) {
		rows, err := x.collect(sub, args)
		return rows, len(rows), err
	})
}
