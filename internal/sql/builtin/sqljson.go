package builtin

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// WithoutNullArguments gives a variadic function that passes over those.
func WithoutNullArguments(f *Func) *Func {
	without := *f
	without.Name = "absent on null " + f.Name
	without.Eval = func(args []value.Value) (value.Value, error) {
		return f.Eval(slices.DeleteFunc(slices.Clone(args), value.Value.IsNull))
	}
	return &without
}

// OnlyItem gives the function that takes the single element of a jsonb array: as jsonb, or the text of a scalar. It gives NULL if there is none.
func OnlyItem(as value.Type) *Func {
	return elementwise("only item", value.Of(value.BaseJSONB), as, func(items value.Value) (value.Value, error) {
		var only value.Document
		for _, item := range items.Document().Items() {
			if only != "" {
				return value.Null, sqlerr.New("22034", "JSON path expression must return a single item")
			}
			only = item
		}
		if only == "" {
			return value.Null, nil
		}
		item := value.JSONB(only)
		switch kind := only.Type(); {
		case as.Base == value.BaseJSONB:
			return item, nil
		case kind == value.JSONArray || kind == value.JSONObject:
			return value.Null, sqlerr.New("2203F", "JSON path expression must return a scalar item")
		case kind == value.JSONNull:
			return value.Null, nil
		}
		return value.Text(value.Plain.Text(item.Tree().Scalar)), nil
	})
}

// IsJSON gives the test of whether a text or a document is JSON of a kind: any, scalar, object or array.
func IsJSON(t value.Type, kind string) *Func {
	return elementwise("is json "+kind, t, value.Of(value.BaseBool), func(v value.Value) (value.Value, error) {
		parsed, err := value.Parse(value.Of(value.BaseJSON), v.Str())
		if err != nil {
			if sqlerr.From(err).Code == sqlerr.InvalidText {
				return value.False, nil
			}
			return value.Null, err
		}
		found := parsed.Document().Type()
		return value.Bool(kind == "any" || kind == found || kind == "scalar" && found != value.JSONArray && found != value.JSONObject), nil
	})
}
