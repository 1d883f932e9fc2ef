package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// routine is a call of a user's function whose body is being inlined.
type routine struct {
	*catalog.Function
	args []*column
	// locals are the variables of a PL/pgSQL body, as they are at the current statement.
	locals []*column
	// collation is that of the call's arguments together. Its text variables and its result take it.
	collation *catalog.Collation
}

func (r *routine) collated(c *column) *column {
	if r.collation != nil && c.collatable() {
		c = new(*c)
		c.collation, c.derivation = r.collation, implicit
	}
	return c
}

// variable finds an argument or a local by its name, which may be qualified by the function's.
func (r *routine) variable(parts []string) *column {
	if r == nil || len(parts) > 2 || len(parts) == 2 && parts[0] != r.Name {
		return nil
	}
	visible := r.args
	if len(parts) == 1 {
		visible = slices.Concat(r.args, r.locals)
	}
	for _, c := range slices.Backward(visible) {
		if c.name == parts[len(parts)-1] {
			return r.collated(c)
		}
	}
	return nil
}

// conflicts reports whether a column's name is also a variable's, where the column does not win.
func (r *routine) conflicts(name string) bool {
	return r != nil && r.Language == "plpgsql" && r.variable([]string{name}) != nil && !strings.Contains(r.Body, "use_column")
}

// inline puts a function's body in place of its call. It gives a query if the function returns a
// set, and otherwise a value.
func (s *scope) inline(f *catalog.Function, args []operand) (*query, operand) {
	s.require(s.user.May("EXECUTE", &f.Object), "function", f.Name)
	object := "function " + f.Schema + "." + f.Name
	for i, arg := range f.Args {
		if args[i].expr == nil {
			args[i] = inside(s.Binder, object, func() operand { return s.storedText().boundBy(f.Bindings).expr(s.expression(arg.Default)) })
		}
		if !args[i].isRowOf(arg.Type) {
			args[i] = s.coerce(args[i], arg.Type.Unmodified(), builtin.Assignment)
		}
	}
	if f.ReturnsSet {
		refuseIf(slices.ContainsFunc(args, func(o operand) bool { return s.reuse(1, o.expr).Volatile }), "a volatile argument of "+object)
		return inside(s.Binder, object, func() *query { return s.enter(f, args).setBody() }), operand{}
	}
	return nil, s.onceEach(args, func(args []operand) operand {
		return inside(s.Binder, object, func() operand { return s.enter(f, args).scalarBody() })
	})
}

// enter is the scope of a function's body. The caller's tables and policies in progress are not
// visible there.
func (s *scope) enter(f *catalog.Function, args []operand) *scope {
	user := s.user
	if f.SecurityDefiner {
		user = s.authority(f.Owner)
	}
	body := &scope{Binder: s.Binder, context: context{user: user, reader: user, path: s.path, unfiltered: s.unfiltered, routine: &routine{Function: f}}}
	body.clause, body.routine.collation = "a function's body", operand{}.from(args...).collation
	body.enterSettings(f)
	for i, arg := range args {
		body.routine.args = append(body.routine.args, body.routine.collated(&column{name: f.Args[i].Name, operand: arg}))
	}
	return body
}

// skipped is true if the function is strict and an argument is NULL.
//
// It also evaluates arguments that may raise an error, and those of a SECURITY DEFINER function
// that a user can make fail. Left to the body, they would fail only if it got that far, which would
// tell of the rows there.
func (r *routine) skipped() expr {
	var terms []expr
	for _, c := range r.args {
		if r.Strict {
			terms = append(terms, &plan.IsNull{Value: c.expr})
		} else if sum := logical.Summarize(c.expr); sum.Raises || r.SecurityDefiner && sum.Fallible && (sum.Input || len(sum.Reads) > 0) {
			terms = append(terms, logical.Force(c.expr))
		}
	}
	return logical.Or(terms...)
}

func (s *scope) scalarBody() operand {
	f := s.routine
	o := f.result()
	o.expr = s.denyWhenRun(func() expr {
		if f.Language == "plpgsql" {
			return s.procedure()
		}
		q := s.returned(s.sqlBody())
		if o.shape != nil {
			q.columns = []*column{{operand: record(q.columns)}}
		}
		return s.firstRow(q)[0].expr
	})
	if skip := f.skipped(); skip != logical.False {
		return o.as(logical.If(skip, logical.Null, o.expr))
	}
	return o
}

