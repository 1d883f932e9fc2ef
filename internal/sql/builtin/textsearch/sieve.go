package textsearch

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/words"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
	"github.com/fanlight/fanlight/internal/sql/value/sketch"
)

// RulesOut reports whether the query cannot match a vector that is made of some texts, under either
// configuration. That takes a small part of the time that making the vector does.
func (q *Query) RulesOut(texts []string, s *value.Style) bool {
	if q.root == nil || q.printed == nil {
		return false
	}
	text := strings.Join(texts, " ")
	if len(text) > maxTextBytes || words.Check(text, s.Alphabet) != nil {
		return false
	}
	text = s.WordCase.Lower(text)
	return lacks(q.root, func(operand *lexeme.Query) bool { return !strings.Contains(text, origin(operand.Word)) })
}

// origin gives a start that every token has, in lower case, whose word starts with a given one. Stemming only
// shortens, apart from the endings of words such as hope(ing), happi(y), possibl(bility), die(ying) and sky(ies).
func origin(word string) string {
	if sigma := strings.IndexAny(word, "σς"); sigma >= 0 { // Its form depends on where a token ends.
		return word[:sigma]
	}
	for _, ending := range []string{"le", "ie", "e", "i", "l", "y"} {
		if start, found := strings.CutSuffix(word, ending); found {
			return start
		}
	}
	return word
}

// NeedOfTexts is not met by the trigrams of texts, in lower case, only if RulesOut holds for them.
func (q *Query) NeedOfTexts() sketch.Need {
	return q.need(q.root, func(operand *lexeme.Query) []sketch.Term { return sketch.AppendTrigrams(nil, origin(operand.Word)) })
}

// NeedOfVector is met by the words of each vector that matches.
func (q *Query) NeedOfVector() sketch.Need {
	return q.need(q.root, func(operand *lexeme.Query) []sketch.Term {
		return sketch.AppendWord(nil, operand.Word, !operand.Prefix)
	})
}

func (q *Query) need(part *lexeme.Query, termsOf func(operand *lexeme.Query) []sketch.Term) sketch.Need {
	switch {
	case part == nil || q.printed == nil || part.Op == lexeme.Not:
		return sketch.Need{}
	case part.Op == lexeme.Word:
		return sketch.All(termsOf(part))
	}
	both := sketch.Need{Parts: []sketch.Need{q.need(part.Left, termsOf), q.need(part.Right, termsOf)}, Least: 2}
	if part.Op == lexeme.Or {
		both.Least = 1
	}
	return both
}
