package exec

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (f *frame) recurse(n *plan.Recurse, yield sink) error {
	var next []value.Row
	bytes, seen := 0, map[string]bool{}
	gather := func(row value.Row) error {
		next, bytes = append(next, row), bytes+plan.RecursedBytes(row)
		return cmp.Or(plan.CheckRecursion(0, bytes), f.x.spend(1))
	}
	if err := f.run(n.Seed, nil, gather); err != nil {
		return err
	}
	for depth := 0; len(next) > 0; depth++ {
		rows := next
		next = nil
		if n.Distinct {
			slices.Sort(rows)
			rows = slices.DeleteFunc(rows, func(row value.Row) bool {
				key := string(plan.AppendRowKey(nil, row))
				repeated := seen[key]
				seen[key] = true
				return repeated
			})
		}
		for _, row := range rows {
			if err := plan.CheckRecursion(depth, bytes); err != nil {
				return err
			}
			if err := yield(plan.AtDepth(row, depth)); err != nil {
				return err
			}
			f.env.Row = row
			if err := f.inner(n.Step.Plan, f.env.AppendArgs(nil, n.Step.Args), gather); err != nil {
				return err
			}
		}
	}
	return nil
}
