package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds PL/pgSQL's blocks, and what leaves them: EXIT, CONTINUE, RETURN and errors.
//
// The statements that are yet to run have a mark where each enclosing block or loop ends. So they say
// where a jump goes, and which handlers are in force.

// The kinds of mark.
const (
	// endMark has the parts of its block or loop.
	endMark = "end"
	// roundMark comes before that of a loop.
	roundMark = "round"
	// resultMark is the last, and is outside all blocks. PostgreSQL converts a function's result there.
	resultMark = "result"
)

// target is where a jump goes: to the mark that so many statements start with, or to a handler of its block.
type target struct {
	left    int
	handler int
}

const noHandler = -1

// enterBlock declares a block's variables, which its own handlers do not protect, and gives its statements.
func (in *interpreter) enterBlock(st parse.Parts) []parse.Statement {
	for _, number := range st.Declared {
		in.declare(number, st.Label)
	}
	return append(slices.Clip(st.Body), parse.Statement{endMark: st})
}

// leave hides the variables of the blocks and loops that end among some statements.
func (in *interpreter) leave(stmts []parse.Statement) {
	in.budget.Spend(len(stmts) / 8)
	for _, s := range stmts {
		for _, number := range slices.Concat(s[endMark].Declared, s[endMark].Failure) {
			in.put(number, &column{})
		}
	}
}

// jump gives the value that is returned from a target on.
func (in *interpreter) jump(rest []parse.Statement, to target, guard expr) expr {
	defer func(r *routine) { in.routine = r }(in.routine)
	at := len(rest) - to.left
	if in.leave(rest[:at]); in.loop != nil && to.left <= in.loop.outside {
		return in.leaveLoop(to)
	}
	if to.handler == noHandler {
		return in.run(rest[at:], guard)
	}
	block := rest[at][endMark]
	_, handler := block.Handlers()[to.handler].Unwrap()
	end := parse.Statement{endMark: {Label: block.Label, Declared: block.Declared, Failure: block.Failure}}
	return in.run(slices.Concat(handler.Action, []parse.Statement{end}, rest[at+1:]), guard)
}

// exitTarget finds where an EXIT or a CONTINUE goes. PostgreSQL has checked that there is such a place.
func exitTarget(st parse.Parts, rest []parse.Statement) target {
	mark := roundMark
	if st.IsExit && st.Label != "" {
		mark = endMark
	}
	at := slices.IndexFunc(rest, func(s parse.Statement) bool {
		parts, ok := s[mark]
		return ok && (st.Label == "" || parts.Label == st.Label)
	})
	if st.IsExit && st.Label == "" {
		at++
	}
	return target{len(rest) - at, noHandler}
}

// handler is a WHEN clause that is in force.
type handler struct {
	target
	codes []sqlerr.Code
	// failure numbers its SQLSTATE and SQLERRM.
	failure []int
}

// handlers lists those that an error is offered to, in turn.
func (in *interpreter) handlers(rest []parse.Statement) (all []handler) {
	if !in.handles {
		return nil
	}
	in.budget.Spend(len(rest) / 8)
	for at, s := range rest {
		for i, clause := range s[endMark].Handlers() {
			_, parts := clause.Unwrap()
			h := handler{target: target{len(rest) - at, i}, failure: s[endMark].Failure}
			for _, condition := range parts.Conditions {
				_, named := condition.Unwrap()
				if named.Condition == string(logical.AnyError) {
					h.codes = append(h.codes, logical.AnyError)
				} else {
					h.codes = append(h.codes, codeOf(named.Condition))
				}
			}
			if !takesAll(all) || slices.ContainsFunc(h.codes, logical.EscapesOthers) {
				all = append(all, h)
			}
		}
	}
	return all
}

func takesAll(handlers []handler) bool {
	return slices.ContainsFunc(handlers, func(h handler) bool { return slices.Contains(h.codes, logical.AnyError) })
}

