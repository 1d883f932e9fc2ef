package lexeme

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	operatorChars = "!&|()<"
	// PostgreSQL fails with an internal error at a few more.
	maxNegations = 28
	maxNesting   = 200
)

var errNegations = sqlerr.Unsupported("more than %d negations in a row in a tsquery", maxNegations)

// Syntax reads queries as people write them. With its zero value it is the input function of tsquery.
type Syntax struct {
	// Expand turns an operand into the words that it stands for, or a Gap.
	Expand func(operand Query) (*Query, error)
	// IsSpace and InWord judge characters beyond ASCII.
	IsSpace, InWord func(rune) bool
	// LongestWord replaces MaxWordBytes, if it is set.
	LongestWord int
}

type queryParser struct {
	scanner
	syntax Syntax
	depth  int
}

// Parse reads a query with the operators of tsquery.
func (s Syntax) Parse(text string) (*Query, error) {
	p := queryParser{scanner: scanner{rest: text, kind: "tsquery", isSpace: s.IsSpace}, syntax: s}
	if p.skipSpace(); p.rest == "" {
		return nil, p.err
	}
	q := p.chain(Or)
	if p.rest != "" {
		p.malformed()
	}
	return q, p.err
}

// chain reads operands that one kind of operator joins, and the space after them.
func (p *queryParser) chain(op Op) *Query {
	if op == Not {
		return p.operand()
	}
	q := p.chain(op + 1)
	for {
		distance := 0
		if op == Phrase && p.take('<') {
			distance = p.distance()
		} else if op == Phrase || !p.take("|&"[op]) {
			return q
		}
		q = p.join(q, op, distance, p.chain(op+1))
	}
}

func (p *queryParser) join(left *Query, op Op, distance int, right *Query) *Query {
	q := Join(left, op, distance, right)
	if q.TooLarge() {
		p.fail(ErrLargeQuery)
	}
	return q
}

func (p *queryParser) distance() int {
	digits := "1"
	if !p.take('-') {
		digits = p.digits()
	}
	distance, err := strconv.Atoi(digits)
	if digits != "" && (err != nil || distance > MaxDistance) {
		p.fail(ErrDistance)
	} else if digits == "" || !p.take('>') {
		p.malformed()
	}
	return distance
}

// ErrDistance is the error for a phrase whose sides are too far apart.
var ErrDistance = sqlerr.New(sqlerr.InvalidParameterValue, "distance in phrase operator must be an integer value between zero and %d inclusive", MaxDistance)

func (p *queryParser) operand() (q *Query) {
	negations := 0
	for p.skipSpace(); p.take('!'); p.skipSpace() {
		negations++
	}
	switch {
	case p.take('('):
		if p.depth++; p.depth > maxNesting {
			p.fail(sqlerr.New(sqlerr.ProgramLimitExceeded, "a tsquery exceeds the limit of %d levels", maxNesting))
		}
		q = p.chain(Or)
		if !p.take(')') {
			p.malformed()
		}
		p.depth--
	case p.take(':'):
		p.malformed()
	default:
		q = p.expand(p.marked(p.word(operatorChars)))
	}
	p.skipSpace()
	return p.negated(q, negations)
}

func (p *queryParser) negated(q *Query, times int) *Query {
	if times > maxNegations {
		p.fail(errNegations)
		return nil
	}
	for range times {
		q = Negate(q)
	}
	return q
}

// marked reads the weights and the star that may follow a word.
func (p *queryParser) marked(word string) Query {
	q := Query{Op: Word, Word: word}
	for more := p.take(':'); more && p.rest != ""; p.next() {
		if w, ok := WeightOf(p.rest[0]); ok {
			q.Weights |= 1 << w
		} else if p.rest[0] == '*' {
			q.Prefix = true
		} else {
			break
		}
	}
	return q
}

func (p *queryParser) expand(operand Query) *Query {
	if p.syntax.Expand == nil || p.err != nil {
		p.checkLength(operand.Word, cmp.Or(p.syntax.LongestWord, MaxWordBytes))
		return &operand
	}
	q, err := p.syntax.Expand(operand)
	if err != nil {
		p.fail(err)
	}
	return q
}

// ParseWeb reads a query as a search box takes it: words, "phrases", or and -. No text is malformed.
func (s Syntax) ParseWeb(text string) (*Query, error) {
	p := queryParser{scanner: scanner{rest: text, kind: "tsquery", isSpace: s.IsSpace}, syntax: s}
	if p.skipSpace(); p.rest == "" {
		return nil, p.err
	}
	var either, all *Query
	for p.err == nil {
		all = p.join(all, And, 0, p.webOperand())
		if p.skipPunctuation(); p.rest == "" {
			break
		}
		if p.takeOr() {
			either, all = p.join(either, Or, 0, all), nil
		}
	}
	return p.join(either, Or, 0, all), p.err
}

func (p *queryParser) skipPunctuation() {
	for p.atSpace() || p.rest != "" && strings.IndexByte(operatorChars, p.rest[0]) >= 0 {
		p.next()
	}
}

func (p *queryParser) webOperand() *Query {
	negations := 0
	for p.skipPunctuation(); p.take('-'); p.skipPunctuation() {
		negations++
	}
	operand, start := Query{Op: Word}, p.rest
	if p.take('"') {
		operand.Word, p.rest, _ = strings.Cut(p.rest, `"`)
	} else {
		for p.next(); p.rest != "" && !p.atSpace() && strings.IndexByte(operatorChars+`":`, p.rest[0]) < 0; {
			p.next()
		}
		operand.Word = start[:len(start)-len(p.rest)]
	}
	return p.negated(p.expand(operand), negations)
}

// takeOr takes the word "or", if there is more after the character that ends it.
func (p *queryParser) takeOr() bool {
	if len(p.rest) < 3 || !strings.EqualFold(p.rest[:2], "or") {
		return false
	}
	ahead := p.scanner
	ahead.rest = p.rest[2:]
	if r := []rune(ahead.next())[0]; r == '-' || r == '_' || p.syntax.InWord(r) {
		return false
	}
	if ahead.skipSpace(); ahead.rest == "" {
		return false
	}
	p.rest = p.rest[2:]
	return true
}
