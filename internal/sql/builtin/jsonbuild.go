package builtin

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const nullValueNotAllowed sqlerr.Code = "22004"

// defineJSONBuilders declares what makes documents. Each builder writes the text that PostgreSQL's
// json version does, and the jsonb version normalises that.
func defineJSONBuilders(r *registry) {
	for _, t := range jsonTypes {
		name, finish := string(t), documentMaker(t)
		r.printing("to_"+name+"(element) "+name, asJSON, func(s *value.Style, a []value.Value) (value.Value, error) {
			return finish(appendJSON(s, nil, a[0]), nil)
		})
		for _, args := range []string{"() ", "(any...) "} {
			r.printing(name+"_build_array"+args+name, asJSON, func(s *value.Style, a []value.Value) (value.Value, error) { return finish(jsonArray(s, a, "")) }).takesNulls()
			r.printing(name+"_build_object"+args+name, asJSON, func(s *value.Style, a []value.Value) (value.Value, error) { return finish(jsonObject(s, t, a, "")) }).takesNulls()
		}
		r.def(name+"_object(text[], text[]) "+name, func(a []value.Value) (value.Value, error) { return finish(zipObject(t, a[0], a[1])) })
		r.def(name+"_object(text[]) "+name, func(a []value.Value) (value.Value, error) { return finish(objectOfPairs(t, a[0])) })
		r.def(name+"_strip_nulls("+name+") "+name, func(a []value.Value) (value.Value, error) {
			steps := maxSteps + 4*a[0].Size()
			return finish(appendWithoutNulls(nil, a[0].Document(), &steps))
		})
	}
	toJSON := func(s *value.Style, a []value.Value) (value.Value, error) {
		return documentMaker(value.BaseJSON)(appendJSON(s, nil, a[0]), nil)
	}
	r.printing("row_to_json(record) json", asJSON, toJSON)
	r.printing("array_to_json(element[]) json", asJSON, toJSON)
}

func documentMaker(t value.Base) func(text []byte, err error) (value.Value, error) {
	return func(text []byte, err error) (value.Value, error) {
		switch {
		case err != nil:
			return value.Null, err
		case len(text) > value.MaxBytes:
			return value.Null, value.ErrTooLarge
		case t == value.BaseJSONB:
			return value.Normalize(value.JSON(string(text)).Document())
		default:
			return value.JSON(string(text)), nil
		}
	}
}

// appendJSON is to_json.
func appendJSON(s *value.Style, dst []byte, v value.Value) []byte {
	switch v.Kind() {
	case value.KindNull:
		return append(dst, "null"...)
	case value.KindBool:
		return append(dst, boolWord(v)...)
	case value.KindInt, value.KindJSON, value.KindJSONB:
		return s.AppendText(dst, v)
	case value.KindFloat4, value.KindFloat8:
		if !isInf(v.Float()) && !math.IsNaN(v.Float()) {
			return s.AppendText(dst, v)
		}
	case value.KindNumeric:
		if !v.Special() {
			return s.AppendText(dst, v)
		}
	case value.KindDate, value.KindTimestamp, value.KindTimestampTZ:
		return append(s.AppendISO8601(append(dst, '"'), v), '"')
	case value.KindArray:
		return value.AppendNested(dst, v, "[]", func(dst []byte, element value.Value) []byte { return appendJSON(s, dst, element) })
	case value.KindRecord:
		dst = append(dst, '{')
		names := v.Names()
		for i, field := range v.Elements() {
			if i > 0 {
				dst = append(dst, ',')
			}
			dst = appendJSON(s, append(value.AppendJSONString(dst, names[i]), ':'), field)
		}
		return append(dst, '}')
	}
	return value.AppendJSONString(dst, s.Text(v))
}

