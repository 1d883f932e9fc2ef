package value

import "github.com/fanlight/fanlight/internal/sql/value/jsonpath"

// ParsePath reads a jsonpath, and gives its printed text too.
func ParsePath(text string) (path *jsonpath.Path, printed string, err error) {
	if path, err = jsonpath.Parse(text, pathScalars{}); err == nil {
		printed, err = path.Text()
	}
	return path, printed, err
}

type pathScalars struct{}

func (pathScalars) Quote(text string) string { return string(AppendJSONString(nil, text)) }

func (pathScalars) Number(literal string) (string, error) {
	v, err := parseNumeric(literal)
	return v.String(), err
}
