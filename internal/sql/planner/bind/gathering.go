package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A key that is shown excuses only the order of its own row. A window or a grouping set can put the values of other rows
// beside it, in the order of their keys.

// gatheredVeils gives the veils of the rows whose values may be shown in that way.
func gatheredVeils(r logical.Rel) map[*logical.Veil]bool {
	veils := map[*logical.Veil]bool{}
	var visit func(r logical.Rel, gathered bool)
	visit = func(r logical.Rel, gathered bool) {
		var veil *logical.Veil
		below := gathered
		switch r := r.(type) {
		case *logical.Scan:
			if len(r.Vars) > 0 && r.Vars[0].Hidden != nil {
				veil = r.Vars[0].Hidden.Veil
			}
		case *logical.Group:
			veil = r.Veil
		case *logical.Recursive:
			veil = r.Veil
		case *logical.Window:
			below = gathered || slices.ContainsFunc(r.Calls, handsOnInOrder)
		case *logical.Union:
			below = gathered || gathersInSets(r)
		}
		veils[veil] = veils[veil] || gathered
		logical.Rebuild(r, func(input logical.Rel) logical.Rel { visit(input, below); return input }, func(e expr) expr { return e })
	}
	visit(r, false)
	return veils
}

func handsOnInOrder(call plan.WindowCall) bool {
	return slices.ContainsFunc([]string{"agg", "_value", "lag", "lead"}, func(part string) bool { return strings.Contains(call.Name, part) })
}

// gathersInSets reports whether a union groups the same rows in several ways, and makes lists of them.
func gathersInSets(r *logical.Union) bool {
	var inputs []logical.Rel
	for _, b := range r.Branches {
		if g, ok := b.Rel.(*logical.Group); ok && slices.ContainsFunc(g.Aggregates, func(a logical.Aggregate) bool { return a.Sequenced }) {
			if slices.Contains(inputs, g.Input) {
				return true
			}
			inputs = append(inputs, g.Input)
		}
	}
	return false
}
