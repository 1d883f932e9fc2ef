// Package pathquery evaluates SQL/JSON paths. Items are parts of a jsonb value's text, so a path reads
// no more of a document than it needs.
package pathquery

import (
	"errors"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/builtin/regex"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/jsonpath"
)

type (
	item = value.Document
	node = jsonpath.Node
)

// Work is counted in bytes read.
const (
	maxWork     = 64 << 20
	workPerStep = 32
)

// maxPatternSize bounds the regular expressions of a path together, as a short one can compile to a large program.
const maxPatternSize = 4096

var errTooComplex = sqlerr.New(sqlerr.ProgramLimitExceeded, "a jsonpath needs too many steps")

// Query is a path that is ready to run. It is safe for concurrent use.
type Query struct {
	path        *jsonpath.Path
	patterns    map[*node]*regex.Regex
	patternSize int
	// HasVariables is set if it reads any.
	HasVariables bool
}

// Compile reads the text of a jsonpath.
func Compile(text string, letters collation.Letters) (*Query, error) {
	path, _, err := value.ParsePath(text)
	if err != nil {
		return nil, err
	}
	q := &Query{path: path, patterns: map[*node]*regex.Regex{}}
	return q, q.prepare(path.Root, letters)
}

func (q *Query) prepare(n *node, letters collation.Letters) (err error) {
	for ; n != nil && err == nil; n = n.Next {
		for _, arg := range n.Args {
			if err := q.prepare(arg, letters); err != nil {
				return err
			}
		}
		q.HasVariables = q.HasVariables || n.Op == jsonpath.Variable
		if n.Op == jsonpath.LikeRegex {
			err = q.addPattern(n, letters)
		}
	}
	return err
}

func (q *Query) addPattern(n *node, letters collation.Letters) error {
	pattern, err := compilePattern(n, letters)
	if err != nil {
		return err
	}
	q.patterns[n] = pattern
	q.patternSize += pattern.Size()
	if q.patternSize > maxPatternSize {
		return errTooComplex
	}
	return nil
}

// Input is what a query runs on. Under Silent, an error in the document's shape or its numbers ends the items.
type Input struct {
	Target, Variables value.Document
	Silent            bool
}

// mismatch is an error that Silent hides, and that makes a predicate unknown.
type mismatch struct{ error }

func newMismatch(code sqlerr.Code, message string) error {
	return mismatch{&sqlerr.Error{Code: code, Message: message}}
}

func isMismatch(err error) bool {
	_, is := errors.AsType[mismatch](err)
	return is
}

func (q *Query) start(in Input) (*run, error) {
	if in.Variables.Type() != value.JSONObject {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `"vars" argument is not an object`)
	}
	return &run{Query: q, Input: in, lax: !q.path.Strict, forgiving: !q.path.Strict, work: maxWork}, nil
}

func (in Input) report(err error) error {
	if m, is := errors.AsType[mismatch](err); is && in.Silent {
		return nil
	} else if is {
		return m.error
	}
	return err
}

// Items is jsonb_path_query.
func (q *Query) Items(in Input) ([]value.Document, error) {
	r, err := q.start(in)
	if err != nil {
		return nil, err
	}
	items, err := r.list(q.path.Root, in.Target, false)
	return items, in.report(err)
}

// Exists is jsonb_path_exists.
func (q *Query) Exists(in Input) (value.Value, error) {
	r, err := q.start(in)
	if err != nil {
		return value.Null, err
	}
	found, err := r.exists(q.path.Root, in.Target)
	if err != nil {
		return value.Null, in.report(err)
	}
	return value.Bool(found), nil
}

// Match is jsonb_path_match.
func (q *Query) Match(in Input) (value.Value, error) {
	switch items, err := q.Items(in); {
	case err != nil || len(items) == 1 && items[0] == "null":
		return value.Null, err
	case len(items) == 1 && items[0].Type() == value.JSONBoolean:
		return value.Bool(items[0] == "true"), nil
	}
	return value.Null, in.report(newMismatch(singletonRequired, "single boolean result is expected"))
}
