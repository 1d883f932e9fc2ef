package bind

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The bits of WindowDef.FrameOptions. The bit for a frame's end follows that for its start.
const (
	frameWritten    = 0x1
	frameRange      = 0x2
	frameRows       = 0x4
	startFirst      = 0x20
	startLast       = 0x80
	startPreceding  = 0x800
	startFollowing  = 0x2000
	frameExclusions = 0x38000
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
	switch filter := c.GetAggFilter(); {
	case chosen.kind == resolve.Aggregate:
		aggregate, frame := s.aggregateFunc(name, args), frameOf(def)
		f = aggregate.Over(frame, filter != nil)
		if frame == builtin.DefaultFrame && filter == nil && !aggregate.Ordered {
			total = aggregate
		}
		if filter != nil {
			args = append(args, boolean(s.condition(filter, "FILTER")))
		}
	case filter != nil:
		refuse("FILTER on %s", name)
	default:
		f = logical.Must(builtin.LookupWindow(name, typesOf(args), frameOf(def)))
	}
	by := logical.Each(def.GetPartitionClause(), func(n *pg.Node) expr { return s.groupable(s.expr(n)).expr })
	order := s.sortList(def.GetOrderClause())
	if s.calls.windowCount() > before {
		fail(windowingError, "window function calls cannot be nested")
	}
	refuseIf(s.calls.set != set, "a set-returning function in a window function")
	if name == "row_number" && len(order) == 0 && len(s.calls.aggregates) == 0 {
		order = s.calls.order
	}
	types := append(slices.Clip(f.Args), boolType)
	bound := plan.WindowCall{Name: fmt.Sprint(f.Name, f.Args), Args: s.coerceAll(args, types), Eval: f.Eval}
	for i, arg := range bound.Args {
		// A subquery is computed ahead, also for rows that the function never looks at.
		if total == nil && s.reuse(1, arg).Subquery && logical.MayFail(arg) {
			bound.Args[i] = &plan.Deferred{Value: arg}
		}
	}
	w := s.windowOver(by, order)
	w.Peers = w.Peers || !slices.Contains([]string{"row_number", "lag", "lead", "ntile"}, name)
	known := len(w.Calls)
	v := s.addCall(w, bound)
	if total != nil && len(by)+len(order) == 0 && len(w.Calls) > known {
		w.Totals = append(w.Totals, total)
	}
	return s.returning(result(v, f.Result, args...), returns, args)
}

func (s *scope) windowOver(by []expr, order []logical.Sort) *logical.Window {
	c := s.calls
	i := slices.IndexFunc(c.windows, func(w *logical.Window) bool {
		return slices.EqualFunc(w.By, by, s.budget.Equal) && s.sameOrder(w.Order, order)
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
		return namedWindow(over.GetName(), s.calls.definitions)
	}
	return refined(over, s.calls.definitions)
}

// namedWindow finds a definition, which may refine only those before it.
func namedWindow(name string, definitions []*pg.Node) *pg.WindowDef {
	i := slices.IndexFunc(definitions, func(n *pg.Node) bool { return n.GetWindowDef().GetName() == name })
	if i < 0 {
		fail(sqlerr.UndefinedObject, "window %q does not exist", name)
	}
	return refined(definitions[i].GetWindowDef(), definitions[:i])
}

func refined(def *pg.WindowDef, definitions []*pg.Node) *pg.WindowDef {
	if def.GetRefname() == "" {
		return def
	}
	base := namedWindow(def.GetRefname(), definitions)
	if len(def.GetPartitionClause()) > 0 || len(def.GetOrderClause()) > 0 && len(base.GetOrderClause()) > 0 {
		fail(windowingError, "cannot override PARTITION BY or ORDER BY clause of window %q", def.GetRefname())
	}
	if base.GetFrameOptions()&frameWritten != 0 {
		fail(windowingError, "cannot copy window %q because it has a frame clause", def.GetRefname())
	}
	return &pg.WindowDef{
		PartitionClause: base.GetPartitionClause(), OrderClause: slices.Concat(base.GetOrderClause(), def.GetOrderClause()),
		FrameOptions: def.GetFrameOptions(), StartOffset: def.GetStartOffset(), EndOffset: def.GetEndOffset(),
	}
}

func frameOf(def *pg.WindowDef) builtin.Frame {
	options := def.GetFrameOptions()
	refuseIf(options&frameExclusions != 0, "EXCLUDE in a window frame")
	refuseIf(options&frameRange != 0 && (def.GetStartOffset() != nil || def.GetEndOffset() != nil), "RANGE with an offset")
	return builtin.Frame{Rows: options&frameRows != 0, Start: frameEdge(options, def.GetStartOffset()), End: frameEdge(options>>1, def.GetEndOffset())}
}

func frameEdge(options int32, offset *pg.Node) int {
	count := int(offset.GetAConst().GetIval().GetIval())
	refuseIf(offset != nil && (offset.GetAConst().GetIval() == nil || count < 0), "a frame offset other than a whole number")
	switch {
	case options&startFirst != 0:
		return -builtin.Unbounded
	case options&startLast != 0:
		return builtin.Unbounded
	case options&startPreceding != 0:
		return -count
	case options&startFollowing != 0:
		return count
	default:
		return 0
	}
}
