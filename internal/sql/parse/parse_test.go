package parse

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestStatements(t *testing.T) {
	r := strings.Repeat
	for name, c := range map[string]struct {
		sql  string
		want sqlerr.Code
	}{
		"a long list":           {"SELECT 1 IN (1" + r(",1", 30000) + ")", ""},
		"a long conjunction":    {"SELECT a" + r(" AND a = 1", 6000), ""},
		"a long CASE":           {"SELECT CASE" + r(" WHEN a THEN 1", 4000) + " END", ""},
		"many statements":       {r("SELECT 1 + 1;", 4000), ""},
		"a rule of dashes":      {r("-", 5000) + "\nSELECT 1", ""},
		"the deepest sum":       {"SELECT 1" + r("+1", maxDepth-2), ""},
		"a syntax error":        {"SELEC 1", sqlerr.SyntaxError},
		"too many bytes":        {"SELECT 1" + r(" ", MaxBytes), sqlerr.ProgramLimitExceeded},
		"a NUL":                 {"SELECT 1\x00 FROM secret", characterNotInRepertoire},
		"bad UTF-8":             {"SELECT '\xff'", characterNotInRepertoire},
		"a run of signs":        {"SELECT " + r("-+", 30000) + "1", sqlerr.ProgramLimitExceeded},
		"a sum":                 {"SELECT 1" + r("+1", 30000), statementTooComplex},
		"brackets":              {"SELECT " + r("(", 30000), statementTooComplex},
		"casts":                 {"SELECT 1" + r("::a", 20000), statementTooComplex},
		"negations":             {"SELECT " + r("NOT ", 16000) + "a", statementTooComplex},
		"tests":                 {"SELECT a" + r(" ISNULL", 9000), statementTooComplex},
		"unions":                {"SELECT 1,1" + r(" UNION SELECT 1,1", 3500), statementTooComplex},
		"joins":                 {"SELECT FROM a" + r(" JOIN a ON a OR a", 3500), statementTooComplex},
		"sums around brackets":  {"SELECT 1" + r("+(1,1)", 10000), statementTooComplex},
		"sums around CASE":      {"SELECT 1" + r("+CASE WHEN a THEN 1 END", 2500), statementTooComplex},
		"sums in sums":          {"SELECT " + r("(", 30) + "1" + r(r("+1", 900)+")", 30), statementTooComplex},
		"keywords as fields":    {"SELECT 1" + r("+a.or", 12000), statementTooComplex},
		"ends as fields":        {"SELECT " + r("f(a.end,", 6000) + "1" + r(")", 6000), statementTooComplex},
		"BETWEEN in a chain":    {"SELECT a" + r(" BETWEEN a AND a ISNULL", 2800), statementTooComplex},
		"keywords as labels":    {"SELECT " + r("(SELECT 1 end,", 4000) + "1" + r(")", 4000), statementTooComplex},
		"join as a function":    {"SELECT 1" + r(r("+1", 900)+"+join()", 34), statementTooComplex},
		"join as a type":        {"SELECT 1" + r(r("+1", 900)+"::join", 3), statementTooComplex},
		"unions between labels": {"SELECT 1" + r(" AS case"+r(" UNION SELECT 1", 900)+" AS end UNION SELECT 1", 4), statementTooComplex},
		"many joins":            {"SELECT FROM a" + r(" LEFT JOIN a ON a = a", 900), ""},
		"an unterminated quote": {"SELECT '" + r("a", 5000), sqlerr.SyntaxError},
	} {
		var got sqlerr.Code
		if _, err := Statements(c.sql); err != nil {
			got = sqlerr.From(err).Code
		}
		if got != c.want {
			t.Errorf("%s: got code %q, want %q", name, got, c.want)
		}
	}
}

// The stack holds the deepest trees that fit the limit on bytes, whatever their height was taken to be.
func TestDeepestTreeFitsTheStack(t *testing.T) {
	sql := "SELECT 1" + strings.Repeat("+1", MaxBytes/2-4)
	if _, err := guarded(sql, len(sql)); !errors.Is(err, errTooDeep) {
		t.Errorf("got %v", err)
	}
}

func TestExpression(t *testing.T) {
	if node, err := Expression("a = 1 -- a comment"); err != nil || node.GetAExpr() == nil {
		t.Errorf("got %v, %v", node, err)
	}
	for _, sql := range []string{"", "1), (2", "1); SELECT (2"} {
		if _, err := Expression(sql); err == nil {
			t.Errorf("%q passed as an expression", sql)
		}
	}
}

// A piece of text, repeated up to the limit, must not overflow the parser's stack.
func FuzzRepeated(f *testing.F) {
	for _, piece := range []string{"+1", "::a", "+a.or", " UNION SELECT 1,1", " ISNULL", "[1]", ".a", " COLLATE a"} {
		f.Add("SELECT a", piece)
	}
	f.Fuzz(func(t *testing.T, start, piece string) {
		sql := start + strings.Repeat(piece, max(MaxBytes-len(start), 0)/max(len(piece), 1))
		if _, err := Statements(sql); err != nil && sqlerr.From(err).Code == sqlerr.Internal {
			t.Error(err)
		}
	})
}
