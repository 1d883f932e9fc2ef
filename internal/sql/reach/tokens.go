package reach

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

// maxNameBytes is where PostgreSQL cuts a name.
const maxNameBytes = 63

// token is a piece of SQL or PL/pgSQL. PostgreSQL's own scanner takes a call into C and a protobuf for each text,
// which is too slow for all policies at each migration.
type token struct {
	// name is set for a name or a keyword, as SQL reads it.
	name string
	// syntax is a name without quotes, one sign, or literal.
	syntax string
}

const literal = "'"

var dollarQuote = regexp.MustCompile(`^\$([A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$`)

// tokens gives the empty token for any place outside it.
type tokens []token

func (ts tokens) at(i int) token {
	if i < 0 || i >= len(ts) {
		return token{}
	}
	return ts[i]
}

// scan takes any text, and leaves out comments.
func scan(text string) (ts tokens) {
	for text != "" {
		n, c := 1, text[0]
		switch {
		case c <= ' ':
		case strings.HasPrefix(text, "--"):
			n = lengthUntil(text, func(c byte) bool { return c == '\n' || c == '\r' })
		case strings.HasPrefix(text, "/*"):
			n = commentLength(text)
		case c == '\'':
			n, ts = quotedLength(text, false), append(ts, token{syntax: literal})
		case (c == 'e' || c == 'E') && strings.HasPrefix(text[1:], "'"):
			n, ts = 1+quotedLength(text[1:], true), append(ts, token{syntax: literal})
		case c == '"':
			n = quotedLength(text, false)
			ts = append(ts, token{name: cut(strings.ReplaceAll(strings.TrimSuffix(text[1:n], `"`), `""`, `"`))})
		case c == '$' && dollarQuote.MatchString(text):
			quote := dollarQuote.FindString(text)
			_, rest, _ := strings.Cut(text[len(quote):], quote)
			n, ts = len(text)-len(rest), append(ts, token{syntax: literal})
		case isDigit(c):
			n, ts = lengthUntil(text, func(c byte) bool { return !isDigit(c) && c != '.' }), append(ts, token{syntax: literal})
		case isLetter(c):
			n = lengthUntil(text, func(c byte) bool { return !isLetter(c) && !isDigit(c) && c != '$' })
			name := cut(strings.Map(lowerASCII, text[:n]))
			ts = append(ts, token{name: name, syntax: name})
		default:
			ts = append(ts, token{syntax: text[:1]})
		}
		text = text[n:]
	}
	return ts
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isLetter(c byte) bool { return c == '_' || c >= utf8.RuneSelf || 'a' <= c|0x20 && c|0x20 <= 'z' }

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

func cut(name string) string {
	if len(name) <= maxNameBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxNameBytes], "")
}

func lengthUntil(text string, ends func(byte) bool) (n int) {
	for n < len(text) && !ends(text[n]) {
		n++
	}
	return n
}

// quotedLength takes a text that begins with its quote.
func quotedLength(text string, escapes bool) int {
	for i := 1; i < len(text); i++ {
		switch {
		case escapes && text[i] == '\\', text[i] == text[0] && strings.HasPrefix(text[i+1:], text[:1]):
			i++
		case text[i] == text[0]:
			return i + 1
		}
	}
	return len(text)
}

func commentLength(text string) int {
	for i, depth := 0, 0; i+1 < len(text); i++ {
		switch text[i : i+2] {
		case "/*":
			i, depth = i+1, depth+1
		case "*/":
			if i, depth = i+1, depth-1; depth == 0 {
				return i + 1
			}
		}
	}
	return len(text)
}
