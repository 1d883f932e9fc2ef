package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

// Allowed is a list of the queries that clients may subscribe to. It never changes.
type Allowed struct {
	// exact spares the usual client, which sends the very text, from being scanned.
	exact   map[string]string
	byShape map[string][]Query
	byName  map[string]Query
}

// NewAllowed takes the Files of a path. Each query must be a SELECT that parses. Whether it is
// supported depends on the database, and is for fanlight check to say.
func NewAllowed(path string, files []textfile.File) (*Allowed, error) {
	queries, err := queriesOf(files)
	if err != nil {
		return nil, err
	}
	if len(queries) == 0 {
		return nil, fmt.Errorf("found no query in %s", path)
	}
	a := &Allowed{exact: map[string]string{}, byShape: map[string][]Query{}}
	a.byName, err = byName(queries)
	if err != nil {
		return nil, err
	}
	for name, query := range a.byName {
		query.Canonical, _ = parse.Canonical(query.SQL) // What cannot be scanned fails below.
		a.byName[name] = query
	}
	for _, query := range queries {
		if err := a.add(query); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", query.Source, query.Line, err)
		}
	}
	return a, nil
}

func (a *Allowed) add(query Query) error {
	sql := query.SQL
	statements, err := parse.Script(sql)
	if err != nil {
		return err
	}
	if len(statements) != 1 || statements[0].GetStmt().GetSelectStmt() == nil {
		return fmt.Errorf("%s is not a SELECT", excerpt(sql))
	}
	shape, err := shapeOf(sql)
	a.exact[sql], a.byShape[shape] = shape, append(a.byShape[shape], query)
	return err
}

// Len is the number of different queries.
func (a *Allowed) Len() int { return len(a.byShape) }

// Find gives the query to run for what a client of a role sent: "@" and a name, or SQL of a listed shape.
func (a *Allowed) Find(role, sent string) (Query, bool) {
	if name, named := strings.CutPrefix(sent, "@"); named {
		query, found := a.byName[name]
		return query, found && query.isFor(role)
	}
	shape, known := a.exact[sent]
	if !known {
		shape, _ = shapeOf(sent) // What cannot be scanned has the empty shape, which no query has.
	}
	for _, query := range a.byShape[shape] {
		if query.isFor(role) {
			query.SQL = sent
			return query, true
		}
	}
	return Query{}, false
}

// isParameter tells $1 from a string in dollar quotes, whose tag starts with no digit.
func isParameter(token string) bool {
	return len(token) > 1 && token[0] == '$' && '0' <= token[1] && token[1] <= '9'
}

// shapeOf ignores white space, comments, the case of unquoted words, how parameters are numbered, and the
// length of a list after IN whose parameters stand nowhere else. Literals count.
func shapeOf(sql string) (string, error) {
	canonical, err := parse.Canonical(sql)
	tokens, uses := strings.Split(canonical, "\x00"), map[string]int{}
	for _, token := range tokens {
		if isParameter(token) {
			uses[token]++
		}
	}
	var shape []string
	numbers := map[string]int{}
	for i := 0; i < len(tokens); i++ {
		token := tokens[i]
		if uses[token] == 0 {
			shape = append(shape, token)
			continue
		}
		if numbers[token] == 0 {
			numbers[token] = len(numbers) + 1
		}
		shape = append(shape, fmt.Sprint("$", numbers[token]))
		if i >= 2 && slices.Equal(tokens[i-2:i], []string{"in", "("}) {
			i += listRest(tokens[i:], uses)
		}
	}
	return strings.Join(shape, "\x00"), err
}

// listRest counts the tokens between a list's first and its bracket, or is 0 unless it has only parameters that are used once.
func listRest(tokens []string, uses map[string]int) int {
	for i := 0; i+1 < len(tokens) && uses[tokens[i]] == 1; i += 2 {
		if tokens[i+1] == ")" {
			return i
		} else if tokens[i+1] != "," {
			break
		}
	}
	return 0
}
