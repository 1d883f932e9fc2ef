package bind

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A plan computes a value where it is used. PostgreSQL computes a function's arguments and a
// variable's value whether they are used or not, and their errors guard what follows. So each that
// may fail becomes a check, unless what follows starts by computing it anyway.

// after gives e once the checks have been evaluated.
func (b *Binder) after(checks []expr, e expr) expr {
	var kept []expr
	for _, check := range slices.Backward(checks) {
		if b.mayFail(check) && !b.startsWith(logical.After(kept, e), check) {
			kept = slices.Insert(kept, 0, check)
		}
	}
	return logical.After(kept, e)
}

// risk says how computing a value may fail.
type risk uint8

const (
	cannotFail risk = iota
	failsOnData
	// mayRaise is for what holds a RAISE or a check, and so may test the user's rights.
	mayRaise
)

// riskOf looks through the Vars that expressions read, whose values too are computed only if needed.
func (b *Binder) riskOf(exprs ...expr) (worst risk) {
	sum := b.reuse(1, exprs...)
	if sum.Raises {
		return mayRaise
	}
	for v := range sum.Reads {
		worst = max(worst, b.risks[v])
	}
	if worst == cannotFail && sum.Fallible && slices.ContainsFunc(exprs, logical.MayFail) {
		return failsOnData
	}
	return worst
}

// standFor notes that a Var's value is computed from some expressions.
func (b *Binder) standFor(v *logical.Var, exprs ...expr) *logical.Var {
	if r := b.riskOf(exprs...); r > b.risks[v] {
		b.risks[v] = r
	}
	return v
}

func (b *Binder) mayFail(e expr) bool { return b.riskOf(e) != cannotFail }

// failing lists those of some expressions that may fail.
func (b *Binder) failing(exprs ...expr) []expr {
	return slices.DeleteFunc(slices.Clone(exprs), func(e expr) bool { return !b.mayFail(e) })
}

// startsWith reports whether e always evaluates part, and nothing that may fail before that.
func (b *Binder) startsWith(e, part expr) bool {
	b.budget.Spend(1)
	operands := logical.Operands(e)
	switch e := e.(type) {
	case *logical.Subquery:
		anyRow, ok := part.(*logical.Subquery)
		return e == part || ok && anyRow.Result == nil && readsAlike(e.Rel, anyRow.Rel)
	case *plan.Call:
		// Only the fields that are read will be left of a row. What fails inside a seal is not taken for the user's.
		if isRowCall(e) || logical.Unsealed(e) != nil {
			operands = nil
		}
	case *plan.Caught:
		return false
	case *plan.Compare, *plan.IsNull, *plan.Not, *plan.Quantified:
	default:
		operands = operands[:min(len(operands), 1)]
	}
	for _, operand := range operands {
		if b.startsWith(operand, part) {
			return true
		} else if logical.MayFail(operand) {
			break
		}
	}
	return e == part
}

// readsAlike reports whether r is rows, or the first of them.
func readsAlike(r, rows logical.Rel) bool {
	limit, ok := r.(*logical.Limit)
	return r == rows || ok && limit.Count == logical.One && limit.Offset == nil && readsAlike(limit.Input, rows)
}

// runThrough is a check that computes every column and sort key of every row of q.
func (s *scope) runThrough(q *query) expr {
	s.computeAll(q.columns)
	columns := s.failing(append(exprsOf(q.columns), logical.Keys(q.Order)...)...)
	if condition, simple := conditionOf(q.Rel); simple {
		return logical.If(condition, logical.Force(columns...), logical.Null)
	}
	if len(columns) == 0 && !logical.MayFailOnSomeRows(q.Rel) {
		return exists(q.Rel)
	}
	count, total := s.newAggregate("count", []operand{boolean(logical.Force(columns...))})
	return scalar(&logical.Group{Input: q.Rel, Aggregates: []logical.Aggregate{count}}, total).expr
}

// checked makes q evaluate some columns even if nothing reads them, since `FROM assert_member(org), secrets`
// is a way to guard rows. A guard in its ORDER BY is always evaluated.
func (s *scope) checked(q *query, computed func(*column) bool) *query {
	s.tieToRows(q, func(c *column) bool { return (computed(c) || !mergesWithJoin(q.Rel)) && s.mayFail(c.expr) })
	var forced []expr
	for _, c := range q.columns {
		if computed(c) {
			c.demand()
			c.operand = s.computed(c.operand)
			forced = append(forced, s.failing(c.expr)...)
		}
	}
	q.Rel = s.evaluating(q.Rel, append(forced, s.guardsAmong(logical.Keys(q.Order[:min(q.Sorted, len(q.Order))]))...))
	return s.sortChecked(q, failsOnData)
}

// sortChecked computes the sort keys of some risks, although the order may decide nothing. Those that can fail only on data
// count in the query and the views that it names. Deeper down they would seal a function, or fail on rows that a view hides.
func (s *scope) sortChecked(q *query, risks ...risk) *query {
	if _, limited := q.Rel.(*logical.Limit); limited {
		return q
	}
	shallow := len(s.nesting) == 0 || len(s.nesting) == 1 && strings.HasPrefix(s.nesting[0], "view ")
	keys := slices.DeleteFunc(logical.Keys(q.Order[:min(q.Sorted, len(q.Order))]), func(key expr) bool {
		r := s.riskOf(key)
		return !slices.Contains(risks, r) || r == failsOnData && (!shallow || s.routine != nil)
	})
	s.reuse(1, keys...)
	q.Rel = logical.Lastly(q.Rel, keys)
	return q
}

