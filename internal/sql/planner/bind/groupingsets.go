package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxGroupingSets bounds the sets of one query, each of which reads the input again.
const maxGroupingSets = 64

// groupingCall is a call of GROUPING.
type groupingCall struct {
	result *logical.Var
	args   []operand
}

func (s *scope) groupingFunc(f *pg.GroupingFunc) operand {
	own, all := s.resolved, s.resolvedAnywhere()
	args := s.exprs(f.GetArgs())
	refuseIf(s.resolved == own && s.resolvedAnywhere() > all, "GROUPING of the columns of an outer query")
	if s.calls == nil || s.clause != "" {
		fail(groupingError, "grouping operations are not allowed in %s", s.clause)
	}
	refuseIf(len(f.GetArgs()) > 31, "GROUPING with more than 31 arguments")
	bound := groupingCall{result: &logical.Var{}, args: args}
	s.calls.groupings = append(s.calls.groupings, bound)
	return operand{expr: bound.result, typ: int4Type}
}

// groupingSets lists the sets of keys that a GROUP BY clause stands for. A plain one gives one.
func (s *selection) groupingSets(list []*pg.Node) [][]*column {
	sets := [][]*column{nil}
	for _, node := range list {
		sets = product(sets, s.setsOf(node))
		s.budget.Spend(len(sets) * len(sets[0]) / 8)
	}
	refuseIf(s.stmt.GetGroupDistinct() && len(sets) > 1, "GROUP BY DISTINCT")
	return sets
}

func product(left, right [][]*column) (sets [][]*column) {
	if len(left)*len(right) > maxGroupingSets {
		fail(logical.TooComplex, "the query has more than %d grouping sets", maxGroupingSets)
	}
	for _, a := range left {
		for _, b := range right {
			sets = append(sets, slices.Concat(a, b))
		}
	}
	return sets
}

func (s *selection) setsOf(node *pg.Node) [][]*column {
	set := node.GetGroupingSet()
	if set == nil {
		return [][]*column{s.groupKeys([]*pg.Node{node})}
	}
	if set.GetKind() == pg.GroupingSetKind_GROUPING_SET_SETS {
		return slices.Concat(logical.Each(set.GetContent(), s.setsOf)...)
	}
	sets := [][]*column{nil}
	for _, item := range slices.Backward(set.GetContent()) {
		keys := s.groupKeys([]*pg.Node{item})
		if set.GetKind() == pg.GroupingSetKind_GROUPING_SET_CUBE {
			sets = product([][]*column{keys, nil}, sets)
		} else {
			sets = append(product([][]*column{keys}, sets), nil)
		}
	}
	return sets
}

// union groups the input once for each set. A key that a set lacks is NULL there.
func (g *grouping) union() logical.Rel {
	union := &logical.Union{Vars: g.node.Exposed()}
	for _, c := range g.calls.groupings {
		union.Vars = append(union.Vars, c.result)
	}
	g.reuse(len(g.sets), &logical.Subquery{Rel: g.node})
	for _, set := range g.sets {
		group := &logical.Group{Input: g.node.Input, Aggregates: g.node.Aggregates, Veil: g.node.Veil}
		exprs := logical.Exprs(g.node.Exposed())
		for i, key := range g.keys {
			if key.in(set) {
				group.Keys = append(group.Keys, g.node.Keys[i])
			} else {
				_, isConstant := logical.Constant(key.Expr)
				refuseIf(isConstant, "a constant in only some grouping sets")
				// Nothing would tell it from another argument that has the same value.
				refuseIf(g.routine != nil && !g.reuse(1, g.node.Keys[i].Expr).Reads.Meets(g.own), "a function's argument in only some grouping sets")
				exprs[i] = logical.Null
			}
		}
		for _, c := range g.calls.groupings {
			var absent int64
			for _, arg := range c.args {
				absent *= 2
				if !g.groupingArgument(arg).in(set) {
					absent++
				}
			}
			exprs = append(exprs, &plan.Const{Value: value.Int(absent)})
		}
		union.Branches = append(union.Branches, logical.Branch{Rel: group, Exprs: exprs})
	}
	return union
}

// groupingArgument finds the key that an argument of GROUPING stands for.
func (g *grouping) groupingArgument(arg operand) groupKey {
	key := g.keyFor(arg.expr)
	if key == nil || key.target == nil {
		fail(groupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
	}
	twice := slices.ContainsFunc(g.keys, func(other groupKey) bool { return other.Var != key.Var && other.Expr == key.Expr })
	refuseIf(twice, "GROUPING of an expression that is a key under several names")
	return *key
}

func hasGroupingSets(stmt *pg.SelectStmt) bool {
	return slices.ContainsFunc(stmt.GetGroupClause(), func(n *pg.Node) bool { return n.GetGroupingSet() != nil })
}
