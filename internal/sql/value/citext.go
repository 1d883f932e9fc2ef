package value

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

// Folding is how citext ignores case, which follows the database's locale.
type Folding int32

// The foldings. Tables hold citext under SimpleFolding, and a plan that needs another converts it.
const (
	SimpleFolding Folding = iota
	ASCIIFolding
	FullFolding
	TurkishFolding
)

// CIText makes a string whose case does not count.
func (f Folding) CIText(s string) Value {
	if f == SimpleFolding {
		return CIText(s)
	}
	return Value{kind: KindLocalCIText, aux: int32(f), s: s}
}

// IsCIText reports whether case does not count in the value.
func (v Value) IsCIText() bool { return v.kind == KindCIText || v.kind == KindLocalCIText }

// Folded is the text by which citext is compared.
func (v Value) Folded() string { return Folding(v.aux).Lower(v.s) }

// Lower puts text in lower case.
func (f Folding) Lower(s string) string {
	switch f {
	case ASCIIFolding:
		return strings.Map(lowerASCII, s)
	case FullFolding:
		if strings.ContainsAny(s, "İΣ") { // Only these have special cases.
			return cases.Lower(language.Und).String(s)
		}
	case TurkishFolding:
		return strings.ToLowerSpecial(unicode.TurkishCase, s)
	}
	return strings.ToLower(s)
}
