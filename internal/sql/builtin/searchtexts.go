package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Recipe says how a tsvector is made of texts: by to_tsvector, setweight and ||. A part without a Func
// is an argument.
type Recipe struct {
	Func  *Func
	Parts []Recipe
}

// MakesVectors reports whether f can be part of a Recipe.
func (f *Func) MakesVectors() bool {
	name, _, _ := strings.Cut(f.Name, " ")
	return f.Result == value.Of(value.BaseTSVector) && (name == "setweight" || name == "||" || name == "to_tsvector" && isString(f.Args[len(f.Args)-1]))
}

// recipeMatch starts the name of each function that Match gives.
const recipeMatch = "@@ of "

// Match gives the operator @@ over the recipe's arguments, in order, and then a query. It makes no
// vector of texts that lack the query's words.
func (r Recipe) Match() *Func {
	f := &Func{Result: value.Of(value.BaseBool), Strict: true}
	style := value.Plain
	f.Name = recipeMatch + r.describe(f, &style)
	f.Style = style
	f.Args = append(f.Args, value.Of(value.BaseTSQuery))
	f.Eval = func(args []value.Value) (value.Value, error) {
		q, err := searchQuery(args[len(args)-1])
		if err != nil {
			return value.Null, err
		}
		texts := make([]string, 0, 8)
		for i, t := range f.Args {
			if isString(t) {
				texts = append(texts, args[i].Str())
			}
		}
		args = slices.Clone(args)
		if q.RulesOut(texts, style) {
			for i, t := range f.Args { // The other arguments may still be at fault.
				if isString(t) {
					args[i] = value.Text("")
				}
			}
		}
		vector, _, err := r.eval(args)
		if err != nil {
			return value.Null, err
		}
		matches, err := q.Matches(vector.Str())
		return value.Bool(matches), err
	}
	return f
}

// describe gives the recipe's name, and finds its arguments' types and its rules for words.
func (r Recipe) describe(whole *Func, style **value.Style) string {
	if r.Func.Style != nil {
		*style = r.Func.Style
	}
	parts := make([]string, len(r.Parts))
	for i, part := range r.Parts {
		if part.Func != nil {
			parts[i] = part.describe(whole, style)
		} else {
			parts[i], whole.Args = "_", append(whole.Args, r.Func.Args[i])
		}
	}
	return r.Func.Name + "(" + strings.Join(parts, ", ") + ")"
}

func (r Recipe) eval(args []value.Value) (v value.Value, rest []value.Value, err error) {
	if r.Func == nil {
		return args[0], args[1:], nil
	}
	parts := make([]value.Value, len(r.Parts))
	for i, part := range r.Parts {
		if parts[i], args, err = part.eval(args); err != nil {
			return value.Null, nil, err
		}
	}
	v, err = r.Func.Eval(parts)
	return v, args, err
}
