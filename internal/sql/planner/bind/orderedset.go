package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// orderedSetCall binds an aggregate WITHIN GROUP as a function of the group's values in a sorted array.
func (s *scope) orderedSetCall(name string, c *pg.FuncCall) operand {
	refuseIf(len(c.GetAggOrder()) != 1, name+" WITHIN GROUP with several keys")
	key := c.GetAggOrder()[0].GetSortBy().GetNode()
	refuseIf(key.GetAConst() != nil || key.GetParamRef() != nil, name+" WITHIN GROUP in the order of a constant")
	refuseIf(within(s, "the arguments of an aggregate", func() operand { return s.expr(key) }).typ.Array, name+" WITHIN GROUP in the order of an array")
	sorted := s.aggregateCall("array_agg", &pg.FuncCall{Args: []*pg.Node{key}, AggOrder: c.GetAggOrder(), AggFilter: c.GetAggFilter()})
	args := append([]operand{sorted}, s.exprs(c.GetArgs())...)
	return s.apply(logical.Must(builtin.OrderedSet(name, typesOf(args))), args...)
}
