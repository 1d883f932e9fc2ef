package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A plan has no calls, so a function that calls itself is copied once for each level, and the last copy
// fails if it is reached. journal/recursive-functions.md has the reasons.

// How many calls of one function may be under way. A compact plan has fewer, since a body may call itself twice.
const (
	maxSelfCalls        = 32
	maxSelfCallsCompact = 8
)

// What each chain of copies is charged besides its size, so that a body whose copies multiply is given up early.
const (
	lastCopySteps        = 20_000
	lastCopyStepsCompact = 500
)

// selfCalls counts the calls of a function that are under way around the text in hand.
func (b *Binder) selfCalls(object string) (count int) {
	for _, around := range b.nesting {
		if around == object {
			count++
		}
	}
	return count
}

// unrolls reports whether a call of a function that is under way gets a copy. A cycle through a policy or a view
// does not: it seldom ends on PostgreSQL either, so it is better refused at once.
func unrolls(around []string, object string) bool {
	first := slices.Index(around, object)
	return first >= 0 && !slices.ContainsFunc(around[first:], func(o string) bool { return !strings.HasPrefix(o, "function ") })
}

// beyondLastCopy gives the error that stands in for a call, or nil if its body is to be bound.
func (b *Binder) beyondLastCopy(object string) error {
	if !unrolls(b.nesting, object) {
		return nil
	}
	if b.selfCalls(object) > 2 { // Fewer may be overloads of one name.
		b.unrolled = object
	}
	limit, steps := maxSelfCalls, lastCopySteps
	if b.options.Compact {
		limit, steps = maxSelfCallsCompact, lastCopyStepsCompact
	}
	if b.selfCalls(object) < limit {
		return nil
	}
	if b.mode == Writing { // Its budget is that much larger.
		steps *= 200
	}
	b.budget.Spend(steps)
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "%s calls itself more than %d levels deep: use WITH RECURSIVE or a loop", object, limit)
}

// depthBeyondCopies counts the objects around the text in hand, without the copies of functions.
func (b *Binder) depthBeyondCopies() (depth int) {
	b.budget.Spend(len(b.nesting))
	for i, object := range b.nesting {
		if !unrolls(b.nesting[:i], object) {
			depth++
		}
	}
	return depth
}

// WithCause completes the error of a statement that has used up its budget.
func (b *Binder) WithCause(tooComplex error) error {
	if b.unrolled == "" {
		return tooComplex
	}
	return sqlerr.Unsupported("a statement that is this complex with a copy of %s for each time that it calls itself", b.unrolled)
}
