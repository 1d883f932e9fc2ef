package regex

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	shorthands = map[rune]string{'d': "digit", 's': "space", 'w': "word"}
	controls   = map[rune]rune{'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1b, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}
	bound      = regexp.MustCompile(`^(\d+)(?:,(\d*))?\}`)
	codePoint  = regexp.MustCompile(`^(?:u[0-9a-fA-F]{4}|U[0-9a-fA-F]{8}|x[0-9a-fA-F]+)`)
)

// translator rewrites one of PostgreSQL's advanced regular expressions in Go's syntax.
type translator struct {
	options
	rest       string
	out        strings.Builder
	repeatable bool // whether a quantifier may come next
	doubts     map[string]func(rune) bool
	words      *collation.Class // set if the pattern has a word boundary
}

func invalid(reason string) error {
	return sqlerr.New("2201B", "invalid regular expression: %s", reason)
}

func unsupported(what string) error { return sqlerr.Unsupported("%s in a regular expression", what) }

func (t *translator) next() rune {
	r, size := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[size:]
	return r
}

func (t *translator) take(prefix string) (found bool) {
	t.rest, found = strings.CutPrefix(t.rest, prefix)
	return found
}

func (t *translator) emit(text string, repeatable bool) {
	t.out.WriteString(text)
	t.repeatable = repeatable
}

func (t *translator) token() error {
	switch r := t.next(); {
	case r == '\\':
		return t.escape()
	case r == '[':
		return t.bracket()
	case r == '(' && t.take("?:"):
		t.emit("(?:", false)
	case r == '(' && t.take("?"):
		return unsupported("lookahead, lookbehind or an embedded option")
	case r == '*' || r == '+' || r == '?':
		return t.quantifier(string(r))
	case r == '{' && t.rest != "" && '0' <= t.rest[0] && t.rest[0] <= '9':
		return t.counted()
	case strings.ContainsRune("(|^$", r):
		t.emit(string(r), false)
	case r == ')' || r == '.':
		t.emit(string(r), true)
	default:
		t.emit("["+t.forms(r)+"]", true)
	}
	return nil
}

func (t *translator) quantifier(text string) error {
	if !t.repeatable {
		return invalid("quantifier operand invalid")
	}
	if t.take("?") {
		text += "?"
	}
	t.emit(text, false)
	return nil
}

func (t *translator) counted() error {
	const largest = 255
	parts := bound.FindStringSubmatch(t.rest)
	if parts == nil {
		return invalid("invalid repetition count(s)")
	}
	t.rest = t.rest[len(parts[0]):]
	least, _ := strconv.Atoi(parts[1])
	most, _ := strconv.Atoi(parts[2])
	switch {
	case max(least, most) > largest:
		return invalid("invalid repetition count(s)")
	case parts[2] != "":
		return t.quantifier(fmt.Sprintf("{%d,%d}", least, most))
	default:
		return t.quantifier(fmt.Sprintf("{%d%s", least, parts[0][len(parts[1]):]))
	}
}

func (t *translator) class(name string) (string, error) {
	if t.ignoreCase && (name == "upper" || name == "lower") {
		name = "alpha"
	}
	class := t.use(name)
	if class == nil {
		return "", invalid("invalid character class")
	}
	var set strings.Builder
	for _, run := range class.Ranges {
		set.WriteString(literal(run[0]) + "-" + literal(run[1]))
	}
	return set.String(), nil
}

// use gives the class of a name, or nil, and notes its doubts.
func (t *translator) use(name string) *collation.Class {
	class := t.letters.Class(name)
	if class != nil && class.Doubtful != nil {
		t.doubts[name] = class.Doubtful
	}
	return class
}

// shorthand reads the letter of \d, \s, \w or an opposite, if one is next.
func (t *translator) shorthand() (set string, negated, found bool) {
	r, _ := utf8.DecodeRuneInString(t.rest)
	name, found := shorthands[unicode.ToLower(r)]
	if !found {
		return "", false, false
	}
	set, _ = t.class(name)
	return set, unicode.IsUpper(t.next()), true
}

