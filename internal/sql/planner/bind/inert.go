package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// isInert reports whether a block that has been entered can make no difference to any answer: it ends a function that
// returns void, swallows every error, and only reads. Helpers that log are written so, and they read what a node
// does not have, such as the call stack and the request's headers.
func (in *interpreter) isInert(block parse.Parts, body, rest []parse.Statement) bool {
	if !in.routine.returnsVoid() || in.routine.ReturnsSet || in.mode != Live || !swallowsErrors(block) || slices.ContainsFunc(rest, doesMoreThanEnd) {
		return false
	}
	around, read := in.settings, len(in.policies)
	defer func() { in.settings, in.policies = around, in.policies[:read] }()
	trial := *in
	trial.checks, trial.shared = nil, nil
	in.settings.inert = true
	_, refusal := logical.Catch(func() expr { return trial.run(slices.Concat(body, rest), logical.True) })
	return refusal == nil
}

// tryEveryWay binds what follows a statement, and each handler. The values here are made up, so they
// cannot tell whether the statement fails.
func (in *interpreter) tryEveryWay(handlers []handler, before *routine, rest []parse.Statement, guard expr, next sequel) expr {
	after := in.routine
	for _, h := range handlers {
		in.routine = before
		in.noteFailure(h.failure, textConstant(""))
		in.jump(rest, h.target, guard)
	}
	in.routine = after
	return next(guard)
}

func swallowsErrors(block parse.Parts) (all bool) {
	for _, clause := range block.Handlers() {
		_, handler := clause.Unwrap()
		if slices.ContainsFunc(handler.Action, doesMoreThanEnd) {
			return false
		}
		for _, condition := range handler.Conditions {
			_, named := condition.Unwrap()
			all = all || named.Condition == string(logical.AnyError)
		}
	}
	return all
}

func doesMoreThanEnd(s parse.Statement) bool {
	kind, _ := s.Unwrap()
	return kind != endMark && kind != resultMark && kind != "return"
}
