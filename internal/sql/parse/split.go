package parse

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
)

// Piece is a statement of a script, without the comments around it.
type Piece struct {
	// Offset is where SQL starts in the script, in bytes.
	Offset int
	SQL    string
}

// Split cuts a script at its semicolons without parsing it, so that one bad statement hides no
// other. If a token cannot be read, as with a quote that is never closed, the last piece is all
// the rest, and parsing it gives that error.
func Split(script string) ([]Piece, error) {
	tokens, err := scanScript(script)
	if err != nil {
		return nil, err
	}
	var pieces []Piece
	start, end := -1, 0
	finish := func() {
		if start >= 0 {
			pieces = append(pieces, Piece{Offset: start, SQL: script[start:end]})
		}
		start = -1
	}
	for i, token := range tokens {
		switch token.GetToken() {
		case pg.Token_SQL_COMMENT, pg.Token_C_COMMENT:
		case pg.Token_ASCII_59:
			finish()
		default:
			if start < 0 {
				start = int(token.GetStart())
			}
			// The scanner gives no reliable end for some quoted tokens.
			end = len(script)
			if i+1 < len(tokens) {
				end = int(tokens[i+1].GetStart())
			}
			end = len(strings.TrimRight(script[:end], " \t\r\n\f"))
		}
	}
	finish()
	return pieces, nil
}

// scanScript gives one last token for all from the first that cannot be read.
func scanScript(script string) ([]*pg.ScanToken, error) {
	if err := guardScanner(script, MaxScriptBytes); err != nil {
		return nil, err
	}
	readable := len(script)
	scanned, err := pg.Scan(script)
	for err != nil {
		failure, ok := errors.AsType[*parser.Error](err)
		if !ok || failure.Cursorpos < 1 {
			return nil, syntaxError(err)
		}
		// The position counts characters from 1. If it lies inside a token, the next scan finds its start.
		before := []rune(script[:readable])
		readable = len(string(before[:min(failure.Cursorpos, len(before))-1]))
		scanned, err = pg.Scan(script[:readable])
	}
	tokens := scanned.GetTokens()
	if readable < len(script) {
		tokens = append(tokens, &pg.ScanToken{Start: int32(readable)})
	}
	return tokens, nil
}
