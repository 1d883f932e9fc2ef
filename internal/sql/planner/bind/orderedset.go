package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// orderedSetCall binds an aggregate WITHIN GROUP as a function of the group's values in a sorted array.
func (s *scope) orderedSetCall(c *pg.FuncCall) operand {
	in := s.invocation(c)
	refuseIf(c.GetOver() != nil, in.name+" WITHIN GROUP with OVER")
	refuseIf(len(c.GetAggOrder()) != 1, in.name+" WITHIN GROUP with several keys")
	key := c.GetAggOrder()[0].GetSortBy().GetNode()
	refuseIf(key.GetAConst() != nil || key.GetParamRef() != nil, in.name+" WITHIN GROUP in the order of a constant")
	each := within(s, "the arguments of an aggregate", func() operand { return s.expr(key) })
	refuseIf(each.typ.Array, in.name+" WITHIN GROUP in the order of an array")
	direct := in.args
	in.args, in.labels = append(in.args, each), append(in.labels, "")
	chosen := s.chooseFunction(in)
	s.requireKind(chosen, resolve.OrderedSet)
	_, returns := s.systemTypes(chosen, in.args)
	sorted := s.aggregateCall(&pg.FuncCall{
		Funcname: []*pg.Node{pg.MakeStrNode(systemSchema), pg.MakeStrNode("array_agg")},
		Args:     []*pg.Node{key}, AggOrder: c.GetAggOrder(), AggFilter: c.GetAggFilter(),
	})
	args := append([]operand{sorted}, direct...)
	return s.typed(s.apply(logical.Must(builtin.OrderedSet(in.name, typesOf(args))), args...), returns)
}
