package check

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/parse"
)

// Allowed is a list of the queries that clients may subscribe to. It never changes.
type Allowed struct {
	// exact spares the usual client, which sends the very text, from being scanned.
	exact, canonical map[string]bool
}

// ReadAllowed reads a file of queries, or a directory of .sql files. Each must be a SELECT that
// parses. Whether it is supported depends on the database, and is for fanlight check to say.
func ReadAllowed(path string) (*Allowed, error) {
	queries, err := readPath(path)
	if err != nil {
		return nil, err
	}
	if len(queries) == 0 {
		return nil, fmt.Errorf("found no query in %s", path)
	}
	a := &Allowed{exact: map[string]bool{}, canonical: map[string]bool{}}
	for _, query := range queries {
		if err := a.add(query.SQL); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", query.Source, query.Line, err)
		}
	}
	return a, nil
}

func (a *Allowed) add(sql string) error {
	statements, err := parse.Script(sql)
	if err != nil {
		return err
	}
	if len(statements) != 1 || statements[0].GetStmt().GetSelectStmt() == nil {
		return fmt.Errorf("%s is not a SELECT", excerpt(sql))
	}
	canonical, err := parse.Canonical(sql)
	a.exact[sql], a.canonical[canonical] = true, true
	return err
}

// Len is the number of different queries.
func (a *Allowed) Len() int { return len(a.canonical) }

// Has ignores white space, comments and the case of unquoted words. Literals must be the same.
func (a *Allowed) Has(sql string) bool {
	if a.exact[sql] {
		return true
	}
	canonical, err := parse.Canonical(sql)
	return err == nil && a.canonical[canonical]
}
