package builtin

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file holds the pieces of json_to_record and its kin. They give a column's text, for its type to read.

// JSONObject passes on a document of a type, and fails unless it is an object.
func JSONObject(t value.Type) *Func {
	return &Func{Name: "object", Args: []value.Type{t}, Result: t, Strict: true, Eval: func(a []value.Value) (value.Value, error) {
		return a[0], expectJSON(a[0], value.JSONObject, "make a row of")
	}}
}

// JSONColumn gives the text that a column takes from a member of an object, or an array of such text.
// If quoted is set the column, or its elements, are themselves JSON.
func JSONColumn(member value.Type, array, quoted bool) *Func {
	text := func(d value.Document) (value.Value, error) {
		v, err := finisher(value.BaseText)(d, nil)
		if quoted && d.Type() == value.JSONString && err == nil {
			return value.Text(string(value.AppendJSONString(nil, v.Str()))), nil
		}
		return v, err
	}
	f := &Func{Name: fmt.Sprint("column quoted ", quoted), Args: []value.Type{member}, Result: value.Of(value.BaseText), Strict: true}
	f.Result.Array = array
	eval := func(s *value.Style, a []value.Value) (value.Value, error) {
		switch d := a[0].Document(); {
		case !array || d == "null":
			return text(d)
		case d.Type() == value.JSONString:
			literal, err := d.Unquote()
			if err != nil {
				return value.Null, err
			}
			return s.Parse(f.Result, literal)
		default:
			return arrayOfJSON(d, text)
		}
	}
	f.Eval = inStyle(value.Plain, eval)
	if array {
		f.depends, f.restyle = always(value.Reading(f.Result)), func(s *value.Style) evalFunc { return inStyle(s, eval) }
	}
	return f
}

// maxDimensions is PostgreSQL's limit on an array.
const maxDimensions = 6

// arrayOfJSON makes an array with as many dimensions as the first element is deep.
func arrayOfJSON(d value.Document, convert func(value.Document) (value.Value, error)) (value.Value, error) {
	var dimensions []value.Dimension
	for first := d; first != "" && first.Type() == value.JSONArray; {
		if dimensions = append(dimensions, value.Dimension{Lower: 1, Length: countItems(first)}); len(dimensions) > maxDimensions {
			return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed (%d)", maxDimensions)
		}
		outer := first
		first = ""
		for _, first = range outer.Items() {
			break
		}
	}
	var elements []value.Value
	var gather func(d value.Document, depth int) error
	gather = func(d value.Document, depth int) error {
		switch {
		case depth > 0 && depth == len(dimensions):
			element, err := convert(d)
			elements = append(elements, element)
			return err
		case d.Type() != value.JSONArray:
			return sqlerr.New(sqlerr.InvalidText, "expected JSON array")
		case countItems(d) != dimensions[depth].Length:
			return sqlerr.New(sqlerr.InvalidText, "malformed JSON array: sub-arrays must have matching dimensions")
		}
		for _, item := range d.Items() {
			if err := gather(item, depth+1); err != nil {
				return err
			}
		}
		return nil
	}
	if err := gather(d, 0); err != nil {
		return value.Null, err
	}
	return value.ShapedArray(dimensions, elements), nil
}