// protect gives the value that is returned after a statement that has computed some checks. If one fails,
// a handler goes on with the variables as they were before. Each statement is tried by itself for that reason.
func (in *interpreter) protect(checks []expr, before *routine, rest []parse.Statement, guard expr, next sequel) expr {
	handlers := in.handlers(rest)
	if in.settings.inert {
		return in.tryEveryWay(handlers, before, rest, guard, next)
	}
	if len(handlers) > 0 {
		checks = slices.DeleteFunc(checks, func(e expr) bool { return !in.mayFail(e) })
	}
	if len(handlers) == 0 || len(checks) == 0 {
		return in.after(checks, next(guard))
	}
	var failure expr = &plan.Caught{Value: logical.Force(checks...)}
	certain := isCertain(checks[0])
	if certain {
		v, err := (&plan.Caught{Value: checks[0]}).Eval(&plan.Env{})
		failure = (&plan.Const{Value: v})
		if err != nil {
			refuse("RAISE of SQLSTATE %s in a block with EXCEPTION", sqlerr.From(err).Code)
		}
		if v.IsNull() { // It is only a notice.
			return in.protect(checks[1:], before, rest, guard, next)
		}
	}
	choice, after, passed := &plan.Case{}, in.routine, guard
	for _, h := range handlers {
		handles := logical.Handles(failure, h.codes)
		in.routine = before
		in.noteFailure(h.failure, failure)
		if certain {
			if logical.Must((&plan.Env{}).Holds(handles)) {
				return in.jump(rest, h.target, guard)
			}
			continue
		}
		in.reuse(2, failure)
		choice.Conditions, choice.Results = append(choice.Conditions, handles), append(choice.Results, in.jump(rest, h.target, logical.And(passed, handles)))
		passed = logical.And(passed, logical.Not(handles))
	}
	if certain {
		return checks[0]
	}
	if takesAll(handlers) && !logical.Summarize(checks...).Explicit {
		checks = nil
	}
	in.routine = after
	choice.Else = in.after(checks, next(passed))
	return choice
}

// isCertain matches a RAISE of constants.
func isCertain(e expr) bool {
	c, ok := e.(*plan.Call)
	sum := logical.Summarize(e)
	return ok && logical.IsRaise(c) && sum.Plain() && !sum.Loop && !sum.Input && !sum.Session && len(sum.Reads) == 0 && sum.Size <= 64
}

// noteFailure sets SQLSTATE and SQLERRM.
func (in *interpreter) noteFailure(numbers []int, failure expr) {
	text := in.ofType(textType, "")
	// Without an error these are not reached, but they may be computed ahead.
	codeEnd := func(failure value.Value) int { return min(len(failure.Str()), len(raiseException)) }
	code := total("code of", func(a []value.Value) value.Value { return value.Text(a[0].Str()[:codeEnd(a[0])]) }, failure)
	message := total("message of", func(a []value.Value) value.Value { return value.Text(a[0].Str()[codeEnd(a[0]):]) }, failure)
	in.put(numbers[0], &column{name: "sqlstate", operand: text.as(code)})
	in.put(numbers[1], &column{name: "sqlerrm", operand: text.as(message), onUse: in.onlyQuoted})
}

// onlyQuoted refuses the text of an error, which is not PostgreSQL's word for word, where it could be part of an answer.
func (in *interpreter) onlyQuoted() {
	if !in.quoting && !in.settings.inert {
		logical.Fail(errUnquoted)
	}
}

// errUnquoted is raised only if its statement is reached. Many functions return SQLERRM, and never do.
var errUnquoted = sqlerr.Unsupported("the message or details of a caught error, other than in a RAISE,")

// caught gives the SQLSTATE and SQLERRM of the handler that some statements are the rest of, or nil.
func (in *interpreter) caught(rest []parse.Statement) []*column {
	for _, s := range rest {
		if block := s[endMark]; block.Failure != nil && len(block.Handlers()) == 0 {
			return logical.Each(block.Failure, func(number int) *column { return in.routine.variables[number] })
		}
	}
	return nil
}

// diagnose runs GET STACKED DIAGNOSTICS.
func (in *interpreter) diagnose(st parse.Parts, rest []parse.Statement) {
	if in.settings.inert {
		return
	}
	failure := in.caught(rest)
	refuseIf(!st.Stacked, "GET DIAGNOSTICS")
	if failure == nil {
		in.checks = append(in.checks, logical.Raise(sqlerr.New(noActiveHandler, "GET STACKED DIAGNOSTICS cannot be used outside an exception handler")))
		return
	}
	for _, wrapped := range st.Diagnostics {
		item, d := wrapped.Item, in.declarations[wrapped.Item.Variable]
		if item.Kind == "RETURNED_SQLSTATE" {
			in.set(item.Variable, failure[0].operand)
			continue
		}
		refuseIf(d.typ != textType || d.domain != "", item.Kind+" into a variable that is not text")
		text := d.as(&plan.Const{Value: value.Text("")})
		if item.Kind == "MESSAGE_TEXT" {
			text.expr = failure[1].expr
		}
		in.put(item.Variable, &column{name: d.name, operand: text, onUse: in.onlyQuoted})
	}
}

// amidRows makes a check of all rows of a query refuse where it would fail after PostgreSQL has used some of
// them, if a handler could go on from there. Which those are is up to its plan.
func (in *interpreter) amidRows(q *query, check expr) expr {
	if !logical.MayFailOnSomeRows(q.Rel) && !slices.ContainsFunc(exprsOf(q.columns), logical.FailsByRow) {
		return check
	}
	refusal := sqlerr.Unsupported("catching an error amid the rows of RETURN QUERY or FOR, in function %s,", in.routine.Name)
	return logical.If(&plan.IsNull{Value: &plan.Caught{Value: check}}, logical.Null, logical.Raise(refusal))
}
