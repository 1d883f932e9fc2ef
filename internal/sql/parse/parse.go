// Package parse turns SQL text into PostgreSQL's parse tree.
//
// The parser is C code that recurses on the thread's stack, where an overflow kills the process.
// Nothing else may call it: this package refuses text that nests too deeply, and gives a long
// text a larger stack.
package parse

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The longest text that Statements, Query and Script take.
const (
	MaxBytes       = 64 << 10
	MaxQueryBytes  = 1 << 20
	MaxScriptBytes = 64 << 20
)

// Statements parses a short text.
func Statements(sql string) ([]*pg.RawStmt, error) { return statements(sql, MaxBytes, MaxBytes) }

// Query parses a subscriber's SQL. The operator's limit on its length is for the caller to check.
func Query(sql string) ([]*pg.RawStmt, error) { return statements(sql, MaxQueryBytes, MaxQueryBytes) }

// Script parses SQL from a database's own clients or its catalog, which may be long.
func Script(sql string) ([]*pg.RawStmt, error) { return statements(sql, MaxScriptBytes, MaxBytes) }

// statements has stack for a level for each token, up to maxLevels. That must be maxBytes for a text that may be hostile.
func statements(sql string, maxBytes, maxLevels int) ([]*pg.RawStmt, error) {
	tokens, err := guard(sql, maxBytes)
	if err != nil {
		return nil, err
	}
	return guarded(sql, min(tokens, maxLevels))
}

func guarded(sql string, tokens int) ([]*pg.RawStmt, error) {
	tree, err := withStackFor(tokens, func() (*pg.ParseResult, error) { return pg.Parse(blankComments(sql)) })
	if err != nil {
		return nil, syntaxError(err)
	}
	return tree.GetStmts(), nil
}

// Expression parses one scalar expression, such as a policy's condition or a column's default.
func Expression(sql string) (*pg.Node, error) {
	stmts, err := Script("SELECT (" + sql + "\n)")
	if err != nil {
		return nil, err
	}
	targets := stmts[0].GetStmt().GetSelectStmt().GetTargetList()
	if len(stmts) != 1 || len(targets) != 1 {
		return nil, sqlerr.New(sqlerr.SyntaxError, "%q is not one expression", sql)
	}
	return targets[0].GetResTarget().GetVal(), nil
}

// grammarCodes has the errors of PostgreSQL's parser that are not syntax errors, by the start of their messages.
// The library leaves their codes out.
var grammarCodes = map[string]sqlerr.Code{
	"invalid byte sequence":    "22021",
	"precision for type float": sqlerr.InvalidParameterValue,
	"frame start":              "42P20",
	"frame end":                "42P20",
}

func codeOf(e *parser.Error) sqlerr.Code {
	for start, code := range grammarCodes {
		if strings.HasPrefix(e.Message, start) {
			return code
		}
	}
	switch {
	case e.Message == "invalid Unicode escape" && e.Funcname == "core_yylex":
		return "22025"
	case strings.HasSuffix(e.Message, "not yet implemented"):
		return sqlerr.FeatureNotSupported
	default:
		return sqlerr.SyntaxError
	}
}

func syntaxError(err error) error {
	if e, ok := errors.AsType[*parser.Error](err); ok {
		return sqlerr.New(codeOf(e), "%s", e.Message)
	}
	if _, ok := errors.AsType[*sqlerr.Error](err); ok {
		return err
	}
	// The tree was built, and was too deep to be decoded.
	return errTooDeep
}
