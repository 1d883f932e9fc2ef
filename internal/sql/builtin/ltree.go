package builtin

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineLTree(r *registry) {
	r.totalAliases("@> ltree_isparent", "(ltree, ltree) bool", func(a []value.Value) value.Value { return isAncestor(a[0], a[1]) })
	r.totalAliases("<@ ltree_risparent", "(ltree, ltree) bool", func(a []value.Value) value.Value { return isAncestor(a[1], a[0]) })
	hasAncestor := func(paths, path value.Value) (value.Value, error) {
		return anyPath(paths, func(one value.Value) (value.Value, error) { return isAncestor(one, path), nil })
	}
	hasDescendant := func(paths, path value.Value) (value.Value, error) {
		return anyPath(paths, func(one value.Value) (value.Value, error) { return isAncestor(path, one), nil })
	}
	r.def("@>(ltree[], ltree) bool", binary(hasAncestor))
	r.def("<@(ltree, ltree[]) bool", swapped(hasAncestor))
	r.def("<@(ltree[], ltree) bool", binary(hasDescendant))
	r.def("@>(ltree, ltree[]) bool", swapped(hasDescendant))
	for name, patterns := range map[string]string{"~": "lquery", "?": "lquery[]"} {
		r.def(name+"(ltree, "+patterns+") bool", binary(matchesLQuery))
		r.def(name+"("+patterns+", ltree) bool", swapped(matchesLQuery))
	}
	r.total("nlevel(ltree) int4", func(a []value.Value) value.Value { return integer(len(labelsOf(a[0]))) })
	r.total("ltree2text(ltree) text", func(a []value.Value) value.Value { return a[0] })
	r.def("||(ltree, ltree) ltree", joinPaths)
	for declaration, text := range map[string]int{"||(ltree, text)": 1, "||(text, ltree)": 0, "text2ltree(text)": 0} {
		r.styled(declaration+" ltree", always(value.Release16), func(s *value.Style, a []value.Value) (value.Value, error) {
			if _, err := s.ParseLTree(a[text].Str()); err != nil {
				return value.Null, err
			}
			return joinPaths(a)
		})
	}
	r.def("subltree(ltree, int4, int4) ltree", func(a []value.Value) (value.Value, error) { return subtree(labelsOf(a[0]), a[1].Int(), a[2].Int()) })
	r.def("subpath(ltree, int4) ltree", subpath)
	r.def("subpath(ltree, int4, int4) ltree", subpath)
	r.total("index(ltree, ltree) int4", func(a []value.Value) value.Value {
		before, _, found := strings.Cut("."+a[0].Str()+".", "."+a[1].Str()+".")
		if !found || a[1].Str() == "" {
			return integer(-1)
		}
		return integer(strings.Count(before, "."))
	})
}

// TestsAncestor reports whether f tests that one ltree lies below another, and which arguments those are.
func TestsAncestor(f *Func) (path, ancestor int, ok bool) {
	if f.Name != "ltree.<@" && f.Name != "ltree.@>" || f.Args[0].Array || f.Args[1].Array {
		return 0, 0, false
	} else if f.Name == "ltree.<@" {
		return 0, 1, true
	}
	return 1, 0, true
}

// ltreeKey orders paths label by label.
func ltreeKey(t value.Type) *Func {
	key := elementwise("sort key of labels", t, value.Of(value.BaseText), func(path value.Value) (value.Value, error) {
		return value.Text(strings.ReplaceAll(path.Str(), ".", "\x01")), nil
	})
	key.Infallible = true
	return key
}

// anyPath reports whether an element of an array passes a test.
func anyPath(array value.Value, test conversion) (value.Value, error) {
	if len(array.Dimensions()) > 1 {
		return value.Null, sqlerr.New("2202E", "array must be one-dimensional")
	}
	for element := range array.All() {
		if element.IsNull() {
			return value.Null, sqlerr.New(nullValueNotAllowed, "array must not contain nulls")
		}
	}
	for element := range array.All() {
		if passes, err := test(element); passes.IsTrue() || err != nil {
			return passes, err
		}
	}
	return value.False, nil
}

func labelsOf(path value.Value) []string {
	return strings.FieldsFunc(path.Str(), func(r rune) bool { return r == '.' })
}

func isAncestor(ancestor, path value.Value) value.Value {
	rest, found := strings.CutPrefix(path.Str(), ancestor.Str())
	return value.Bool(found && (ancestor.Str() == "" || rest == "" || rest[0] == '.'))
}

func joinPaths(paths []value.Value) (value.Value, error) {
	var labels []string
	for _, path := range paths {
		labels = append(labels, labelsOf(path)...)
	}
	if len(labels) > value.MaxLabels {
		return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "number of ltree levels exceeds the maximum allowed (%d)", value.MaxLabels)
	}
	return bounded(value.Text(strings.Join(labels, ".")))
}

// subpath counts a negative offset or length from the end.
func subpath(args []value.Value) (value.Value, error) {
	labels := labelsOf(args[0])
	count := int64(len(labels))
	start, length := args[1].Int(), optional(args, 2, value.Int(count)).Int()
	if start < -count || max(start, length) > value.MaxLabels { // Releases count from the end once or twice, and in 32 bits.
		return value.Null, sqlerr.Unsupported("subpath with an offset before the path's start, or a position beyond any path")
	} else if start < 0 {
		start += count
	}
	if length < 0 {
		return subtree(labels, start, count+length)
	}
	return subtree(labels, start, start+length)
}

func subtree(labels []string, start, end int64) (value.Value, error) {
	if start < 0 || start >= int64(len(labels)) || start > end {
		return value.Null, invalidParameter("invalid positions")
	}
	return value.Text(strings.Join(labels[start:min(end, int64(len(labels)))], ".")), nil
}
