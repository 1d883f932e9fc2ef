package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// Usually a variable's expression is copied to each use, and what follows an IF to each branch. That lets a scan take
// its probes from a helper, but grows exponentially. A compact plan has each once: a value is computed where PostgreSQL
// computes it, and the branches meet again. journal/compact-plans.md has the numbers.

// joinMark is where the ways through a statement meet.
const joinMark = "join"

// maxCopiedCompactly is maxCopied for a compact plan.
const maxCopiedCompactly = 12

// MayShrink reports whether Options.Compact could make a difference to what has been bound.
func (b *Binder) MayShrink() bool {
	return (len(b.bodies) > 0 || b.unrolled != "") && !b.options.Compact
}

// sharing reports whether all that follows a statement is one expression. A set's parts are not, outside loops and joins.
func (in *interpreter) sharing() bool {
	return in.options.Compact && (!in.routine.ReturnsSet || in.loop != nil)
}

// worthSharing leaves constants alone, which names and the text of EXECUTE must be.
func (b *Binder) worthSharing(e expr) bool {
	if b.reuse(1, e).Size <= maxCopiedCompactly {
		return false
	}
	if b.denial.standing() != nil { // Whether it folds could tell what is denied.
		return true
	}
	_, err := b.fold(e)
	return err != nil
}

// share has a value computed once, as a part of the statement in hand, unless a handler may have to take its error.
func (in *interpreter) share(o operand) operand {
	if !in.sharing() || in.protected || !in.worthSharing(o.expr) {
		return o
	}
	v := &logical.Var{}
	in.shared = append(in.shared, logical.Def{Var: v, Expr: in.after(in.checks, o.expr)})
	return o.as(v)
}

// shareFirstRow gives a query with only the first row of q, whose columns come from one subquery.
func (in *interpreter) shareFirstRow(q *query) *query {
	if !in.sharing() || in.protected {
		return q
	}
	in.computeAll(q.columns)
	packed := &query{Query: q.Query, columns: []*column{{operand: operand{expr: tuple(exprsOf(q.columns)...), typ: recordType}}}}
	row, first := in.share(in.firstRow(packed)[0]).expr, &query{}
	first.Rel = logical.Filter(&logical.Select{}, logical.NotNull(row))
	for i, c := range q.columns {
		first.columns = append(first.columns, &column{name: c.name, operand: c.as(field(row, i)), untyped: c.untyped})
	}
	return first
}

// sharingAssigned goes on with the large values that a statement has assigned, which by then cannot fail, computed once.
func (in *interpreter) sharingAssigned(before *routine, next sequel) sequel {
	return func(guard expr) expr {
		var shared []logical.Def
		for number, c := range in.routine.variables[:in.returned] {
			if c != before.variables[number] && c.expr != nil && in.worthSharing(c.expr) {
				v, brief := &logical.Var{Name: c.name}, *c
				shared, brief.expr = append(shared, logical.Def{Var: v, Expr: c.expr}), v
				in.put(number, &brief)
			}
		}
		return computing(shared, next(guard))
	}
}

// computing gives body, after each of some values in turn.
func computing(shared []logical.Def, body expr) expr {
	for _, def := range slices.Backward(shared) {
		body = &logical.Let{Var: def.Var, Value: def.Expr, Body: body}
	}
	return body
}

// mustJoin reports whether several ways through a statement may lead to more than the function's end.
// A set function is joined as a whole, unless it has nothing to share.
func (in *interpreter) mustJoin(kind string, st parse.Parts, rest []parse.Statement) bool {
	if !in.options.Compact || kind != "if" && kind != "case" && kind != "block" {
		return false
	}
	if !in.sharing() {
		simple := true
		parse.Walk([]parse.Statement{{kind: st}}, func(kind string, st parse.Parts) {
			simple = simple && len(st.Declared) == 0 && (kind == "block" || kind == "return_query" || kind == "return")
		})
		return !simple
	}
	next := slices.IndexFunc(rest, func(s parse.Statement) bool { return !isOfKind(s, endMark) })
	if isOfKind(rest[next], joinMark, roundMark, resultMark) || in.routine.returnsVoid() && isOfKind(rest[next], "return") {
		return false
	}
	if kind == "block" {
		return len(st.Handlers()) > 0
	}
	leaves := len(st.Then) > 0 && isOfKind(st.Then[len(st.Then)-1], "return") || len(st.Then) == 1 && fails(st.Then[0])
	return !leaves || len(st.ElsIfs) > 0
}

func isOfKind(s parse.Statement, kinds ...string) bool {
	kind, _ := s.Unwrap()
	return slices.Contains(kinds, kind)
}

func fails(s parse.Statement) bool {
	kind, st := s.Unwrap()
	return kind == "raise" && st.Level >= parse.LevelError
}

// joined runs a statement as the only round of a loop, whose state then has the variables and the way out.
func (in *interpreter) joined(kind string, st parse.Parts, rest []parse.Statement, guard expr) expr {
	l, before, outer := in.newLoop(kind, st, rounds{}, rest), in.routine, in.loop
	rest = slices.Concat([]parse.Statement{{endMark: {}}}, rest)
	in.put(in.output, &column{operand: operand{expr: logical.Null}})
	in.loop = l
	result := in.run(slices.Concat([]parse.Statement{{kind: st}, {joinMark: {}}}, rest), logical.True)
	in.loop, in.routine = outer, before
	var shared []logical.Def
	if in.sharing() {
		shared = []logical.Def{{Var: &logical.Var{Name: "result"}, Expr: result}}
		result = shared[0].Var
	} else {
		result = &logical.Subquery{Rel: &logical.Limit{Input: &logical.Select{}, Count: logical.One}, Result: result}
	}
	if l.outputs {
		in.emitList(slot(result, plan.OutputSlot), guard)
	}
	return computing(shared, in.after([]expr{result}, in.takeExit(l, result, shortcut{}, rest, guard)))
}
