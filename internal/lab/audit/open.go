package audit

import (
	"context"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file tells a wrong answer from one of several that SQL leaves open.

// shuffles is how often a query's inner ties are broken at random. An answer that depends on one
// tie of two rows passes for settled once in 2^shuffles times.
const shuffles = 24

// allows reports whether a client may hold got in place of the executor's answer.
func (e *evaluation) allows(ctx context.Context, got answer) bool {
	return e.allowsTies(ctx, got) || got.code == e.code && e.turnsOnSecret(ctx)
}

func (e *evaluation) allowsTies(ctx context.Context, got answer) bool {
	return e.equal(got) || e.allowsAs(ctx, got, func(row Row) Row { return row })
}

// turnsOnSecret reports whether nodes may rightly have another answer, since hidden rows tie inside the query.
// On PostgreSQL the audit is a reader of its own, and does not have their secret.
func (e *evaluation) turnsOnSecret(ctx context.Context) bool {
	if e.query == nil || !e.query.HashesTies || !e.at.catalog.OnPostgreSQL() {
		return false
	}
	for range shuffles {
		other := &evaluation{at: e.at, record: e.record, track: e.track}
		cat := new(*e.at.catalog.AssumingDefaults())
		cat.OrderSecret = catalog.NewOrderSecret()
		query, err := planner.Live(cat, e.record.Role, e.track.SQL)
		if !e.allowsTies(ctx, other.run(ctx, query, err).answer) {
			return true
		}
	}
	return false
}

// allowsAs compares rows in the form that form gives them. Rows that tie under the query's ORDER BY
// may swap places, also with rows that its LIMIT or OFFSET cut off.
func (e *evaluation) allowsAs(ctx context.Context, got answer, form func(Row) Row) bool {
	if e.code != "" || got.code != "" || len(e.rows) != len(got.rows) {
		return e.equal(got)
	}
	uncut := e.variant(ctx, func(s *pg.SelectStmt) {
		s.LimitCount, s.LimitOffset, s.LimitOption = nil, nil, pg.LimitOption_LIMIT_OPTION_DEFAULT
	})
	if uncut.code != "" {
		uncut = e // A row beyond the limit may fail a query that never reaches it.
	}
	unused := map[Row][][]value.Value{}
	for i, row := range uncut.rows {
		unused[form(row)] = append(unused[form(row)], uncut.sortKeys(i))
	}
	for i, row := range got.rows {
		row, want := form(row), e.sortKeys(i)
		tie := slices.IndexFunc(unused[row], func(keys []value.Value) bool { return slices.CompareFunc(keys, want, value.Compare) == 0 })
		if tie < 0 {
			return false
		}
		unused[row] = slices.Delete(unused[row], tie, tie+1)
	}
	return true
}

// sortKeys gives a row's values of the query's own ORDER BY.
func (e *evaluation) sortKeys(row int) (keys []value.Value) {
	for _, key := range e.plan.Order[:e.plan.Sorted] {
		keys = append(keys, e.whole[row].Value(key.Column))
	}
	return keys
}

// resembles is allows for the primary's answer. Unlike a node, the primary may break the ties inside
// a query in another way than the executor, and add floats in another order.
func (e *evaluation) resembles(ctx context.Context, got answer) bool {
	if e.allowsAs(ctx, got, e.roundFloats) {
		return true
	}
	if e.code != "" {
		return false
	}
	for range shuffles {
		if shuffled := e.variant(ctx, shuffleInnerTies); shuffled.code == "" && !e.allowsTies(ctx, shuffled.answer) {
			return true
		}
	}
	return false
}

// variant answers the query as change rewrites it. The query itself must have been planned.
func (e *evaluation) variant(ctx context.Context, change func(*pg.SelectStmt)) *evaluation {
	other := &evaluation{at: e.at, record: e.record, track: e.track}
	statements, err := parse.Statements(e.track.SQL)
	if err != nil {
		return other.run(ctx, nil, err)
	}
	change(statements[0].GetStmt().GetSelectStmt())
	query, err := planner.Select(e.at.catalog, planner.Options{Role: e.record.Role, Params: e.query.Params, Subscriber: true}, statements[0].GetStmt())
	return other.run(ctx, query, err)
}

// shuffleInnerTies adds random() to each order inside a query on which its rows may depend.
func shuffleInnerTies(top *pg.SelectStmt) {
	var orders []*[]*pg.Node
	_ = protorange.Range(top.ProtoReflect(), func(path protopath.Values) error { // It returns only this function's errors.
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if order := innerOrder(message.Interface(), top); order != nil {
				orders = append(orders, order)
			}
		}
		return nil
	})
	for _, order := range orders {
		random := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("random")}, nil, 0)
		*order = append(*order, pg.MakeSortByNode(random, pg.SortByDir_SORTBY_DEFAULT, pg.SortByNulls_SORTBY_NULLS_DEFAULT, 0))
	}
}

// innerOrder gives the ORDER BY of a node that picks, numbers or collects rows, and otherwise nil.
func innerOrder(node any, top *pg.SelectStmt) *[]*pg.Node {
	switch n := node.(type) {
	case *pg.SelectStmt:
		distinct := len(n.DistinctClause) > 0
		distinctOn := distinct && n.DistinctClause[0].GetNode() != nil && len(n.SortClause) > 0
		if distinctOn || n != top && n.LimitCount != nil && !distinct && n.Larg == nil {
			return &n.SortClause
		}
	case *pg.FuncCall:
		name := n.Funcname[len(n.Funcname)-1].GetString_().GetSval()
		if n.Over != nil && n.Over.Name == "" && slices.Contains([]string{"row_number", "lag", "lead", "first_value"}, name) {
			return &n.Over.OrderClause
		}
		if n.Over == nil && !n.AggDistinct && builtin.IsAggregate(name) && strings.HasSuffix(name, "_agg") {
			return &n.AggOrder
		}
	}
	return nil
}

// roundFloats drops the last third or so of each float's digits.
func (e *evaluation) roundFloats(row Row) Row {
	var text strings.Builder
	for i, cell := range row.cells() {
		if f, err := strconv.ParseFloat(cell[1:], 64); err == nil && i < len(e.query.Columns) {
			switch e.query.Columns[i].Type.Kind() {
			case value.KindFloat4:
				cell = cell[:1] + strconv.FormatFloat(f, 'e', 3, 64)
			case value.KindFloat8:
				cell = cell[:1] + strconv.FormatFloat(f, 'e', 9, 64)
			}
		}
		text.WriteString(cell + cellEnd)
	}
	return Row(text.String())
}
