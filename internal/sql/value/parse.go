package value

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

const notInRepertoire sqlerr.Code = "22021"

// Parse reads a value in the Plain style.
func Parse(t Type, text string) (Value, error) { return Plain.Parse(t, text) }

// Parse is PostgreSQL's input function for t, with t's modifier applied. It accepts any label for
// an enum. The value may share memory with text.
func (s *Style) Parse(t Type, text string) (Value, error) {
	if err := CheckText(text); err != nil {
		return Null, err
	}
	if t.Array {
		return s.parseArray(t.Element(), text)
	}
	v, err := s.parseScalar(t, text)
	if err != nil {
		return Null, err
	}
	return Fit(t, v)
}

// ParseParameter reads a subscriber's parameter. A zero byte, `\x` and hexadecimal digits are bytes
// whose type the client does not know: a bytea's value, or another type's text.
func (s *Style) ParseParameter(t Type, text string) (Value, error) {
	digits, areBytes := strings.CutPrefix(text, "\x00\\x")
	if !areBytes {
		return s.Parse(t, text)
	}
	bytes, err := DecodeHex(digits)
	if err != nil || t.Base == BaseBytea && !t.Array {
		return bytes, err
	}
	return s.Parse(t, bytes.Str())
}

// CheckText refuses what no string may hold: a zero byte, or bytes that are not UTF-8.
func CheckText(s string) error {
	if strings.IndexByte(s, 0) >= 0 || !utf8.ValidString(s) {
		return sqlerr.New(notInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	return nil
}

func (s *Style) parseScalar(t Type, text string) (Value, error) {
	// Digits could not be grouped, or have another base.
	if !s.Since(16) && BoundsOf(t.Base) == "" && t.Base != BaseOpaque && Reading(t)&Release16 != 0 && strings.ContainsAny(text, "_xXoObB") {
		if _, err := s.parseScalar(t, text[:strings.IndexAny(text, "_xXoObB")]); err != nil && sqlerr.From(err).Code == sqlerr.NumericValueOutOfRange {
			return Null, err
		}
		return Null, invalidText(t.String(), text)
	}
	switch t.Kind() {
	case KindRange:
		return parseRange(t.Base, text, s.parseScalar)
	case KindMultirange:
		return parseMultirange(t.Base, text, s.parseScalar)
	}
	switch t.Base {
	case BaseOpaque:
		return s.parseOpaque(t, text)
	case BaseBool:
		return parseBool(text)
	case BaseInt2:
		return parseInt(t, text, 16)
	case BaseInt4:
		return parseInt(t, text, 32)
	case BaseInt8:
		return parseInt(t, text, 64)
	case BaseFloat4:
		return parseFloat(t, text, 32)
	case BaseFloat8:
		return parseFloat(t, text, 64)
	case BaseNumeric:
		return parseNumeric(text)
	case BaseChar:
		return Char(text), nil
	case BaseCIText:
		return s.Folding.CIText(text), nil
	case BaseName:
		return Text(clipName(text)), nil
	case BaseBytea:
		return parseBytea(text)
	case BaseUUID:
		return parseUUID(text)
	case BaseDate, BaseTime, BaseTimestamp, BaseTimestampTZ:
		return s.parseMoment(t, text)
	case BaseInterval:
		return s.parseInterval(text, t.Mod-1)
	case BaseJSON:
		return JSON(text), checkJSON(text)
	case BaseJSONB:
		return ParseJSONB(text)
	case BaseRecord:
		return Null, sqlerr.Unsupported("input of anonymous composite types")
	case BaseJSONPath:
		_, printed, err := ParsePath(text)
		return Text(printed), err
	case BaseTSVector:
		printed, err := lexeme.ParseVector(text, s.LongestWord())
		return Text(printed), err
	case BaseTSQuery:
		return TSQuery(lexeme.Syntax{LongestWord: s.LongestWord()}.Parse(text))
	default:
		return Text(text), nil
	}
}

func invalidText(typeName, text string) error {
	return sqlerr.New(sqlerr.InvalidText, "invalid input syntax for type %s: %s", typeName, Excerpt(text))
}

func isSpace(c byte) bool { return c == ' ' || '\t' <= c && c <= '\r' }
func isDigit(c byte) bool { return '0' <= c && c <= '9' }
func isAlpha(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }

// cutWhile splits s before its first byte that fails the test.
func cutWhile(s string, test func(byte) bool) (head, rest string) {
	i := 0
	for i < len(s) && test(s[i]) {
		i++
	}
	return s[:i], s[i:]
}

func skipSpace(s string) string {
	for s != "" && isSpace(s[0]) {
		s = s[1:]
	}
	return s
}

func trimSpace(s string) string {
	for s != "" && isSpace(s[len(s)-1]) {
		s = s[:len(s)-1]
	}
	return skipSpace(s)
}

func cutSign(s string) (rest string, negative bool) {
	if s != "" && (s[0] == '-' || s[0] == '+') {
		return s[1:], s[0] == '-'
	}
	return s, false
}

func isInfinity(s string) bool {
	return strings.EqualFold(s, "infinity") || strings.EqualFold(s, "inf")
}

func parseBool(text string) (Value, error) {
	switch strings.ToLower(trimSpace(text)) {
	case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1":
		return True, nil
	case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0":
		return False, nil
	}
	return Null, invalidText("boolean", text)
}

func parseBytea(text string) (Value, error) {
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex {
		return DecodeHex(digits)
	}
	return DecodeEscapes(text)
}

// DecodeHex reads bytes from pairs of hexadecimal digits, with any space between the pairs.
func DecodeHex(digits string) (Value, error) {
	decoded := make([]byte, 0, len(digits)/2)
	for run := range strings.FieldsSeq(digits) {
		var err error
		if decoded, err = hex.AppendDecode(decoded, []byte(run)); err != nil {
			return Null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid hexadecimal data")
		}
	}
	return Bytes(string(decoded)), nil
}

// DecodeEscapes reads bytes in bytea's escape format.
func DecodeEscapes(text string) (Value, error) {
	var decoded strings.Builder
	for {
		plain, rest, escaped := strings.Cut(text, `\`)
		decoded.WriteString(plain)
		if !escaped {
			return Bytes(decoded.String()), nil
		}
		if strings.HasPrefix(rest, `\`) {
			decoded.WriteByte('\\')
			text = rest[1:]
			continue
		}
		octal, err := strconv.ParseUint(rest[:min(3, len(rest))], 8, 64)
		if err != nil || len(rest) < 3 || octal > math.MaxUint8 {
			return Null, sqlerr.New(sqlerr.InvalidText, "invalid input syntax for type bytea")
		}
		decoded.WriteByte(byte(octal))
		text = rest[3:]
	}
}

// parseUUID accepts braces, and a hyphen after any group of four digits.
func parseUUID(text string) (Value, error) {
	s := text
	if len(s) > 2 && s[0] == '{' && s[len(s)-1] == '}' {
		s = s[1 : len(s)-1]
	}
	var id [16]byte
	for i := 0; i < len(id); i += 2 {
		if i > 0 {
			s = strings.TrimPrefix(s, "-")
		}
		if len(s) < 4 {
			return Null, invalidText("uuid", text)
		}
		if _, err := hex.Decode(id[i:], []byte(s[:4])); err != nil {
			return Null, invalidText("uuid", text)
		}
		s = s[4:]
	}
	if s != "" {
		return Null, invalidText("uuid", text)
	}
	return UUID(id), nil
}
