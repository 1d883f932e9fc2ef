package collation

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// numericKeyword ends the name of an ICU locale in which "file 9" comes before "file 10".
var numericKeyword = regexp.MustCompile(`(_u_kn(_true)?|@colnumeric=yes)$`)

// maxDigits is where ICU cuts a number in two.
const maxDigits = 254

var errNumber = sqlerr.Unsupported("ordering numerals beyond ASCII, or over %d digits, in a numeric ICU locale", maxDigits)

// startsWithNumber also matches a character that only holds a digit, as that for a square metre does.
func startsWithNumber(text string) bool {
	r, _ := utf8.DecodeRuneInString(text)
	return unicode.IsNumber(r) || r >= utf8.RuneSelf && strings.ContainsFunc(string(norm.NFKD.PropertiesString(text).Decomposition()), unicode.IsNumber)
}

// numberWeights takes the run of digits that a text starts with. The length is zero if it cannot.
func (t *icuTable) numberWeights(text string) (w weights, length int) {
	length = len(text) - len(strings.TrimLeft(text, "0123456789"))
	if length > maxDigits {
		return w, 0
	}
	digits := strings.TrimLeft(text[:length], "0")
	w, _ = t.find("0")
	w[0] += string([]byte{byte(len(digits))}) + digits
	return w, length
}
