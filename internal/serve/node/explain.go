package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/engine"
	"github.com/fanlight/fanlight/internal/serve/check"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// explainTimeout allows for a query that takes all the time that it may, twice, and for an index.
const explainTimeout = time.Minute

// ExplainRequest is the body of POST /explain. It needs the user's own token, so the admin address
// alone gives nobody a way to run queries.
type ExplainRequest struct {
	Token  string    `json:"token"`
	SQL    string    `json:"sql"`
	Params []*string `json:"params"`
}

// Failure is the body of an error on a node's HTTP paths.
type Failure struct {
	Code    sqlerr.Code `json:"code"`
	Message string      `json:"message"`
	// Query is the place of the one that has failed, among a request's.
	Query *int `json:"query,omitzero"`
}

// explain has the query explained where the user is connected, since that is where its parent is.
func (n *node) explain(ctx context.Context, request *ExplainRequest) (*check.Explanation, error) {
	ctx, cancel := context.WithTimeout(ctx, explainTimeout)
	defer cancel()
	grant, err := n.verifier.Verify(ctx, request.Token)
	if err != nil {
		return nil, err
	}
	if !n.engine.Serves(grant.Context) {
		if answers := askPeers[*check.Explanation](ctx, n, question{Explain: request}); len(answers) > 0 {
			return answers[slices.Min(slices.Collect(maps.Keys(answers)))], nil
		}
	}
	return n.explainHere(ctx, grant.Identity, request)
}

// explainIfConnected gives nil on an error too. The node that asks then tries itself, and meets it.
func (n *node) explainIfConnected(ctx context.Context, request *ExplainRequest) *check.Explanation {
	grant, err := n.verifier.Verify(ctx, request.Token)
	if err != nil || !n.engine.Serves(grant.Context) {
		return nil
	}
	explanation, _ := n.explainHere(ctx, grant.Identity, request)
	return explanation
}

func (n *node) explainHere(ctx context.Context, who delivery.Identity, request *ExplainRequest) (*check.Explanation, error) {
	permit, err := n.allow(who.Role, request.SQL)
	if err != nil {
		return nil, err
	}
	in, err := n.engine.Inspect(ctx, who, delivery.Subscription{SQL: permit.SQL, Params: request.Params})
	if err != nil {
		return nil, err
	}
	explanation, err := check.Explain(in.Catalog, check.Subscription{
		Role: who.Role, Claims: who.AllClaims, SQL: permit.SQL, Params: request.Params, Plan: in.Spec.Plan,
	})
	if err != nil {
		return nil, err
	}
	explanation.Live = &check.Live{
		Node: n.member.Status().Address, Position: in.Position, Rows: in.Rows, Routes: routes(in),
		Connections: in.Connections, Subscribed: in.Live, Child: in.Child, Parent: in.Parent, Children: in.Children,
		OpenMS: float64(in.Took.Microseconds()) / 1000, ExaminedRows: in.ExaminedRows, HeldBytes: in.HeldBytes, Bytes: in.Bytes,
	}
	return explanation, nil
}

// routes groups the ranges that a window read by how they are written.
func routes(in *engine.Inspection) []check.Route {
	given := map[string]bool{}
	for _, arg := range in.Spec.Args {
		if !arg.IsNull() && arg.Err() == nil {
			given[arg.String()] = true
		}
	}
	names := namer{tables: map[catalog.TableID]*catalog.Table{}, formulas: map[int]string{}}
	for _, table := range in.Catalog.Tables {
		names.tables[table.ID] = table
	}
	for _, scan := range plan.Scans(in.Spec.Query.Plan(max(in.Spec.Plan-1, 0))) {
		if scan.Derived != nil {
			for i, formula := range scan.Derived.Formulas {
				names.formulas[formula.ID] = scan.ColumnName(scan.Derived.Width + i)
			}
		}
	}
	counts := map[check.Route]int{}
	for _, read := range in.Reads {
		counts[describeRead(names, read, given)]++
	}
	all := []check.Route{}
	for route, count := range counts {
		route.Count = count
		all = append(all, route)
	}
	slices.SortFunc(all, func(a, b check.Route) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Where, b.Where), cmp.Compare(a.Index, b.Index))
	})
	return all
}

// namer has the names of tables, and those of a plan's derived columns by the ID of their formula.
type namer struct {
	tables   map[catalog.TableID]*catalog.Table
	formulas map[int]string
}

// column names a column of a read's range or of its index.
func (n namer) column(read engine.Read, column int) string {
	if formula := read.Derived.Formula(column); formula != nil {
		column = formula.ID
	}
	if column < 0 {
		return cmp.Or(n.formulas[column], "another query's expression")
	}
	return n.tables[read.Table].Columns[column].Name
}

// describeRead shows only the values that the query or the token gave. Any other came from a row,
// which may be one that a policy hides.
func describeRead(names namer, read engine.Read, given map[string]bool) check.Route {
	var terms, keys []string
	term := func(column int, operator string, v value.Value) {
		text := "?"
		if v.IsNull() {
			operator, text = "is", "null"
		} else if given[v.String()] {
			text = v.String()
		}
		terms = append(terms, fmt.Sprint(names.column(read, column), " ", operator, " ", text))
	}
	for _, equal := range read.Range.Equal {
		term(equal.Column, "=", equal.Value)
	}
	if span := read.Range.Span; span != nil {
		operator := func(sign string, excluded bool) string {
			if excluded {
				return sign
			}
			return sign + "="
		}
		if !span.Low.IsNull() {
			term(span.Column, operator(">", span.ExcludeLow), span.Low)
		}
		if !span.High.IsNull() {
			term(span.Column, operator("<", span.ExcludeHigh), span.High)
		}
	}
	for _, key := range read.Index.Columns {
		keys = append(keys, names.column(read, key.Column))
		if key.Descending {
			keys[len(keys)-1] += " desc"
		}
	}
	table := names.tables[read.Table]
	return check.Route{
		Table: table.Schema + "." + table.Name, Where: strings.Join(terms, " and "),
		Index: strings.Join(keys, ", "), Automatic: read.Index.Automatic, Ideal: read.Index.Ideal,
	}
}