// result has the type of one result of the function.
func (r *routine) result() operand {
	if len(r.Columns) < 2 {
		return r.collated(&column{operand: operand{typ: r.Result.Unmodified()}}).operand
	}
	return operand{typ: recordType, shape: logical.Each(r.Columns, func(c catalog.Argument) *column {
		return &column{name: c.Name, operand: operand{typ: c.Type}}
	})}
}

// denyWhenRun binds code that needs its privileges only if it is run, as a function's body does.
// If one is missing, an expression that fails takes the code's place.
func (b *Binder) denyWhenRun(bind func() expr) expr {
	earlier := b.denial
	b.denial = nil
	defer func() { b.denial = earlier }()
	if e := bind(); b.denial == nil {
		return e
	}
	return logical.Raise(b.denial)
}

// firstRow gives the columns of a query's first row, or NULLs if it has none.
func (s *scope) firstRow(q *query) []operand {
	r := q.Rel
	// The body of a volatile function runs for each call, where a subquery would run once.
	if compute, ok := r.(*logical.Compute); ok && len(q.columns) == 1 && len(compute.Defs) == 1 {
		if condition, _ := conditionOf(compute.Input); condition == logical.True {
			return []operand{q.columns[0].as(compute.Defs[0].Expr)}
		}
	}
	refuseIf(logical.SummarizeRel(r).Volatile, "a volatile query")
	if len(q.columns) == 0 {
		fail(invalidDefinition, "the query returns no columns")
	}
	if _, simple := conditionOf(r); !simple {
		r = &logical.Limit{Input: r, Order: q.Order, Count: logical.One}
	}
	s.reuse(len(q.columns)-1, &logical.Subquery{Rel: r})
	return logical.Each(q.columns, func(c *column) operand { return scalar(r, c.operand) })
}

// sqlBody binds the body of a function in SQL, which is quoted text or in the standard's form.
func (s *scope) sqlBody() *query {
	refuseIf(s.routine.Language != "sql", "language "+s.routine.Language)
	body := strings.TrimSpace(s.routine.Body)
	if upper := strings.ToUpper(body); !strings.HasPrefix(upper, "RETURN") && !strings.HasPrefix(upper, "BEGIN") {
		return s.bodyQuery(s.statement(body))
	}
	s.stored, s.bindings = true, s.routine.Bindings
	node := s.statement("CREATE FUNCTION f() RETURNS int " + body).GetCreateFunctionStmt().GetSqlBody()
	if node.GetList() != nil {
		stmts := node.GetList().GetItems()[0].GetList().GetItems()
		refuseIf(len(stmts) != 1, "a body with several statements")
		node = stmts[0]
	}
	if ret := node.GetReturnStmt(); ret != nil {
		return s.query(&pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(ret.GetReturnval(), 0)}})
	}
	return s.bodyQuery(node)
}

func (s *scope) bodyQuery(node *pg.Node) *query {
	if node.GetSelectStmt() == nil {
		refuseNode(node)
	}
	return s.query(node.GetSelectStmt())
}

func (s *scope) setBody() *query {
	f := s.routine
	var q *query
	if f.Language == "plpgsql" {
		q = s.setProcedure()
	} else {
		q = s.returned(s.sqlBody())
	}
	q = s.checked(q)
	if skip := f.skipped(); skip != logical.False {
		q.Rel = logical.Filter(q.Rel, logical.Not(skip))
	}
	if f.SecurityDefiner {
		q.Rel = &logical.Compute{Input: q.Rel, Barrier: true}
	}
	return q
}

// returned gives a query's columns the names and types that the function declares.
func (s *scope) returned(q *query) *query {
	declared := s.routine.Columns
	if len(declared) == 0 {
		declared = []catalog.Argument{{Name: s.routine.Name, Type: s.routine.Result}}
	}
	if len(declared) > 1 && len(q.columns) == 1 && q.columns[0].shape != nil {
		q.columns = s.expand(q.columns[0].operand)
	}
	if len(declared) != len(q.columns) {
		fail(invalidDefinition, "return type mismatch in function %s", s.routine.Name)
	}
	for i, c := range declared {
		q.columns[i] = &column{name: c.Name, operand: s.assign(q.columns[i].operand, c.Type.Unmodified(), "the function's result")}
	}
	return q
}
