package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// userFunction picks the overload that fits a call best, and orders the arguments for it. One that
// is left to its default has no expression.
func (s *scope) userFunction(in invocation) (*catalog.Function, []operand) {
	var best *catalog.Function
	var bestArgs []operand
	bestScore, tied, variadic := -1, false, false
	for _, schema := range s.schemas(in.schema) {
		for _, f := range s.catalog.Overloads(schema, in.name) {
			switch args, score := fit(f, in); {
			case f.Variadic:
				variadic = true
			case score > bestScore:
				best, bestArgs, bestScore, tied = f, args, score, false
			case score == bestScore && score >= 0 && f.Schema == best.Schema:
				tied = true
			}
		}
	}
	refuseIf(best == nil && variadic, "the variadic function "+in.name)
	if tied {
		fail(ambiguousFunction, "function %s is not unique", in.name)
	}
	return best, bestArgs
}

// fit scores an overload by its exact matches, and then by those that take a preferred type. The
// score is negative if the call does not fit.
func fit(f *catalog.Function, in invocation) (args []operand, score int) {
	args = make([]operand, len(f.Args))
	for i, arg := range in.args {
		if label := in.labels[i]; label != "" {
			i = slices.IndexFunc(f.Args, func(a catalog.Argument) bool { return a.Name == label })
		}
		if i < 0 || i >= len(args) || args[i].expr != nil {
			return nil, -1
		}
		want := f.Args[i].Type.Unmodified()
		if _, err := builtin.Cast(arg.typ, want, builtin.Implicit); err != nil && !arg.isRowOf(want) {
			return nil, -1
		}
		args[i] = arg
		if arg.typ.Unmodified() == want || arg.isRowOf(want) {
			score += len(args) + 1
		} else if want == textType || want == value.Of(value.BaseFloat8) {
			score++
		}
	}
	for i, arg := range args {
		if arg.expr == nil && f.Args[i].Default == "" {
			return nil, -1
		}
	}
	return args, score
}

// isRowOf reports whether t is the type of the table's or view's row that o is.
func (o operand) isRowOf(t value.Type) bool {
	return o.typ == recordType && t.Composite && !t.Array && t.Name == o.rowType
}
