package value

import (
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// LTree makes a value of the extension ltree from labels with dots between them.
func LTree(path string) Value { return Value{kind: KindLTree, s: path} }

// plainPath matches what every locale and release reads alike, apart from hyphens.
var (
	plainPath = regexp.MustCompile(`^(?:[\w-]+(?:\.[\w-]+)*)?$`)
	longLabel = regexp.MustCompile(`[^.]{256}|[^\x00-\x7f]`)
)

func (s *Style) parseLTree(text string) (Value, error) {
	switch {
	case len(text) > 1<<16 || longLabel.MatchString(text):
		return Null, sqlerr.Unsupported("reading an ltree that is beyond ASCII or very long")
	case !plainPath.MatchString(text) || !s.Since(16) && strings.Contains(text, "-"):
		return Null, sqlerr.New(sqlerr.SyntaxError, "ltree syntax error")
	}
	return LTree(text), nil
}

// appendLTreeKey orders paths label by label.
func appendLTreeKey(dst []byte, path string) []byte {
	dst = append(dst, keyPresent)
	for _, c := range []byte(path) {
		if c == '.' {
			c = keyPresent
		}
		dst = append(dst, c)
	}
	return append(dst, keyEnd)
}
