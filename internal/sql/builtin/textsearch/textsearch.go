// Package textsearch is PostgreSQL's full-text search, under its configurations simple and english.
// Vectors come and go as their printed texts.
package textsearch

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/words"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

const (
	maxSteps     = 20_000_000
	maxTextBytes = 2 << 20
)

var errTooComplex = sqlerr.New(sqlerr.ProgramLimitExceeded, "a text search has too long a text, or needs too many steps")

// Configuration turns text into words, as a database with some style does.
type Configuration struct {
	English bool
	Style   *value.Style
}

// each yields the tokens of a text with their words and places, and gives how many places it has. A stop
// word takes a place, and has no word.
func (c Configuration) each(text string, steps *int, yield func(t token, word string, place int)) (places int, err error) {
	if len(text) > maxTextBytes {
		return 0, errTooComplex
	}
	if err := words.Check(text, c.Style.Alphabet); err != nil {
		return 0, err
	}
	t := tokenizer{text: text, style: c.Style, steps: *steps, emit: func(t token) {
		if len(t.text) > c.Style.LongestWord() {
			return
		}
		word := ""
		if t.kind <= number {
			places, word = places+1, c.Style.WordCase.Lower(t.text)
		}
		if t.kind == plain && c.English {
			word = english(word, len(t.text), c.Style)
		}
		if len(word) > c.Style.LongestWord() {
			err = sqlerr.Unsupported("a word that is too long only in lower case")
		}
		yield(t, word, min(places, lexeme.MaxPlace))
	}}
	if *steps = t.tokenize(); *steps <= 0 {
		return 0, errTooComplex
	}
	return places, err
}

// Vector is to_tsvector. Of several texts, no phrase reaches from one into the next.
func (c Configuration) Vector(texts ...string) (string, error) {
	var entries []lexeme.Entry
	index, before, size, steps := map[string]int{}, 0, 0, maxSteps
	for _, text := range texts {
		if size += len(text) + 1; size > maxTextBytes {
			return "", errTooComplex
		}
		found := false
		places, err := c.each(text, &steps, func(_ token, word string, place int) {
			if word == "" {
				return
			}
			i, known := index[word]
			found = true
			if !known {
				i, index[word], entries = len(entries), len(entries), append(entries, lexeme.Entry{Word: word})
			}
			p, e := lexeme.Position{Place: uint16(min(before+place, lexeme.MaxPlace))}, &entries[i]
			if n := len(e.Positions); n == 0 || n < lexeme.MaxPositions-1 && e.Positions[n-1] != p {
				e.Positions = append(e.Positions, p)
			}
		})
		if err != nil {
			return "", err
		}
		before += places
		if found {
			before++
		}
	}
	return lexeme.Gather(entries).Text()
}

// Query is to_tsquery.
func (c Configuration) Query(text string) (*lexeme.Query, error) {
	if err := words.Check(text, c.Style.Alphabet); err != nil {
		return nil, err
	}
	return c.syntax().Parse(text)
}

// Web is websearch_to_tsquery.
func (c Configuration) Web(text string) (*lexeme.Query, error) {
	if err := words.Check(text, c.Style.Alphabet); err != nil {
		return nil, err
	}
	return c.syntax().ParseWeb(text)
}

// Plain is plainto_tsquery.
func (c Configuration) Plain(text string) (*lexeme.Query, error) {
	return c.joined(lexeme.Query{Op: lexeme.Word, Word: text}, lexeme.And, new(maxSteps))
}

// Phrase is phraseto_tsquery.
func (c Configuration) Phrase(text string) (*lexeme.Query, error) {
	return c.joined(lexeme.Query{Op: lexeme.Word, Word: text}, lexeme.Phrase, new(maxSteps))
}

func (c Configuration) syntax() lexeme.Syntax {
	steps := maxSteps
	return lexeme.Syntax{
		Expand:  func(operand lexeme.Query) (*lexeme.Query, error) { return c.joined(operand, lexeme.Phrase, &steps) },
		IsSpace: func(r rune) bool { return !c.Style.Since(18) && words.IsSpace(r, c.Style.Alphabet) },
		InWord:  func(r rune) bool { return words.InWord(r, c.Style.Alphabet) },
	}
}

// joined gives the words of an operand, each with its weights and its star.
func (c Configuration) joined(operand lexeme.Query, op lexeme.Op, steps *int) (q *lexeme.Query, err error) {
	last := 0
	_, err = c.each(operand.Word, steps, func(_ token, word string, place int) {
		if word == "" {
			return
		}
		if !q.TooLarge() {
			each := operand
			each.Word = strings.Clone(word)
			q = lexeme.Join(q, op, place-last, &each)
		}
		last = place
	})
	switch {
	case err != nil:
		return nil, err
	case q.TooLarge() || last == lexeme.MaxPlace:
		return nil, lexeme.ErrLargeQuery
	case q == nil:
		return &lexeme.Query{Op: lexeme.Gap}, nil
	}
	return q, nil
}
