package check

import (
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Ways lists how the first plans of the queries read their tables, for each of some roles that may run them.
func (a *Allowed) Ways(cat *catalog.Catalog, roles []string) (ways []access.Way) {
	for _, shape := range slices.Sorted(maps.Keys(a.byShape)) {
		for _, role := range roles {
			at := slices.IndexFunc(a.byShape[shape], func(q Query) bool { return q.isFor(role) })
			if at >= 0 {
				ways = append(ways, waysOf(cat, role, a.byShape[shape][at].SQL)...)
			}
		}
	}
	return ways
}

// waysOf gives none for a query whose planning fails. Its subscribers are told of that.
func waysOf(cat *catalog.Catalog, role, sql string) (ways []access.Way) {
	defer func() {
		if v := recover(); v != nil {
			slog.Error("planning an allowed query hit an internal error; please report it", "panic", v, "stack", string(debug.Stack()))
		}
	}()
	q, err := planner.Live(cat, role, sql)
	if err != nil {
		return nil
	}
	for _, scan := range plan.Scans(q.Plan(0)) {
		derived := func(column int) bool { return column >= len(scan.Table.Columns) }
		for _, probe := range scan.Probes {
			way := wayOf(scan, probe)
			if !slices.ContainsFunc(slices.Concat(way.Equal, way.Span), derived) && !slices.ContainsFunc(way.Order, func(key value.Order) bool { return derived(key.Column) }) {
				ways = append(ways, way)
			}
		}
	}
	return ways
}

func wayOf(scan *plan.Scan, probe plan.Probe) access.Way {
	way := access.Way{Table: scan.Table.ID, Order: scan.Order}
	for _, key := range probe.Keys {
		if !slices.Contains(way.Equal, key.Column) {
			way.Equal = append(way.Equal, key.Column)
		}
		if key.From != nil || key.Array != nil && varies(key.Array) || slices.ContainsFunc(key.Values, varies) {
			way.Varying = append(way.Varying, key.Column)
		}
	}
	if probe.Span != nil && !slices.Contains(way.Equal, probe.Span.Column) {
		way.Span = []int{probe.Span.Column}
	}
	return way
}

func varies(e plan.Expr) bool {
	_, constant := e.(*plan.Const)
	return !constant
}