// jsonArray writes lineBreak after the comma before an array or record, as json_agg does.
func jsonArray(s *value.Style, items []value.Value, lineBreak string) ([]byte, error) {
	text := []byte{'['}
	for i, item := range items {
		if i > 0 {
			text = append(text, ", "...)
			if item.Kind() == value.KindArray || item.Kind() == value.KindRecord {
				text = append(text, lineBreak...)
			}
		}
		if text = appendJSON(s, text, item); len(text) > value.MaxBytes {
			return nil, value.ErrTooLarge
		}
	}
	return append(text, ']'), nil
}

// jsonObject takes keys and values in turn. The margin stands inside the braces.
func jsonObject(s *value.Style, t value.Base, pairs []value.Value, margin string) ([]byte, error) {
	if len(pairs)%2 != 0 {
		return nil, invalidParameter("argument list must have even number of elements")
	}
	text := []byte("{" + margin)
	for i := 0; i < len(pairs); i += 2 {
		if i > 0 {
			text = append(text, ", "...)
		}
		switch key := pairs[i]; key.Kind() {
		case value.KindNull:
			code := map[value.Base]sqlerr.Code{value.BaseJSON: nullValueNotAllowed, value.BaseJSONB: sqlerr.InvalidParameterValue}[t]
			return nil, sqlerr.New(code, "null value not allowed for object key")
		case value.KindArray, value.KindRecord, value.KindJSON, value.KindJSONB:
			return nil, invalidParameter("key value must be scalar, not array, composite, or json")
		default:
			start := len(text)
			if text = appendJSON(s, text, key); text[start] != '"' {
				text = value.AppendJSONString(text[:start], string(text[start:]))
			}
		}
		if text = appendJSON(s, append(text, " : "...), pairs[i+1]); len(text) > value.MaxBytes {
			return nil, value.ErrTooLarge
		}
	}
	return append(text, margin+"}"...), nil
}

func objectOfPairs(t value.Base, pairs value.Value) ([]byte, error) {
	dimensions := pairs.Dimensions()
	if len(dimensions) > 2 || len(dimensions) == 2 && dimensions[1].Length != 2 || pairs.Len()%2 != 0 {
		return nil, errSubscripts
	}
	var keys, values []value.Value
	for pair := range slices.Chunk(pairs.Elements(), 2) {
		keys, values = append(keys, pair[0]), append(values, pair[1])
	}
	return zipObject(t, value.Array(keys), value.Array(values))
}

func zipObject(t value.Base, keys, values value.Value) ([]byte, error) {
	if len(keys.Dimensions()) > 1 || len(values.Dimensions()) > 1 || keys.Len() != values.Len() {
		return nil, sqlerr.New(arraySubscriptError, "mismatched array dimensions")
	}
	var pairs []value.Value
	list := values.Elements()
	for key := range keys.All() {
		if key.IsNull() {
			return nil, sqlerr.New(nullValueNotAllowed, "null value not allowed for object key")
		}
		pairs, list = append(pairs, key, list[0]), list[1:]
	}
	return jsonObject(value.Plain, t, pairs, "")
}

// appendWithoutNulls drops the members that are null, and all space.
func appendWithoutNulls(dst []byte, d value.Document, steps *int) (_ []byte, err error) {
	switch *steps -= len(d); {
	case *steps < 0:
		return nil, errTooComplex
	case d[0] == '"':
		text, err := d.Unquote()
		return value.AppendJSONString(dst, text), err
	case d[0] != '[' && d[0] != '{':
		return append(dst, d...), nil
	}
	dst = append(dst, d[0])
	start := len(dst)
	for key, item := range d.Items() {
		if key != "" && item == "null" {
			continue
		}
		if len(dst) > start {
			dst = append(dst, ',')
		}
		if key != "" {
			if dst, err = appendWithoutNulls(dst, key, steps); err != nil {
				return nil, err
			}
			dst = append(dst, ':')
		}
		if dst, err = appendWithoutNulls(dst, item, steps); err != nil {
			return nil, err
		}
	}
	return append(dst, d[len(d)-1]), nil
}
