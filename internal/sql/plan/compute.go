package plan

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	invalidLimit  sqlerr.Code = "2201W"
	invalidOffset sqlerr.Code = "2201X"
)

// resultOverheadBytes is what a window function's result takes besides its size.
const resultOverheadBytes = 24

// AllRows is the count of a Limit that has none. No count or offset is greater.
const AllRows = math.MaxInt32

// Bounds evaluates how many rows to skip and how many to keep.
func (n *Limit) Bounds(env *Env) (offset, count int, err error) {
	if offset, err = bound(env, n.Offset, 0, invalidOffset, "OFFSET"); err != nil {
		return 0, 0, err
	}
	count, err = bound(env, n.Count, AllRows, invalidLimit, "LIMIT")
	return offset, count, err
}

func bound(env *Env, e Expr, absent int, code sqlerr.Code, clause string) (int, error) {
	if e == nil {
		return absent, nil
	}
	switch v, err := e.Eval(env); {
	case err != nil || v.IsNull():
		return absent, err
	case v.Int() < 0:
		return 0, sqlerr.New(code, "%s must not be negative", clause)
	default:
		return int(min(v.Int(), AllRows)), nil
	}
}

// KeepsInputs is false for the aggregates that are known to keep only totals.
func (a *Aggregate) KeepsInputs() bool {
	switch a.Func.Name {
	case "count", "sum", "avg", "bool_and", "bool_or", "every", "bit_and", "bit_or", "bit_xor",
		"stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp":
		return a.Distinct
	default:
		return true
	}
}

// Rows yields the node's rows for the input row in env.Row, until yield fails. Yield may use env.
func (n *Expand) Rows(env *Env, yield func(value.Row) error) error {
	args, err := env.AppendValues(make([]value.Value, 0, len(n.Args)), n.Args)
	if err != nil {
		return err
	}
	values := env.Row.AppendValues(make([]value.Value, 0, env.Row.Len()+len(n.Func.Results)+1))
	width, ordinal := len(values), int64(0)
	return n.Func.Eval(args, func(results []value.Value) error {
		values = append(values[:width], results...)
		ordinal++
		if n.Ordinality {
			values = append(values, value.Int(ordinal))
		}
		return yield(value.NewRow(values...))
	})
}

// Compute gives the node's rows for one part, which is sorted by Order with value.CompareTotal.
// The results are in the same order. It overwrites env.Row.
func (n *Partition) Compute(env *Env, part []value.Row) ([]value.Row, error) {
	peers := make([]bool, len(part))
	for i := 1; i < len(part); i++ {
		peers[i] = n.Peers(part[i-1], part[i])
	}
	defer env.Meter.release(env.Meter.mark())
	results := make([][]value.Value, len(n.Calls))
	for i := range n.Calls {
		var err error
		if results[i], err = n.Calls[i].compute(env, part, peers); err != nil {
			return nil, err
		}
	}
	rows := make([]value.Row, len(part))
	var values []value.Value
	for i, row := range part {
		values = row.AppendValues(values[:0])
		for _, result := range results {
			values = append(values, result[i])
		}
		rows[i] = value.NewRow(values...)
	}
	return rows, nil
}

func (c *WindowCall) compute(env *Env, part []value.Row, peers []bool) ([]value.Value, error) {
	width := len(c.Args)
	cells := make([]value.Value, len(part)*width)
	inputs := make([][]value.Value, len(part))
	for i, row := range part {
		env.Row = row
		var err error
		if inputs[i], err = env.holdValues(cells[i*width:i*width:(i+1)*width], c.Args); err != nil {
			return nil, err
		}
	}
	results, err := c.Eval(inputs, peers, func(work, kept int) error {
		if kept > 0 {
			return env.Meter.hold(kept + resultOverheadBytes)
		}
		return env.Meter.spend(work + workPerCall)
	})
	for i := 0; i < len(results) && err == nil; i++ {
		err = results[i].Err() // A Deferred argument fails once it is taken.
	}
	return results, err
}
