package exec

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// limitSlack is how many rows a Limit gathers beyond twice its need before it drops the worst.
const limitSlack = 256

func (f *frame) limit(n *plan.Limit, yield sink) error {
	offset, count, err := n.Bounds(&f.env)
	if err != nil || count == 0 {
		return err
	}
	need := offset + count
	var rows []value.Row
	var beyond cutoff
	if driver := plan.Driver(n.Input); n.Streamed && driver != nil {
		order, last := driver.Order, value.Row("")
		beyond = func(next value.Row) bool {
			done := len(rows) >= need && value.CompareRows(order, last, next) != 0
			last = next
			return done
		}
	}
	err = f.run(n.Input, beyond, func(row value.Row) error {
		if rows = append(rows, row); len(rows) > 2*need+limitSlack {
			sortRows(rows, n.Order)
			rows = rows[:need]
		}
		return nil
	})
	if err != nil {
		return err
	}
	sortRows(rows, n.Order)
	return yieldAll(rows[min(offset, len(rows)):min(need, len(rows))], yield)
}

func (f *frame) lookup(n *plan.Lookup, yield sink) error {
	wanted, err := f.env.AppendValues(nil, n.Values)
	if err != nil || slices.ContainsFunc(wanted, value.Value.IsNull) {
		return err
	}
	args := f.env.AppendArgs(nil, n.From.Args)
	given := len(args)
	// Two lookups in one subplan may use different columns, so those are part of the memo's key.
	for _, column := range n.Columns {
		args = append(args, value.Int(int64(column)))
	}
	byKey, err := f.x.lookups.get(f.x, n.From.Plan, args, func() (map[string][]value.Row, int, error) {
		rows, err := f.x.remembered(n.From.Plan, args[:given])
		byKey := map[string][]value.Row{}
		var key []byte
		for _, row := range rows {
			key = key[:0]
			for _, column := range n.Columns {
				key = value.AppendKey(key, row.Value(column))
			}
			byKey[string(key)] = append(byKey[string(key)], row)
		}
		return byKey, len(rows), err
	})
	if err != nil {
		return err
	}
	return yieldAll(byKey[string(appendKeys(nil, wanted))], yield)
}

func appendKeys(dst []byte, values []value.Value) []byte {
	for _, v := range values {
		dst = value.AppendKey(dst, v)
	}
	return dst
}

type group struct {
	keys         value.Row
	accumulators []builtin.Accumulator
}

// groups collects the input of a Group.
type groups struct {
	node  *plan.Group
	byKey map[string]*group
	all   []*group

	values []value.Value
	bytes  []byte
}

func (f *frame) group(n *plan.Group, yield sink) error {
	gs := groups{node: n, byKey: map[string]*group{}}
	if len(n.Keys) == 0 {
		gs.find(nil)
	}
	err := f.run(n.Input, nil, func(row value.Row) error {
		f.env.Row = row
		return gs.add(&f.env)
	})
	if err != nil {
		return err
	}
	for _, g := range gs.all {
		gs.values = g.keys.AppendValues(gs.values[:0])
		for _, accumulator := range g.accumulators {
			result, err := accumulator.Result()
			if err != nil {
				return err
			}
			gs.values = append(gs.values, result)
		}
		if err := yield(value.NewRow(gs.values...)); err != nil {
			return err
		}
	}
	return nil
}

func (gs *groups) find(keys []value.Value) *group {
	gs.bytes = appendKeys(gs.bytes[:0], keys)
	g := gs.byKey[string(gs.bytes)]
	if g == nil {
		g = &group{}
		for _, a := range gs.node.Aggregates {
			g.accumulators = append(g.accumulators, a.Func.New(a.Distinct, a.Order))
		}
		gs.byKey[string(gs.bytes)], gs.all = g, append(gs.all, g)
	}
	if gs.bytes = value.AppendRow(gs.bytes[:0], keys); g.keys == "" || value.Row(gs.bytes) < g.keys {
		g.keys = value.Row(gs.bytes)
	}
	return g
}

func (gs *groups) add(env *plan.Env) (err error) {
	if gs.values, err = env.AppendValues(gs.values[:0], gs.node.Keys); err != nil {
		return err
	}
	for i, accumulator := range gs.find(gs.values).accumulators {
		a := &gs.node.Aggregates[i]
		counts, err := env.Holds(a.Filter)
		if counts {
			if gs.values, err = env.AppendValues(gs.values[:0], a.Inputs); err == nil {
				accumulator.Add(gs.values)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *frame) partition(n *plan.Partition, yield sink) error {
	var rows []value.Row
	if err := f.run(n.Input, nil, appendTo(&rows)); err != nil {
		return err
	}
	by := make([]value.Order, len(n.By))
	for i, column := range n.By {
		by[i].Column = column
	}
	sortRows(rows, slices.Concat(by, n.Order))
	for len(rows) > 0 {
		size := 1
		for size < len(rows) && value.CompareRows(by, rows[0], rows[size]) == 0 {
			size++
		}
		part, err := n.Compute(&f.env, rows[:size])
		if err == nil {
			err = yieldAll(part, yield)
		}
		if err != nil {
			return err
		}
		rows = rows[size:]
	}
	return nil
}
