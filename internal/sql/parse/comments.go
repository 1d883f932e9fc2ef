package parse

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

func isComment(t *pg.ScanToken) bool {
	return t.GetToken() == pg.Token_SQL_COMMENT || t.GetToken() == pg.Token_C_COMMENT
}

// Comments gives those of a script, as far as Split can read it.
func Comments(script string) (comments []Piece, err error) {
	tokens, err := scanScript(script)
	for _, t := range tokens {
		if isComment(t) {
			comments = append(comments, Piece{Offset: int(t.GetStart()), SQL: script[t.GetStart():t.GetEnd()]})
		}
	}
	return comments, err
}

// blankComments puts spaces in place of comments, so that offsets stay. Unlike PostgreSQL, the library takes a
// comment for a token where it looks ahead, as after NOT, and continues no string across one.
func blankComments(sql string) string {
	if !strings.Contains(sql, "--") && !strings.Contains(sql, "/*") {
		return sql
	}
	scanned, _ := pg.Scan(sql) // The parser meets the same error.
	text, tokens := []byte(sql), scanned.GetTokens()
	previous := -1
	for i, t := range tokens {
		if isComment(t) {
			continue
		}
		for _, comment := range tokens[previous+1 : i] {
			if previous < 0 || !partsStrings(sql, tokens[previous], comment, t) {
				copy(text[comment.GetStart():], strings.Repeat(" ", int(comment.GetEnd()-comment.GetStart())))
			}
		}
		previous = i
	}
	return string(text)
}

// partsStrings reports whether a comment must stay between two strings. PostgreSQL joins none across a block
// comment. And a backslash would mean something else in the rest of an escape string than it did to this scan.
func partsStrings(sql string, before, comment, after *pg.ScanToken) bool {
	if !isLiteral(before.GetToken()) || after.GetToken() != pg.Token_SCONST {
		return false
	}
	escapes := sql[before.GetStart()] == 'e' || sql[before.GetStart()] == 'E'
	return comment.GetToken() == pg.Token_C_COMMENT || escapes && strings.Contains(sql[after.GetStart():], `\`)
}
