package builtin

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const substringError sqlerr.Code = "22011"

func defineText(r *registry) {
	for _, types := range []string{"(text, text) text", "(text, nonarray) text", "(nonarray, text) text"} {
		r.printing("||"+types, asText, func(s *value.Style, a []value.Value) (value.Value, error) {
			return bounded(value.Text(castToText(s, a[0]) + castToText(s, a[1])))
		})
	}
	for name, change := range map[string]func(collation.Letters, string) string{
		"lower": collation.Letters.Lower, "upper": collation.Letters.Upper, "initcap": collation.Letters.Title,
	} {
		r.local(name+"(text) text", func(letters collation.Letters) evalFunc {
			return func(a []value.Value) (value.Value, error) { return value.Text(change(letters, a[0].Str())), nil }
		}).Infallible = true
	}
	for _, name := range []string{"length", "char_length", "character_length"} {
		r.total(name+"(text) int4", func(a []value.Value) value.Value { return integer(utf8.RuneCountInString(a[0].Str())) })
	}
	for _, t := range []string{"text", "bpchar", "bytea"} {
		r.total("octet_length("+t+") int4", byteLength)
	}
	r.total("bit_length(text) int4", func(a []value.Value) value.Value { return integer(8 * len(a[0].Str())) })
	for _, types := range []string{"(text, int4) text", "(text, int4, text) text"} {
		r.def("lpad"+types, padding(func(text, fill string) string { return fill + text }))
		r.def("rpad"+types, padding(func(text, fill string) string { return text + fill }))
	}
	for name, trim := range map[string]func(s, cutset string) string{"btrim": strings.Trim, "ltrim": strings.TrimLeft, "rtrim": strings.TrimRight} {
		r.total(name+"(text) text", func(a []value.Value) value.Value { return value.Text(trim(a[0].Str(), " ")) })
		r.def(name+"(text, text) text", func(a []value.Value) (value.Value, error) {
			if len(a[0].Str())*(len(a[1].Str())/16) > maxSteps {
				return value.Null, errTooComplex
			}
			return value.Text(trim(a[0].Str(), a[1].Str())), nil
		})
	}
	defineTextParts(r)
	r.def("repeat(text, int4) text", binary(repeat))
	r.def("replace(text, text, text) text", replace)
	r.def("translate(text, text, text) text", translate)
	// These exist so that a call on citext does not fall to the overload for text. checkOperands refuses them.
	for _, declaration := range []string{"strpos(citext, citext) int4", "replace(citext, citext, citext) text", "split_part(citext, citext, int4) text", "translate(citext, citext, text) text"} {
		r.def(declaration, nil)
	}
	r.total("reverse(text) text", reverse)
	r.total("ascii(text) int4", func(a []value.Value) value.Value {
		code, size := utf8.DecodeRuneInString(a[0].Str())
		return integer(int(code) * min(size, 1))
	})
	r.def("chr(int4) text", unary(chr))
	r.printing("concat(any...) text", asText, func(s *value.Style, a []value.Value) (value.Value, error) { return join(s, "", a, value.Null) }).takesNulls()
	r.printing("concat_ws(text, any...) text", asText, func(s *value.Style, a []value.Value) (value.Value, error) {
		if a[0].IsNull() {
			return value.Null, nil
		}
		return join(s, a[0].Str(), a[1:], value.Null)
	}).takesNulls()
}

func defineTextParts(r *registry) {
	for _, name := range []string{"substr", "substring"} {
		for _, types := range []string{"(text, int4) text", "(text, int4, int4) text", "(bytea, int4) bytea", "(bytea, int4, int4) bytea"} {
			r.def(name+types, substring)
		}
	}
	r.total("left(text, int4) text", func(a []value.Value) value.Value {
		return value.Text(a[0].Str()[:offsetFromEitherEnd(a[0].Str(), int(a[1].Int()))])
	})
	r.styled("right(text, int4) text", always(value.LeastLength), right).Infallible = true
	for _, name := range []string{"strpos", "position"} {
		r.total(name+"(text, text) int4", func(a []value.Value) value.Value {
			return integer(position(a[0].Str(), a[1].Str()))
		})
	}
	for _, name := range []string{"starts_with", "^@"} {
		r.total(name+"(text, text) bool", func(a []value.Value) value.Value { return value.Bool(strings.HasPrefix(a[0].Str(), a[1].Str())) })
	}
	r.def("split_part(text, text, int4) text", splitPart)
	r.def("overlay(text, text, int4) text", overlay)
	r.def("overlay(text, text, int4, int4) text", overlay)
}

// position counts characters from 1, and is 0 if the part is missing.
func position(text, part string) int {
	if part == "" {
		return 1
	}
	for before := range split(text, part) {
		if len(before) < len(text) {
			return utf8.RuneCountInString(before) + 1
		}
	}
	return 0
}

func byteLength(args []value.Value) value.Value { return integer(len(args[0].Str())) }

// castToText is the text that a cast gives, which for two types is not their output.
func castToText(s *value.Style, v value.Value) string {
	switch v.Kind() {
	case value.KindBool:
		return boolWord(v)
	case value.KindChar:
		return strings.TrimRight(v.Str(), " ")
	default:
		return s.Text(v)
	}
}

// offsetFromEitherEnd is the byte offset after n characters, or before the last -n.
func offsetFromEitherEnd(s string, n int) int {
	if n < 0 {
		n += utf8.RuneCountInString(s)
	}
	return value.RuneOffset(s, n)
}

