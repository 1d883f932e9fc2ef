package textsearch

import (
	"slices"
	"sort"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// Query is a tsquery that is ready to be matched. It is safe for concurrent use.
type Query struct {
	root *lexeme.Query
	// operands has the words, from the last to the first.
	operands []*lexeme.Query
	// printed has how each would begin in a vector's text, if they are few.
	printed map[*lexeme.Query]string
}

// Compile reads the printed text of a tsquery.
func Compile(text string) (*Query, error) {
	root, err := lexeme.Syntax{}.Parse(text)
	if err != nil {
		return nil, err
	}
	q := &Query{root: root}
	if q.collect(root); len(q.operands) <= 16 {
		q.printed = map[*lexeme.Query]string{}
		for _, operand := range q.operands {
			quoted := lexeme.AppendQuoted(nil, operand.Word)
			if operand.Prefix {
				quoted = quoted[:len(quoted)-1]
			}
			q.printed[operand] = string(quoted)
		}
	}
	return q, nil
}

func (q *Query) collect(part *lexeme.Query) {
	if part == nil {
		return
	} else if part.Op == lexeme.Word {
		q.operands = append(q.operands, part)
	}
	q.collect(part.Right)
	q.collect(part.Left)
}

// Matches is the operator @@.
func (q *Query) Matches(vector string) (bool, error) {
	// Most rows are settled without being read.
	if q.root == nil || q.printed != nil && lacks(q.root, func(operand *lexeme.Query) bool { return !strings.Contains(vector, q.printed[operand]) }) {
		return false, nil
	}
	m := matcher{vector: lexeme.Read(vector), steps: maxSteps}
	if holds := m.holds(q.root); m.steps > 0 {
		return holds, nil
	}
	return false, errTooComplex
}

// lacks reports whether a part cannot match, given which words are surely missing.
func lacks(part *lexeme.Query, missing func(operand *lexeme.Query) bool) bool {
	switch part.Op {
	case lexeme.Word:
		return missing(part)
	case lexeme.Not:
		return false
	case lexeme.Or:
		return lacks(part.Left, missing) && lacks(part.Right, missing)
	default:
		return lacks(part.Left, missing) || lacks(part.Right, missing)
	}
}

// entriesOf finds the words of a vector that an operand stands for.
func entriesOf(v lexeme.Vector, operand *lexeme.Query) lexeme.Vector {
	v = v[sort.Search(len(v), func(i int) bool { return v[i].Word >= operand.Word }):]
	return v[:sort.Search(len(v), func(i int) bool {
		return v[i].Word != operand.Word && (!operand.Prefix || !strings.HasPrefix(v[i].Word, operand.Word))
	})]
}

func allows(operand *lexeme.Query, p lexeme.Position) bool {
	return operand.Weights == 0 || operand.Weights&(1<<p.Weight) != 0
}

type matcher struct {
	vector lexeme.Vector
	// seen, if it is set, has each operand's places in the place of a vector.
	seen  map[*lexeme.Query][]int
	steps int
}

func (m *matcher) holds(q *lexeme.Query) bool {
	switch m.steps--; q.Op {
	case lexeme.Not:
		return !m.holds(q.Right)
	case lexeme.And:
		return m.holds(q.Left) && m.holds(q.Right)
	case lexeme.Or:
		return m.holds(q.Left) || m.holds(q.Right)
	default:
		found := m.find(q)
		return found.unplaced && q.Op == lexeme.Word || !found.unplaced && !found.absent()
	}
}

// finding says where a part of a phrase matches.
type finding struct {
	// ends lists the places at which it ends. If inverted is set, it ends at all others.
	ends     []int
	inverted bool
	// width is how far it reaches back from there.
	width int
	// unplaced means that it depends on a word without positions.
	unplaced bool
}

func (f finding) absent() bool { return len(f.ends) == 0 && !f.inverted && !f.unplaced }

func (m *matcher) find(q *lexeme.Query) finding {
	switch m.steps--; {
	case m.steps <= 0:
		return finding{}
	case q.Op == lexeme.Word:
		return m.findWord(q)
	case q.Op == lexeme.Not:
		f := m.find(q.Right)
		f.inverted = !f.inverted
		return f
	}
	left := m.find(q.Left)
	if left.absent() && q.Op != lexeme.Or {
		return finding{}
	}
	right := m.find(q.Right)
	switch {
	case right.absent() && (q.Op != lexeme.Or || left.absent()):
		return finding{}
	case left.unplaced || right.unplaced:
		return finding{unplaced: true}
	case left.absent():
		left.width = 0
	case right.absent():
		right.width = 0
	}
	m.steps -= len(left.ends) + len(right.ends)
	if q.Op == lexeme.Phrase {
		return combine(left, right, q.Distance+right.width, 0, q.Distance+left.width+right.width, false)
	}
	width := max(left.width, right.width)
	return combine(left, right, width-left.width, width-right.width, width, q.Op == lexeme.Or)
}

func (m *matcher) findWord(q *lexeme.Query) (f finding) {
	if m.seen != nil {
		return finding{ends: m.seen[q]}
	}
	entries := entriesOf(m.vector, q)
	for _, e := range entries {
		m.steps -= 1 + 8*len(e.Positions)
		if len(e.Positions) == 0 {
			return finding{unplaced: true}
		}
		for _, p := range e.Positions {
			if allows(q, p) {
				f.ends = append(f.ends, int(p.Place))
			}
		}
	}
	if len(entries) > 1 {
		slices.Sort(f.ends)
		f.ends = slices.Compact(f.ends)
	}
	return f
}

// combine shifts two findings, and gives where both hold, or where either does.
func combine(left, right finding, leftShift, rightShift, width int, either bool) finding {
	holds := func(inLeft, inRight bool) bool {
		a, b := inLeft != left.inverted, inRight != right.inverted
		return a && b || either && (a || b)
	}
	f := finding{width: width, inverted: holds(false, false)}
	const beyond = 1 << 30
	for a, b := left.ends, right.ends; len(a)+len(b) > 0; {
		x, y := beyond, beyond
		if len(a) > 0 {
			x = a[0] + leftShift
		}
		if len(b) > 0 {
			y = b[0] + rightShift
		}
		if holds(x <= y, y <= x) != f.inverted {
			f.ends = append(f.ends, min(x, y)&lexeme.MaxPlace) // PostgreSQL keeps 14 bits.
		}
		if x <= y {
			a = a[1:]
		}
		if y <= x {
			b = b[1:]
		}
	}
	return f
}
