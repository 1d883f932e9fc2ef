package builtin

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxNormalizedBytes keeps a result within value.MaxBytes, since a character can grow elevenfold.
const maxNormalizedBytes = 1 << 20

var normalForms = map[string]norm.Form{"NFC": norm.NFC, "NFD": norm.NFD, "NFKC": norm.NFKC, "NFKD": norm.NFKD}

var errRareNormalForm = sqlerr.Unsupported("the normal form of a text with a character that releases of Unicode treat differently, or with a very long run of marks,")

func defineNormalForms(r *registry) {
	for _, more := range []string{"", ", text"} {
		r.def("normalize(text"+more+") text", normalize)
		r.def("is_normalized(text"+more+") bool", func(a []value.Value) (value.Value, error) {
			normal, err := normalize(a)
			return value.Bool(normal.Str() == a[0].Str()), err
		})
	}
}

func normalize(args []value.Value) (value.Value, error) {
	text, name := args[0].Str(), optional(args, 1, value.Text("NFC")).Str()
	form, known := normalForms[strings.ToUpper(name)]
	switch {
	case !known:
		return value.Null, invalidParameter("invalid normalization form: %s", value.Excerpt(name))
	case len(text) > maxNormalizedBytes:
		return value.Null, errTooComplex
	case strings.ContainsFunc(text, normalFormVaries):
		return value.Null, errRareNormalForm
	}
	const joiner = "\u034f" // The library puts one after every 30 marks, and PostgreSQL does not.
	normal := form.String(text)
	if strings.Count(normal, joiner) != strings.Count(text, joiner) {
		return value.Null, errRareNormalForm
	}
	return value.Text(normal), nil
}

var (
	inUnicode15 = rangetable.Assigned("15.0.0")
	// marksOfUnicode15 are its new characters that combine or decompose. PostgreSQL 15 has Unicode 14.
	marksOfUnicode15 = &unicode.RangeTable{R32: []unicode.Range32{
		{Lo: 0x10efd, Hi: 0x10eff, Stride: 1}, {Lo: 0x11f41, Hi: 0x11f42, Stride: 1}, {Lo: 0x1e030, Hi: 0x1e08f, Stride: 1}, {Lo: 0x1e4ec, Hi: 0x1e4ef, Stride: 1},
	}}
)

// normalFormVaries relies on Unicode's promise that a character's normal forms never change once it is assigned.
func normalFormVaries(r rune) bool {
	isEmoji := 0x1f300 <= r && r <= 0x1faff
	return r > unicode.MaxLatin1 && !isEmoji && (!unicode.Is(inUnicode15, r) || unicode.Is(marksOfUnicode15, r))
}