func right(s *value.Style, args []value.Value) (value.Value, error) {
	switch text, length := args[0].Str(), args[1].Int(); {
	case length == math.MinInt32 && s.Unfixed&value.LeastLength != 0:
		return value.Text(text), nil
	case length == 0 || length == math.MinInt32:
		return value.Text(""), nil
	default:
		return value.Text(text[offsetFromEitherEnd(text, int(-length)):]), nil
	}
}

// join puts a separator between the texts of values. NULLs are left out unless a text stands for them.
func join(s *value.Style, separator string, values []value.Value, forNull value.Value) (value.Value, error) {
	var text []byte
	written := false
	for _, v := range values {
		if v.IsNull() {
			if v = forNull; v.IsNull() {
				continue
			}
		}
		if written {
			text = append(text, separator...)
		}
		if text, written = s.AppendText(text, v), true; len(text) > value.MaxBytes {
			return value.Null, value.ErrTooLarge
		}
	}
	return value.Text(string(text)), nil
}

func padding(combine func(text, fill string) string) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		text, length, fill := args[0].Str(), int(args[1].Int()), optional(args, 2, value.Text(" ")).Str()
		missing, each := length-utf8.RuneCountInString(text), utf8.RuneCountInString(fill)
		if missing <= 0 || each == 0 {
			return value.Text(text[:value.RuneOffset(text, length)]), nil
		}
		repeated, err := repeat(value.Text(fill), integer(missing/each))
		if err != nil {
			return value.Null, err
		}
		return bounded(value.Text(combine(text, repeated.Str()+fill[:value.RuneOffset(fill, missing%each)])))
	}
}

func repeat(text, count value.Value) (value.Value, error) {
	if int64(len(text.Str()))*count.Int() > value.MaxBytes {
		return value.Null, value.ErrTooLarge
	}
	return value.Text(strings.Repeat(text.Str(), int(max(count.Int(), 0)))), nil
}

func replace(args []value.Value) (value.Value, error) {
	text, from, to := args[0].Str(), args[1].Str(), args[2].Str()
	if from == "" {
		return args[0], nil
	}
	var out strings.Builder
	between := ""
	for part := range split(text, from) {
		if len(to) > len(from) && out.Len()+len(between)+len(part) > max(value.MaxBytes, len(text)) {
			return value.Null, value.ErrTooLarge
		}
		out.WriteString(between)
		out.WriteString(part)
		between = to
	}
	return value.Text(out.String()), nil
}

func translate(args []value.Value) (value.Value, error) {
	to, replacements := []rune(args[2].Str()), map[rune]rune{}
	for i, r := range []rune(args[1].Str()) {
		if _, listed := replacements[r]; !listed {
			replacements[r] = -1
			if i < len(to) {
				replacements[r] = to[i]
			}
		}
	}
	return bounded(value.Text(strings.Map(func(r rune) rune {
		if replacement, listed := replacements[r]; listed {
			return replacement
		}
		return r
	}, args[0].Str())))
}

func reverse(args []value.Value) value.Value {
	text := args[0].Str()
	reversed := make([]byte, len(text))
	for i, r := range text {
		utf8.EncodeRune(reversed[len(text)-i-utf8.RuneLen(r):], r)
	}
	return value.Text(string(reversed))
}

func chr(code value.Value) (value.Value, error) {
	switch r := rune(code.Int()); {
	case r < 0:
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "character number must be positive")
	case r == 0 || !utf8.ValidRune(r):
		return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "requested character not valid for encoding: %d", r)
	default:
		return value.Text(string(r)), nil
	}
}

func substring(args []value.Value) (value.Value, error) {
	s, skip, count := args[0].Str(), int(args[1].Int())-1, int(optional(args, 2, value.Int(1<<40)).Int())
	if count < 0 {
		return value.Null, sqlerr.New(substringError, "negative substring length not allowed")
	}
	if args[0].Kind() == value.KindBytes {
		return value.Bytes(s[max(0, min(skip, len(s))):max(0, min(skip+count, len(s)))]), nil
	}
	return value.Text(s[value.RuneOffset(s, skip):value.RuneOffset(s, skip+count)]), nil
}

func overlay(args []value.Value) (value.Value, error) {
	s, patch, skip := args[0].Str(), args[1].Str(), int(args[2].Int())-1
	if skip < 0 {
		return value.Null, sqlerr.New(substringError, "negative substring length not allowed")
	}
	end, err := int4.result(args[2].Int()+optional(args, 3, integer(utf8.RuneCountInString(patch))).Int(), true)
	if err != nil {
		return value.Null, err
	}
	return bounded(value.Text(s[:value.RuneOffset(s, skip)] + patch + s[value.RuneOffset(s, int(end.Int())-1):]))
}

func splitPart(args []value.Value) (value.Value, error) {
	text, separator, n := args[0].Str(), args[1].Str(), int(args[2].Int())
	if n == 0 {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "field position must not be zero")
	}
	if separator == "" {
		separator = "\x00" // No text holds it.
	}
	if n < 0 {
		n++
		for range split(text, separator) {
			n++
		}
	}
	for part := range split(text, separator) {
		if n--; n == 0 {
			return value.Text(part), nil
		}
	}
	return value.Text(""), nil
}
