package parse

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// LevelError is the least Parts.Level at which a RAISE fails.
const LevelError = 21

// The values of Parts.Option that bear on an error's code and message, as PostgreSQL numbers them.
const (
	OptionErrCode = iota
	OptionMessage
)

// Function is a PL/pgSQL body. These types read the parser's JSON, as far as Fanlight uses it.
type Function struct {
	// Variables are the parameters, then FOUND, then all that the body declares.
	Variables []Variable `json:"datums"`
	Action    Statement  `json:"action"`
	// Conflicts is the word after #variable_conflict, if the body has that option.
	Conflicts string `json:"-"`
	// Aliases has the number of each parameter that the outermost block gives another name, from 1.
	Aliases map[string]int `json:"-"`
}

// Scalar is a variable of any type but record.
type Scalar struct {
	Name string `json:"refname"`
	Type struct {
		Type struct {
			Name string `json:"typname"`
		} `json:"PLpgSQL_type"`
	} `json:"datatype"`
	NotNull bool     `json:"notnull"`
	Default Fragment `json:"default_val"`
}

// Variable is a scalar, a record, a field of one, or the list of targets of an INTO.
type Variable struct {
	Scalar *Scalar `json:"PLpgSQL_var"`
	Field  *struct {
		Name   string `json:"fieldname"`
		Record int    `json:"recparentno"`
	} `json:"PLpgSQL_recfield"`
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
	Label      string      `json:"label"`
	Body       []Statement `json:"body"`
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

	// Dynamic is the text of an EXECUTE, whose values after USING are Params.
	Dynamic Fragment `json:"dynquery"`
	// Assumed is for a planner to note the outcomes of the conditions that choose that text.
	Assumed []bool `json:"-"`

	// These are the parts of a RAISE.
	Level     int         `json:"elog_level"`
	Condition string      `json:"condname"`
	Message   *Message    `json:"message"`
	Params    []Fragment  `json:"params"`
	Options   []Statement `json:"options"`
	Option    int         `json:"opt_type"`

	// These are the parts of a CASE.
	Subject         Fragment    `json:"t_expr"`
	SubjectVariable int         `json:"t_varno"`
	Whens           []Statement `json:"case_when_list"`
	HasElse         bool        `json:"have_else"`
	CaseElse        []Statement `json:"else_stmts"`

	// These are the parts of loops, and of EXIT and CONTINUE.
	Items   Variable `json:"var"`
	Lower   Fragment `json:"lower"`
	Upper   Fragment `json:"upper"`
	Step    Fragment `json:"step"`
	Reverse bool     `json:"reverse"`
	IsExit  bool     `json:"is_exit"`

	// Declared numbers the variables of a block or a loop, and Failure a block's SQLSTATE and SQLERRM.
	Declared []int `json:"-"`
	Failure  []int `json:"-"`

	// These are the parts of an EXCEPTION clause, and of its handlers.
	Exceptions struct {
		Block struct {
			Handlers []Statement `json:"exc_list"`
		} `json:"PLpgSQL_exception_block"`
	} `json:"exceptions"`
	Conditions []Statement `json:"conditions"`
	Action     []Statement `json:"action"`

	// These are the parts of GET DIAGNOSTICS.
	Stacked     bool `json:"is_stacked"`
	Diagnostics []struct {
		Item struct {
			Kind     string `json:"kind"`
			Variable int    `json:"target"`
		} `json:"PLpgSQL_diag_item"`
	} `json:"diag_items"`
}

// Handlers lists the WHEN clauses of a block.
func (p Parts) Handlers() []Statement { return p.Exceptions.Block.Handlers }

// Message is the text of a RAISE, or the expression of an ASSERT.
type Message struct {
	Text string
	Fragment
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Message) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &m.Text)
	}
	return json.Unmarshal(text, &m.Fragment)
}

// Unwrap gives a statement's kind, such as "if" or "return", and its parts.
func (s Statement) Unwrap() (kind string, parts Parts) {
	for kind, parts = range s {
		kind = strings.TrimPrefix(kind, "PLpgSQL_stmt_")
	}
	if kind == "dynfors" || kind == "dynexecute" {
		kind, parts.Dynamic = strings.TrimPrefix(kind, "dyn"), parts.Query
	}
	return kind, parts
}

// Procedure parses a PL/pgSQL body, given the start of a CREATE FUNCTION statement with so many
// parameters. It refuses whatever a Function would not show.
func Procedure(head string, parameters int, body string) (*Function, error) {
	bodyTokens, err := guard(body, MaxBytes)
	if err != nil {
		return nil, err
	}
	outline, err := readOutline(body)
	if err != nil {
		return nil, err
	}
	definition := head + " LANGUAGE plpgsql AS '" + strings.ReplaceAll(outline.text, "'", "''") + "'"
	headTokens, err := guard(definition, MaxBytes)
	if err != nil {
		return nil, err
	}
	tree, err := withStackFor(headTokens+bodyTokens, func() (string, error) { return pg.ParsePlPgSqlToJSON(definition) })
	if err != nil {
		// The parser has no catalog, so it rejects some bodies that PostgreSQL has accepted.
		return nil, sqlerr.Unsupported("a PL/pgSQL body that cannot be read (%v)", err)
	}
	var nodes any
	var functions [1]struct {
		Function Function `json:"PLpgSQL_function"`
	}
	for _, into := range []any{&nodes, &functions} {
		if err := json.Unmarshal([]byte(tree), into); err != nil {
			return nil, sqlerr.Unsupported("a PL/pgSQL body that cannot be read (%v)", err)
		}
	}
	if err := checkNodes(nodes); err != nil {
		return nil, err
	}
	f := &functions[0].Function
	f.Conflicts, f.Aliases = outline.conflicts, outline.aliases
	return f, f.number(outline, parameters)
}

