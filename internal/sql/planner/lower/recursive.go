package lower

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// recursive puts a recursion in a subplan of its own, with all its columns. A policy's keys and its
// test of each row then read one cell, as does every other query of the user.
func (s *scope) recursive(r *logical.Recursive, want request) stream {
	own := source{rel: r, result: &recursionItself}
	sub, known := s.subplans[own]
	if !known {
		inner := s.newScope()
		seed := inner.relation(r.Seed.Rel, request{need: s.summarize(r.Seed.Exprs...).Reads})
		node := &plan.Recurse{Seed: inner.project(seed, r.Seed.Exprs).node, Distinct: r.Distinct}
		node.Step = inner.over(logical.Exprs(r.Previous)).pass(s.yield(r.Step.Rel, r.Step.Exprs...))
		sub = inner.subplanOf(node, len(r.Vars))
		s.subplans[own] = sub
	}
	rows := stream{node: &plan.Join{Left: unit().node, Right: s.over(nil).pass(sub)}, layout: logical.Exprs(r.Vars)}
	if want.identified {
		rows.identity = r.Ties()
	}
	return rows
}

// recursionItself tells a recursion's subplan from those of the subqueries over it.
var recursionItself logical.Var
