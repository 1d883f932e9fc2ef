package lower

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func withheldScan(id catalog.TableID) *logical.Scan {
	number := value.Of(value.BaseInt4)
	table := &catalog.Table{ID: id, Key: []int{0}, Columns: []*catalog.Column{{Name: "id", Type: number}, {Name: "n", Type: number}}}
	table.Name = "t"
	return &logical.Scan{Table: table, Vars: []*logical.Var{{Withheld: true}, {Withheld: true}}}
}

func isRefused(finish func() *plan.Query) bool {
	_, err := logical.Catch(finish)
	return err != nil && sqlerr.From(err).Code == sqlerr.FeatureNotSupported
}

// Each case has a query as it is written, and as a faulty rewrite would leave it.
func TestAPlanThatMovesAHazardAheadIsRefused(t *testing.T) {
	docs, members, kinds := withheldScan(1), withheldScan(2), withheldScan(3)
	hazard := applied(logical.Must(builtin.Function("abs", []value.Type{value.Of(value.BaseInt4)})), docs.Vars[1])
	test, joins := logical.NotNull(hazard), logical.Equals(docs.Vars[0], members.Vars[1])
	isAdmin := &logical.Subquery{Rel: members}
	alone := func(r logical.Rel) logical.Rel { return &logical.Limit{Input: r} }
	tested, keyed := alone(logical.Filter(docs, test)), logical.Equals(kinds.Vars[0], hazard)
	function := &logical.Expand{Func: logical.Elements, Args: []expr{hazard}, Vars: logical.NewVars(2)}
	for name, forms := range map[string][2]logical.Rel{
		"a guard":            {logical.Filter(docs, isAdmin, test), logical.Join(tested, alone(members))},
		"a function's guard": {logical.Guarded(isAdmin, tested), tested},
		"a branch":           {logical.Filter(docs, logical.If(isAdmin, test, logical.False)), logical.Filter(docs, logical.If(test, isAdmin, logical.True))},
		"a join":             {logical.Filter(logical.Join(docs, members), joins, test), logical.Filter(logical.Join(tested, members), joins)},
		"a barrier":          {logical.Filter(logical.AsView(logical.Filter(logical.Join(docs, members), joins)), test), logical.Filter(logical.Join(tested, members), joins)},
		"a join's key": {
			logical.Filter(logical.Join(docs, members, kinds), joins, keyed),
			logical.Filter(logical.Join(alone(logical.Join(docs, alone(logical.Filter(kinds, keyed)))), members), joins),
		},
		"a lateral function": {
			logical.Filter(logical.Join(docs, members, function), joins), logical.Filter(logical.Join(alone(logical.Join(docs, function)), members), joins),
		},
	} {
		refused := logical.Each(forms[:], func(lowered logical.Rel) bool {
			l := New(&logical.Budget{Left: 100_000}, true)
			l.audit.needs = l.needsOf(&logical.Query{Rel: forms[0]})
			return isRefused(func() *plan.Query { return l.newScope().plan(&logical.Query{Rel: lowered}) })
		})
		if !slices.Equal(refused, []bool{false, true}) {
			t.Errorf("%s: refused as written and as rewritten: %v", name, refused)
		}
	}
}

func TestAPlanThatCanFailBeforeAPolicyIsRefused(t *testing.T) {
	failing := applied(logical.Must(builtin.Function("abs", []value.Type{value.Of(value.BaseInt4)})), &plan.Column{})
	q := &plan.Query{Scans: []*plan.Scan{{Table: withheldScan(1).Table, Policy: logical.False, Where: []expr{logical.NotNull(failing)}}}}
	if !isRefused(func() *plan.Query { new(audit).check(q); return q }) {
		t.Error("the plan passes")
	}
}

func TestAPlanWithAnUnknownKindOfNodeIsRefused(t *testing.T) {
	type unknown struct{ *plan.Values }
	refused := logical.Each([]plan.Node{&plan.Attempt{}, unknown{}}, func(node plan.Node) bool {
		return isRefused(func() *plan.Query { new(audit).node(&plan.Limit{Input: node}); return nil })
	})
	if !slices.Equal(refused, []bool{false, true}) {
		t.Errorf("a known and an unknown kind are refused: %v", refused)
	}
}
