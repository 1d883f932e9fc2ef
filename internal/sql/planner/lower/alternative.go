package lower

import (
	"maps"
	"slices"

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

// further lists the departures that change one more answer of the last lowering.
func (l *Lowerer) further(from departure) (next []departure) {
	for _, q := range l.asked {
		for answer := 1; answer < q.answers && from.answers[q.name] == 0; answer++ {
			answers := map[string]int{q.name: answer}
			maps.Copy(answers, from.answers)
			next = append(next, departure{answers, from.distance + 2 + q.remoteness})
		}
	}
	return next
}

// maxDistance allows two departures that bear on the query's own rows, or one of any kind.
const maxDistance = 5

// alternatives lowers a query again, for the nearest departures first. The plans share the scope's arguments.
func (s *scope) alternatives(q *logical.Query, first *plan.Query) (others []*plan.Query) {
	// A function may check its caller's rights by raising an error, which another order could skip.
	if s.unkeyed || len(s.asked) == 0 || s.summarizeRel(q.Rel).Explicit {
		return nil
	}
	seen := map[[16]byte]bool{first.Root.Fingerprint: true}
	waiting := s.further(departure{})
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
		other, err := logical.Catch(func() *plan.Query { return s.plan(q) })
		if err != nil {
			break
		}
		unknown := func(scan *plan.Scan) bool { return !slices.Contains(first.Tables, scan.Table.ID) }
		if !seen[other.Root.Fingerprint] && !slices.ContainsFunc(other.Scans, unknown) {
			seen[other.Root.Fingerprint] = true
			others, waiting = append(others, other), append(waiting, s.further(next)...)
		}
	}
	return others
}
