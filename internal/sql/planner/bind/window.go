package bind

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (c *calls) windowCount() (count int) {
	for _, w := range c.windows {
		count += len(w.Calls)
	}
	return count
}

func (s *scope) windowCall(c *pg.FuncCall) operand {
	if s.calls == nil || s.clause != "" {
		fail(windowingError, "window functions are not allowed in %s", s.clause)
	}
	refuseIf(c.GetAggDistinct() || len(c.GetAggOrder()) > 0, "DISTINCT or ORDER BY in a window function's arguments")
	before, set := s.calls.windowCount(), s.calls.set
	chosen, args, returns := s.groupCall(c, resolve.Window, resolve.Aggregate)
	def, name := s.windowDef(c.GetOver()), chosen.Name.Name
	var f *builtin.Window
	var total *builtin.Aggregate
	sequenced := !strings.HasSuffix(name, "rank") && name != "cume_dist"
	switch filter := c.GetAggFilter(); {
	case chosen.kind == resolve.Aggregate:
		aggregate, frame := s.aggregateFunc(name, args), frameOf(def)
		overAll := len(def.GetPartitionClause())+len(def.GetOrderClause()) == 0 && frame == builtin.DefaultFrame && filter == nil
		if overAll && !aggregate.Ordered {
			total = aggregate
		} else if len(def.GetOrderClause())+len(s.calls.order) > 0 {
			aggregate = aggregate.InOrder()
		}
		f, sequenced = aggregate.Over(frame, filter != nil), aggregate.Ordered || def.GetFrameOptions()&frameRows != 0
		if filter != nil {
			args = append(args, boolean(within(s, "FILTER", func() expr { return s.condition(filter, "FILTER") })))
		}
	case filter != nil:
		refuse("FILTER on %s", name)
	default:
		f = logical.Must(builtin.LookupWindow(name, typesOf(args), frameOf(def)))
	}
	var by []expr
	var order []logical.Sort
	s.calls.denial.add(s.callsApart(func() { // PostgreSQL computes a window's keys even if it drops the call.
		by = logical.Each(def.GetPartitionClause(), func(n *pg.Node) expr { return s.groupable(s.expr(n)).expr })
		order = s.sortList(def.GetOrderClause())
	}))
	if s.calls.windowCount() > before {
		fail(windowingError, "window function calls cannot be nested")
	}
	refuseIf(s.calls.set != set, "a set-returning function in a window function")
	types := append(slices.Clip(f.Args), boolType)
	bound := plan.WindowCall{Name: fmt.Sprint(f.Name, f.Args), Args: s.coerceAll(args, types), Eval: f.Eval, Infallible: f.Infallible}
	if c.GetAggFilter() != nil {
		last := len(bound.Args) - 1
		for i, arg := range bound.Args[:last] {
			bound.Args[i] = s.onlyIf(bound.Args[last], arg)
		}
	}
	reach := s.frameKeys(def)
	inputs := logical.Each(slices.Concat(bound.Args, reach, by, logical.Keys(order)), s.actual)
	if frame := frameOf(def); chosen.kind == resolve.Window || frame.Start > 0 || frame.End < 0 || reach != nil {
		bound.Args = logical.Each(bound.Args, s.deferred)
	}
	bound.Args = append(bound.Args, reach...)
	w := s.windowOver(by, order, total != nil)
	w.Peers = w.Peers || !slices.Contains([]string{"row_number", "lag", "lead", "ntile"}, name)
	known := len(w.Calls)
	v := s.standFor(s.addCall(w, bound), inputs...)
	countsRows := name == "row_number" || name == "ntile" || (name == "count" || name == "sum") && def.GetFrameOptions()&frameRows != 0
	if countsRows && len(w.Calls) > known {
		w.Numbers = append(w.Numbers, v)
	}
	if sequenced && len(w.Calls) > known {
		w.Sequenced = append(w.Sequenced, v)
		if s.enclosure != nil {
			s.enclosure.sequenced = true
		}
	}
	if total != nil && len(w.Calls) > known {
		w.Totals = append(w.Totals, total)
	}
	return s.returning(result(v, f.Result, args...), returns, args)
}

