package parse

import (
	"iter"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// token is a word, a literal or a sign of a statement.
type token struct {
	kind pg.Token
	text string
	// start is its offset in the statement.
	start int
	// spaced is set if white space or a comment stands before it.
	spaced bool
	// unquoted is set on a keyword or a plain name, whose case means nothing.
	unquoted bool
}

func scan(sql string) (iter.Seq[token], error) {
	if err := guardScanner(sql, MaxScriptBytes); err != nil {
		return nil, err
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return nil, syntaxError(err)
	}
	return func(yield func(token) bool) {
		all, previousEnd := scanned.GetTokens(), 0
		for i, t := range all {
			if t.GetToken() == pg.Token_SQL_COMMENT || t.GetToken() == pg.Token_C_COMMENT {
				continue
			}
			// The scanner gives no reliable end for some quoted tokens.
			start, end := int(t.GetStart()), len(sql)
			if i+1 < len(all) {
				end = int(all[i+1].GetStart())
			}
			text := strings.TrimRight(sql[start:end], " \t\r\n\f\v")
			unquoted := t.GetKeywordKind() != pg.KeywordKind_NO_KEYWORD || t.GetToken() == pg.Token_IDENT && !strings.HasPrefix(text, `"`)
			if !yield(token{kind: t.GetToken(), text: text, start: start, spaced: start > previousEnd, unquoted: unquoted}) {
				return
			}
			previousEnd = start + len(text)
		}
	}, nil
}

// Canonical is equal for two texts only if they parse alike. It ignores white space, comments, a
// final semicolon and the case of unquoted words. It is not itself SQL.
func Canonical(sql string) (string, error) {
	tokens, err := scan(sql)
	if err != nil {
		return "", err
	}
	var out []byte
	for t := range tokens {
		start := len(out)
		out = append(append(out, t.text...), 0) // No statement holds a zero byte.
		for i := start; t.unquoted && i < len(out); i++ {
			if 'A' <= out[i] && out[i] <= 'Z' { // PostgreSQL folds no other letters.
				out[i] += 'a' - 'A'
			}
		}
	}
	return strings.TrimSuffix(string(out), ";\x00"), nil
}

// Redact gives a statement on one line, with no comment and with ? for each literal. A list of
// literals becomes one ?, so statements that differ only in their values are redacted alike.
func Redact(sql string) (string, error) {
	tokens, err := scan(sql)
	if err != nil {
		return "", err
	}
	var out []byte
	listEnd := -1 // where the last literal ends, while only a comma has followed it
	for t := range tokens {
		literal := isLiteral(t.kind)
		if literal && listEnd >= 0 && listEnd < len(out) {
			out = out[:listEnd]
			continue
		}
		if t.spaced && len(out) > 0 {
			out = append(out, ' ')
		}
		if literal {
			out = append(out, '?')
			listEnd = len(out)
		} else {
			out = append(out, t.text...)
			if t.kind != pg.Token_ASCII_44 {
				listEnd = -1
			}
		}
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return unicode.ReplacementChar // A quoted name can hold anything, and this may go to a terminal.
	}, string(out)), nil
}

// CheckDecimal fails as PostgreSQL 15 does for a number with underscores, or in another base.
func CheckDecimal(sql string) error {
	tokens, err := scan(sql)
	if err != nil {
		return err
	}
	for t := range tokens {
		if (t.kind == pg.Token_ICONST || t.kind == pg.Token_FCONST) && strings.ContainsAny(t.text, "_xXoObB") {
			return sqlerr.New(sqlerr.SyntaxError, "trailing junk after numeric literal at or near %q", t.text)
		}
	}
	return nil
}

func isLiteral(kind pg.Token) bool {
	switch kind {
	case pg.Token_SCONST, pg.Token_USCONST, pg.Token_BCONST, pg.Token_XCONST, pg.Token_ICONST, pg.Token_FCONST:
		return true
	default:
		return false
	}
}
