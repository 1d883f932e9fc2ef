package builtin

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const maxLabels = 1<<16 - 1

func defineLTree(r *registry) {
	r.total("@>(ltree, ltree) bool", func(a []value.Value) value.Value { return isAncestor(a[0].Str(), a[1].Str()) })
	r.total("<@(ltree, ltree) bool", func(a []value.Value) value.Value { return isAncestor(a[1].Str(), a[0].Str()) })
	r.total("nlevel(ltree) int4", func(a []value.Value) value.Value { return integer(len(labelsOf(a[0]))) })
	r.total("ltree2text(ltree) text", func(a []value.Value) value.Value { return value.Text(a[0].Str()) })
	for _, declaration := range []string{"||(ltree, ltree)", "||(ltree, text)", "||(text, ltree)", "text2ltree(text)"} {
		r.styled(declaration+" ltree", always(value.Release16), joinPaths)
	}
	r.def("subltree(ltree, int4, int4) ltree", func(a []value.Value) (value.Value, error) { return subtree(labelsOf(a[0]), a[1].Int(), a[2].Int()) })
	r.def("subpath(ltree, int4) ltree", subpath)
	r.def("subpath(ltree, int4, int4) ltree", subpath)
}

func labelsOf(path value.Value) []string {
	return strings.FieldsFunc(path.Str(), func(r rune) bool { return r == '.' })
}

func isAncestor(ancestor, path string) value.Value {
	rest, found := strings.CutPrefix(path, ancestor)
	return value.Bool(found && (ancestor == "" || rest == "" || rest[0] == '.'))
}

// joinPaths reads those that come as text.
func joinPaths(s *value.Style, paths []value.Value) (_ value.Value, err error) {
	var labels []string
	for _, path := range paths {
		if path.Kind() == value.KindText {
			if path, err = s.Parse(value.Of(value.BaseLTree), path.Str()); err != nil {
				return value.Null, err
			}
		}
		if labels = append(labels, labelsOf(path)...); len(labels) > maxLabels {
			return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "number of ltree levels exceeds the maximum allowed (%d)", maxLabels)
		}
	}
	return bounded(value.LTree(strings.Join(labels, ".")))
}

// subpath counts a negative offset or length from the end.
func subpath(args []value.Value) (value.Value, error) {
	labels := labelsOf(args[0])
	count := int64(len(labels))
	start, length := args[1].Int(), optional(args, 2, value.Int(count)).Int()
	if start < -count || max(start, length) > maxLabels { // Releases count from the end once or twice, and in 32 bits.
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
	return value.LTree(strings.Join(labels[start:min(end, int64(len(labels)))], ".")), nil
}
