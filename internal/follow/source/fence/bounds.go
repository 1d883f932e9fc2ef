package fence

import (
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// printedBound is a row of sql/bounds.sql.
type printedBound struct {
	ID           uint32
	Column, Text string
}

// boundWords matches a literal, a number, a keyword or the end of a list.
var boundWords = regexp.MustCompile(`'(?:[^']|'')*'|[\w.+-]+|\)`)

// of gives nil for a partition that may hold NULL, or any value.
func (p printedBound) of(table *catalog.Table) *catalog.Bound {
	bound := &catalog.Bound{Column: table.ColumnIndex(p.Column)}
	kind, rest, _ := strings.Cut(p.Text, " (")
	words := boundWords.FindAllString(rest, -1)
	switch {
	case bound.Column < 0:
		return nil
	case kind == "FOR VALUES IN":
		for _, word := range words[:len(words)-1] {
			if word == "NULL" {
				return nil
			}
			bound.Values = append(bound.Values, boundValue(word))
		}
	case kind == "FOR VALUES FROM": // It has two lists of one length, with TO between them.
		columns := len(words)/2 - 1
		bound.Low, bound.High, bound.IncludeHigh = boundValue(words[0]), boundValue(words[columns+2]), columns > 1
	default:
		return nil
	}
	return bound
}

func boundValue(word string) string {
	switch {
	case word == "MINVALUE" || word == "MAXVALUE":
		return ""
	case word[0] == '\'':
		return strings.ReplaceAll(word[1:len(word)-1], "''", "'")
	}
	return word
}
