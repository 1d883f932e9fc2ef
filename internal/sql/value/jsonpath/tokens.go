package jsonpath

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

type kind uint8

const (
	end kind = iota
	symbol
	word
	quoted
	number
	variable
)

type token struct {
	kind kind
	text string
}

const (
	blanks     = " \t\n\r\f"
	delimiters = `?%$.[]{}()|&!=<>@#,*:-+/\"` + blanks
)

var (
	decimal = regexp.MustCompile(`^(?:(?:0|[1-9]\d*)(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?`)
	pairs   = regexp.MustCompile(`^(?:&&|\|\||\*\*|[<>=!]=|<>)`)

	errSyntax = sqlerr.New(sqlerr.SyntaxError, "syntax error in jsonpath input")
)

// advance reads the next token. After an error, that is the end.
func (p *parser) advance() {
	p.rest = strings.TrimLeft(p.rest, blanks)
	switch digits := decimal.FindString(p.rest); {
	case p.rest == "" || p.err != nil:
		p.token = token{}
	case digits != "":
		p.token, p.rest = (token{number, digits}), p.rest[len(digits):]
		if p.bare() != "" {
			p.refuse("a number that is not plainly decimal") // Releases differ on these.
		}
	case strings.HasPrefix(p.rest, "/*"):
		p.refuse("a comment")
	case p.rest[0] == '"':
		p.token = token{quoted, p.unquote()}
	case strings.HasPrefix(p.rest, `$"`):
		p.rest = p.rest[1:]
		p.token = token{variable, p.unquote()}
	case p.rest[0] == '$':
		p.rest = p.rest[1:]
		if p.token = (token{variable, p.bare()}); p.token.text == "" {
			p.token = token{symbol, "$"}
		}
	default:
		if p.token = (token{word, p.bare()}); p.token.text == "" && p.err == nil {
			size := max(1, len(pairs.FindString(p.rest)))
			p.token, p.rest = token{symbol, strings.Replace(p.rest[:size], "<>", "!=", 1)}, p.rest[size:]
		}
	}
}

func (p *parser) bare() (text string) {
	size := strings.IndexAny(p.rest, delimiters)
	if size < 0 {
		size = len(p.rest)
	} else if p.rest[size] == '\\' {
		p.refuse("an escape outside quotes")
		return ""
	}
	text, p.rest = p.rest[:size], p.rest[size:]
	return text
}

func (p *parser) unquote() string {
	var text []byte
	for i := 1; i < len(p.rest); i++ {
		c := p.rest[i]
		if c == '"' {
			p.rest = p.rest[i+1:]
			return string(text)
		} else if c != '\\' || i+1 == len(p.rest) {
			text = append(text, c)
			continue
		}
		i++
		if short := strings.IndexByte("bfnrtv", p.rest[i]); short >= 0 {
			text = append(text, "\b\f\n\r\t\v"[short])
		} else if strings.IndexByte("ux\n", p.rest[i]) < 0 {
			text = append(text, p.rest[i])
		} else if code, _ := strconv.ParseUint((p.rest[i+1:] + "    ")[:4], 16, 16); p.rest[i] == 'u' && code != 0 && !utf16.IsSurrogate(rune(code)) {
			text, i = append(text, string(rune(code))...), i+4
		} else {
			p.refuse(`an escape such as \x, \u{…} or a surrogate`)
		}
	}
	p.fail(errSyntax)
	return ""
}