// deferred keeps the error of an argument as a value. PostgreSQL computes one only for the rows that the
// function looks at.
func (s *scope) deferred(arg expr) expr {
	if s.mayFail(s.actual(arg)) {
		return &plan.Deferred{Value: arg}
	}
	return arg
}

// windowOver finds or adds a call's window. Where the rows come in an order, the totals have their own, which needs none.
func (s *scope) windowOver(by []expr, order []logical.Sort, isTotal bool) *logical.Window {
	c := s.calls
	i := slices.IndexFunc(c.windows, func(w *logical.Window) bool {
		return slices.EqualFunc(w.By, by, s.budget.Equal) && s.sameOrder(w.Order, order) && (len(c.order) == 0 || isTotal == (len(w.Totals) > 0))
	})
	if i < 0 {
		i, c.windows = len(c.windows), append(c.windows, &logical.Window{By: by, Order: order})
	}
	return c.windows[i]
}

func (s *scope) addCall(w *logical.Window, call plan.WindowCall) *logical.Var {
	for j, old := range w.Calls {
		if old.Name == call.Name && slices.EqualFunc(old.Args, call.Args, s.budget.Equal) {
			return w.Vars[j]
		}
	}
	w.Calls, w.Vars = append(w.Calls, call), append(w.Vars, &logical.Var{})
	return w.Vars[len(w.Vars)-1]
}

// windowDef completes an OVER clause from the WINDOW clause.
func (s *scope) windowDef(over *pg.WindowDef) *pg.WindowDef {
	if over.GetName() != "" {
		return s.calls.namedWindows().find(over.GetName())
	}
	return s.calls.namedWindows().complete(over)
}

// windowDefs has completed definitions by their names.
type windowDefs map[string]*pg.WindowDef

// namedWindows completes the WINDOW clause, in which each may refine only those before it.
func (c *calls) namedWindows() windowDefs {
	if c.named == nil {
		c.named = windowDefs{}
		for _, node := range c.definitions {
			def := node.GetWindowDef()
			if c.named[def.GetName()] != nil {
				fail(windowingError, "window %q is already defined", def.GetName())
			}
			c.named[def.GetName()] = c.named.complete(def)
		}
	}
	return c.named
}

func (named windowDefs) find(name string) *pg.WindowDef {
	if named[name] == nil {
		fail(sqlerr.UndefinedObject, "window %q does not exist", name)
	}
	return named[name]
}

func (named windowDefs) complete(def *pg.WindowDef) *pg.WindowDef {
	if def.GetRefname() != "" {
		def = refined(def, named.find(def.GetRefname()))
	}
	if def.GetFrameOptions()&frameGroups != 0 && len(def.GetOrderClause()) == 0 {
		fail(windowingError, "GROUPS mode requires an ORDER BY clause")
	}
	return def
}

func refined(def, base *pg.WindowDef) *pg.WindowDef {
	ordered := def
	if len(base.GetOrderClause()) > 0 {
		ordered = base
	}
	if len(def.GetPartitionClause()) > 0 || len(def.GetOrderClause()) > 0 && ordered == base {
		fail(windowingError, "cannot override PARTITION BY or ORDER BY clause of window %q", def.GetRefname())
	}
	if base.GetFrameOptions()&frameWritten != 0 {
		fail(windowingError, "cannot copy window %q because it has a frame clause", def.GetRefname())
	}
	return &pg.WindowDef{
		PartitionClause: base.GetPartitionClause(), OrderClause: ordered.GetOrderClause(),
		FrameOptions: def.GetFrameOptions(), StartOffset: def.GetStartOffset(), EndOffset: def.GetEndOffset(),
	}
}
