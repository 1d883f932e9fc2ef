package parse

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Values of Parts.Level and Parts.Option, as PostgreSQL numbers them.
const (
	LevelError    = 21
	OptionErrCode = 0
)

// Function is a PL/pgSQL body. These types read the parser's JSON, as far as Fanlight uses it.
type Function struct {
	// Variables are the arguments, then FOUND, then all that the body declares.
	Variables []Variable `json:"datums"`
	Action    Statement  `json:"action"`
}

// Variable is a scalar, a record, or the list of targets of an INTO.
type Variable struct {
	Scalar *struct {
		Name string `json:"refname"`
		Type struct {
			Type struct {
				Name string `json:"typname"`
			} `json:"PLpgSQL_type"`
		} `json:"datatype"`
		Default Fragment `json:"default_val"`
	} `json:"PLpgSQL_var"`
	Record *struct {
		Name     string `json:"refname"`
		Variable int    `json:"dno"`
	} `json:"PLpgSQL_rec"`
	Row *struct {
		Fields []struct {
			Variable int `json:"varno"`
		} `json:"fields"`
	} `json:"PLpgSQL_row"`
}

// Fragment is SQL inside a statement. Its Query is empty if there is none.
type Fragment struct {
	Expr struct {
		Query string `json:"query"`
	} `json:"PLpgSQL_expr"`
}

// Statement has one key, which is its kind.
type Statement map[string]Parts

// Parts has the fields of every kind of statement.
type Parts struct {
	Body       []Statement `json:"body"`
	Exceptions *struct{}   `json:"exceptions"`
	Expr       Fragment    `json:"expr"`
	Variable   int         `json:"varno"`
	SQL        Fragment    `json:"sqlstmt"`
	Strict     bool        `json:"strict"`
	Target     Variable    `json:"target"`
	Query      Fragment    `json:"query"`
	Cond       Fragment    `json:"cond"`
	Then       []Statement `json:"then_body"`
	ElsIfs     []Statement `json:"elsif_list"`
	Statements []Statement `json:"stmts"`
	Else       []Statement `json:"else_body"`
	Level      int         `json:"elog_level"`
	Condition  string      `json:"condname"`
	Message    string      `json:"message"`
	Options    []Statement `json:"options"`
	Option     int         `json:"opt_type"`

	// These are the parts of a CASE.
	Subject         Fragment    `json:"t_expr"`
	SubjectVariable int         `json:"t_varno"`
	Whens           []Statement `json:"case_when_list"`
	HasElse         bool        `json:"have_else"`
	CaseElse        []Statement `json:"else_stmts"`
}

// Unwrap gives a statement's kind, such as "if" or "return", and its parts.
func (s Statement) Unwrap() (kind string, parts Parts) {
	for kind, parts = range s {
		kind = strings.TrimPrefix(kind, "PLpgSQL_stmt_")
	}
	return kind, parts
}

// Procedure parses a CREATE FUNCTION statement in PL/pgSQL, whose body is given as well.
func Procedure(definition, body string) (*Function, error) {
	for _, text := range []string{definition, body} {
		if err := guard(text, MaxBytes); err != nil {
			return nil, err
		}
	}
	tree, err := pg.ParsePlPgSqlToJSON(definition)
	if err != nil {
		return nil, syntaxError(err)
	}
	var functions [1]struct {
		Function Function `json:"PLpgSQL_function"`
	}
	if err := json.Unmarshal([]byte(tree), &functions); err != nil {
		return nil, fmt.Errorf("reading a PL/pgSQL body: %w", err)
	}
	return &functions[0].Function, checkDeclarations(body)
}

// checkDeclarations refuses what the parser's JSON leaves out, which would otherwise be ignored.
func checkDeclarations(body string) error {
	tokens, err := scan(body)
	if err != nil {
		return err
	}
	var previous string
	begun, place, inDefault := false, 0, false // place counts the tokens of one declaration
	for t := range tokens {
		word := strings.ToLower(t.text)
		switch place++; {
		case begun:
			if word == "declare" && slices.Contains([]string{";", "begin", "then", "else", "loop", ">>"}, previous) {
				return sqlerr.Unsupported("DECLARE in a nested block")
			}
		case word == ";" || word == "declare":
			place, inDefault = 0, false
		case word == "begin" && !inDefault:
			begun = true
		case inDefault:
		case word == ":=" || word == "=" || word == "default":
			if inDefault = true; previous == "record" {
				return sqlerr.Unsupported("a default for a record variable")
			}
		case word == "alias" && place == 2, word == "collate":
			return sqlerr.Unsupported("%s in a declaration", strings.ToUpper(word))
		}
		previous = word
	}
	return nil
}
