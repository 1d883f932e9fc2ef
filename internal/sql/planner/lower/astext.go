package lower

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// onColumn turns a test of a column's text into a weaker one of the column itself, which can be
// probed. Claims are text, so policies often say `id::text = claim` or `claim ? id::text`. Any other
// condition comes back as it is.
func (p prober) onColumn(e expr) expr {
	switch e := e.(type) {
	case *plan.Compare:
		for _, sides := range [][2]expr{{e.Left, e.Right}, {e.Right, e.Left}} {
			if column, read := p.printed(sides[0]); read != nil && e.Op == plan.Equal {
				return logical.Equals(column, read(sides[1]))
			}
		}
	case *plan.In:
		if column, read := p.printed(e.Value); read != nil {
			return &plan.In{Value: column, List: logical.Each(e.List, read)}
		}
	case *plan.Quantified:
		if column, read := p.printed(e.Value); read != nil && e.Op == plan.Equal && !e.All {
			return &plan.Quantified{Op: plan.Equal, Value: column, Array: read(e.Array)}
		}
	case *plan.Call:
		if e.Func.Name == "?" && e.Func.Args[0].Base == value.BaseJSONB {
			return p.onColumn(&plan.Quantified{Op: plan.Equal, Value: e.Args[1], Array: &plan.Call{Func: jsonKeys, Args: e.Args[:1]}})
		}
	}
	return e
}

// printed matches one of the scan's columns cast to text. It gives the column, and a function that
// reads a text, or an array of texts, back. What is not the text of any value becomes NULL.
func (p prober) printed(e expr) (column expr, read func(expr) expr) {
	cast, ok := e.(*plan.Call)
	if !ok || cast.Func.Name != "cast" || cast.Func.Result != value.Of(value.BaseText) {
		return nil, nil
	}
	v, _ := cast.Args[0].(*logical.Var)
	t := cast.Func.Args[0]
	if !p.own[v] || t.Kind() != value.KindInt && t.Kind() != value.KindUUID {
		return nil, nil
	}
	parse := func(text value.Value) value.Value {
		if parsed, err := value.Parse(t, text.Str()); err == nil {
			return parsed
		}
		return value.Null
	}
	f := &builtin.Func{Name: "read", Result: t, Strict: true, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		if args[0].Kind() == value.KindArray {
			return value.Array(logical.Each(args[0].Elements(), parse)), nil
		}
		return parse(args[0]), nil
	}}
	return v, func(text expr) expr { return &plan.Call{Func: f, Args: []expr{text}} }
}

// jsonKeys lists the strings that the operator ? finds in a jsonb value.
var jsonKeys = &builtin.Func{Name: "keys", Strict: true, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
	document := []byte(args[0].String())
	var object map[string]json.RawMessage
	if json.Unmarshal(document, &object) == nil {
		return value.Array(logical.Each(slices.Sorted(maps.Keys(object)), value.Text)), nil
	}
	var elements []json.RawMessage
	if json.Unmarshal(document, &elements) != nil {
		elements = []json.RawMessage{document}
	}
	var keys []value.Value
	for _, element := range elements {
		var key string
		if json.Unmarshal(element, &key) == nil {
			keys = append(keys, value.Text(key))
		}
	}
	return value.Array(keys), nil
}}
