package builtin

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var errSubscripts = sqlerr.New(arraySubscriptError, "wrong number of array subscripts")

// defineJSONB declares what searches and edits jsonb.
func defineJSONB(r *registry) {
	r.def("@>(jsonb, jsonb) bool", binary(jsonbContains))
	r.def("<@(jsonb, jsonb) bool", swapped(jsonbContains))
	for _, names := range [][3]string{{"?", "?|", "?&"}, {"jsonb_exists", "jsonb_exists_any", "jsonb_exists_all"}} {
		r.total(names[0]+"(jsonb, text) bool", func(a []value.Value) value.Value { return value.Bool(hasKey(a[0].Document(), a[1].Str())) })
		r.total(names[1]+"(jsonb, text[]) bool", func(a []value.Value) value.Value { return value.Bool(anyKey(a[0], a[1], true)) })
		r.total(names[2]+"(jsonb, text[]) bool", func(a []value.Value) value.Value { return value.Bool(!anyKey(a[0], a[1], false)) })
	}
	r.def("||(jsonb, jsonb) jsonb", binary(jsonbConcat))
	r.def("-(jsonb, text) jsonb", func(a []value.Value) (value.Value, error) { return deleteKeys(a[0], a[1:]) })
	r.def("-(jsonb, text[]) jsonb", func(a []value.Value) (value.Value, error) {
		if len(a[1].Dimensions()) > 1 {
			return value.Null, errSubscripts
		}
		return deleteKeys(a[0], a[1].Elements())
	})
	r.def("-(jsonb, int4) jsonb", func(a []value.Value) (value.Value, error) {
		if err := expectJSON(a[0], value.JSONArray, "delete by index from"); err != nil {
			return value.Null, err
		}
		return editPath(a[0], value.Array([]value.Value{value.Text(a[1].String())}), deleteChild)
	})
	r.def("#-(jsonb, text[]) jsonb", binary(deletePath))
	for _, types := range []string{"(jsonb, text[], jsonb) jsonb", "(jsonb, text[], jsonb, bool) jsonb"} {
		r.def("jsonb_set"+types, jsonbSet)
		r.def("jsonb_insert"+types, jsonbInsert)
	}
	for _, more := range []string{"", ", bool", ", bool, text"} {
		r.def("jsonb_set_lax(jsonb, text[], jsonb"+more+") jsonb", jsonbSetLax).takesNulls()
	}
	r.def("jsonb_pretty(jsonb) text", func(a []value.Value) (value.Value, error) {
		tree := a[0].Tree()
		return bounded(value.Text(string(appendPretty(nil, &tree, 0))))
	})
}

// jsonbSetLax is jsonb_set with a last argument that says what to do for a NULL.
func jsonbSetLax(args []value.Value) (value.Value, error) {
	target, path, creates, treatment := args[0], args[1], optional(args, 3, value.True), optional(args, 4, value.Text("use_json_null"))
	switch {
	case target.IsNull() || path.IsNull() || creates.IsNull():
		return value.Null, nil
	case !treatment.IsNull() && !args[2].IsNull():
		return jsonbSet([]value.Value{target, path, args[2], creates})
	}
	switch treatment.Str() {
	case "use_json_null":
		return jsonbSet([]value.Value{target, path, value.JSONB("null"), creates})
	case "delete_key":
		return deletePath(target, path)
	case "return_target":
		return target, nil
	case "raise_exception":
		return value.Null, sqlerr.New(nullValueNotAllowed, "JSON value must not be null")
	}
	return value.Null, invalidParameter(`null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception"`)
}

func deletePath(target, path value.Value) (value.Value, error) {
	if isEmpty(target) && len(path.Dimensions()) <= 1 {
		return target, nil
	}
	return editPath(target, path, deleteChild)
}

func isContainer(t *value.Tree) bool { return t.Type == value.JSONArray || t.Type == value.JSONObject }

func isEmpty(v value.Value) bool { return v.Str() == "[]" || v.Str() == "{}" }

func asArray(t value.Tree) value.Tree {
	if t.Type == value.JSONArray {
		return t
	}
	return value.Tree{Type: value.JSONArray, Children: []value.Tree{t}}
}

func jsonbContains(a, b value.Value) (value.Value, error) {
	outer, inner := a.Tree(), b.Tree()
	if outer.Type == value.JSONArray && !isContainer(&inner) { // This holds only at the top level.
		inner = asArray(inner)
	}
	steps := maxSteps / 4
	found := treeContains(&outer, &inner, &steps)
	if steps < 0 {
		return value.Null, errTooComplex
	}
	return value.Bool(found), nil
}

func treeContains(outer, inner *value.Tree, steps *int) bool {
	const bytesPerStep = 32
	if *steps -= 1 + (outer.Scalar.Size()+inner.Scalar.Size()+len(inner.Key))/bytesPerStep; *steps < 0 || outer.Type != inner.Type || value.Compare(outer.Scalar, inner.Scalar) != 0 {
		return false
	}
	for i := range inner.Children {
		wanted, candidates := &inner.Children[i], outer.Children
		if outer.Type == value.JSONObject {
			at, found := outer.Member(wanted.Key)
			if !found {
				return false
			}
			candidates = candidates[at : at+1]
		}
		j := 0
		for j < len(candidates) && !treeContains(&candidates[j], wanted, steps) {
			j++
		}
		if j == len(candidates) {
			return false
		}
	}
	return true
}

