package reach

import (
	"slices"
	"strings"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The text of an EXECUTE may be built from the words of its own function, and from the literals of that function's helpers,
// of its defaults, and of whatever passes it arguments. Any of those may name a table, of which it may read all.

// readBuiltTexts takes those names, for the readings that have been done.
func (w *walk) readBuiltTexts() {
	var builders []reading
	callers := map[*catalog.Function][]reading{}
	for r, called := range w.called {
		if w.outlines[r.text].buildsText {
			builders = append(builders, r)
		}
		for _, f := range called {
			callers[f] = append(callers[f], r)
		}
	}
	passers := closure(builders, func(r reading) (next []reading) {
		for _, f := range w.bodies[r] {
			if len(f.Args) > 0 {
				next = append(next, callers[f]...)
			}
		}
		return next
	})
	for _, r := range closure(passers, w.helpers) {
		for _, literal := range w.outlines[r.text].literals {
			w.useNamesIn(literal)
		}
	}
	for _, r := range builders {
		w.useNamesIn(r.sql)
	}
}

// helpers gives the defaults of a body's function, and the bodies of the functions that a text calls.
func (w *walk) helpers(r reading) (next []reading) {
	for _, f := range w.bodies[r] {
		next = append(next, defaultsOf(f)...)
	}
	for _, f := range w.called[r] {
		next = append(next, reading{text: bodyOf(f), path: pathOf(f)})
	}
	return slices.DeleteFunc(next, func(r reading) bool { _, mayRun := w.called[r]; return !mayRun })
}

// closure gives some readings with all that they lead to.
func closure(from []reading, next func(reading) []reading) (all []reading) {
	met := map[reading]bool{}
	for queue := slices.Clone(from); len(queue) > 0; queue = queue[1:] {
		if r := queue[0]; !met[r] {
			met[r], all, queue = true, append(all, r), append(queue, next(r)...)
		}
	}
	return all
}

// useNamesIn takes a text whole and as its words are spelled too, since %I and quote_ident keep those as they are.
func (w *walk) useNamesIn(text string) {
	words := strings.FieldsFunc(text, func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	for word := range (&catalog.Function{Body: text}).Words() {
		words = append(words, word)
	}
	for _, word := range append(words, text) {
		if n := (name{name: word}); !w.reached[n] {
			w.reached[n] = true
			w.reach(w.routinesNamed[n]...)
			if w.relationsNamed[n] != nil {
				w.useAll([]*relation{(&scope{walk: w}).stored(&item{table: n})})
			}
		}
	}
}
