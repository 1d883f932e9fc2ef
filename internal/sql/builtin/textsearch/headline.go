package textsearch

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

const maxPieces = 200_000

// piece is a token of a document. One that several operands stand for comes again for each further one.
type piece struct {
	token
	place   int
	operand *lexeme.Query
	again   bool
	shown   bool
}

// document is a text from which a headline is cut. Its methods take and give indexes of pieces.
type document struct {
	Options
	pieces []piece
	// found has the indexes of the pieces with an operand.
	found []int
	// These count the words and the hits before each index.
	wordsBefore, hitsBefore []int
	root                    *lexeme.Query
	matcher
}

// stretch has its first and its last piece.
type stretch struct{ first, last int }

// Headline is ts_headline.
func (c Configuration) Headline(text string, q *Query, options Options) (string, error) {
	d := &document{Options: options, root: q.root, matcher: matcher{seen: map[*lexeme.Query][]int{}, steps: maxSteps}}
	if err := d.read(c, text, q); err != nil {
		return "", err
	}
	covers := d.coversBefore16
	if c.Style.Since(16) {
		covers = d.covers
	}
	switch {
	case d.maxFragments > 0:
		d.showFragments(covers())
	case d.all:
		d.show(stretch{0, len(d.pieces) - 1})
	default:
		d.showBest(covers())
	}
	if d.steps <= 0 {
		return "", errTooComplex
	}
	return d.print()
}

func (d *document) read(c Configuration, text string, q *Query) error {
	compared := 0
	_, err := c.each(text, &d.steps, func(t token, word string, place int) {
		p := piece{token: t, place: place}
		if compared += len(q.operands); compared > maxSteps {
			return
		}
		for i := 0; word != "" && i < len(q.operands) && len(d.pieces) < maxPieces; i++ {
			if operand := q.operands[i]; word == operand.Word || operand.Prefix && strings.HasPrefix(word, operand.Word) {
				p.operand, p.again = operand, p.operand != nil
				d.found, d.pieces = append(d.found, len(d.pieces)), append(d.pieces, p)
			}
		}
		if p.operand == nil && len(d.pieces) < maxPieces {
			d.pieces = append(d.pieces, p)
		}
	})
	if err == nil && (len(d.pieces) >= maxPieces || compared > maxSteps) {
		return errTooComplex
	}
	d.wordsBefore, d.hitsBefore = make([]int, len(d.pieces)+1), make([]int, len(d.pieces)+1)
	for i, p := range d.pieces {
		d.wordsBefore[i+1], d.hitsBefore[i+1] = d.wordsBefore[i], d.hitsBefore[i]
		if p.kind != blank && p.kind != tag && !p.compound {
			d.wordsBefore[i+1]++
		}
		if p.operand != nil && !p.again {
			d.hitsBefore[i+1]++
		}
	}
	return err
}

func (d *document) words(first, last int) int {
	d.steps--
	return d.wordsBefore[last+1] - d.wordsBefore[first]
}

func (d *document) hits(first, last int) int { return d.hitsBefore[last+1] - d.hitsBefore[first] }

// poorEnd reports whether a headline should not begin or end with a piece.
func (d *document) poorEnd(i int) bool {
	p := d.pieces[i]
	return d.hits(i, i) == 0 && (p.compound || p.kind > other || len(p.text) <= d.shortWord)
}

func (d *document) show(s stretch) {
	for i := s.first; i <= s.last; i++ {
		d.pieces[i].shown = !d.pieces[i].again
	}
}

// showStart is for a document that does not match.
func (d *document) showStart() {
	last := -1
	for last+1 < len(d.pieces) && d.words(0, last) < d.minWords {
		last++
	}
	d.show(stretch{0, last})
}

func (d *document) print() (string, error) {
	var text strings.Builder
	fragments, inside := 0, false
	for _, p := range d.pieces {
		if p.again {
			continue
		}
		if p.shown && !inside {
			if fragments++; fragments > 1 {
				text.WriteString(d.delimiter)
			}
		}
		switch inside = p.shown; {
		case text.Len() > value.MaxBytes:
			return "", value.ErrTooLarge
		case !p.shown || p.compound:
		case p.kind == tag && !d.all:
			text.WriteByte(' ')
		case p.operand != nil:
			text.WriteString(d.start + p.text + d.stop)
		default:
			text.WriteString(p.text)
		}
	}
	return text.String(), nil
}
