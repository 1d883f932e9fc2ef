package value

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL reads a number from the left, and reports the first fault that it meets. So a malformed text
// is out of range if its well-formed start is. These find that start.
var (
	leadingInteger = regexp.MustCompile(`^(?i:0x(_?[0-9a-f])+|0o(_?[0-7])+|0b(_?[01])+|\d(_?\d)*)`)
	leadingFloat   = regexp.MustCompile(`^[+-]?(?i:0x([0-9a-f]+\.?|\.[0-9a-f])[0-9a-f]*(p[+-]?\d+)?|(\d+\.?|\.\d)\d*(e[+-]?\d+)?)`)
	leadingDigits  = regexp.MustCompile(`^\d(_?\d)*`)
)

// plainDigits checks a run of digits in a base, and drops the underscores that may stand between them.
func plainDigits(s string, base int) (digits string, ok bool) {
	grouped := false
	for i := range len(s) {
		switch c := s[i]; {
		case isDigit(c) && int(c-'0') < base, base == 16 && 'a' <= c|0x20 && c|0x20 <= 'f':
		case c == '_' && i > 0 && i < len(s)-1 && s[i-1] != '_':
			grouped = true
		default:
			return "", false
		}
	}
	if grouped {
		s = strings.ReplaceAll(s, "_", "")
	}
	return s, s != ""
}

// integerDigits reads an unsigned integer, which may have the prefix 0x, 0o or 0b.
func integerDigits(s string) (digits string, base int, ok bool) {
	base = 10
	if len(s) > 2 && s[0] == '0' {
		if i := strings.IndexByte("xob", s[1]|0x20); i >= 0 {
			base, s = [...]int{16, 8, 2}[i], strings.TrimPrefix(s[2:], "_")
		}
	}
	digits, ok = plainDigits(s, base)
	return digits, base, ok
}

func parseInt(t Type, text string, width int) (Value, error) {
	if n, scale, ok := parseShortDecimal(text); ok && scale == 0 && n>>(width-1) == n>>63 {
		return Int(n), nil
	}
	body, negative := cutSign(trimSpace(text))
	digits, base, whole := integerDigits(body)
	if !whole {
		digits, base, _ = integerDigits(leadingInteger.FindString(body))
	}
	magnitude, err := strconv.ParseUint(digits, base, 64)
	switch limit := uint64(1) << (width - 1); {
	case !whole && magnitude/uint64(base) <= limit/uint64(base): // The last digit is checked only after the form.
		return Null, invalidText(t.String(), text)
	case err != nil, magnitude > limit, magnitude == limit && !negative:
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "value %s is out of range for type %s", Excerpt(text), t)
	case negative:
		return Int(-int64(magnitude)), nil
	default:
		return Int(int64(magnitude)), nil
	}
}

func parseFloat(t Type, text string, width int) (Value, error) {
	s := trimSpace(text)
	exponents := "eE"
	if body, _ := cutSign(s); strings.EqualFold(body, "nan") {
		s = body
	} else if strings.HasPrefix(body, "0x") || strings.HasPrefix(body, "0X") {
		if exponents = "pP"; !strings.ContainsAny(body, exponents) { // C needs none, and Go does.
			s += "p0"
		}
	}
	f, err := readFloat(s, width)
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(s, "_") {
		if start := leadingFloat.FindString(trimSpace(text)); start != "" && start != text {
			if _, err := parseFloat(t, start, width); err != nil {
				return Null, err
			}
		}
		return Null, invalidText(t.String(), text)
	}
	if err != nil || f == 0 && strings.ContainsAny(s[:strings.IndexAny(s+exponents, exponents)], "123456789abcdefABCDEF") {
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "%s is out of range for type %s", Excerpt(text), t)
	}
	if width == 32 {
		return Float4(float32(f)), nil
	}
	return Float8(f), nil
}