func (t *translator) escape() error {
	switch set, negated, found := t.shorthand(); {
	case found && negated:
		t.emit("[^"+set+"]", true)
	case found:
		t.emit("["+set+"]", true)
	case t.take("A"):
		t.emit(`\A`, false)
	case t.take("Z"):
		t.emit(`\z`, false)
	case t.rest != "" && wordEdges[rune(t.rest[0])] != "":
		t.emit(wordEdges[t.next()], false)
		t.words = t.use("word")
	default:
		r, err := t.escapedCharacter()
		t.emit("["+t.forms(r)+"]", true)
		return err
	}
	return nil
}

func literal(r rune) string {
	if r >= utf8.RuneSelf && utf8.ValidRune(r) {
		return string(r)
	}
	return fmt.Sprintf(`\x{%x}`, r)
}

func (t *translator) escapedCharacter() (rune, error) {
	if digits := codePoint.FindString(t.rest); digits != "" {
		t.rest = t.rest[len(digits):]
		code, _ := strconv.ParseInt(digits[1:], 16, 32)
		return rune(code), nil
	}
	if t.rest == "" {
		return 0, invalid(`invalid escape \ sequence`)
	}
	switch r := t.next(); {
	case controls[r] != 0:
		return controls[r], nil
	case strings.ContainsRune("0123456789cmMY", r):
		return 0, unsupported(`\` + string(r))
	case r < utf8.RuneSelf && unicode.IsLetter(r):
		return 0, invalid(`invalid escape \ sequence`)
	default:
		return r, nil
	}
}

func (t *translator) bracket() error {
	t.out.WriteByte('[')
	if t.take("^") {
		if t.out.WriteByte('^'); t.dotStopsAtNewline {
			t.out.WriteString(`\n-\n`)
		}
	}
	for first := true; first || !t.take("]"); first = false {
		if t.rest == "" {
			return invalid("brackets [] not balanced")
		}
		item, err := t.bracketRange(first)
		if err != nil {
			return err
		}
		t.out.WriteString(item)
	}
	t.emit("]", true)
	return nil
}

// atDash reports whether the dash of a range is next.
func (t *translator) atDash() bool {
	return strings.HasPrefix(t.rest, "-") && !strings.HasPrefix(t.rest, "-]") && t.rest != "-"
}

// bracketRange reads an item, or two characters with a dash between them.
func (t *translator) bracketRange(first bool) (string, error) {
	errRange := invalid("invalid character range")
	if !first && t.atDash() {
		return "", errRange
	}
	low, set, err := t.bracketItem()
	switch {
	case err != nil || set != "":
		return set, err
	case !t.atDash():
		return t.forms(low), nil
	}
	t.take("-")
	high, set, err := t.bracketItem()
	switch {
	case err != nil:
		return "", err
	case set != "" || high < low:
		return "", errRange
	}
	return t.span(low, high), nil
}

// complement gives the ranges that a set lacks.
func complement(set string) (string, error) {
	others, err := syntax.Parse("[^"+set+"]", syntax.Perl)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	for run := range slices.Chunk(others.Rune, 2) {
		out.WriteString(literal(run[0]) + "-" + literal(run[1]))
	}
	return out.String(), nil
}

// bracketItem reads a class, or else a character.
func (t *translator) bracketItem() (r rune, set string, err error) {
	switch {
	case t.take("[.") || t.take("[=") || t.take("[:<") || t.take("[:>"):
		return 0, "", unsupported("a collating element or word bracket")
	case t.take("[:"):
		set, t.rest, _ = strings.Cut(t.rest, ":]")
		set, err = t.class(set)
		return 0, set, err
	case !t.take(`\`):
		return t.next(), "", nil
	}
	switch set, negated, found := t.shorthand(); {
	case negated:
		set, err = complement(set)
		return 0, set, err
	case found:
		return 0, set, nil
	}
	r, err = t.escapedCharacter()
	return r, "", err
}
