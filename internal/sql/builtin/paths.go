package builtin

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/builtin/pathquery"
	"github.com/fanlight/fanlight/internal/sql/builtin/recent"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var paths recent.Cache[collation.Letters, *pathquery.Query]

func compilePath(s *value.Style, path value.Value) (*pathquery.Query, error) {
	letters := cmp.Or(collation.Letters(s.PatternLetters), collation.Simple)
	return paths.Get(path.Str(), letters, func(text string) (*pathquery.Query, error) { return pathquery.Compile(text, letters) })
}

type pathFunc func(*pathquery.Query, pathquery.Input) (value.Value, error)

// eval takes a target and a path, and then any variables and whether to be silent.
func (f pathFunc) eval(s *value.Style, args []value.Value) (value.Value, error) {
	q, err := compilePath(s, args[1])
	if err != nil {
		return value.Null, err
	}
	return f(q, pathquery.Input{Target: args[0].Document(), Variables: optional(args, 2, value.JSONB("{}")).Document(), Silent: optional(args, 3, value.False).IsTrue()})
}

// operator is silent, and has no variables.
func (f pathFunc) operator(q *pathquery.Query, in pathquery.Input) (value.Value, error) {
	in.Silent = true
	if q.HasVariables { // Releases differ on whether it is then null or an error.
		return value.Null, sqlerr.Unsupported("a variable in the jsonpath of an operator")
	}
	return f(q, in)
}

func definePaths(r *registry) {
	depends, exists, match := always(value.PathPatterns), pathFunc((*pathquery.Query).Exists), pathFunc((*pathquery.Query).Match)
	r.styled("@?(jsonb, jsonpath) bool", depends, pathFunc(exists.operator).eval)
	r.styled("@@(jsonb, jsonpath) bool", depends, pathFunc(match.operator).eval)
	for _, zoned := range []string{"", "_tz"} { // Only the methods for times tell these apart.
		for _, more := range []string{"", ", jsonb", ", jsonb, bool"} {
			args := zoned + "(jsonb, jsonpath" + more + ") "
			r.styled("jsonb_path_exists"+args+"bool", depends, exists.eval)
			r.styled("jsonb_path_match"+args+"bool", depends, match.eval)
			r.styled("jsonb_path_query_array"+args+"jsonb", depends, pathFunc(pathArray).eval)
			r.styled("jsonb_path_query_first"+args+"jsonb", depends, pathFunc(pathFirst).eval)
			r.setFuncs.add("jsonb_path_query"+args+"jsonb", SetFunc{Columns: []string{"jsonb_path_query" + zoned}, Eval: pathRows(value.Plain), styled: pathRows, depends: depends})
		}
	}
}

func pathArray(q *pathquery.Query, in pathquery.Input) (value.Value, error) {
	items, err := q.Items(in)
	if err != nil {
		return value.Null, err
	}
	text := []byte{'['}
	for i, item := range items {
		if text = append(append(text, ", "[:min(2*i, 2)]...), item...); len(text) > value.MaxBytes {
			return value.Null, value.ErrTooLarge
		}
	}
	return value.JSONB(value.Document(append(text, ']'))), nil
}

func pathFirst(q *pathquery.Query, in pathquery.Input) (value.Value, error) {
	items, err := q.Items(in)
	if err != nil || len(items) == 0 {
		return value.Null, err
	}
	return value.JSONB(items[0]), nil
}

func pathRows(s *value.Style) rowsFunc {
	return func(args []value.Value, yield yieldFunc) error {
		if slices.Contains(args, value.Null) {
			return nil
		}
		_, err := pathFunc(func(q *pathquery.Query, in pathquery.Input) (value.Value, error) {
			items, err := q.Items(in)
			row := make([]value.Value, 1)
			for i := 0; i < len(items) && err == nil; i++ {
				row[0] = value.JSONB(items[i])
				err = yield(row)
			}
			return value.Null, err
		}).eval(s, args)
		return err
	}
}

// PathCheck gives a function that passes on a jsonpath, or an array of them, whose regular expressions compile.
func PathCheck(t value.Type) *Func {
	return styledCheck("path", t, value.PathPatterns, func(s *value.Style, v value.Value) error {
		_, err := compilePath(s, v)
		return err
	})
}
