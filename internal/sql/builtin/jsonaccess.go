package builtin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

var jsonTypes = []value.Base{value.BaseJSON, value.BaseJSONB}

// defineJSONAccess declares what reads a part of a document.
func defineJSONAccess(r *registry) {
	for _, t := range jsonTypes {
		for _, form := range []struct {
			step, path, function string
			result               value.Base
		}{{"->", "#>", "_extract_path", t}, {"->>", "#>>", "_extract_path_text", value.BaseText}} {
			finish := finisher(form.result)
			for _, key := range []string{"text", "int4"} {
				r.def(fmt.Sprintf("%s(%s, %s) %s", form.step, t, key, form.result), func(a []value.Value) (value.Value, error) {
					if err := a[0].CheckEscapes(); err != nil {
						return value.Null, err
					}
					return finish(child(a[0], a[0].Document(), a[1]))
				}).Infallible = t == value.BaseJSONB
			}
			r.def(fmt.Sprintf("%s(%s, text[]) %s", form.path, t, form.result), func(a []value.Value) (value.Value, error) {
				return finish(descend(a[0], a[1].Elements()))
			})
			r.def(fmt.Sprintf("%s%s(%[1]s, text...) %[3]s", t, form.function, form.result), func(a []value.Value) (value.Value, error) {
				return finish(descend(a[0], a[1:]))
			})
		}
		r.total(fmt.Sprintf("%s_typeof(%[1]s) text", t), func(a []value.Value) value.Value { return value.Text(a[0].Document().Type()) })
		r.def(fmt.Sprintf("%s_array_length(%[1]s) int4", t), func(a []value.Value) (value.Value, error) {
			return integer(countItems(a[0].Document())), expectJSON(a[0], value.JSONArray, "get the array length of")
		})
	}
	for _, key := range []string{"text", "int4"} {
		r.def("subscript(jsonb, "+key+") jsonb", func(a []value.Value) (value.Value, error) {
			return finisher(value.BaseJSONB)(descend(a[0], []value.Value{value.Text(a[1].String())}))
		})
	}
}

// finisher turns a part, which is empty if it is missing, into a value of a type.
func finisher(result value.Base) func(value.Document, error) (value.Value, error) {
	return func(d value.Document, err error) (value.Value, error) {
		switch {
		case err != nil || d == "":
			return value.Null, err
		case result == value.BaseJSON:
			return value.JSON(string(d)), nil
		case result == value.BaseJSONB:
			return value.JSONB(d), nil
		case d == "null":
			return value.Null, nil
		case d[0] == '"':
			text, err := d.Unquote()
			return value.Text(text), err
		default:
			return value.Text(string(d)), nil
		}
	}
}

func countItems(d value.Document) (count int) {
	for range d.Items() {
		count++
	}
	return count
}

// child finds a member by a text, or an item by an integer, in a part of root.
func child(root value.Value, d value.Document, key value.Value) (found value.Document, err error) {
	if key.Kind() == value.KindInt {
		if root.Kind() == value.KindJSONB && d[0] != '[' && d[0] != '{' && (key.Int() == 0 || key.Int() == -1) {
			return d, nil // PostgreSQL holds a jsonb scalar as an array of one.
		}
		return item(d, int(key.Int())), nil
	}
	if d[0] != '{' {
		return "", nil
	}
	for quoted, member := range d.Items() {
		name, err := quoted.Unquote()
		if err != nil {
			return "", err
		}
		if name == key.Str() {
			found = member
			if root.Kind() == value.KindJSONB { // In json a key may come again, and the last counts.
				break
			}
		}
	}
	return found, nil
}

func item(d value.Document, index int) value.Document {
	if d[0] != '[' {
		return ""
	}
	if index < 0 {
		index += countItems(d)
	}
	for _, item := range d.Items() {
		if index == 0 {
			return item
		}
		index--
	}
	return ""
}

// pathIndex reads a step of a path as an index into an array.
func pathIndex(step string) (index int, ok bool) {
	n, err := strconv.ParseInt(strings.TrimLeft(step, " \t\n"), 10, 32)
	return int(n), err == nil
}

func descend(root value.Value, path []value.Value) (d value.Document, err error) {
	if slices.Contains(path, value.Null) {
		return "", nil
	}
	if err := root.CheckEscapes(); err != nil {
		return "", err
	}
	d, steps := root.Document(), 0
	for _, step := range path {
		if steps += len(d); steps > maxSteps+4*root.Size() {
			return "", errTooComplex
		}
		if index, numbered := pathIndex(step.Str()); d[0] == '[' && numbered {
			d = item(d, index)
		} else {
			d, err = child(root, d, step)
		}
		if err != nil || d == "" {
			return "", err
		}
	}
	return d, nil
}

func expectJSON(v value.Value, want, action string) error {
	if found := v.Document().Type(); found != want {
		return invalidParameter("cannot %s a JSON %s", action, found)
	}
	return nil
}
