package value

import (
	"fmt"
	"strings"
	"unicode"
)

// Folding is how citext ignores case, which follows the database's locale.
type Folding int32

// The foldings. Tables hold citext under SimpleFolding, and a plan that needs another converts it.
const (
	SimpleFolding Folding = iota
	ASCIIFolding
	FullFolding
	TurkishFolding
	// LoneSigmaFolding is FullFolding where LoneSigmas is unfixed.
	LoneSigmaFolding
)

// foldingBits hold one of those. The higher bits hold a Unicode.
const foldingBits = 8

// Under is f by the letters of a version of Unicode.
func (f Folding) Under(u Unicode) Folding {
	if u.Has(goUnicode) && !u.Has(160) { // These have the same pairs of cases.
		return f
	}
	return f | Folding(u)<<foldingBits
}

func (f Folding) split() (Folding, Unicode) { return f % (1 << foldingBits), Unicode(f >> foldingBits) }

func (f Folding) String() string {
	rules, u := f.split()
	name := [...]string{"simple", "ASCII", "full", "Turkish", "full with lone sigmas"}[rules]
	if u != 0 {
		name += fmt.Sprint(" Unicode ", u)
	}
	return name
}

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
	rules, u := f.split()
	return u.Convert(unicode.LowerCase, s, rules.lower)
}

func (f Folding) lower(s string) string {
	switch f {
	case ASCIIFolding:
		return strings.Map(lowerASCII, s)
	case FullFolding, LoneSigmaFolding:
		if strings.ContainsAny(s, "İΣ") { // Only these have special cases.
			return f.FullLower(s)
		}
	case TurkishFolding:
		return strings.ToLowerSpecial(unicode.TurkishCase, s)
	}
	return strings.ToLower(s)
}
