package builtin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/trigram"
	"github.com/fanlight/fanlight/internal/sql/builtin/words"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
	"github.com/fanlight/fanlight/internal/sql/value/sketch"
)

// Sketcher says how sketches can stand in for a search. If its subjects have terms that do not meet
// the need of its other arguments, the search gives false and cannot fail.
type Sketcher struct {
	// Name is equal for sketchers whose Terms are.
	Name string
	// Subjects lists the arguments that are searched.
	Subjects []int
	// Terms appends those of a subject. It gives false for a text that the search may fail on.
	Terms func(terms []sketch.Term, subject string) ([]sketch.Term, bool)
	// Need takes all arguments, none of them NULL, and ignores the subjects.
	Need func(args []value.Value) sketch.Need
}

// SketcherOf gives nil unless f is such a search. If either side of f may be searched, the subject is that one.
func SketcherOf(f *Func, side int) *Sketcher {
	name, _, _ := strings.Cut(f.Name, " ")
	style := cmp.Or(f.Style, value.Plain)
	if prefix, ok := PrefixOf(f); ok && prefix.Of == likePrefix {
		return likeSketcher(prefix.Fold)
	}
	if strings.HasPrefix(f.Name, recipeMatch) {
		return recipeSketcher(f, style)
	}
	if at := slices.Index(f.Args, value.Of(value.BaseTSVector)); at >= 0 && (name == "@@" || name == "@@@") {
		return vectorSketcher(at)
	}
	for measure, m := range similarities {
		sought := slices.Index(m.tests, name)
		if sought < 0 || f.Result.Base != value.BaseBool {
			continue
		}
		threshold := cmp.Or(style.Thresholds, &DefaultThresholds)[measure]
		if m.name == "similarity" { // It takes both texts whole, so either may be the subject.
			return trigramSketcher(style, side, threshold, threshold)
		}
		return trigramSketcher(style, 1-sought, threshold, 0)
	}
	return nil
}

func likeSketcher(fold *Func) *Sketcher {
	name, folded := "bytes", func(text string) (string, error) { return text, nil }
	if fold != nil {
		name, folded = "bytes of "+fold.Name, func(text string) (string, error) {
			v, err := fold.Eval([]value.Value{value.Text(text)})
			return v.Str(), err
		}
	}
	return &Sketcher{
		Name: name, Subjects: []int{0},
		Terms: func(terms []sketch.Term, subject string) ([]sketch.Term, bool) {
			text, err := folded(subject)
			return sketch.AppendTrigrams(terms, text), err == nil
		},
		Need: func(args []value.Value) sketch.Need {
			pattern, err := folded(args[1].Str())
			if err != nil {
				return sketch.Need{}
			}
			return likeNeed(pattern)
		},
	}
}

// likeNeed wants the trigrams of each run between wildcards.
func likeNeed(pattern string) sketch.Need {
	var terms []sketch.Term
	var run []byte
	for i := 0; i < len(pattern); i++ {
		switch pattern[i] {
		case '%', '_':
			terms, run = sketch.AppendTrigrams(terms, string(run)), run[:0]
			continue
		case '\\':
			i++
		}
		if i == len(pattern) { // An escape at the end fails on some texts.
			return sketch.Need{}
		}
		run = append(run, pattern[i])
	}
	return sketch.All(sketch.AppendTrigrams(terms, string(run)))
}

// recipeSketcher makes no vector. As Query.RulesOut does, it looks at the texts for what each word must have come from.
func recipeSketcher(f *Func, s *value.Style) *Sketcher {
	var subjects []int
	for i, t := range f.Args {
		if isString(t) {
			subjects = append(subjects, i)
		}
	}
	return &Sketcher{
		Name: "bytes of words with (" + s.Differences(value.Words) + ")", Subjects: subjects,
		Terms: func(terms []sketch.Term, subject string) ([]sketch.Term, bool) {
			return sketch.AppendTrigrams(terms, s.WordCase.Lower(subject)), words.Check(subject, s.Alphabet) == nil
		},
		Need: func(args []value.Value) sketch.Need {
			q, err := searchQuery(args[len(args)-1])
			if err != nil {
				return sketch.Need{}
			}
			return q.NeedOfTexts()
		},
	}
}

func vectorSketcher(side int) *Sketcher {
	return &Sketcher{
		Name: "lexemes", Subjects: []int{side},
		Terms: func(terms []sketch.Term, vector string) ([]sketch.Term, bool) {
			for vector != "" {
				var word string
				word, _, vector = lexeme.Cut(vector)
				terms = sketch.AppendWord(terms, word, true)
			}
			return terms, true
		},
		Need: func(args []value.Value) sketch.Need {
			q, err := searchQuery(args[1-side])
			if err != nil {
				return sketch.Need{}
			}
			return q.NeedOfVector()
		},
	}
}

// maxSimilarBytes is less than for other sketches, since these trigrams are slow to find and only some of them are needed.
const maxSimilarBytes = 1024

// trigramSketcher relies on no measure being more than the share of the sought trigrams that the subject has.
func trigramSketcher(s *value.Style, side int, threshold, overlap float64) *Sketcher {
	termsOf := func(terms []sketch.Term, text string) ([]sketch.Term, bool) {
		if len(text) > maxSimilarBytes {
			return terms, false
		}
		t, err := trigram.Read(text, s)
		if err != nil {
			return terms, false
		}
		return t.AppendTerms(terms), true
	}
	return &Sketcher{
		Name: "trigrams with (" + s.Differences(value.Words) + ")", Subjects: []int{side}, Terms: termsOf,
		Need: func(args []value.Value) sketch.Need {
			terms, _ := termsOf(nil, args[1-side].Str())
			return sketch.Need{Terms: terms, Least: sketch.ShareOf(len(terms), threshold), Overlap: overlap}
		},
	}
}