// modelled lists the kinds of node that a Function shows, each with those of its fields that the
// types above hold or that cannot change what a body does once PostgreSQL has accepted it.
var modelled = map[string]string{
	"function":          "datums action",
	"var":               "refname datatype isconst notnull default_val",
	"type":              "typname",
	"rec":               "refname dno",
	"recfield":          "fieldname recparentno",
	"row":               "refname fields",
	"expr":              "query parseMode",
	"stmt_block":        "label body exceptions",
	"exception_block":   "exc_list",
	"exception":         "conditions action",
	"condition":         "condname",
	"stmt_loop":         "label body",
	"stmt_while":        "label cond body",
	"stmt_fori":         "label var lower upper step reverse body",
	"stmt_fors":         "label var query body",
	"stmt_foreach_a":    "label varno expr body",
	"stmt_exit":         "is_exit label cond",
	"stmt_return_next":  "expr",
	"stmt_assert":       "cond message",
	"stmt_getdiag":      "is_stacked diag_items",
	"diag_item":         "kind target",
	"stmt_assign":       "varno expr",
	"stmt_if":           "cond then_body elsif_list else_body",
	"if_elsif":          "cond stmts",
	"stmt_case":         "t_expr t_varno case_when_list have_else else_stmts",
	"case_when":         "expr stmts",
	"stmt_perform":      "expr",
	"stmt_execsql":      "sqlstmt into strict target",
	"stmt_return":       "expr",
	"stmt_return_query": "query dynquery params",
	"stmt_dynexecute":   "query into strict target params",
	"stmt_dynfors":      "label var query params body",
	"stmt_raise":        "elog_level condname message params options",
	"raise_option":      "opt_type expr",
}

// spelled has the SQL for the fields whose names do not say it.
var spelled = map[string]string{
	"slice": "FOREACH with SLICE", "cursor_explicit_expr": "a cursor",
	"cursor_explicit_argrow": "a cursor", "cursor_options": "a cursor",
}

// checkNodes refuses each field that is not modelled. A kind of statement that is not has its name
// in the Function, to be refused where it is reached.
func checkNodes(tree any) error {
	children, _ := tree.([]any)
	object, _ := tree.(map[string]any)
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if kind, isNode := strings.CutPrefix(key, "PLpgSQL_"); isNode {
			if modelled[kind] == "" && strings.HasPrefix(kind, "stmt_") {
				continue
			}
			fields, _ := object[key].(map[string]any)
			for _, field := range slices.Sorted(maps.Keys(fields)) {
				if field != "lineno" && !slices.Contains(strings.Fields(modelled[kind]), field) {
					return sqlerr.Unsupported("%s", cmp.Or(spelled[field], fmt.Sprintf("%s in the PL/pgSQL %s", field, kind)))
				}
			}
		}
		children = append(children, object[key])
	}
	for _, child := range children {
		if err := checkNodes(child); err != nil {
			return err
		}
	}
	return nil
}

// Assignment is the parts of one in PL/pgSQL. Subscript is empty unless it assigns to an element.
type Assignment struct{ Subscript, Value string }

// Assigned reads an assignment to a variable or to a field of one, whose name has at most so many dots.
func Assigned(assignment string, dots int) (Assignment, error) {
	scanned, err := pg.Scan(assignment)
	if err != nil {
		return Assignment{}, syntaxError(err)
	}
	var subscript string
	var depth, start int32
	for _, t := range scanned.GetTokens() {
		switch token := t.GetToken(); {
		case depth == 0 && (token == pg.Token_COLON_EQUALS || token == pg.Token_ASCII_61):
			return Assignment{subscript, assignment[t.GetEnd():]}, nil
		case subscript != "", depth == 1 && token == pg.Token_ASCII_58:
			return Assignment{}, sqlerr.Unsupported("assigning to a slice of a variable, or to part of an element,")
		case token == pg.Token_ASCII_91:
			depth, start = depth+1, cmp.Or(start, t.GetEnd())
		case token == pg.Token_ASCII_93:
			depth--
			if depth == 0 {
				subscript = assignment[start:t.GetStart()]
			}
		case token == pg.Token_ASCII_46 && depth == 0:
			if dots == 0 {
				return Assignment{}, sqlerr.Unsupported("assigning to part of a variable, other than a field of a row that the body declares,")
			}
			dots--
		}
	}
	return Assignment{}, sqlerr.New(sqlerr.SyntaxError, "%q is not an assignment", assignment)
}
