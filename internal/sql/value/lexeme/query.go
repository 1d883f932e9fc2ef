package lexeme

import (
	"strconv"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Op is what a part of a query does. Later ones bind more tightly.
type Op uint8

// The parts of queries.
const (
	Or Op = iota
	And
	Phrase
	Not
	Word
	// Gap stands for a word that was left out. It widens the phrases around it.
	Gap
)

// MaxDistance bounds how far apart the sides of a phrase can be.
const MaxDistance = 1 << 14

// maxParts bounds a query, and with that the depth of all that walks one.
const maxParts = 4000

// ErrLargeQuery is the error for a query of more parts than that.
var ErrLargeQuery = sqlerr.New(sqlerr.ProgramLimitExceeded, "a tsquery exceeds the limit of %d parts", maxParts)

// Query is a tsquery or a part of one. The empty query is nil.
type Query struct {
	Op Op
	// Not has only a Right.
	Left, Right *Query
	Distance    int

	Word   string
	Prefix bool
	// Weights has a bit for each weight that the word may have. Without any, it may have all.
	Weights uint8

	below int
}

// Parts counts the words and the operators.
func (q *Query) Parts() int {
	if q == nil {
		return 0
	}
	return 1 + q.below
}

// Join combines two queries. If one is empty it gives the other. The distance counts only for Phrase.
func Join(left *Query, op Op, distance int, right *Query) *Query {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case op != Phrase:
		distance = 0
	}
	return &Query{Op: op, Left: left, Right: right, Distance: distance, below: left.Parts() + right.Parts()}
}

// Negate gives the opposite of a query. The empty one has none.
func Negate(q *Query) *Query {
	if q == nil {
		return nil
	}
	return &Query{Op: Not, Right: q, below: q.Parts()}
}

// TooLarge reports whether the query is beyond the limit.
func (q *Query) TooLarge() bool { return q.Parts() > maxParts }

// Text prints the query without its gaps.
func (q *Query) Text() (string, error) {
	if q.TooLarge() {
		return "", ErrLargeQuery
	}
	if q != nil {
		q, _, _ = q.withoutGaps()
	}
	if q == nil {
		return "", nil
	}
	var p printer
	if p.print(q, Or); p.far {
		return "", sqlerr.Unsupported("a phrase that spans more than %d words", MaxDistance)
	}
	return string(p.text), nil
}

// withoutGaps also gives how many places were dropped before and after what is left.
func (q *Query) withoutGaps() (kept *Query, before, after int) {
	switch q.Op {
	case Word:
		return q, 0, 0
	case Gap:
		return nil, 0, 0
	case Not:
		kept, before, after = q.Right.withoutGaps()
		return Negate(kept), before, after
	}
	left, before, afterLeft := q.Left.withoutGaps()
	right, beforeRight, after := q.Right.withoutGaps()
	between := afterLeft + q.Distance + beforeRight
	switch kept = Join(left, q.Op, between, right); {
	case q.Op == Phrase && kept == nil:
		return nil, between, between
	case q.Op == Phrase && left == nil:
		return kept, between, after
	case q.Op == Phrase && right == nil:
		return kept, before, between
	case q.Op == Phrase:
		return kept, before, after
	case kept == nil:
		return nil, max(before, after), max(before, after)
	case left == nil:
		return kept, beforeRight, after
	case right == nil:
		return kept, before, afterLeft
	default:
		return kept, 0, 0
	}
}

type printer struct {
	text []byte
	far  bool
}

// print puts parentheses around a part that binds less tightly than its place needs.
func (p *printer) print(q *Query, needs Op) {
	switch {
	case q.Op < needs:
		p.text = append(p.text, "( "...)
		p.print(q, Or)
		p.text = append(p.text, " )"...)
	case q.Op == Word:
		p.word(q)
	case q.Op == Not:
		p.text = append(p.text, '!')
		p.print(q.Right, Not)
	case q.Op == Phrase:
		p.print(q.Left, Phrase)
		distance := "-"
		if q.Distance != 1 {
			distance, p.far = strconv.Itoa(q.Distance), p.far || q.Distance > MaxDistance
		}
		p.text = append(p.text, " <"+distance+"> "...)
		p.print(q.Right, Not)
	default:
		p.print(q.Left, q.Op)
		p.text = append(p.text, ' ', "|&"[q.Op], ' ')
		p.print(q.Right, q.Op)
	}
}

func (p *printer) word(q *Query) {
	p.text = AppendQuoted(p.text, q.Word)
	if q.Prefix || q.Weights != 0 {
		p.text = append(p.text, ':')
	}
	if q.Prefix {
		p.text = append(p.text, '*')
	}
	for w := len(weightLetters) - 1; w >= 0; w-- {
		if q.Weights&(1<<w) != 0 {
			p.text = append(p.text, weightLetters[w])
		}
	}
}