// topStrings yields an object's keys, an array's strings, or a string itself.
func topStrings(d value.Document, yield func(string) bool) {
	if d[0] == '"' {
		d = "[" + d + "]"
	}
	for key, item := range d.Items() {
		if key == "" {
			key = item
		}
		if key[0] != '"' {
			continue
		}
		if text, _ := key.Unquote(); !yield(text) { // The strings of jsonb are valid.
			return
		}
	}
}

func hasKey(d value.Document, key string) (found bool) {
	topStrings(d, func(text string) bool {
		found = text == key
		return !found
	})
	return found
}

// anyKey reports whether some key in an array is present, or whether some is absent.
func anyKey(document, keys value.Value, present bool) bool {
	has := map[string]bool{}
	topStrings(document.Document(), func(text string) bool {
		has[text] = true
		return true
	})
	for key := range keys.All() {
		if !key.IsNull() && has[key.Str()] == present {
			return true
		}
	}
	return false
}

func jsonbConcat(a, b value.Value) (value.Value, error) {
	left, right := a.Tree(), b.Tree()
	if left.Type == value.JSONObject && right.Type == value.JSONObject {
		left.Children = value.SortMembers(append(left.Children, right.Children...))
	} else {
		left = asArray(left)
		left.Children = append(left.Children, asArray(right).Children...)
	}
	return documentMaker(value.BaseJSONB)(left.AppendTo(nil), nil)
}

func deleteKeys(v value.Value, keys []value.Value) (value.Value, error) {
	tree, doomed := v.Tree(), map[value.Value]bool{}
	if !isContainer(&tree) {
		return value.Null, invalidParameter("cannot delete from scalar")
	}
	for _, key := range keys {
		doomed[key] = !key.IsNull()
	}
	tree.Children = slices.DeleteFunc(tree.Children, func(child value.Tree) bool {
		if tree.Type == value.JSONObject {
			return doomed[value.Text(child.Key)]
		}
		return doomed[child.Scalar]
	})
	return tree.Value(), nil
}

// place is where a path ends. If no child is there, index is where a new one belongs.
type place struct {
	parent *value.Tree
	index  int
	key    string
	found  bool
}

func (p place) insert(offset int, v value.Value) {
	child := v.Tree()
	child.Key = p.key
	p.parent.Children = slices.Insert(p.parent.Children, p.index+offset, child)
}

func deleteChild(p place) error {
	if p.found {
		p.parent.Children = slices.Delete(p.parent.Children, p.index, p.index+1)
	}
	return nil
}

// editPath changes the place at the end of a path, if every step before the last exists.
func editPath(v, steps value.Value, edit func(place) error) (value.Value, error) {
	if len(steps.Dimensions()) > 1 {
		return value.Null, errSubscripts
	}
	root, path := v.Tree(), steps.Elements()
	if !isContainer(&root) {
		return value.Null, invalidParameter("cannot change a path in a scalar")
	}
	node := &root
	for i, step := range path {
		p := place{parent: node, key: step.Str()}
		switch index, numbered := pathIndex(p.key); {
		case step.IsNull():
			return value.Null, sqlerr.New(nullValueNotAllowed, "path element at position %d is null", i+1)
		case !isContainer(node):
			return v, nil
		case node.Type == value.JSONObject:
			p.index, p.found = node.Member(p.key)
		case !numbered:
			return value.Null, sqlerr.New(sqlerr.InvalidText, "path element at position %d is not an integer: %s", i+1, value.Excerpt(p.key))
		default:
			if index < 0 {
				index += len(node.Children)
			}
			p.index, p.found = max(0, min(index, len(node.Children))), 0 <= index && index < len(node.Children)
		}
		if i == len(path)-1 {
			if err := edit(p); err != nil {
				return value.Null, err
			}
			// Normalising again checks the depth, which an edit can double.
			return documentMaker(value.BaseJSONB)(root.AppendTo(nil), nil)
		}
		if !p.found {
			break
		}
		node = &node.Children[p.index]
	}
	return v, nil
}

func jsonbSet(args []value.Value) (value.Value, error) {
	create := optional(args, 3, value.True).IsTrue()
	if !create && isEmpty(args[0]) && len(args[1].Dimensions()) <= 1 {
		return args[0], nil
	}
	return editPath(args[0], args[1], func(p place) error {
		if !p.found && !create {
			return nil
		}
		err := deleteChild(p)
		p.insert(0, args[2])
		return err
	})
}

func jsonbInsert(args []value.Value) (value.Value, error) {
	return editPath(args[0], args[1], func(p place) error {
		switch {
		case p.found && p.parent.Type == value.JSONObject:
			return invalidParameter("cannot replace existing key")
		case p.found && optional(args, 3, value.False).IsTrue():
			p.insert(1, args[2])
		default:
			p.insert(0, args[2])
		}
		return nil
	})
}

// appendPretty stops growing once it is past value.MaxBytes.
func appendPretty(dst []byte, t *value.Tree, depth int) []byte {
	if !isContainer(t) {
		return t.AppendTo(dst)
	}
	newLine := func(depth int) {
		if len(dst) <= value.MaxBytes {
			dst = append(append(dst, '\n'), slices.Repeat([]byte("    "), depth)...)
		}
	}
	brackets := map[string]string{value.JSONArray: "[]", value.JSONObject: "{}"}[t.Type]
	dst = append(dst, brackets[0])
	for i := range t.Children {
		if i > 0 {
			dst = append(dst, ',')
		}
		if newLine(depth + 1); t.Type == value.JSONObject {
			dst = append(value.AppendJSONString(dst, t.Children[i].Key), ": "...)
		}
		dst = appendPretty(dst, &t.Children[i], depth+1)
	}
	newLine(depth)
	return append(dst, brackets[1])
}