// guardsAmong lists the keys that may test the user's rights.
func (b *Binder) guardsAmong(keys []expr) []expr {
	return slices.DeleteFunc(keys, func(key expr) bool { return b.riskOf(key) != mayRaise })
}

// evaluating computes expressions for each row of r.
func (b *Binder) evaluating(r logical.Rel, forced []expr) logical.Rel {
	if len(forced) == 0 {
		return r
	}
	if condition, _ := conditionOf(r); condition != logical.True {
		r = fenced(r) // Only the rows that r keeps are computed.
	}
	b.reuse(1, forced...)
	return logical.Filter(r, logical.Not(logical.Force(forced...)))
}

// whole is checked for a query that PostgreSQL runs by itself, before any condition around it. If a column or a
// guard may fail on some row, a count first goes through all of them. That holds none, and leaves the query its probes.
func (s *scope) whole(q *query) *query {
	own := logical.SetOf(q.Rel.Exposed())
	alike := slices.DeleteFunc(s.failing(exprsOf(q.columns)...), func(e expr) bool { return s.reuse(1, e).Reads.Meets(own) || logical.IsUnit(q.Rel) })
	if q = s.checked(q, everyColumn); len(alike) > 0 && !logical.SummarizeRel(q.Rel).Volatile {
		defer s.failOnAnyRow(q, alike, exists(q.Rel))
	}
	if _, simple := conditionOf(q.Rel); simple || !s.checksRows(logical.WithoutSizeFailures(q.Rel, false, s.mayFail)) {
		return q
	}
	all := s.runThrough(&query{Query: logical.Query{Rel: q.Rel}})
	s.reuse(1, all)
	if failing, rest := s.apartFromFixed(q.Rel, false); !s.checksRows(rest) {
		q.Rel = onlyIf(logical.After([]expr{logical.If(failing, all, logical.Null)}, logical.True), q.Rel)
	} else {
		q.Rel = forcing(all, q.Rel)
	}
	return q
}

// failOnAnyRow raises the errors of the columns that are alike in all rows, even if a condition around q leaves none.
func (s *scope) failOnAnyRow(q *query, columns []expr, anyRow expr) {
	if s.reuse(1, anyRow); s.reuse(1, columns...).Plain() {
		anyRow = logical.If(&plan.TrueOrFails{Value: logical.Force(columns...)}, anyRow, logical.Null)
	}
	q.Rel = onlyIf(logical.After([]expr{anyRow}, logical.True), q.Rel)
}

// forcing evaluates a check whatever rows r has, and whatever conditions are put on them.
func forcing(check expr, r logical.Rel) logical.Rel {
	vars := r.Exposed()
	none := &logical.Limit{Input: logical.Filter(&logical.Select{}, logical.Force(check))}
	return &logical.Union{Vars: vars, Branches: []logical.Branch{
		{Rel: none, Exprs: slices.Repeat([]expr{logical.Null}, len(vars))}, {Rel: r, Exprs: logical.Exprs(vars)},
	}}
}

// checksRows reports whether r holds a guard or a check, and may fail on only some of its rows.
func (b *Binder) checksRows(r logical.Rel) bool {
	return b.riskOf(&logical.Subquery{Rel: r}) == mayRaise && logical.MayFailOnSomeRows(r)
}

// fenced keeps the conditions that can fail away from the rows that r leaves out, as PostgreSQL does
// where it runs r by itself.
func fenced(r logical.Rel) logical.Rel {
	return eachPart(r, func(r logical.Rel) logical.Rel { return &logical.Compute{Input: r, Barrier: true} })
}

// eachPart wraps r. If r is a union that only hands on its last branch's columns, as that of forcing does,
// it wraps the branches instead, so that a limit still reaches them.
func eachPart(r logical.Rel, wrap func(logical.Rel) logical.Rel) logical.Rel {
	union, ok := r.(*logical.Union)
	if !ok || len(union.Vars) == 0 || !slices.Equal(union.Branches[len(union.Branches)-1].Exprs, logical.Exprs(union.Vars)) {
		return wrap(r)
	}
	return union.With(func(b logical.Branch) logical.Branch {
		b.Rel = wrap(b.Rel)
		return b
	})
}

// PostgreSQL computes all columns of a query that it runs by itself, and only the volatile ones of
// a subquery whose other columns nothing reads.
func everyColumn(*column) bool      { return true }
func volatileColumn(c *column) bool { return c.volatile }

// whenRun binds code that PostgreSQL analyzes only when it is run. It gives the error that it would
// then fail with. A refusal is not put off.
func (b *Binder) whenRun(bind func()) error {
	var denied error
	constants, err := logical.Catch(func() []expr { return b.withheld(func() { denied = b.apart(bind) }) })
	if err == nil && b.settings.inert { // Its constants may be made up, and one that failed would hide what follows.
		return denied
	} else if err == nil {
		return cmp.Or(denied, b.firstFailure(constants)) // A failure could quote what is denied.
	}
	if code := sqlerr.From(err).Code; !slices.Contains(analysisErrors, code) && code[:2] != "22" && code[:2] != "23" {
		logical.Fail(err)
	}
	return err
}

var analysisErrors = []sqlerr.Code{
	sqlerr.SyntaxError, sqlerr.InsufficientPrivilege, sqlerr.DatatypeMismatch, sqlerr.UndefinedColumn, ambiguousColumn, ambiguousAlias,
	duplicateAlias, duplicateColumn, groupingError, windowingError, invalidColumnReference, invalidDefinition, collationMismatch,
	undefinedParameter, notAssigned, ambiguousFunction, cannotCoerce, wrongObjectType,
	sqlerr.UndefinedFunction, sqlerr.UndefinedObject, sqlerr.UndefinedTable, invalidSchemaName,
}
