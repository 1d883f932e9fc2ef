package exec

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// frame is one run of a subplan.
type frame struct {
	x   *Executor
	env plan.Env
}

// cutoff is how a streamed Limit ends its driving scan: it reports whether the scan's next row, and
// so all later ones, are beyond the limit. It is nil for any other scan.
type cutoff = func(next value.Row) bool

func (f *frame) run(node plan.Node, beyond cutoff, yield sink) error {
	switch n := node.(type) {
	case *plan.Scan:
		return f.scan(n, beyond, yield)
	case *plan.Values:
		return f.values(n, yield)
	case *plan.Clock:
		return f.clock(n, yield)
	case *plan.Map:
		return f.project(n, beyond, yield)
	case *plan.Join:
		return f.join(n, beyond, yield)
	case *plan.Expand:
		return f.expand(n, beyond, yield)
	case *plan.Union:
		return f.union(n, yield)
	case *plan.Attempt:
		return f.emit([]plan.Expr{n.Caught}, yield)
	case *plan.Recurse:
		return f.recurse(n, yield)
	case *plan.Lookup:
		return f.lookup(n, yield)
	case *plan.Group:
		return f.group(n, yield)
	case *plan.Partition:
		return f.partition(n, yield)
	case *plan.Limit:
		return f.limit(n, yield)
	default:
		return fmt.Errorf("cannot run a %T", node)
	}
}

func (f *frame) scan(n *plan.Scan, beyond cutoff, yield sink) error {
	if open, err := f.env.Permits(n.Gate); !open {
		return err
	}
	ranges, err := plan.Ranges(&f.env, n.Probes, f.x.keyValues)
	if len(ranges) == 0 {
		return err
	}
	request := access.Request{Table: n.Table.ID, Ranges: ranges, Derived: n.Derived, Examined: f.x.spend}
	if beyond != nil {
		request.Order = n.Order
	}
	reader := f.x.reader
	if n.Current {
		reader = f.x.Current()
		f.x.currentReads++
	}
	var failure error
	err = reader.Read(&request, func(row value.Row) bool {
		if beyond != nil && beyond(row) {
			return false
		}
		var passes bool
		if passes, failure = f.admits(n, row); passes {
			failure = yield(row)
		}
		return failure == nil
	})
	if failure != nil {
		return failure
	}
	return err
}

func (f *frame) admits(n *plan.Scan, row value.Row) (bool, error) {
	f.env.Row = row
	if holds, err := f.env.HoldsAll(n.Where); !holds {
		return false, err
	}
	if visible, err := f.env.Permits(n.Policy); !visible {
		return false, err
	}
	f.env.Row = row
	return f.env.HoldsAll(n.Filter)
}

func (f *frame) values(n *plan.Values, yield sink) error {
	for _, exprs := range n.Rows {
		if err := f.emit(exprs, yield); err != nil {
			return err
		}
	}
	return nil
}

func (f *frame) emit(exprs []plan.Expr, yield sink) error {
	row, err := f.env.NewRow(exprs)
	if err != nil {
		return err
	}
	return yield(row)
}

func (f *frame) project(n *plan.Map, beyond cutoff, yield sink) error {
	return f.run(n.Input, beyond, func(row value.Row) error {
		f.env.Row = row
		if holds, err := f.env.Holds(n.Where); !holds {
			return err
		}
		if n.Columns == nil {
			return yield(row)
		}
		return f.emit(n.Columns, yield)
	})
}

func (f *frame) join(n *plan.Join, beyond cutoff, yield sink) error {
	var (
		left    value.Row
		args    []value.Value
		matched bool
	)
	pair := func(right value.Row) error {
		matched = true
		if err := f.x.spend(1); err != nil {
			return err
		}
		return yield(value.Concat(left, right))
	}
	return f.run(n.Left, beyond, func(row value.Row) error {
		f.env.Row, left, matched = row, row, false
		args = f.env.AppendArgs(args[:0], n.Right.Args)
		if err := f.inner(n.Right.Plan, args, pair); err != nil || matched || !n.Outer {
			return err
		}
		return pair(value.NullRow(n.Right.Plan.Width))
	})
}

// inner runs the right side of a join. Reading a table again is about as cheap as remembering its
// rows. Anything else may have condensed many rows into few.
func (f *frame) inner(sub *plan.Subplan, args []value.Value, yield sink) error {
	if plan.Driver(sub.Node) != nil {
		return f.x.Each(sub, args, yield)
	}
	rows, err := f.x.remembered(sub, args)
	if err != nil {
		return err
	}
	return yieldAll(rows, yield)
}

func (f *frame) expand(n *plan.Expand, beyond cutoff, yield sink) error {
	counted := func(row value.Row) error {
		if err := f.x.spend(1); err != nil {
			return err
		}
		return yield(row)
	}
	return f.run(n.Input, beyond, func(row value.Row) error {
		f.env.Row = row
		return n.Rows(&f.env, counted)
	})
}

func (f *frame) union(n *plan.Union, yield sink) error {
	for _, input := range n.Inputs {
		if err := f.run(input, nil, yield); err != nil {
			return err
		}
	}
	return nil
}

func yieldAll(rows []value.Row, yield sink) error {
	for _, row := range rows {
		if err := yield(row); err != nil {
			return err
		}
	}
	return nil
}

func (f *frame) clock(n *plan.Clock, yield sink) error {
	now := f.x.session.Now()
	if n.Reached == nil {
		return yield(value.NewRow(value.TimestampTZ(now.Time().Truncate(n.Tick()))))
	}
	moment, err := n.Reached.Eval(&f.env)
	if err != nil || moment.IsNull() || value.Compare(now, moment) < 0 {
		return err
	}
	return yield(value.NewRow())
}
