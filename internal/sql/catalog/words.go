package catalog

import (
	"iter"
	"strings"
	"unicode/utf8"
)

// maxNameBytes is where PostgreSQL cuts a name.
const maxNameBytes = 63

// Words gives all that may be a name in the function's body, also within its strings, and with repeats.
//
// PostgreSQL resolves those names at each call, so they may stand for nothing. The reader of the log can only search for an
// object that came and went under a name that it knows of. It takes these, and planning notes the absence of any other.
func (f *Function) Words() iter.Seq[string] {
	return func(yield func(string) bool) {
		for word := range strings.FieldsFuncSeq(f.Body, endsIdentifier) {
			if !yield(cutName(strings.Map(lowerASCII, word))) {
				return
			}
		}
		for operator := range strings.FieldsFuncSeq(f.Body, endsOperator) {
			if !yield(cutName(operator)) {
				return
			}
		}
		// A lone quote in a comment or a string hides which pieces are the quoted ones, so each counts.
		for piece := range strings.SplitSeq(f.Body, `"`) {
			if piece != "" && len(piece) <= maxNameBytes && len(piece) < len(f.Body) && !yield(piece) {
				return
			}
		}
	}
}

// AnyBuiltName stands, in a doubt, for all names that a function's body may use and that are not among its Words.
const AnyBuiltName = "any built name"

// BuildsNames reports whether a query may call the function, and that may use a name which is not among its Words.
func (f *Function) BuildsNames() bool {
	if f.Unsupported != "" {
		return false
	}
	for word := range f.Words() {
		if word == "execute" {
			return true
		}
	}
	return strings.Contains(f.Body, `&"`) || strings.Contains(f.Body, `""`)
}

// NoteBuiltName records that nothing has a name which a body uses, and which is not among its Words.
func (c *Catalog) NoteBuiltName() { c.consult(AnyBuiltName) }

func endsIdentifier(r rune) bool {
	letter := lowerASCII(r)
	return r < utf8.RuneSelf && r != '_' && r != '$' && (r < '0' || r > '9') && (letter < 'a' || letter > 'z')
}

func endsOperator(r rune) bool { return !strings.ContainsRune("+-*/<>=~!@#%^&|`?", r) }

func lowerASCII(r rune) rune {
	if r >= 'A' && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

func cutName(name string) string {
	if len(name) <= maxNameBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxNameBytes], "")
}
