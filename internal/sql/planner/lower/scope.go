// Package lower turns a logical tree into a plan. It moves conditions down to the scans, picks
// their probes and the order of joins, and passes every value that is not a column as an argument.
//
// It works from the top in one pass: each relation is asked for the rows that pass some conditions,
// and hands on the conditions that its inputs can take. A join's condition is pushed like any
// other, because the left side's columns are arguments of the right side.
package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

type expr = logical.Expr

// Lowerer lowers the parts of one statement.
type Lowerer struct {
	budget *logical.Budget
	// live is set if windows will keep the plan. A plain executor stops early without being told.
	live     bool
	policies map[*logical.Scan][]choice
	// derived has the expressions of each scan that probes have been found for.
	derived map[*logical.Scan][]expr
	// hashes is set once a plan has rows tie by a hash.
	hashes bool
	// turned has the relations whose walks have been looked at, and turnedScans the scans whose policies have.
	turned      map[logical.Rel]turned
	turnedScans map[*logical.Scan]*logical.Scan
	// asksUntil is what is left of the budget when the search for alternatives ends.
	asksUntil int
	// canPry reports whether the query has a part that may fail on a row that a probe fetches in excess.
	canPry func() bool
	audit  audit
	lowering
}

// lowering is what belongs to one of a query's plans.
type lowering struct {
	answers  map[string]int
	asked    []question
	tables   []catalog.TableID
	scans    []*plan.Scan
	subplans map[source]subplan
	// inPolicy is set while a policy is being lowered.
	inPolicy bool
	// secured has the scan with a policy that each column comes from, and withheld those that are no voucher for now.
	secured  map[*logical.Var]*logical.Scan
	withheld []*logical.Scan
	// unkeyed is set once rows must be told apart that have no key.
	unkeyed bool
}

func newLowering(answers map[string]int) lowering {
	return lowering{answers: answers, subplans: map[source]subplan{}, secured: map[*logical.Var]*logical.Scan{}}
}

// subplan is a Subplan with the expressions that any frame can compute its arguments from.
type subplan struct {
	plan *plan.Subplan
	args []expr
}

// New makes a Lowerer. Its methods report errors through logical.Fail.
func New(budget *logical.Budget, live bool) *Lowerer {
	return &Lowerer{
		budget: budget, live: live, policies: map[*logical.Scan][]choice{}, derived: map[*logical.Scan][]expr{},
		turned: map[logical.Rel]turned{}, turnedScans: map[*logical.Scan]*logical.Scan{}, lowering: newLowering(nil),
	}
}

func (l *Lowerer) summarize(exprs ...expr) logical.Summary {
	sum := logical.Summarize(exprs...)
	l.budget.Spend(1 + sum.Size/8)
	return sum
}

func (l *Lowerer) summarizeRel(r logical.Rel) logical.Summary {
	sum := logical.SummarizeRel(r)
	l.budget.Spend(sum.Size)
	return sum
}

func (l *Lowerer) reads(e expr, vars logical.Set) bool { return l.summarize(e).Reads.Meets(vars) }

// same reports whether two expressions have one value whatever the user's literals are. A plan's
// shape must not depend on two of those happening to be equal.
func (l *Lowerer) same(a, b expr) bool {
	return a == b || l.budget.Equal(a, b) && !l.summarize(a, b).Input
}

// scope is a Subplan that is being built.
type scope struct {
	*Lowerer
	// args are the expressions that the enclosing scope is to compute.
	args    []expr
	indexes map[expr]int
}

func (l *Lowerer) newScope() *scope { return &scope{Lowerer: l, indexes: map[expr]int{}} }

func (s *scope) argument(e expr) plan.Expr {
	index, known := s.indexes[e]
	if !known {
		index = -1
		if _, isVar := e.(*logical.Var); !isVar && !s.summarize(e).Input {
			index = slices.IndexFunc(s.args, func(arg expr) bool { return s.same(arg, e) })
		}
		if index < 0 {
			index = len(s.args)
			s.args = append(s.args, e)
		}
		s.indexes[e] = index
	}
	return &plan.Arg{Index: index}
}

// sessionArgs finishes the arguments of the outermost scope.
func (s *scope) sessionArgs() []plan.Expr {
	return logical.Each(s.args, func(e expr) plan.Expr { return closed(e, nil) })
}

// closed lowers an expression that reads no Vars but those of the Lets around it.
func closed(e expr, lets []*logical.Var) plan.Expr {
	switch e := e.(type) {
	case *logical.Literal:
		return &plan.Const{Value: e.Value}
	case *logical.Let:
		return &plan.Let{Value: closed(e.Value, lets), Body: closed(e.Body, append([]*logical.Var{e.Var}, lets...)), Loop: e.Loop}
	case *logical.Var:
		if depth := slices.Index(lets, e); depth >= 0 {
			return &plan.Local{Depth: depth}
		}
		logical.Fail(sqlerr.New(sqlerr.Internal, "the plan lost column %q", e.Name))
	}
	return plan.Rewrite(e, func(e expr) expr { return closed(e, lets) })
}

