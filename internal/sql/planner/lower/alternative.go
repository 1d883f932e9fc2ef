package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// The schema cannot tell whether a tenant has ten rows or a million, nor whether a tag is rare. So
// wherever lowering has to guess it asks a question, and a live query is lowered again for other
// answers. A window then finds out which of the plans is cheapest for its user.
//
// No answer may change the rows or their order. Ties are broken as the schema's guess has it.

const (
	// maxAlternatives bounds the further plans of a query, and askingSteps the work of making them.
	maxAlternatives = 11
	askingSteps     = 40_000
)

// question is a guess that lowering had to make. Those with one name get one answer, so that the
// partitions of a table are all read alike.
type question struct {
	name    string
	answers int
	// remoteness is zero if the question bears on how the query's own rows are found. It is higher
	// if it bears only on what is done for each of them.
	remoteness int
}

// asks reports whether lowering may still do more than guess.
func (l *Lowerer) asks() bool { return l.live && l.budget.Left > l.asksUntil }

// decide picks one of a question's answers. The first is the schema's guess.
func (l *Lowerer) decide(q question) int {
	if q.answers < 2 {
		return 0
	}
	if l.inPolicy {
		q.remoteness += 2
	}
	if !slices.ContainsFunc(l.asked, func(other question) bool { return other.name == q.name }) {
		l.asked = append(l.asked, q)
	}
	return l.answers[q.name] % q.answers
}

// departure is the answers that differ from the schema's guesses.
type departure struct {
	answers map[string]int
	// distance grows with their number and their remoteness.
	distance int
}

// further lists the departures that change one more answer of the last lowering. A question that
// only a departure has raised is near to it, as it may be what makes that pay.
func (l *Lowerer) further(from departure, usual []question) (next []departure) {
	for _, q := range l.asked {
		distance := from.distance + 1 + q.remoteness
		if slices.Contains(usual, q) {
			distance++
		}
		for answer := 1; answer < q.answers && from.answers[q.name] == 0; answer++ {
			answers := map[string]int{q.name: answer}
			maps.Copy(answers, from.answers)
			next = append(next, departure{answers, distance})
		}
	}
	return next
}

// maxDistance allows two departures that bear on the query's own rows, or one of any kind.
const maxDistance = 5

// inDoubt reports whether the query that the scope has lowered may have alternatives. One that raises
// errors on purpose has none: a function may check its caller's rights so, and another order could skip that.
func (s *scope) inDoubt(q *logical.Query) bool {
	return len(s.asked) > 0 && !s.unkeyed && !s.summarizeRel(q.Rel).Explicit
}

// alternatives lowers a query again, for the nearest departures first.
func (s *scope) alternatives(q *logical.Query, first *plan.Query) (others []*plan.Query) {
	seen, usual := map[[16]byte]bool{first.Root.Fingerprint: true}, s.asked
	waiting := s.further(departure{}, usual)
	for i := 0; i < len(waiting) && len(others) < maxAlternatives && s.asks(); i++ {
		slices.SortStableFunc(waiting[i:], func(a, b departure) int { return a.distance - b.distance })
		next := waiting[i]
		if next.distance > maxDistance {
			break
		}
		if slices.ContainsFunc(waiting[:i], func(done departure) bool { return maps.Equal(done.answers, next.answers) }) {
			continue
		}
		s.lowering = newLowering(next.answers)
		other, err := logical.Catch(func() *plan.Query { return s.alternative(q, first) })
		if err == nil && other != nil && !seen[other.Root.Fingerprint] {
			seen[other.Root.Fingerprint] = true
			others, waiting = append(others, other), append(waiting, s.further(next, usual)...)
		}
	}
	return others
}

// alternative lowers a query under the present answers. It gives nil if the plan needs a table that
// the first does not read, or an argument that does not follow from the first's.
func (s *scope) alternative(q *logical.Query, first *plan.Query) *plan.Query {
	wider := &scope{Lowerer: s.Lowerer, args: slices.Clip(s.args), indexes: maps.Clone(s.indexes)}
	other := wider.plan(q)
	usable := !s.unkeyed && !slices.ContainsFunc(other.Tables, func(id catalog.TableID) bool { return !slices.Contains(first.Tables, id) })
	for _, arg := range wider.args[len(s.args):] {
		other.MoreArgs = append(other.MoreArgs, closed(logical.Replace(arg, func(e expr) expr {
			if i := slices.IndexFunc(s.args, func(known expr) bool { return s.budget.Equal(known, e) }); i >= 0 {
				return &plan.Arg{Index: i}
			}
			switch e.(type) {
			case *plan.Param, *plan.Setting, *plan.Now:
				usable = false
			}
			return nil
		}), nil))
	}
	if !usable {
		return nil
	}
	other.Args = wider.sessionArgs()
	plan.MarkCommon(other)
	return other
}
