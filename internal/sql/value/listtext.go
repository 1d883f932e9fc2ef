package value

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// MaxDimensions is PostgreSQL's limit on the dimensions of an array.
const MaxDimensions = 6

// ErrTooManyDimensions is the error for an array beyond MaxDimensions.
var ErrTooManyDimensions = sqlerr.New(sqlerr.ProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed (%d)", MaxDimensions)

// AppendNested writes an array's elements with each dimension between the two brackets.
func AppendNested(dst []byte, v Value, brackets string, element func([]byte, Value) []byte) []byte {
	if v.n == 0 {
		return append(dst, brackets...)
	}
	dimensions := v.Dimensions()
	// boundaries counts the dimensions that begin at the element with index i.
	boundaries := func(i int) (count int) {
		for d := len(dimensions) - 1; d >= 0 && i%dimensions[d].Length == 0; d-- {
			i /= dimensions[d].Length
			count++
		}
		return count
	}
	i := 0
	for e := range v.All() {
		if i > 0 {
			dst = append(dst, ',')
		}
		for range boundaries(i) {
			dst = append(dst, brackets[0])
		}
		dst = element(dst, e)
		i++
		for range boundaries(i) {
			dst = append(dst, brackets[1])
		}
	}
	return dst
}

func (s *Style) arrayText(v Value) []byte {
	var bounds []byte
	shifted := false
	if v.aux != 0 {
		for _, d := range v.Dimensions() {
			bounds = fmt.Appendf(bounds, "[%d:%d]", d.Lower, d.Lower+d.Length-1)
			shifted = shifted || d.Lower != 1
		}
	}
	text := make([]byte, 0, 2*len(v.s)+2)
	if shifted {
		text = append(append(text, bounds...), '=')
	}
	return AppendNested(text, v, "{}", func(dst []byte, element Value) []byte {
		item := s.Text(element)
		if !element.IsNull() && strings.EqualFold(item, "null") || needsQuotes(item, "{}") {
			return appendQuoted(dst, item, func(byte) byte { return '\\' })
		}
		return append(dst, item...)
	})
}

func (s *Style) recordText(v Value) []byte {
	text := []byte{'('}
	for i, field := range v.Elements() {
		if i > 0 {
			text = append(text, ',')
		}
		text = s.appendField(text, field)
	}
	return append(text, ')')
}

// appendField writes a field of a record or a bound of a range.
func (s *Style) appendField(dst []byte, field Value) []byte {
	switch item := s.Text(field); {
	case field.IsNull():
		return dst
	case needsQuotes(item, "()"):
		return appendQuoted(dst, item, func(c byte) byte { return c })
	default:
		return append(dst, item...)
	}
}

// CheckList fails if a computed array or record of these values would be too large. It counts the
// text of lists within it, in which each level of nesting doubles the quotes.
func CheckList(values []Value) error {
	total := 0
	for _, v := range values {
		size := Null.Size() + v.textBytes()
		if v.kind == KindArray || v.kind == KindRecord {
			size, _ = quotedSize(v)
		}
		if total += size; total > MaxBytes {
			return ErrTooLarge
		}
	}
	return nil
}

// quotedSize estimates a value's text as an element of a list, and counts the bytes of it that the
// next level must escape. Neither count goes far beyond MaxBytes.
func quotedSize(v Value) (size, escapes int) {
	if v.kind != KindArray && v.kind != KindRecord {
		escapes = strings.Count(v.s, `"`) + strings.Count(v.s, `\`)
		return Null.Size() + v.textBytes() + escapes, 2*escapes + 2
	}
	for element := range v.All() {
		s, e := quotedSize(element)
		if size, escapes = size+s, escapes+e; size > MaxBytes {
			return size, 0
		}
	}
	return size + escapes, 2*escapes + 2
}

func needsQuotes(s, brackets string) bool {
	return s == "" || strings.ContainsAny(s, "\",\\ \t\n\r\v\f") || strings.ContainsAny(s, brackets)
}

func appendQuoted(dst []byte, s string, escape func(byte) byte) []byte {
	dst = append(dst, '"')
	for i := range len(s) {
		if s[i] == '"' || s[i] == '\\' {
			dst = append(dst, escape(s[i]))
		}
		dst = append(dst, s[i])
	}
	return append(dst, '"')
}

// arrayParser reads an array literal.
type arrayParser struct {
	style      *Style
	text, rest string
	element    Type
	elements   []Value
	size       int
	depth      int  // at which the elements stand, or 0 before the first
	uneven     bool // Some stand at another depth.
	lengths    [MaxDimensions]int
	measured   [MaxDimensions]bool
}

func (s *Style) parseArray(element Type, text string) (Value, error) {
	p := arrayParser{style: s, text: text, rest: text, element: element}
	declared, ok := p.bounds()
	if slices.ContainsFunc(declared, func(d Dimension) bool { return d.Length < 1 }) {
		return Null, sqlerr.New("2202E", "upper bound cannot be less than lower bound")
	}
	if !ok || !p.take('{') {
		return Null, p.malformed()
	}
	if err := p.list(1); err != nil {
		return Null, err
	}
	if skipSpace(p.rest) != "" || declared != nil && len(declared) != p.depth {
		return Null, p.malformed()
	}
	if p.depth > 1 && len(p.elements) == 0 && !s.Since(17) {
		return Null, errOlderArray
	}
	dimensions := make([]Dimension, p.depth)
	for i := range dimensions {
		dimensions[i] = Dimension{Lower: 1, Length: p.lengths[i]}
		if declared != nil {
			dimensions[i] = declared[i]
			if declared[i].Length != p.lengths[i] {
				return Null, p.malformed()
			}
		}
	}
	return ShapedArray(dimensions, p.elements), nil
}

var errOlderArray = sqlerr.Unsupported("an array literal with empty or uneven inner lists, before PostgreSQL 17,")

func (p *arrayParser) malformed() error {
	if p.uneven && !p.style.Since(17) {
		return errOlderArray
	}
	return sqlerr.New(sqlerr.InvalidText, "malformed array literal: %s", Excerpt(p.text))
}

func (p *arrayParser) take(c byte) bool {
	if p.rest = skipSpace(p.rest); p.rest == "" || p.rest[0] != c {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

// bounds reads a prefix such as "[0:2]=".
func (p *arrayParser) bounds() (declared []Dimension, ok bool) {
	for p.take('[') {
		inside, rest, closed := strings.Cut(p.rest, "]")
		p.rest = rest
		low, high, both := strings.Cut(inside, ":")
		if !both {
			low, high = "1", low
		}
		lower, lowErr := strconv.ParseInt(low, 10, 32)
		upper, highErr := strconv.ParseInt(high, 10, 32)
		if !closed || lowErr != nil || highErr != nil || upper == math.MaxInt32 || len(declared) == MaxDimensions {
			return nil, false
		}
		declared = append(declared, Dimension{Lower: int(lower), Length: int(upper - lower + 1)})
	}
	return declared, declared == nil || p.take('=')
}

// list reads what follows an opening brace.
func (p *arrayParser) list(depth int) error {
	if depth > MaxDimensions {
		return ErrTooManyDimensions
	}
	length := 0
	for ; !p.take('}'); length++ {
		var err error
		switch {
		case length > 0 && !p.take(','):
			err = p.malformed()
		case p.take('{'):
			err = p.list(depth + 1)
		default:
			err = p.item(depth)
		}
		if err != nil {
			return err
		}
	}
	if p.measured[depth-1] && p.lengths[depth-1] != length || length == 0 && !p.reach(depth) {
		return p.malformed()
	}
	p.lengths[depth-1], p.measured[depth-1] = length, true
	return nil
}

// reach reports whether the innermost lists can be at depth.
func (p *arrayParser) reach(depth int) bool {
	if p.depth == 0 {
		p.depth = depth
	}
	p.uneven = p.depth != depth
	return !p.uneven
}

func (p *arrayParser) item(depth int) error {
	token, literal, ok := p.token()
	if !ok || !p.reach(depth) {
		return p.malformed()
	}
	element := Null
	if literal || !strings.EqualFold(token, "null") {
		var err error
		if element, err = p.style.Parse(p.element, token); err != nil {
			return err
		}
	} else if p.style.NoArrayNulls {
		// Stored text has it for a true NULL all the same.
		return sqlerr.Unsupported("NULL in an array literal, with array_nulls off,")
	}
	if p.size += element.textBytes(); p.size > len(p.text)+MaxBytes {
		return ErrTooLarge
	}
	p.elements = append(p.elements, element)
	return nil
}

// token reads an element's text, which is literal if it had quotes or escapes.
func (p *arrayParser) token() (token string, literal, ok bool) {
	quoted := p.take('"')
	var text []byte
	significant := 0 // the length without unquoted trailing space
	for i := 0; i < len(p.rest); i++ {
		switch c := p.rest[i]; {
		case c == '\\' && i+1 < len(p.rest):
			i++
			text = append(text, p.rest[i])
			significant, literal = len(text), true
		case quoted && c == '"':
			p.rest = p.rest[i+1:]
			return string(text), true, true
		case !quoted && strings.IndexByte(`,{}"`, c) >= 0:
			p.rest = p.rest[i:]
			return string(text[:significant]), literal, significant > 0 && (c == ',' || c == '}')
		default:
			text = append(text, c)
			if !isSpace(c) {
				significant = len(text)
			}
		}
	}
	return "", false, false
}

// SplitRecord gives the text of each of a composite value's fields, or NULL where nothing is written.
func SplitRecord(text string, count int) ([]Value, error) {
	rest, ok := strings.CutPrefix(skipSpace(text), "(")
	fields := make([]Value, count)
	for i := 0; i < count && ok; i++ {
		if i > 0 {
			rest, ok = strings.CutPrefix(rest, ",")
		}
		fields[i], rest = cutField(rest, ",)")
	}
	if !ok || !strings.HasPrefix(rest, ")") || skipSpace(rest[1:]) != "" {
		return nil, sqlerr.New(sqlerr.InvalidText, "malformed record literal: %s", Excerpt(text))
	}
	return fields, nil
}