// frame lowers the expressions that read one row.
type frame struct {
	*scope
	columns map[expr]int
	local   logical.Set
	lets    []*logical.Var
}

// over makes the frame for a row whose columns hold the given expressions.
func (s *scope) over(layout []expr) *frame {
	s.budget.Spend(len(layout) / 8)
	f := &frame{scope: s, columns: make(map[expr]int, len(layout)), local: make(logical.Set, len(layout))}
	for i, e := range layout {
		f.columns[e] = i
		if v, ok := e.(*logical.Var); ok {
			f.local[v] = true
		}
	}
	return f
}

func (f *frame) exprs(list []expr) []plan.Expr { return logical.Each(list, f.expr) }

func (f *frame) expr(e expr) plan.Expr {
	if _, isConst := e.(*plan.Const); isConst || e == nil {
		return e
	}
	lowered := f.lower(e)
	f.audit.note(lowered, e)
	return lowered
}

func (f *frame) lower(e expr) plan.Expr {
	if index, ok := f.columns[e]; ok {
		return &plan.Column{Index: index}
	}
	f.hashes = f.hashes || logical.Hashed(e) != nil
	sum := f.summarize(e)
	independent := !sum.Reads.Meets(f.local)
	if sum.Plain() && independent && (!sum.Loop || len(sum.Reads) == 0) {
		return f.argument(e)
	}
	if search := f.searched(e); search != nil && f.live {
		return f.expr(search)
	}
	if sum.Time {
		if clocked := f.clocked(e, independent); clocked != nil {
			return f.expr(clocked)
		}
	}
	switch e := e.(type) {
	case *logical.Var:
		return &plan.Local{Depth: len(f.lets) - 1 - slices.Index(f.lets, e)}
	case *logical.Let:
		let := &plan.Let{Value: f.expr(e.Value), Loop: e.Loop}
		f.lets, f.local[e.Var] = append(f.lets, e.Var), true
		let.Body = f.expr(e.Body)
		f.lets = f.lets[:len(f.lets)-1]
		return let
	case *logical.Subquery:
		apply := f.query(source{e.Rel, e.Result})
		apply.Args = afresh(apply.Args, sum)
		return &plan.Subquery{Apply: apply, Exists: e.Result == nil}
	case *plan.Caught:
		if sum.Subquery {
			return f.attempt(e)
		}
	case *plan.Compare:
		if !f.reads(e.Left, f.local) && f.reads(e.Right, f.local) {
			return &plan.Compare{Op: e.Op.Flipped(), Left: f.expr(e.Right), Right: f.expr(e.Left)}
		}
	}
	return plan.Rewrite(e, f.expr)
}

// apply builds a Subplan whose arguments come from this frame.
func (f *frame) apply(build func(inner *scope) stream) (plan.Apply, stream) {
	inner := f.newScope()
	rows := build(inner)
	return f.pass(inner.subplanOf(rows.node, len(rows.layout))), rows
}

// yield builds a Subplan with exactly the given columns.
func (l *Lowerer) yield(r logical.Rel, columns ...expr) subplan {
	inner := l.newScope()
	rows := inner.project(inner.relation(r, request{need: l.summarize(columns...).Reads}), columns)
	return inner.subplanOf(rows.node, len(columns))
}

// query applies the Subplan that yields a query's result, or tells if it has rows if that is nil.
//
// A policy's subquery is needed by its scan's filter, probes and gate, and so on at each level of
// policies below, so each is lowered once. The executor also runs one Subplan once for the same
// arguments, which a volatile subquery depends on.
func (f *frame) query(q source) plan.Apply {
	sub, known := f.subplans[q]
	switch {
	case known:
	case q.result == nil:
		sub = f.yield(f.anyRow(q.rel))
	default:
		sub = f.yield(q.rel, q.result)
	}
	f.subplans[q] = sub
	return f.pass(sub)
}

func (f *frame) pass(sub subplan) plan.Apply {
	return plan.Apply{Plan: sub.plan, Args: f.exprs(sub.args)}
}

// anyRow keeps a window from holding every row of r just to know that there is one.
func (l *Lowerer) anyRow(r logical.Rel) logical.Rel {
	if !l.live {
		return r
	}
	return &logical.Limit{Input: r, Count: logical.One, Spare: true, AnyTie: true}
}

// afresh adds an argument that is never the same, if a subplan is volatile and correlated. It is
// then run for each outer row, as in PostgreSQL.
func afresh(args []plan.Expr, subplan logical.Summary) []plan.Expr {
	if !subplan.Volatile || len(subplan.Reads) == 0 {
		return args
	}
	return append(args, &plan.Call{Func: logical.Must(builtin.Function("random", nil))})
}
