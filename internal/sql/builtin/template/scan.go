// Package template writes and reads dates, times and numbers by the templates of to_char.
package template

import (
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// maxTemplateBytes keeps the output, which is a few times longer, small.
const maxTemplateBytes = 4096

var errTooLong = sqlerr.New(sqlerr.ProgramLimitExceeded, "a template exceeds the limit of %d bytes", maxTemplateBytes)

// token is a keyword, or else literal text.
type token struct {
	keyword string // in upper case
	text    string // as it was written
	quoted  bool
}

// scan splits a template. A keyword may be in upper or lower case, and a name may be capitalised.
// Of keywords that begin alike, the longer must come first.
func scan(template string, keywords []string) iter.Seq[token] {
	return func(yield func(token) bool) {
		for rest, quoted := template, false; rest != ""; {
			t := token{quoted: quoted}
			if !quoted {
				t.keyword = keywordAt(rest, keywords)
			}
			if rest[0] == '"' {
				rest, quoted = rest[1:], !quoted
				continue
			}
			if len(rest) > 1 && rest[0] == '\\' && (quoted || rest[1] == '"') {
				rest = rest[1:]
			}
			_, size := utf8.DecodeRuneInString(rest)
			size = max(size, len(t.keyword))
			t.text, rest = rest[:size], rest[size:]
			if !yield(t) {
				return
			}
		}
	}
}

func keywordAt(s string, keywords []string) string {
	for _, keyword := range keywords {
		if len(s) < len(keyword) || s[0]|0x20 != keyword[0]|0x20 {
			continue
		}
		written, lower := s[:len(keyword)], strings.ToLower(keyword)
		if written == keyword || written == lower || isName(keyword) && written == keyword[:1]+lower[1:] {
			return keyword
		}
	}
	return ""
}

func isName(keyword string) bool {
	return keyword == "MONTH" || keyword == "MON" || keyword == "DAY" || keyword == "DY"
}
