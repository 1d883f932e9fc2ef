package builtin

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin/textsearch"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// defineSearchParts declares what joins vectors or queries, and takes them apart.
func defineSearchParts(r *registry) {
	r.def("||(tsvector, tsvector) tsvector", func(a []value.Value) (value.Value, error) {
		return textOrError(textsearch.Concat(a[0].Str(), a[1].Str()))
	})
	r.def("setweight(tsvector, char) tsvector", setWeight)
	r.def("setweight(tsvector, char, text[]) tsvector", setWeight)
	r.def("strip(tsvector) tsvector", func(a []value.Value) (value.Value, error) {
		return textOrError(textsearch.Edit(a[0].Str(), func(e *lexeme.Entry) bool { e.Positions = nil; return true }))
	})
	for _, words := range []string{"text", "text[]"} {
		r.def("ts_delete(tsvector, "+words+") tsvector", func(a []value.Value) (value.Value, error) {
			unwanted := wordSet(a[1])
			return textOrError(textsearch.Edit(a[0].Str(), func(e *lexeme.Entry) bool { return !unwanted[e.Word] }))
		})
	}
	r.def("ts_filter(tsvector, char[]) tsvector", binary(withWeights))
	r.total("length(tsvector) int4", func(a []value.Value) value.Value { return integer(len(lexeme.Read(a[0].Str()))) })
	r.total("tsvector_to_array(tsvector) text[]", func(a []value.Value) value.Value {
		var words []value.Value
		for _, e := range lexeme.Read(a[0].Str()) {
			words = append(words, value.Text(e.Word))
		}
		return value.Array(words)
	})
	r.styled("array_to_tsvector(text[]) tsvector", always(value.LongestWords), vectorOfWords)

	for name, op := range map[string]lexeme.Op{"&&": lexeme.And, "||": lexeme.Or, "<->": lexeme.Phrase, "tsquery_phrase": lexeme.Phrase} {
		r.def(name+"(tsquery, tsquery) tsquery", func(a []value.Value) (value.Value, error) { return joinQueries(a[0], op, 1, a[1]) })
	}
	r.def("tsquery_phrase(tsquery, tsquery, int4) tsquery", func(a []value.Value) (value.Value, error) {
		return joinQueries(a[0], lexeme.Phrase, int(a[2].Int()), a[1])
	})
	r.def("!!(tsquery) tsquery", func(a []value.Value) (value.Value, error) {
		q, err := lexeme.Syntax{}.Parse(a[0].Str())
		return value.TSQuery(lexeme.Negate(q), err)
	})
	r.def("numnode(tsquery) int4", func(a []value.Value) (value.Value, error) {
		q, err := lexeme.Syntax{}.Parse(a[0].Str())
		return integer(q.Parts()), err
	})
}

// wordSet takes one word, or an array of them.
func wordSet(words value.Value) map[string]bool {
	if words.Kind() != value.KindArray {
		return map[string]bool{words.Str(): true}
	}
	set := map[string]bool{}
	for word := range words.All() {
		if !word.IsNull() {
			set[word.Str()] = true
		}
	}
	return set
}

func setWeight(args []value.Value) (value.Value, error) {
	letter := args[1].Str()
	weight, ok := lexeme.WeightOf((letter + " ")[0])
	if !ok {
		return value.Null, sqlerr.Unsupported("a weight other than A, B, C or D")
	}
	var only map[string]bool
	if len(args) > 2 {
		only = wordSet(args[2])
	}
	return textOrError(textsearch.Edit(args[0].Str(), func(e *lexeme.Entry) bool {
		for i := range e.Positions {
			if only == nil || only[e.Word] {
				e.Positions[i].Weight = weight
			}
		}
		return true
	}))
}

func withWeights(vector, letters value.Value) (value.Value, error) {
	var wanted [4]bool
	for letter := range letters.All() {
		weight, ok := lexeme.WeightOf((letter.Str() + " ")[0])
		if !ok {
			return value.Null, sqlerr.Unsupported("a weight other than A, B, C or D")
		}
		wanted[weight] = true
	}
	return textOrError(textsearch.Edit(vector.Str(), func(e *lexeme.Entry) bool {
		e.Positions = slices.DeleteFunc(e.Positions, func(p lexeme.Position) bool { return !wanted[p.Weight] })
		return len(e.Positions) > 0
	}))
}

func vectorOfWords(s *value.Style, args []value.Value) (value.Value, error) {
	array := args[0]
	if array.Size() > maxParsedBytes {
		return value.Null, lexeme.ErrLongVector
	}
	var entries []lexeme.Entry
	for word := range array.All() {
		if word.IsNull() {
			return value.Null, sqlerr.New(nullValueNotAllowed, "lexeme array may not contain nulls")
		} else if word.Str() == "" {
			return value.Null, sqlerr.New("2200F", "lexeme array may not contain empty strings")
		}
		entries = append(entries, lexeme.Entry{Word: word.Str()})
	}
	if slices.ContainsFunc(entries, func(e lexeme.Entry) bool { return len(e.Word) > s.LongestWord() }) {
		return value.Null, sqlerr.Unsupported("array_to_tsvector with a word of more than %d bytes", s.LongestWord())
	}
	return textOrError(lexeme.Gather(entries).Text())
}

func joinQueries(left value.Value, op lexeme.Op, distance int, right value.Value) (value.Value, error) {
	if distance < 0 || distance > lexeme.MaxDistance {
		return value.Null, lexeme.ErrDistance
	}
	a, err := lexeme.Syntax{}.Parse(left.Str())
	if err != nil {
		return value.Null, err
	}
	b, err := lexeme.Syntax{}.Parse(right.Str())
	return value.TSQuery(lexeme.Join(a, op, distance, b), err)
}
