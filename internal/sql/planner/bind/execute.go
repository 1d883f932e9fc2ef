package bind

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// queryOf binds the query of a FOR, a RETURN QUERY or an EXECUTE. A text that is computed must be known while planning,
// apart from the values that it quotes, and has passed byText.
func (in *interpreter) queryOf(st parse.Parts) *query {
	if st.Dynamic.Expr.Query == "" {
		return in.bodyQuery(in.statement(st.Query.Expr.Query))
	}
	computed, _ := in.textOf(st)
	apart := *in.routine // The query sees no variable.
	node := in.statementFor(computed, &apart)
	apart.variables = logical.Each(st.Params, func(f parse.Fragment) *column {
		o := in.resolve(in.evaluate(f.Expr.Query))
		in.checks = append(in.checks, o.expr)
		o.collation, o.derivation, o.listed = in.ofType(o.typ, o.domain).collation, implicit, false
		return &column{operand: o}
	})
	apart.parameters, apart.aliases = len(apart.variables), nil
	defer func(own *routine, outer []lateLiteral) { in.routine, in.lateLiterals = own, outer }(in.routine, in.lateLiterals)
	in.routine, in.lateLiterals = &apart, nil
	q := in.markedQuery(node)
	for _, late := range in.lateLiterals {
		in.checks = append(in.checks, late.expr)
	}
	return q
}

var errNullText = sqlerr.New(nullNotAllowed, "query string argument of EXECUTE is null")

// statementFor parses the text of an EXECUTE, and tells the routine that it is to run in what the text is made of.
func (in *interpreter) statementFor(computed expr, apart *routine) *pg.Node {
	text, err := in.fold(computed)
	if errors.Is(err, errNotKnown) || in.settings.inert {
		node, marked := in.withMarkers(computed)
		if err := in.env.Meter.Err(); node == nil && err != nil {
			logical.Fail(err)
		}
		refuseIf(node == nil || in.settings.inert, "EXECUTE of a text that depends on a parameter, a claim or a row, other than through USING or %L,")
		apart.quoted, apart.usersText = marked.values, !joinsOwnText(marked.joined)
		return node
	}
	if logical.Must(text, err).IsNull() {
		logical.Fail(errNullText)
	}
	apart.usersText = !joinsOwnText(computed)
	if len(text.Str()) > parse.MaxBytes && apart.usersText {
		fail(sqlerr.ProgramLimitExceeded, "the text for EXECUTE has %d bytes, and the limit is %d", len(text.Str()), parse.MaxBytes)
	}
	in.budget.Spend(len(text.Str()))
	return in.statement(text.Str())
}

// joiners are the functions that put texts together, and add none of a subscriber's choosing.
var joiners = []string{"||", "concat", "concat_ws", "format", "quote_ident", "quote_literal", "quote_nullable"}

// joinsOwnText reports whether a text is surely made of the schema's constants alone. It is not enough that it has
// no literal of the subscriber's: to_json makes any text of a column's name.
func joinsOwnText(e expr) bool {
	if c, isCall := e.(*plan.Call); isCall {
		return slices.Contains(joiners, c.Func.Name) && !slices.Contains(logical.Each(c.Args, joinsOwnText), false)
	}
	_, isOwn := e.(*plan.Const)
	return isOwn
}

// execute runs an EXECUTE, which leaves FOUND as it is.
func (in *interpreter) execute(st parse.Parts, protected bool) {
	q := in.queryOf(st)
	in.checks = append(in.checks, in.runThrough(q))
	if st.Strict {
		in.fetched = &fetch{}
		in.requireOneRow(q)
	}
	if targetsOf(st.Target) != nil {
		in.fetched = &fetch{}
		in.selectInto(in.shareFirstRow(q), st.Target, protected)
	}
	in.fetched = nil
}

// maxChoices bounds the conditions that choose a text, since each doubles the plan.
const maxChoices = 8

// textOf gives the text for EXECUTE, with each CASE in it decided as the statement assumes. It also gives the next condition to decide, or nil.
func (in *interpreter) textOf(st parse.Parts) (text, open expr) {
	var met []expr
	var decide func(e expr) expr
	decide = func(e expr) expr {
		in.budget.Spend(1)
		if _, isCaught := e.(*plan.Caught); isCaught { // Its value may be the error of a condition.
			return e
		}
		c, isCase := e.(*plan.Case)
		if !isCase {
			return plan.Rewrite(e, decide)
		}
		for i, condition := range c.Conditions {
			condition = decide(condition)
			known, err := in.fold(condition)
			holds := known.IsTrue()
			if err != nil {
				at := slices.IndexFunc(met, func(earlier expr) bool { return in.budget.Equal(earlier, condition) })
				if at < 0 {
					at, met = len(met), append(met, condition)
				}
				if at >= len(st.Assumed) {
					return e
				}
				holds = st.Assumed[at]
			}
			if holds {
				return decide(c.Results[i])
			}
		}
		return decide(c.Else)
	}
	o := in.resolve(in.evaluate(st.Dynamic.Expr.Query))
	if o.typ != textType {
		o.expr = in.outputText(o)
	}
	text = decide(o.expr)
	if len(met) > len(st.Assumed) {
		open = met[len(st.Assumed)]
	}
	return text, open
}

// byText runs a statement once for each text that a CASE may choose, as for the direction of a sort.
// It gives nil once there is one text to bind.
func (in *interpreter) byText(kind string, st parse.Parts, rest []parse.Statement) sequel {
	if st.Dynamic.Expr.Query == "" {
		return nil
	}
	text, open := in.textOf(st)
	if denied := in.denial.standing(); denied != nil { // The text may hold a value that the role may not read, and an error would quote it.
		return endsWith(logical.Raise(denied))
	}
	if open == nil || len(st.Assumed) == maxChoices {
		return in.failedText(text)
	}
	if in.mayFail(open) { // The text may not get as far as this condition, so only the text may raise its error.
		in.checks = append(in.checks, in.evaluate(st.Dynamic.Expr.Query).expr)
		in.reuse(2, open)
		open = logical.If(&plan.IsNull{Value: &plan.Caught{Value: open}}, open, logical.Null)
	}
	assuming := func(holds bool, guard expr) expr {
		again := st
		again.Assumed = append(slices.Clip(st.Assumed), holds)
		return in.run(slices.Concat([]parse.Statement{{kind: again}}, rest), guard)
	}
	return func(guard expr) expr {
		holds := logical.IsTrue(open)
		return logical.If(open, assuming(true, logical.And(guard, holds)), assuming(false, logical.And(guard, logical.Not(holds))))
	}
}

// failedText ends a statement whose text is sure to fail, as when a helper rejects a name. It gives nil for any other.
func (in *interpreter) failedText(text expr) sequel {
	_, err := in.fold(text)
	if postgreSQLs(&in.env, err) == nil || in.settings.inert {
		return nil
	}
	raise := logical.Raise(err)
	in.checks = append(in.checks, raise)
	return endsWith(raise)
}
