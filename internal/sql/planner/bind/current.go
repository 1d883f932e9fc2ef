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

// ownWrites finds the scans that see what their statement has written so far: those within a volatile function.
type ownWrites struct {
	statement *pg.Node
	// written has the names of the tables that the statement writes.
	written            []string
	inCall, inVolatile bool
	scans              int
	// rereads is set once a volatile function reads any table.
	rereads bool
}

// Rereads is that of a plan.Write, once its statement is bound.
func (b *Binder) Rereads() bool { return b.own.rereads }

type writeStmt interface {
	GetRelation() *pg.RangeVar
	GetWithClause() *pg.WithClause
}

// noteTargets adds the tables that a statement and its WITH queries write.
func (o *ownWrites) noteTargets(node *pg.Node) {
	with := node.GetSelectStmt().GetWithClause()
	for _, stmt := range []writeStmt{node.GetInsertStmt(), node.GetUpdateStmt(), node.GetDeleteStmt()} {
		if stmt.GetRelation() != nil {
			o.written, with = append(o.written, stmt.GetRelation().GetRelname()), stmt.GetWithClause()
		}
	}
	for _, cte := range with.GetCtes() {
		o.noteTargets(cte.GetCommonTableExpr().GetCtequery())
	}
}

// entering notes that a body is bound, which PostgreSQL runs by itself. That lasts until leave is called.
func (o *ownWrites) entering(f *catalog.Function) (leave func()) {
	outer := o.inVolatile
	o.inVolatile = outer || f.Volatility == "volatile"
	return func() { o.inVolatile = outer }
}

// isCurrent reports whether a new scan of t is Current, and counts it if so.
func (o *ownWrites) isCurrent(t *catalog.Table) bool {
	if o.rereads = o.rereads || o.inVolatile; !o.inVolatile || !slices.Contains(o.written, t.Name) {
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
		q.Rel = fenced(onlyIf(call(anew(boolType), logical.True), q.Rel))
	default:
		result.expr = call(anew(result.typ), result.expr)
	}
	return q, result
}

func anew(t value.Type) *builtin.Func {
	same := func(args []value.Value) (value.Value, error) { return args[0], nil }
	return &builtin.Func{Name: "anew", Args: []value.Type{t}, Result: t, Infallible: true, Volatile: true, Eval: same}
}

// comesSorted reports whether a run of r yields its rows in an order.
func comesSorted(r logical.Rel, order []logical.Sort) bool {
	switch r := r.(type) {
	case *logical.Limit:
		return slices.Equal(r.Order, order)
	case *logical.Compute:
		return comesSorted(r.Input, order)
	case *logical.Select:
		return len(r.Items) == 1 && comesSorted(r.Items[0].Rel, order)
	}
	return false
}

// isOnlySource reports whether the statement is an INSERT from just that relation, and names it nowhere else.
func (o *ownWrites) isOnlySource(name string) bool {
	from := o.statement.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetFromClause()
	if len(from) != 1 || from[0].GetRangeVar().GetRelname() != name {
		return false
	}
	count := 0
	walk(o.statement, func(node proto.Message) {
		if relation, ok := node.(*pg.RangeVar); ok && relation.GetRelname() == name {
			count++
		}
	})
	return count == 1
}
