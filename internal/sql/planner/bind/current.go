package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// ownWrites finds the scans that see past their statement's snapshot: those within a volatile function, in a
// statement that writes or locks rows. They see what it has written so far, and the commits that it waited for.
type ownWrites struct {
	statement *pg.Node
	// locks is set if the statement writes or locks rows.
	locks              bool
	inCall, inVolatile bool
	scans              int
	// configures is set once the query that is being bound has called set_config.
	configures bool
}

// begin notes the statement that is to be bound.
func (o *ownWrites) begin(statement *pg.Node, mode Mode) {
	o.statement = statement
	if mode != Writing {
		return
	}
	if o.locks = statement.GetSelectStmt() == nil; o.locks {
		return
	}
	walk(statement, func(node proto.Message) {
		switch node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.LockingClause:
			o.locks = true
		}
	})
}

// entering notes that a body is bound, which PostgreSQL runs by itself. That lasts until leave is called.
func (o *ownWrites) entering(f *catalog.Function) (leave func()) {
	outer := o.inVolatile
	o.inVolatile = outer || f.Volatility == "volatile"
	return func() { o.inVolatile = outer }
}

// isCurrent reports whether a new scan is Current, and counts it if so.
func (o *ownWrites) isCurrent() bool {
	if !o.inVolatile || !o.locks {
		return false
	}
	o.scans++
	return true
}

// call binds a call. If it has such a scan, the outermost becomes volatile, and so runs as often as random() would there.
func (o *ownWrites) call(bind func() (*query, operand)) (*query, operand) {
	nested, before := o.inCall, o.scans
	o.inCall = true
	defer func() { o.inCall = nested }()
	q, result := bind()
	switch {
	case nested || o.scans == before:
	case q != nil:
		q.Rel = fenced(logical.Filter(atOnce(q), call(anew(boolType), logical.True)))
	default:
		result.expr = call(anew(result.typ), result.expr)
	}
	return q, result
}

// atOnce reads all of q before it yields a row, so that no write or lock comes between its scans.
func atOnce(q *query) logical.Rel {
	computed := &logical.Compute{Input: q.Rel}
	for _, c := range q.columns {
		if logical.Summarize(c.expr).Subquery {
			v := &logical.Var{Name: c.name}
			computed.Defs, c.expr = append(computed.Defs, logical.Def{Var: v, Expr: c.expr}), v
		}
	}
	return &logical.Limit{Input: computed, Order: q.Order}
}

func anew(t value.Type) *builtin.Func {
	same := func(args []value.Value) (value.Value, error) { return args[0], nil }
	return &builtin.Func{Name: "anew", Args: []value.Type{t}, Result: t, Infallible: true, Volatile: true, Eval: same}
}

// isOnlySource reports whether the statement names a relation once, where an INSERT takes its rows one by one.
func (o *ownWrites) isOnlySource(name string) bool {
	count, feeds := 0, false
	walk(o.statement, func(node proto.Message) {
		switch n := node.(type) {
		case *pg.RangeVar:
			if n.GetRelname() == name {
				count++
			}
		case *pg.InsertStmt:
			feeds = feeds || streams(n.GetSelectStmt().GetSelectStmt(), name)
		}
	})
	return count == 1 && feeds
}

// streams reports whether a query reads a relation just once through, with no join that could start it again.
func streams(stmt *pg.SelectStmt, name string) bool {
	if stmt.GetLarg() != nil {
		return streams(stmt.GetLarg(), name) || streams(stmt.GetRarg(), name)
	}
	from := stmt.GetFromClause()
	if len(from) > 1 && stmt.GetWhereClause() != nil {
		return false
	}
	return slices.ContainsFunc(from, func(item *pg.Node) bool {
		if sub := item.GetRangeSubselect(); sub != nil && len(from) == 1 {
			return stmt.GetWhereClause() == nil && streams(sub.GetSubquery().GetSelectStmt(), name)
		}
		return item.GetRangeVar().GetRelname() == name
	})
}
