package builtin

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Prefix describes a test of a text, such as LIKE, that only texts with a certain start can pass.
type Prefix struct {
	// Fold, if set, is first applied to both the text and the pattern.
	Fold *Func
	// Of gives that start, from the pattern.
	Of *Func
}

// PrefixOf describes f(text, pattern), if it is such a test.
func PrefixOf(f *Func) (p Prefix, ok bool) {
	text := value.Of(value.BaseText)
	if len(f.Args) != 2 || f.Args[0] != text || f.Args[1] != text {
		return p, false
	}
	switch name, letters, localized := strings.Cut(f.Name, " "); {
	case name == "starts_with" || name == "^@":
		return p, true
	case name == "~~":
		return Prefix{Of: likePrefix}, true
	case name == "~~*" && localized:
		lower, err := Function("lower", []value.Type{text})
		return Prefix{Fold: lower.under(collation.Letters(letters)), Of: likePrefix}, err == nil
	default:
		return p, false
	}
}

var likePrefix = &Func{Name: "prefix", Result: value.Of(value.BaseText), Strict: true, Infallible: true, Eval: unary(literalStart)}

// literalStart is what a LIKE pattern has before its first wildcard, without escapes.
func literalStart(pattern value.Value) (value.Value, error) {
	var start strings.Builder
	for rest := pattern.Str(); ; {
		end := strings.IndexAny(rest, `%_\`)
		if end < 0 {
			return value.Text(start.String() + rest), nil
		}
		if start.WriteString(rest[:end]); rest[end] != '\\' || end == len(rest)-1 {
			return value.Text(start.String()), nil
		}
		start.WriteByte(rest[end+1])
		rest = rest[end+2:]
	}
}
